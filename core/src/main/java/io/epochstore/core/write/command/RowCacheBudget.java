package io.epochstore.core.write.command;

import io.epochstore.core.state.segment.NodeRuleCache;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the heap of the cached rows of a node's containers. Thread-safe.
 *
 * <p>Any container may use what is free. Above the capacity, those with more than an equal share evict, even if idle.
 */
public final class RowCacheBudget {
    private final long capacityBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final List<Share> shares = new CopyOnWriteArrayList<>();

    private final NodeRuleCache ruleCache;

    public RowCacheBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        ruleCache = new NodeRuleCache(capacityBytes / 2);
    }

    /** Returns the cache of rules, to which rows yield up to half of the capacity. */
    public NodeRuleCache getRuleCache() {
        return ruleCache;
    }

    private long getRowCapacityBytes() {
        return capacityBytes - ruleCache.getUsedBytes();
    }

    /** Adds a container. {@code scheduleEviction} runs on any thread, and must lead to a call of {@link Share#updateSize}. */
    Share openShare(Runnable scheduleEviction) {
        var share = new Share(scheduleEviction);
        shares.add(share);
        return share;
    }

    /** One container's part. Its methods are confined to the container's executor. */
    final class Share implements AutoCloseable {
        private final Runnable scheduleEviction;
        private final AtomicBoolean evictionScheduled = new AtomicBoolean();
        private volatile long sizeBytes;

        private Share(Runnable scheduleEviction) {
            this.scheduleEviction = scheduleEviction;
        }

        /** Records the size of the container's rows, and returns how many bytes of them it should evict. */
        long updateSize(long newSizeBytes) {
            evictionScheduled.set(false);
            boolean grown = newSizeBytes > sizeBytes;
            setSize(newSizeBytes);
            long excessBytes = computeExcessBytes();
            if (grown && usedBytes.get() - excessBytes > getRowCapacityBytes()) {
                shares.forEach(Share::scheduleEvictionIfExcessive);
            }
            return excessBytes;
        }

        /** Records the size of the container's rows after an eviction. */
        void setSize(long newSizeBytes) {
            if (newSizeBytes != sizeBytes) {
                usedBytes.addAndGet(newSizeBytes - sizeBytes);
                sizeBytes = newSizeBytes;
            }
        }

        @Override
        public void close() {
            shares.remove(this);
            setSize(0);
        }

        private long computeExcessBytes() {
            long rowCapacityBytes = getRowCapacityBytes();
            long equalShareBytes = rowCapacityBytes / Math.max(1, shares.size());
            return Math.max(0, Math.min(usedBytes.get() - rowCapacityBytes, sizeBytes - equalShareBytes));
        }

        private void scheduleEvictionIfExcessive() {
            if (computeExcessBytes() > 0 && !evictionScheduled.getAndSet(true)) {
                scheduleEviction.run();
            }
        }
    }
}
