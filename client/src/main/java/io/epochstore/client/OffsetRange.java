package io.epochstore.client;

/** The bytes of a segment from {@code startOffset} to {@code endOffset}, which is exclusive. */
public record OffsetRange(long startOffset, long endOffset) {
    /** Returns the number of bytes. */
    public long getLength() {
        return endOffset - startOffset;
    }
}
