package io.epochstore.core.api;

/** The bytes of a segment from {@code startOffset} to {@code endOffset}, which is exclusive. */
public record OffsetRange(long startOffset, long endOffset) {}
