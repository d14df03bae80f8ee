package io.epochstore.core.segment;

/** Observes the log of an epoch. Called on the epoch's executor. */
public interface CommitListener {
    /** Reports a chunk that is committed and part of the latest snapshot. */
    void onCommitted(LiveChunk chunk);

    /** Reports that writes are blocked until a checkpoint shortens the live log. */
    void onLiveLogFull();
}
