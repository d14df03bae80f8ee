package io.epochstore.core.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.api.TakeoverUsage;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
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
 * <p>Usage therefore stays within the capacity plus the needs of one container.
 *
 * <p>If checkpoints fail, the budget stops granting. One takeover at a time may then use a reserve beyond that bound. It never
 * waits there: if the reserve is too small, it must be abandoned. So must one whose requests stay unanswered while others wait.
 */
public final class TakeoverBudget {
    /** What a running takeover holds besides log headers: its epoch and journal probes, and the journal. */
    static final long ADMISSION_BYTES = 256 << 10;

    /** The rounds of about this many takeovers occupy all of a node's store connections. */
    private static final int SATURATING_TAKEOVER_COUNT = 16;

    /** The headers in the reserve may hold this fraction of the capacity. */
    private static final int RESERVE_DIVISOR = 8;

    /** What the takeover in the reserve may hold besides: its admission and the largest round of short headers. */
    private static final long RESERVE_READ_BYTES =
            ADMISSION_BYTES + (long) Probes.MAX_CONCURRENCY * LogReader.HEADER_READ_BYTES;

    private final long capacityBytes;
    private final long maxRunningCount;

    // Guarded by this, like the state of all accounts.
    private final NavigableSet<Account> running =
            new TreeSet<>(Comparator.comparingLong(account -> account.admissionIndex));
    /** A claim that follows a prefetch comes first, because the old owner has already stopped. */
    private final NavigableSet<Account> queued =
            new TreeSet<>(Comparator.<Account>comparingLong(account -> account.admissionIndex)
                    .thenComparing(account -> account.loadBytesPerSecond, Comparator.reverseOrder())
                    .thenComparingLong(account -> account.creationIndex));

    /** Takeovers that were abandoned less often come first, so that failing ones do not delay each new one. */
    private final NavigableSet<Account> reserveQueue =
            new TreeSet<>(Comparator.<Account, Duration>comparing(account -> account.reserveDelay)
                    .thenComparingLong(account -> account.reserveRequestIndex));

    /** Counts the entries into the reserve, and the store's responses to the takeover in it. */
    private long reserveProgressCount;

    private @Nullable Account runningInReserve;
    private long reserveUsedBytes;
    private long reserveHeaderBytes;
    private long completedCount;
    private @Nullable Account overdrawn;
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

    /** Returns the number of takeovers that have ended outside the reserve, which stays equal while the budget is stalled. */
    public synchronized long getCompletedCount() {
        return completedCount;
    }

    /** Completes futures, so the caller must not hold the monitor. */
    private void grantWaiters() {
        for (var event = pollReserveEvent(); event != null; event = pollReserveEvent()) {
            event.complete(null);
        }
        for (Waiter waiter = pollGrantable(); waiter != null; waiter = pollGrantable()) {
            waiter.granted().complete(null);
        }
    }

    /** Returns the future of a grant from the reserve, or that of its refusal. */
    private synchronized @Nullable CompletableFuture<Void> pollReserveEvent() {
        while (runningInReserve == null && !reserveQueue.isEmpty()) {
            reserveQueue.removeFirst().enterReserveIfWaiting();
        }
        Account account = runningInReserve;
        if (account == null || account.reserveExceeded.isDone()) {
            return null;
        }
        Waiter waiter = account.waiters.peek();
        if (account.preempted || !fitsReserve(0, waiter == null ? 0 : waiter.bytes())) {
            return account.reserveExceeded;
        }
        if (waiter == null) {
            return null;
        }
        account.waiters.remove();
        account.addCharge(waiter.bytes());
        return waiter.granted();
    }

    private boolean fitsReserve(long headerBytes, long readBytes) {
        return reserveHeaderBytes + headerBytes <= capacityBytes / RESERVE_DIVISOR
                && reserveUsedBytes - reserveHeaderBytes + readBytes <= RESERVE_READ_BYTES;
    }

