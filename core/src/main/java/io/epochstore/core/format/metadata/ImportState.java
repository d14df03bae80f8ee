package io.epochstore.core.format.metadata;

/** Whether a segment is the unfinished copy of another. An import ends when the segment's retention policy is first set. */
public enum ImportState {
    /** The segment is no copy, or its import has ended. */
    NONE,
    /** Any request may change the segment, and so end the import: its client states no token. */
    SHARED,
    /** Only requests with the segment's creation token change it, apart from its deletion. */
    EXCLUSIVE
}
