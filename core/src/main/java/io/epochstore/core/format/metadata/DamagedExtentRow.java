package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.LogKey;

/** The index entry of an {@link ExtentRow} that references a log chunk. */
public record DamagedExtentRow(LogKey chunk, long segmentId, long startOffset, int length) {}
