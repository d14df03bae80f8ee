package io.epochstore.server.host;

import io.epochstore.core.api.TakeoverHint;
import java.time.Duration;

/**
 * Measures for how long one container has waited on this node, to open or to commit. The time spans instances, so that
 * epochs that fail repeatedly do not look like progress. Not thread-safe.
 */
final class ProgressMeter {
    private TakeoverHint position = TakeoverHint.NONE;
    private boolean opened;
    private boolean waiting;
    private long waitMillis;

    /** Records an {@code interval} without a serving instance. {@code mustServe} says whether clients wait for one. */
    void recordNotServing(boolean mustServe, Duration interval) {
        opened &= mustServe;
        waiting = mustServe;
        waitMillis = mustServe ? waitMillis + interval.toMillis() : 0;
    }

    /** Records an {@code interval} with a serving instance, and returns whether it is the first since the assignment. */
    boolean recordServing(TakeoverHint newPosition, boolean commitPending, Duration interval) {
        boolean firstOpen = !opened;
        boolean committed = newPosition.epoch() == position.epoch() && newPosition.logOffset() > position.logOffset();
        opened = true;
        position = newPosition;
        waiting = commitPending;
        // Idle time only reduces the wait, because clients back off between the failures of their appends.
        long changeMillis = waiting ? interval.toMillis() : -interval.toMillis();
        waitMillis = firstOpen || committed ? 0 : Math.max(0, waitMillis + changeMillis);
        return firstOpen;
    }

    /** Records that another container has opened. Takeovers queue for memory, so that is progress for all of them. */
    void recordOtherTakeover() {
        if (!opened) {
            waitMillis = 0;
        }
    }

    long getWaitMillis() {
        return waiting ? waitMillis : 0;
    }
}
