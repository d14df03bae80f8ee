package io.epochstore.verifier.recorder;

/** What a {@link Recorder} uses besides the bytes and the life cycle of segments. */
public enum Features {
    NONE,

    /** Attributes, prefix subscriptions, holds and erasure, for nodes without a grace period. */
    WITHOUT_UNDO,

    ALL
}
