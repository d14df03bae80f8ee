package io.epochstore.client.flow;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Tracks how long the unsent appends of one connection have waited. {@link BacklogLimit} keeps a backlog to a quarter of the request
 * timeout, but an append could still time out while newer ones overtake it. A connection on which one has waited for that quarter is
 * <em>overdue</em> until its backlog has drained. Appends that are much newer than its oldest are then deferred. Not thread-safe.
 */
public final class SendBacklog {
    private static final int TIMEOUT_DIVISOR = 4;

    /** Also how long the connection may lack room before it counts as stalled, and defers no other. */
    private final long maxWaitNanos;

    /** How much newer than the oldest append a sent one may be. A stall counts as congestion for at most this long. */
    private final long slackNanos;

    private boolean congested;
    private boolean overdue;
    private long congestionNanos;
    private long updateNanos;

    /** The wait of the oldest unsent append at the last update. It is estimated while it is too short to have an effect. */
    private long waitNanos;

    public SendBacklog(Duration requestTimeout) {
        maxWaitNanos = TimeUnit.NANOSECONDS.convert(requestTimeout) / TIMEOUT_DIVISOR;
        slackNanos = maxWaitNanos / 2;
    }

    /** Returns whether appends have been waiting ever since the send buffer was full. */
    public boolean isCongested() {
        return congested;
    }

    /** Records that no append waits for the connection. */
    public void recordDrain() {
        congested = false;
        overdue = false;
        congestionNanos = 0;
        waitNanos = 0;
    }

    /**
     * Records that the connection had room for a message, and that appends remain unsent after it.
     *
     * @param oldestWaitNanos measures the wait of the oldest of them. It is called only if that wait may have an effect
     */
    public void recordRemainder(boolean isBlocked, LongSupplier oldestWaitNanos, long nowNanos) {
        if (congested) {
            congestionNanos += Math.min(nowNanos - updateNanos, slackNanos);
            waitNanos += nowNanos - updateNanos;
        }
        if (overdue || Math.min(congestionNanos, waitNanos) > maxWaitNanos) {
            waitNanos = oldestWaitNanos.getAsLong();
            overdue |= waitNanos > maxWaitNanos;
        }
        congested |= isBlocked;
        updateNanos = nowNanos;
    }

    /** Returns how long an append to the same node must have been queued before it may be sent. */
    public long computeMinAgeNanos(long nowNanos) {
        long idleNanos = nowNanos - updateNanos;
        return overdue && waitNanos > slackNanos && idleNanos <= maxWaitNanos ? waitNanos + idleNanos - slackNanos : 0;
    }
}
