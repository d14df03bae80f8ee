package io.epochstore.objectstore.scheduler;

import java.util.OptionalLong;

/**
 * Remembers whether a queue has recently delayed a node's log PUTs, and then bounds its copies of large requests. A copy that
 * waits in the same queue as its original only lengthens that queue. Thread-safe.
 */
final class LinkMonitor {
    /** For this long after a queue, the link counts as limited. */
    private static final long LIMITED_NANOS = 180_000_000_000L;

    /** A smaller request adds little to a queue. */
    private static final long MAX_UNRESTRICTED_COPY_BYTES = 64 << 10;

    /** The share of the log's bytes that larger copies may waste, after the following initial amount. */
    private static final double WASTED_COPY_FRACTION = 0.05;

    private static final long MAX_COPY_BALANCE_BYTES = 2 << 20;

    /** Copies pay for themselves if one in this many wins, as on a faulty store. Behind a queue, few do. */
    private static final int WINNING_COPY_MULTIPLE = 3;

    /** A log PUT that so many later ones have overtaken is not behind a queue, and delays all their commits. */
    private static final int MIN_OVERTAKEN_COUNT = 8;

    private long copyBalanceBytes = MAX_COPY_BALANCE_BYTES;
    private OptionalLong queueNanos = OptionalLong.empty();

    synchronized void recordLogPut(long sizeBytes) {
        addCopyBalance((long) (WASTED_COPY_FRACTION * (double) sizeBytes));
    }

    synchronized void recordQueue(long nowNanos) {
        queueNanos = OptionalLong.of(nowNanos);
    }

    synchronized boolean isLimited(long nowNanos) {
        return queueNanos.isPresent() && nowNanos - queueNanos.getAsLong() < LIMITED_NANOS;
    }

    /** Returns whether the link has room for a copy of {@code request}. The balance may become negative. */
    synchronized boolean admitsCopy(Request<?> request, long nowNanos) {
        return copyBalanceBytes > 0
                || !isCharged(request, nowNanos)
                || (request.inFlightCount == 1 && request.overtakenCount >= MIN_OVERTAKEN_COUNT);
    }

    synchronized void chargeCopy(Request<?> request, long nowNanos) {
        copyBalanceBytes -= isCharged(request, nowNanos) ? request.sizeBytes : 0;
    }

    /** Rewards a copy of {@code request} that was answered before its original. */
    synchronized void recordWinningCopy(Request<?> request, long nowNanos) {
        addCopyBalance(isCharged(request, nowNanos) ? WINNING_COPY_MULTIPLE * request.sizeBytes : 0);
    }

    private boolean isCharged(Request<?> request, long nowNanos) {
        return request.sizeBytes > MAX_UNRESTRICTED_COPY_BYTES && isLimited(nowNanos);
    }

    private void addCopyBalance(long sizeBytes) {
        copyBalanceBytes = Math.min(MAX_COPY_BALANCE_BYTES, copyBalanceBytes + sizeBytes);
    }
}
