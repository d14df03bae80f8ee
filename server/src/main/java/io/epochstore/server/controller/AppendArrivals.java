package io.epochstore.server.controller;

import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;

import java.time.Duration;

/**
 * Detects from its owners' heartbeats that the steady appends of one container have stopped. That is the only sign of a
 * client that cannot use an owner and does not report it. Not thread-safe.
 */
final class AppendArrivals {
    static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

    /** One append a second is steady, although heartbeats may show it 1.2 s after the previous one. */
    private static final double MAX_STEADY_GAP_NANOS = 0.45 * (double) STOP_TIMEOUT.toNanos();

    /** For each heartbeat with appends. New traffic is steady after four, and interrupted traffic after about 50. */
    private static final double GAP_DECAY = 0.97;

    private double longestGapNanos = 0.5 * (double) STOP_TIMEOUT.toNanos();

    /** The time since the last append, counting only the time for which an owner served. */
    private long gapNanos;

    private long owner = NO_MEMBER;
    private long lastActiveOwner = NO_MEMBER;
    private boolean activeUntilMove;
    private long appendCount;
    private long sampleNanos;

    /** Records that {@code member} serves the container, and that its instance has committed {@code newAppendCount}. */
    void recordSample(long member, long newAppendCount, long nowNanos) {
        if (member == owner) {
            gapNanos = Math.min(gapNanos + nowNanos - sampleNanos, 2 * STOP_TIMEOUT.toNanos());
        } else {
            activeUntilMove = owner == lastActiveOwner && (double) gapNanos <= MAX_STEADY_GAP_NANOS;
            owner = member;
            appendCount = 0;
        }
        if (newAppendCount > appendCount) {
            if (lastActiveOwner != NO_MEMBER) {
                longestGapNanos = Math.max((double) gapNanos, GAP_DECAY * longestGapNanos);
            }
            gapNanos = 0;
            lastActiveOwner = member;
            activeUntilMove = false;
        }
        appendCount = newAppendCount;
        sampleNanos = nowNanos;
    }

    /** Returns whether steady appends stopped between one and two timeouts ago. After that, the container is idle. */
    boolean hasStopped() {
        return longestGapNanos <= MAX_STEADY_GAP_NANOS && gapNanos / STOP_TIMEOUT.toNanos() == 1;
    }

    /** Returns whether the appends lasted until the latest move, and none has reached the new owner. */
    boolean hasStoppedAtMove() {
        return hasStopped() && activeUntilMove;
    }

    /** Returns the member that committed the last append. */
    long getLastActiveOwner() {
        return lastActiveOwner;
    }
}
