package io.epochstore.server.memory;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.MemoryBudget.Urgency;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.server.metrics.LogRateLimiter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node-wide budget for memory whose release depends on clients. Thread-safe.
 *
 * <p>A charge that does not fit the budget or its tenant's share evicts the largest stalled accounts. It is refused only if none is stalled, or if its own
 * account is the largest of them. Large accounts leave a reserve free, so that small calls need not wait for a stall timeout.
 */
public final class EvictingBudget {
    private static final Logger LOG = LoggerFactory.getLogger(EvictingBudget.class);

    private static final int RESERVE_DIVISOR = 8;

    /** If evicted bytes are counted, one part in this many of the capacity is left to them, so that an eviction makes room at once. */
    private static final int EVICTION_MARGIN_DIVISOR = 16;

    /** An account of up to one part in this many of the capacity may use the reserve. */
    private static final int SMALL_ACCOUNT_DIVISOR = 256;

    /**
     * Progress is a rate that transfers an account's bytes within this time, so that single bytes cannot retain megabytes. It equals the
     * client's default request timeout, which a slower transfer would exceed anyway.
     */
    private static final Duration MAX_TRANSFER_TIME = Duration.ofMinutes(2);

    private final String name;
    private final MemoryBudget memory;
    private final long evictionMarginBytes;
    private final long stallTimeoutNanos;
    private final double progressFraction;
    private final LongSupplier nanoClock;
    private final LogRateLimiter logLimiter;
    private final AtomicLong unevictableBytes = new AtomicLong();
    private final LongAdder evictionCount = new LongAdder();
    private final LongAdder refusalCount = new LongAdder();

    /** The accounts with a charge, least recent progress first. Guarded by this, like the fields of all accounts. */
    private final SequencedSet<Account> chargedAccounts = new LinkedHashSet<>();

    /** The charges of the accounts that have a source address, without zeros. Guarded by this. */
    private final Map<InetAddress, Long> chargedBytesBySource = new HashMap<>();

    /** The bytes of evicted accounts that their owners have not released yet. Guarded by this. */
    private long totalEvictedBytes;

    /** With a {@code stallTimeout} of zero, the largest account is evicted regardless of its progress. */
    public EvictingBudget(String name, MemoryBudget memory, Duration stallTimeout, LongSupplier nanoClock) {
        this(name, memory, stallTimeout, nanoClock, /* countsEvictedBytes= */ false);
    }

    /**
     * An evicted account's memory is freed later, on its owner's thread. With {@code countsEvictedBytes}, it counts against the capacity
     * until the owner releases it, so that other threads cannot allocate it a second time.
     */
    EvictingBudget(
            String name,
            MemoryBudget memory,
            Duration stallTimeout,
            LongSupplier nanoClock,
            boolean countsEvictedBytes) {
        this.name = name;
        this.memory = memory;
        this.evictionMarginBytes = countsEvictedBytes ? memory.getCapacityBytes() / EVICTION_MARGIN_DIVISOR : 0;
        this.stallTimeoutNanos = stallTimeout.toNanos();
        this.progressFraction = (double) stallTimeoutNanos / MAX_TRANSFER_TIME.toNanos();
        this.nanoClock = nanoClock;
        this.logLimiter = new LogRateLimiter(nanoClock);
    }

    /** {@code evictor} must start to free the account's memory. It runs in another account's charge, so it must not lock. */
    public Account openAccount(String tenant, Urgency urgency, Runnable evictor) {
        return openAccount(tenant, /* source= */ null, urgency, evictor);
    }

    /** Of stalled accounts of similar sizes, those whose {@code source} holds the most are evicted first. */
    Account openAccount(String tenant, @Nullable InetAddress source, Urgency urgency, Runnable evictor) {
        return new Account(tenant, source, urgency, evictor);
    }

    /**
     * Charges memory that no eviction can free. It evicts nothing either, and leaves room for large accounts. Up to the size of the
     * reserve, only the tenant's share limits it, since idle accounts can keep the budget full indefinitely.
     *
     * <p>Beyond 4/5 of the capacity, a holder must leave a multiple of its size free, so no number of holders excludes a much smaller one.
     *
     * @param holderBytes the unevictable bytes of the caller's connection, including {@code bytes}
     */
    synchronized boolean tryChargeUnevictable(String tenant, long bytes, long holderBytes) {
        long capacityBytes = memory.getCapacityBytes();
        boolean isSmallHolder = memory.getUsedBytes() + bytes + SMALL_ACCOUNT_DIVISOR * holderBytes
                <= capacityBytes - capacityBytes / RESERVE_DIVISOR / 2;
        boolean fitsReserve = unevictableBytes.get() + bytes <= capacityBytes / RESERVE_DIVISOR;
        boolean charged = (isSmallHolder || fitsReserve)
                ? memory.tryAcquire(tenant, bytes, Urgency.BULK)
                : memory.getUsedBytes() + bytes <= capacityBytes * 4 / 5
                        && memory.tryAcquire(tenant, bytes, Urgency.SPECULATIVE);
        if (charged) {
            unevictableBytes.addAndGet(bytes);
        }
        return charged;
    }

