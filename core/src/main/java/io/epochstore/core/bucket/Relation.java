package io.epochstore.core.bucket;

/** How a bucket relates to the one that its owner record describes. A store has the last relation of any of its buckets. */
public enum Relation {
    ORIGINAL,
    /** It is at the same location, but its objects were created again. */
    RESTORED,
    /** It is the original behind a new endpoint or a disk snapshot, and no recorded endpoint answers. */
    UNKNOWN,
    COPY;

    /** Returns whether the described bucket may exist elsewhere. */
    boolean mayBeSeparate() {
        return this == UNKNOWN || this == COPY;
    }
}
