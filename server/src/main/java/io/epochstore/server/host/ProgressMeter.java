package io.epochstore.server.host;

import io.epochstore.core.api.TakeoverHint;
import java.time.Duration;

/**
 * Measures for how long one container has waited on this node, to open, commit or checkpoint. The time spans instances, so that
 * epochs that fail repeatedly do not look like progress. Not thread-safe.
 */
final class ProgressMeter {
    private TakeoverHint position = TakeoverHint.NONE;
    private boolean opened;
    private boolean waiting;
    private long waitMillis;
    private long checkpointWaitMillis;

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

    /**
     * Only a failed upload starts this wait, since a move makes a saturated store slower. Commits do not end it, since small
     * appends may still fit while larger ones are refused or left unread.
     */
    void recordCheckpoint(boolean overdue, boolean uploadFailed, Duration interval) {
        checkpointWaitMillis =
                overdue && (uploadFailed || checkpointWaitMillis > 0) ? checkpointWaitMillis + interval.toMillis() : 0;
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

    long getCheckpointWaitMillis() {
        return checkpointWaitMillis;
    }
}