    void releaseUnevictable(String tenant, long bytes) {
        unevictableBytes.addAndGet(-bytes);
        memory.release(tenant, bytes);
    }

    /** Returns the error message for an eviction or a refusal. */
    public String describeExhaustion() {
        return "the node's %s budget of %s bytes is exhausted".formatted(name, memory.getCapacityBytes());
    }

    public void registerMetrics(MeterRegistry registry) {
        Gauge.builder("epochstore.client.memory.used", memory::getUsedBytes)
                .description("Memory that is charged to connections and calls")
                .baseUnit("bytes")
                .tag("budget", name)
                .register(registry);
        FunctionCounter.builder("epochstore.client.memory.evictions", evictionCount, LongAdder::doubleValue)
                .description("Connections and calls that were ended because another needed their memory")
                .tag("budget", name)
                .register(registry);
        FunctionCounter.builder("epochstore.client.memory.refusals", refusalCount, LongAdder::doubleValue)
                .description("Charges that a full budget refused")
                .tag("budget", name)
                .register(registry);
    }

    /** Returns the usage of the budget up to which an account may grow to {@code accountBytes}. */
    private long computeLimitBytes(long accountBytes) {
        long capacityBytes = memory.getCapacityBytes();
        return capacityBytes - (isSmall(accountBytes) ? evictionMarginBytes : capacityBytes / RESERVE_DIVISOR);
    }

    /** Returns whether {@code bytes} fit {@code limitBytes}, but not the capacity until evicted bytes are released. */
    private synchronized boolean awaitsEvictedBytes(long bytes, long limitBytes) {
        long usedBytes = memory.getUsedBytes() + bytes;
        return usedBytes <= limitBytes && usedBytes + totalEvictedBytes > memory.getCapacityBytes();
    }

    private boolean isSmall(long accountBytes) {
        return accountBytes <= memory.getCapacityBytes() / SMALL_ACCOUNT_DIVISOR;
    }

    /** Returns whether {@code bytes} will fit, with a margin for tenants' shares, once only the waiting accounts remain. */
    private synchronized boolean fitsBesideWaitingAccounts(long bytes) {
        long waitingBytes = chargedAccounts.stream()
                .filter(account -> account.waiting)
                .mapToLong(Account::getChargedBytes)
                .sum();
        return waitingBytes + bytes <= memory.getEffectiveCapacityBytes() / 2;
    }

    /** Sizes are compared by their power of two, so that of similar accounts of one source the one that stalled first is selected. */
    private synchronized @Nullable Account findLargestStalledAccount(boolean skipWaiting) {
        long nowNanos = nanoClock.getAsLong();
        Account largest = null;
        for (Account account : chargedAccounts) {
            if (nowNanos - account.progressNanos < stallTimeoutNanos) {
                break;
            }
            if (!account.evictable || (skipWaiting && account.waiting)) {
                continue;
            }
            if (largest == null || account.isLargerThan(largest)) {
                largest = account;
            }
        }
        return largest;
    }

    /** The part of the budget that one connection or call holds. */
    public final class Account {
        private final String tenant;
        private final @Nullable InetAddress source;
        private final Urgency urgency;
        private final Runnable evictor;
        private volatile long chargedBytes;
        private long evictedBytes;
        private long progressNanos;
        private long transferredBytes;
        private boolean closed;
        private boolean isSpeedTested;
        private volatile boolean evictable = true;

        /** Whether the latest reservation did not fit. */
        private boolean waiting;

        private Account(String tenant, @Nullable InetAddress source, Urgency urgency, Runnable evictor) {
            this.source = source;
            this.tenant = tenant;
            this.urgency = urgency;
            this.evictor = evictor;
        }

        public long getChargedBytes() {
            return chargedBytes;
        }

        public EvictingBudget getBudget() {
            return EvictingBudget.this;
        }

        /** Returns false if {@code bytes} do not fit even after evictions, or if the account is closed. */
        public boolean tryCharge(long bytes) {
            return tryChargeWithEviction(bytes, /* reservation= */ false, /* spareBytes= */ 0);
        }