    private synchronized @Nullable Waiter pollGrantable() {
        Account account = findNextWaiting();
        if (account == null) {
            return null;
        }
        boolean oldest = running.isEmpty() || running.first() == account;
        long sharedBytes = usedBytes - reserveUsedBytes - (overdrawn == null ? 0 : overdrawn.chargedBytes);
        long limitBytes = oldest ? capacityBytes : capacityBytes / 4 * 3;
        if (account != overdrawn && account.waiters.element().bytes() > limitBytes - sharedBytes) {
            if (!oldest || (overdrawn != null && usedBytes - reserveUsedBytes > capacityBytes)) {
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

    /** The charges of one epoch. Its blocking methods throw {@link CancellationException} once it is closed. */
    public final class Account {
        private final long loadBytesPerSecond;
        private final long creationIndex;
        private final Queue<Waiter> waiters = new ArrayDeque<>();
        private final Map<LogKey, Long> headerBytes = new HashMap<>();
        private final CompletableFuture<Void> reserveExceeded = new CompletableFuture<>();
        private long admissionIndex = Long.MAX_VALUE;
        private Duration reserveDelay = Duration.ZERO;
        private long reserveRequestIndex = -1;
        private long observedProgressCount;
        private long chargedBytes;
        private boolean preempted;
        private boolean deferred;
        private boolean usesReserve;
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
                update(() -> {
                    running.remove(this);
                    addCharge(-ADMISSION_BYTES);
                });
            }
        }

        /** Blocks until {@code bytes} are charged. The first charge of a step admits the takeover. */
        void awaitGrant(long bytes, Scheduler scheduler) {
            var waiter = new Waiter(bytes, new CompletableFuture<>());
            synchronized (TakeoverBudget.this) {
                if (closed) {
                    throw new CancellationException("the epoch has stopped");
                }
                waiters.add(waiter);
                if (!usesReserve && !running.contains(this)) {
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
                    addHeaderCharge(bytes);
                }
            });
        }

        /** Releases the charges of the headers for which {@code isLive} is false. */
        public void releaseHeadersExcept(Predicate<LogKey> isLive) {
            update(() -> {
                headerBytes.forEach((key, bytes) -> addHeaderCharge(isLive.test(key) ? 0 : -bytes));
                headerBytes.keySet().removeIf(isLive.negate());
            });
        }

        /**
         * Returns whether the inherited log should wait for an ordinary checkpoint, since reading it back would take
         * connections from other takeovers. The headers of such logs hold at most an eighth of the budget.
         */
        public boolean tryDeferCheckpoint() {
            synchronized (TakeoverBudget.this) {
                if (!deferred
                        && running.size() + queued.size() >= SATURATING_TAKEOVER_COUNT
                        && deferredBytes + chargedBytes <= capacityBytes / 8) {
                    deferred = true;
                    deferredBytes += chargedBytes;
                }
                return deferred;
            }
        }

        /**
         * If this takeover still waits when its turn comes, it continues in the reserve until {@link #endTakeover} or {@link #close}.
         * A repeated call preempts the takeover in the reserve, if that has made no progress since the previous call.
         *
         * @param delay the interval between the calls, which grows each time that the container's takeover is abandoned
         */
        public void requestReserve(Duration delay) {
            update(() -> {
                if (usesReserve || waiters.isEmpty()) {
                    return;
                }
                if (!reserveQueue.contains(this)) {
                    reserveDelay = delay;
                    reserveRequestIndex = nextIndex++;
                    reserveQueue.add(this);
                } else if (runningInReserve != null
                        && observedProgressCount == reserveProgressCount
                        && mayEnterReserve()) {
                    runningInReserve.preempted = true;
                }
                observedProgressCount = reserveProgressCount;
            });
        }

        /** Records that the store has answered a request of this takeover. */
        public void recordResponse() {
            synchronized (TakeoverBudget.this) {
                reserveProgressCount += runningInReserve == this ? 1 : 0;
            }
        }

        /** Returns a future that completes if this takeover exceeds the reserve, or is preempted. The caller must then close the account. */
        public CompletableFuture<Void> whenReserveExceeded() {
            return reserveExceeded;
        }

        /** Reports that no further step follows. The headers stay charged. */
        public void endTakeover() {
            update(() -> {
                completedCount += usesReserve ? 0 : 1;
                leaveReserve();
            });
        }

        /** Returns whether this takeover would fit if the one in the reserve had nothing but its headers. */
        private boolean mayEnterReserve() {
            long retainedBytes = sumHeaderBytes();
            long preemptedBytes =
                    runningInReserve == null ? 0 : runningInReserve.chargedBytes - runningInReserve.sumHeaderBytes();
            return !waiters.isEmpty()
                    && overdrawn != this
                    && fitsReserve(
                            retainedBytes,
                            chargedBytes - retainedBytes + waiters.element().bytes() - preemptedBytes);
        }

        private long sumHeaderBytes() {
            return headerBytes.values().stream().mapToLong(Long::longValue).sum();
        }

        private void enterReserveIfWaiting() {
            if (mayEnterReserve()) {
                reserveHeaderBytes += sumHeaderBytes();
                running.remove(this);
                queued.remove(this);
                usesReserve = true;
                reserveUsedBytes += chargedBytes;
                runningInReserve = this;
                reserveProgressCount++;
            }
        }

        private void leaveReserve() {
            if (runningInReserve == this) {
                runningInReserve = null;
            }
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
                leaveReserve();
                running.remove(this);
                queued.remove(this);
                headerBytes.values().forEach(bytes -> addHeaderCharge(-bytes));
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

        private void addHeaderCharge(long bytes) {
            reserveHeaderBytes += usesReserve ? bytes : 0;
            addCharge(bytes);
        }

        private void addCharge(long bytes) {
            chargedBytes += bytes;
            usedBytes += bytes;
            reserveUsedBytes += usesReserve ? bytes : 0;
            deferredBytes += deferred ? bytes : 0;
            if (chargedBytes == 0 && overdrawn == this) {
                overdrawn = null;
            }
        }
    }
}
