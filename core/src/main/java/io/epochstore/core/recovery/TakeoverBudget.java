package io.epochstore.core.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.api.TakeoverUsage;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The heap that a node's takeovers hold, and after them the headers of the logs that they inherited. Thread-safe.
 *
 * <p>A takeover learns its size only as it reads, so it waits for memory while it holds some. Three rules keep that
 * from deadlocking:
 *
 * <ul>
 *   <li>Takeovers are admitted hottest first, and then get memory in order of admission.
 *   <li>Only the oldest running takeover may use the last quarter of the capacity.
 *   <li>If that is not enough, it overdraws the budget. No other may do so until usage is within the capacity again,
 *       which checkpoints bring about without any memory from this budget.
 * </ul>
 *
 * <p>Usage therefore stays within the capacity plus the needs of one container, and the deferred logs.
 *
 * <p>A holder whose takeover or checkpoint is stalled closes its account while it {@link Account#isNeededByOthers}, and queues
 * again behind those that were evicted less often.
 */
public final class TakeoverBudget {
    /** What a running takeover holds besides log headers: its epoch and journal probes, and the journal. */
    static final long ADMISSION_BYTES = 256 << 10;

    /** The rounds of about this many takeovers occupy all of a node's store connections. */
    private static final int SATURATING_TAKEOVER_COUNT = 16;

    /** The checkpoint of a log with so few headers frees little memory, and takes a fifth of the requests of a takeover. */
    private static final long SMALL_LOG_BYTES = 64 << 10;

    private final long capacityBytes;
    private final long maxRunningCount;

    // Guarded by this, like the state of all accounts.
    private final NavigableSet<Account> running =
            new TreeSet<>(Comparator.comparingLong(account -> account.admissionIndex));
    /** A claim that follows a prefetch comes first, because the old owner has already stopped. */
    private final NavigableSet<Account> queued =
            new TreeSet<>(Comparator.<Account>comparingLong(account -> account.admissionIndex)
                    .thenComparingInt(account -> account.evictionCount)
                    .thenComparing(account -> account.loadBytesPerSecond, Comparator.reverseOrder())
                    .thenComparingLong(account -> account.creationIndex));

    private @Nullable Account overdrawn;
    private int holderCount;
    private long usedBytes;
    private long deferredBytes;
    private long nextIndex;

    private record Waiter(long bytes, CompletableFuture<Void> granted) {}

    public TakeoverBudget(long capacityBytes) {
        checkArgument(capacityBytes > 0, "capacityBytes %s is not positive", capacityBytes);
        this.capacityBytes = capacityBytes;
        maxRunningCount = Math.max(1, capacityBytes / 4 / ADMISSION_BYTES);
    }

    /** Returns an empty account for one epoch of a container with the expected ingest rate {@code loadBytesPerSecond}. */
    public synchronized Account openAccount(long loadBytesPerSecond) {
        return new Account(loadBytesPerSecond, nextIndex++);
    }

    public synchronized TakeoverUsage getUsage() {
        return new TakeoverUsage(usedBytes, queued.size());
    }

    /** Returns whether takeovers await their admission. */
    public synchronized boolean hasQueuedTakeovers() {
        return !queued.isEmpty();
    }

    /** Completes futures, so the caller must not hold the monitor. */
    private void grantWaiters() {
        for (Waiter waiter = pollGrantable(); waiter != null; waiter = pollGrantable()) {
            waiter.granted().complete(null);
        }
    }

    private synchronized @Nullable Waiter pollGrantable() {
        Account account = findNextWaiting();
        if (account == null) {
            return null;
        }
        boolean oldest = running.isEmpty() || running.first() == account;
        long sharedBytes = usedBytes - (overdrawn == null ? 0 : overdrawn.chargedBytes);
        long limitBytes = oldest ? capacityBytes : capacityBytes / 4 * 3;
        if (account != overdrawn && account.waiters.element().bytes() > limitBytes - sharedBytes) {
            if (!oldest || (overdrawn != null && usedBytes - deferredBytes > capacityBytes)) {
                return null;
            }
            overdrawn = account;
        }
        if (queued.remove(account)) {
            account.admissionIndex = Math.min(account.admissionIndex, nextIndex++);
            running.add(account);
        }
        Waiter waiter = account.waiters.remove();
        account.addCharge(waiter.bytes());
        return waiter;
    }

    private @Nullable Account findNextWaiting() {
        if (overdrawn != null && !overdrawn.waiters.isEmpty()) {
            return overdrawn;
        }
        for (Account account : running) {
            if (!account.waiters.isEmpty()) {
                return account;
            }
        }
        return queued.isEmpty() || running.size() >= maxRunningCount ? null : queued.first();
    }

    private long sumRunningBytes() {
        return running.stream().mapToLong(account -> account.chargedBytes).sum();
    }

    /** The charges of one epoch. Its blocking methods throw {@link CancellationException} once it is closed. */
    public final class Account {
        private final long loadBytesPerSecond;
        private final long creationIndex;
        private final Queue<Waiter> waiters = new ArrayDeque<>();
        private final Map<LogKey, Long> headerBytes = new HashMap<>();
        private long admissionIndex = Long.MAX_VALUE;
        private long chargedBytes;
        private boolean deferred;
        private int evictionCount;
        private boolean evictsOthers;
        private boolean closed;

        private Account(long loadBytesPerSecond, long creationIndex) {
            this.loadBytesPerSecond = loadBytesPerSecond;
            this.creationIndex = creationIndex;
        }

        /** Blocks until this takeover is admitted, and runs {@code step}, whose subtasks must end with it. */
        <T> T runAdmitted(Scheduler scheduler, Supplier<T> step) {
            awaitGrant(ADMISSION_BYTES, scheduler);
            try {
                return step.get();
            } finally {
                endAdmission();
            }
        }

        /** Within a step that has no subtask, lets other takeovers run during {@code wait}, and is then admitted before new ones. */
        void runWithoutAdmission(Scheduler scheduler, Runnable wait) {
            endAdmission();
            try {
                wait.run();
            } finally {
                awaitGrant(ADMISSION_BYTES, scheduler);
            }
        }

        private void endAdmission() {
            update(() -> {
                if (running.remove(this)) {
                    addCharge(-ADMISSION_BYTES);
                }
            });
        }

        /** Blocks until {@code bytes} are charged. The first charge of a step admits the takeover. */
        void awaitGrant(long bytes, Scheduler scheduler) {
            var waiter = new Waiter(bytes, new CompletableFuture<>());
            synchronized (TakeoverBudget.this) {
                if (closed) {
                    throw new CancellationException("the epoch has stopped");
                }
                waiters.add(waiter);
                if (!running.contains(this)) {
                    queued.add(this);
                }
            }
            grantWaiters();
            scheduler.await(waiter.granted());
        }

        void release(long bytes) {
            update(() -> addCharge(-bytes));
        }

        /** Charges a header without waiting, in exchange for the grant under which it was read. */
        void retainHeader(LogKey key, long bytes) {
            update(() -> {
                if (headerBytes.putIfAbsent(key.inBucket(ChunkKey.HASHED), bytes) == null) {
                    addCharge(bytes);
                }
            });
        }

        /** Releases the charges of the headers for which {@code isLive} is false. */
        public void releaseHeadersExcept(Predicate<LogKey> isLive) {
            update(() -> {
                headerBytes.forEach((key, bytes) -> addCharge(isLive.test(key) ? 0 : -bytes));
                headerBytes.keySet().removeIf(isLive.negate());
            });
        }

        /**
         * Returns whether the inherited log should wait for an ordinary checkpoint, since reading it back would take
         * connections from other takeovers. The headers of such logs hold at most an eighth of the budget, or half
         * of it for logs that are small.
         */
        public boolean tryDeferCheckpoint() {
            synchronized (TakeoverBudget.this) {
                if (!deferred
                        && running.size() + queued.size() >= SATURATING_TAKEOVER_COUNT
                        && deferredBytes + chargedBytes <= capacityBytes / (chargedBytes <= SMALL_LOG_BYTES ? 2 : 8)) {
                    deferred = true;
                    deferredBytes += chargedBytes;
                }
                return deferred;
            }
        }

        /** Queues this takeover behind those with a lower {@code count}. Call it before the first step. */
        public void setEvictionCount(int count) {
            synchronized (TakeoverBudget.this) {
                evictionCount = count;
            }
        }

        /** From now on, stalled holders give way whenever this takeover waits. */
        public void requestEvictions() {
            synchronized (TakeoverBudget.this) {
                evictsOthers = true;
            }
        }

        /**
         * Returns whether another takeover waits for what this account holds: its admission, or else at least the mean of the
         * holders' memory, so that a served container does not stop for a negligible gain.
         */
        public boolean isNeededByOthers() {
            synchronized (TakeoverBudget.this) {
                boolean isWorthEvicting = running.contains(this)
                        || (chargedBytes > 0
                                && chargedBytes * holderCount >= usedBytes - sumRunningBytes()
                                && findNextWaiting() != null);
                return isWorthEvicting
                        && Stream.concat(running.stream(), queued.stream())
                                .anyMatch(other -> other != this && other.evictsOthers && !other.waiters.isEmpty());
            }
        }

        public boolean isEmpty() {
            synchronized (TakeoverBudget.this) {
                return chargedBytes == 0;
            }
        }

        /** See {@link TakeoverBudget#hasQueuedTakeovers}. */
        boolean hasQueuedTakeovers() {
            return TakeoverBudget.this.hasQueuedTakeovers();
        }

        /** Returns whether a step waits for its admission. */
        public boolean isQueued() {
            synchronized (TakeoverBudget.this) {
                return queued.contains(this);
            }
        }

        /** Releases all charges and cancels all waits. Idempotent. */
        public void close() {
            List<Waiter> cancelled;
            synchronized (TakeoverBudget.this) {
                closed = true;
                running.remove(this);
                queued.remove(this);
                headerBytes.clear();
                addCharge(-chargedBytes);
                cancelled = List.copyOf(waiters);
                waiters.clear();
            }
            cancelled.forEach(waiter -> waiter.granted().cancel(false));
            grantWaiters();
        }

        /** Tasks outlive {@link #close} briefly, and what they release has been released already. */
        private void update(Runnable change) {
            synchronized (TakeoverBudget.this) {
                if (!closed) {
                    change.run();
                }
            }
            grantWaiters();
        }

        private void addCharge(long bytes) {
            holderCount += Long.signum(chargedBytes + bytes) - Long.signum(chargedBytes);
            chargedBytes += bytes;
            usedBytes += bytes;
            deferredBytes += deferred ? bytes : 0;
            if (chargedBytes == 0 && overdrawn == this) {
                overdrawn = null;
            }
        }
    }
}