        /**
         * Like {@link #tryCharge}, for a caller that suspends its transfer and repeats this call until it succeeds. Such callers
         * evict each other only for a small account, or if they could otherwise deadlock.
         */
        public boolean tryReserve(long bytes) {
            return tryChargeWithEviction(bytes, /* reservation= */ true, /* spareBytes= */ 0);
        }

        /**
         * Like {@link #tryReserve}, for a transfer that may take minutes. It leaves room for the largest message, so that no mix of such
         * transfers excludes one that is known to be fast. In a small budget, it leaves over half as much as the account then holds.
         */
        public boolean tryReserveForSlowTransfer(long bytes) {
            long totalBytes = chargedBytes + bytes;
            return tryChargeWithEviction(
                    bytes,
                    /* reservation= */ true,
                    isSmall(totalBytes) ? 0 : Math.max(totalBytes / 2 + 1, getFastTransferBytes()));
        }

        /**
         * Charges input that a slow transfer retains without a reservation. It evicts nothing, and leaves the same room and {@code spareBytes}. All such accounts
         * together hold at most half as much as the reserve, so that they cannot look like a deadlock.
         */
        public boolean tryChargeForSpeedTest(long bytes, long spareBytes) {
            long capacityBytes = memory.getCapacityBytes();
            synchronized (EvictingBudget.this) {
                isSpeedTested = true;
                long testedBytes = chargedAccounts.stream()
                        .filter(account -> account.isSpeedTested)
                        .mapToLong(Account::getChargedBytes)
                        .sum();
                return !closed
                        && testedBytes + bytes <= capacityBytes / RESERVE_DIVISOR / 2
                        && tryAcquire(bytes, computeLimitBytes(capacityBytes) - getFastTransferBytes() - spareBytes);
            }
        }

        private long getFastTransferBytes() {
            return memory.getCapacityBytes() / RESERVE_DIVISOR >= ProtocolLimits.MAX_MESSAGE_BYTES
                    ? ProtocolLimits.MAX_MESSAGE_BYTES
                    : 0;
        }

        private boolean tryChargeWithEviction(long bytes, boolean reservation, long spareBytes) {
            while (true) {
                Account victim;
                synchronized (EvictingBudget.this) {
                    if (closed) {
                        return false;
                    }
                    long limitBytes = computeLimitBytes(chargedBytes + bytes) - spareBytes;
                    boolean blocked = awaitsEvictedBytes(bytes, limitBytes);
                    if (bytes == 0 || (!blocked && tryAcquire(bytes, limitBytes))) {
                        if (reservation && waiting) {
                            waiting = false;
                            recordProgress();
                        }
                        return true;
                    }
                    victim = blocked
                            ? null
                            : findLargestStalledAccount(
                                    reservation && !isSmall(chargedBytes + bytes) && fitsBesideWaitingAccounts(bytes));
                    if (victim == null || victim.equals(this)) {
                        if (!waiting) {
                            refusalCount.increment();
                        }
                        waiting |= reservation;
                        return false;
                    }
                }
                victim.evict();
            }
        }

        /** Returns the budget's clock, which excludes the delays of the node. */
        public long getStallClockNanos() {
            return nanoClock.getAsLong();
        }

        /** States whether the node has suspended the account's transfer, which then counts like one in {@link #tryReserve}. */
        public void setWaiting(boolean isWaiting) {
            synchronized (EvictingBudget.this) {
                if (waiting && !isWaiting && chargedBytes > 0) {
                    recordProgress();
                }
                waiting = isWaiting;
            }
        }

        /** Returns whether it has a charge, and has made no progress within the stall timeout. */
        public boolean isStalled() {
            synchronized (EvictingBudget.this) {
                return chargedBytes > 0 && nanoClock.getAsLong() - progressNanos >= stallTimeoutNanos;
            }
        }

        /** For an owner that first checks whether the client or the node has caused a stall. */
        public void setEvictable(boolean isEvictable) {
            evictable = isEvictable;
        }

        /** Charges {@code bytes} that are likely to stall. They evict nothing, and leave a third of the budget free. */
        public boolean tryChargeSpare(long bytes) {
            synchronized (EvictingBudget.this) {
                return !closed && (bytes == 0 || tryAcquire(bytes, memory.getCapacityBytes() * 2 / 3));
            }
        }

        /**
         * Charges {@code bytes} that evict nothing, and leave the reserve free. With {@code leavesHeadroom}, they also leave half as much
         * again, so that what has been admitted can still grow.
         */
        public boolean tryChargeWithoutEviction(long bytes, boolean leavesHeadroom) {
            long reserveBytes = memory.getCapacityBytes() / RESERVE_DIVISOR;
            synchronized (EvictingBudget.this) {
                if (closed) {
                    return false;
                }
                boolean charged = tryAcquire(
                        bytes, memory.getCapacityBytes() - reserveBytes - (leavesHeadroom ? reserveBytes / 2 : 0));
                refusalCount.add(charged ? 0 : 1);
                return charged;
            }
        }

