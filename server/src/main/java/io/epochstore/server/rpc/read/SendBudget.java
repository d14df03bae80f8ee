package io.epochstore.server.rpc.read;

import com.google.common.base.Ticker;
import io.epochstore.core.api.MemoryBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes that have left their containers and await clients. Thread-safe.
 *
 * <p>Stalled clients cannot keep the budget exhausted: whenever it refuses a stream that has nothing unsent, it resets the
 * streams that have made no progress for {@link #STALL_TIMEOUT}.
 */
final class SendBudget {
    static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

    /** Bounds one batch of subscription events, which a stream accepts as a whole while it is ready. */
    private static final long MAX_STREAM_BYTES = 32 << 20;

    private final MemoryBudget budget;
    private final long overdraftBytes;
    private final Ticker ticker;

    /** The time of the latest progress of each account with unsent bytes, oldest first. Guarded by this. */
    private final SequencedMap<Account, Long> progressNanos = new LinkedHashMap<>();

    /** Creates a budget that only streams with nothing unsent may overdraw, by up to {@code overdraftBytes}. */
    SendBudget(MemoryBudget budget, long overdraftBytes, Ticker ticker) {
        this.budget = budget;
        this.overdraftBytes = overdraftBytes;
        this.ticker = ticker;
    }

    /** Returns the account of a stream. {@code resetStream} must not block, and must lead to {@link Account#releaseAll}. */
    Account openAccount(Runnable resetStream) {
        return new Account(resetStream);
    }

    private synchronized List<Account> removeStalledAccounts() {
        List<Account> stalled = new ArrayList<>();
        while (!progressNanos.isEmpty()
                && ticker.read() - progressNanos.firstEntry().getValue() >= STALL_TIMEOUT.toNanos()) {
            stalled.add(progressNanos.pollFirstEntry().getKey());
        }
        return stalled;
    }

    /** One stream's part of the budget. A charge must not run concurrently with another charge or a release. */
    final class Account {
        private final Runnable resetStream;
        private final AtomicLong unsentBytes = new AtomicLong();

        private Account(Runnable resetStream) {
            this.resetStream = resetStream;
        }

        long getUnsentBytes() {
            return unsentBytes.get();
        }

        boolean tryCharge(int bytes) {
            boolean charged = unsentBytes.get() == 0
                    ? tryFirstCharge(bytes)
                    : unsentBytes.get() < MAX_STREAM_BYTES && budget.tryAcquire(bytes, 0);
            if (charged) {
                unsentBytes.addAndGet(bytes);
            }
            return charged;
        }

        /** Restarts the stall timeout of an account that has unsent bytes. */
        void recordProgress() {
            synchronized (SendBudget.this) {
                progressNanos.putLast(this, ticker.read());
            }
        }

        /** Call it when gRPC has sent or discarded everything that was charged. */
        void releaseAll() {
            long bytes = unsentBytes.getAndSet(0);
            if (bytes > 0) {
                synchronized (SendBudget.this) {
                    progressNanos.remove(this);
                }
                budget.release(bytes);
            }
        }

        private boolean tryFirstCharge(int bytes) {
            if (!budget.tryAcquire(bytes, overdraftBytes)) {
                removeStalledAccounts().forEach(account -> account.resetStream.run());
                return false;
            }
            recordProgress();
            return true;
        }
    }
}
