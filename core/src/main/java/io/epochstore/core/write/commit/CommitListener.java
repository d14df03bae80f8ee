package io.epochstore.core.write.commit;

import io.epochstore.core.format.log.EpochLog;
import io.epochstore.core.state.segment.LiveChunk;

/** Observes the log of an epoch. Called on the epoch's executor. */
public interface CommitListener {
    /** Reports a chunk that is committed and part of the latest snapshot, {@code latencyNanos} after its write. */
    void onCommitted(LiveChunk chunk, long latencyNanos);

    /** See {@link EpochLog.Source#prepareForFailure}. */
    boolean prepareForLogFailure();

    /** Reports that writes are blocked until a checkpoint shortens the live log. */
    void onLiveLogFull();

    /** Reports that writes are blocked until the {@link CommitClock} has an open suspect interval. */
    void onClockSuspect();
}
