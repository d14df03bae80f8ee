package io.epochstore.harness.trace;

/** The observable state of a segment. Each component only ever increases, with false below true. */
public record SegmentState(long startOffset, long length, boolean sealed) {
    /** Returns the earliest state that precedes neither this one nor {@code other}. */
    SegmentState mergeWith(SegmentState other) {
        return new SegmentState(
                Math.max(startOffset, other.startOffset), Math.max(length, other.length), sealed || other.sealed);
    }
}
