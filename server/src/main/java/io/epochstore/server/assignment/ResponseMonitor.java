package io.epochstore.server.assignment;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Tells a silent ZooKeeper from a slow one. It counts ticks, so that a pause of the process is neither. Thread-safe.
 *
 * <p>No response arrives while a write waits for the disk of a standalone server, or shares the session's connection. A member that took that for
 * silence would resign during each of its writes as controller, and lose each container during the write of its takeover.
 */
final class ResponseMonitor {
    private static final int PING_INTERVAL_TICKS = 4;
    private static final int SILENCE_TICKS = 9;

    /** The timeout of the session. ZooKeeper's client closes a silent connection before that. */
    private static final int SLOW_SILENCE_TICKS = 30;

    /** A request of this duration, and a ping behind it, come close to {@link #SILENCE_TICKS}. */
    private static final int SLOW_REQUEST_TICKS = 4;

    private static final int SLOW_PERIOD_TICKS = 150;

    @GuardedBy("this")
    private long tickCount;

    @GuardedBy("this")
    private long responseTick = -SLOW_SILENCE_TICKS;

    @GuardedBy("this")
    private long slowResponseTick = -SLOW_PERIOD_TICKS;

    /** Reads do not show that the disk has recovered, however long ago that write was. */
    @GuardedBy("this")
    private boolean lastWriteSlow;

    /** Counts a tick, and returns whether a ping is due. */
    synchronized boolean onTick() {
        tickCount++;
        return (tickCount - responseTick) % PING_INTERVAL_TICKS == 0;
    }

    /** Records a response that shows the view to be current. */
    synchronized void recordResponse() {
        responseTick = tickCount;
    }

    /** Returns the action to run if the request that starts now succeeds, on any connection. */
    synchronized Runnable startRequest() {
        long startTick = tickCount;
        return () -> recordSuccess(startTick);
    }

    /** Like {@link #startRequest}, for a request that waits for the disk. */
    synchronized Runnable startWrite() {
        long startTick = tickCount;
        return () -> recordWrite(startTick);
    }

    synchronized boolean isSilent(boolean connected) {
        return tickCount - responseTick >= (connected && isSlow() ? SLOW_SILENCE_TICKS : SILENCE_TICKS);
    }

    synchronized boolean isSlow() {
        return lastWriteSlow || tickCount - slowResponseTick < SLOW_PERIOD_TICKS;
    }

    private synchronized void recordWrite(long startTick) {
        lastWriteSlow = tickCount - startTick >= SLOW_REQUEST_TICKS;
        recordSuccess(startTick);
    }

    private synchronized void recordSuccess(long startTick) {
        if (tickCount - startTick >= SLOW_REQUEST_TICKS) {
            slowResponseTick = tickCount;
        }
    }
}