        /**
         * Like {@link #tryCharge}, for state that an evicted client restores at once. Clients that exceed the budget together would evict
         * each other in turn, so a large account evicts only one that has over half of the budget, and only until it has an eighth.
         */
        boolean tryChargeRestorable(long bytes) {
            long capacityBytes = memory.getCapacityBytes();
            if (isSmall(chargedBytes + bytes)) {
                return tryCharge(bytes);
            }
            if (tryChargeWithoutEviction(bytes, /* leavesHeadroom= */ false)) {
                return true;
            }
            Account largest = chargedBytes + bytes <= capacityBytes / RESERVE_DIVISOR
                    ? findLargestStalledAccount(/* skipWaiting= */ false)
                    : null;
            return largest != null && largest.chargedBytes > capacityBytes / 2 && tryCharge(bytes);
        }

        /** Charges or releases the difference to {@code totalBytes}. Must not run concurrently with another charge. */
        public boolean tryResize(long totalBytes) {
            long missingBytes = totalBytes - chargedBytes;
            if (missingBytes < 0) {
                release(-missingBytes);
            }
            return missingBytes <= 0 || tryCharge(missingBytes);
        }

        /** Records that the client has sent or received {@code bytes}. */
        public void recordTransfer(long bytes) {
            if (chargedBytes == 0) {
                return;
            }
            synchronized (EvictingBudget.this) {
                transferredBytes += bytes;
                if (chargedBytes > 0 && transferredBytes >= chargedBytes * progressFraction) {
                    recordProgress();
                }
            }
        }

        /** Releases up to {@code bytes}, since an eviction may have released them already. */
        public void release(long bytes) {
            long releasedBytes;
            synchronized (EvictingBudget.this) {
                releasedBytes = Math.min(bytes, chargedBytes);
                setChargedBytes(chargedBytes - releasedBytes);
                addEvictedBytes(-Math.min(bytes, evictedBytes));
            }
            // This resumes the waiters of the whole pool, so the monitor must not be held.
            if (releasedBytes > 0) {
                memory.release(tenant, releasedBytes);
            }
        }

        public void releaseAll() {
            release(Long.MAX_VALUE);
        }

        /** Releases everything, and refuses later charges. Idempotent. */
        public void close() {
            synchronized (EvictingBudget.this) {
                closed = true;
            }
            releaseAll();
        }

        private boolean tryAcquire(long bytes, long limitBytes) {
            if (memory.getUsedBytes() + bytes > limitBytes
                    || !memory.tryAcquire(tenant, bytes, isSmall(chargedBytes + bytes) ? urgency : Urgency.BULK)) {
                return false;
            }
            if (chargedBytes == 0) {
                recordProgress();
            }
            setChargedBytes(chargedBytes + bytes);
            return true;
        }

        private boolean isLargerThan(Account other) {
            int order = Long.compare(Long.highestOneBit(chargedBytes), Long.highestOneBit(other.chargedBytes));
            return order == 0 ? getSourceBytes() > other.getSourceBytes() : order > 0;
        }

        private long getSourceBytes() {
            return source == null ? 0 : chargedBytesBySource.getOrDefault(source, 0L);
        }

        private void setChargedBytes(long bytes) {
            if (source != null) {
                long sourceBytes = getSourceBytes() + bytes - chargedBytes;
                chargedBytesBySource.compute(source, (_, _) -> sourceBytes == 0 ? null : sourceBytes);
            }
            chargedBytes = bytes;
            if (bytes == 0) {
                chargedAccounts.remove(this);
            }
        }

        private void addEvictedBytes(long deltaBytes) {
            evictedBytes += deltaBytes;
            totalEvictedBytes += deltaBytes;
        }

        private void recordProgress() {
            progressNanos = nanoClock.getAsLong();
            transferredBytes = 0;
            chargedAccounts.addLast(this);
        }

        private void evict() {
            long heldBytes;
            synchronized (EvictingBudget.this) {
                heldBytes = chargedBytes;
                addEvictedBytes(evictionMarginBytes > 0 && !closed ? heldBytes : 0);
                setChargedBytes(0);
                closed = true;
            }
            if (heldBytes > 0) {
                memory.release(tenant, heldBytes);
            }
            evictor.run();
            evictionCount.increment();
            if (logLimiter.tryAcquire()) {
                LOG.warn(
                        "Evicted a client that held {} bytes, because {}; {} evictions so far",
                        heldBytes,
                        describeExhaustion(),
                        evictionCount.sum());
            }
        }
    }
}
