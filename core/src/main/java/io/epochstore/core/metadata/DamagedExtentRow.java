package io.epochstore.core.metadata;

import io.epochstore.core.layout.LogKey;

/** The index entry of an {@link ExtentRow} that references a log chunk. */
public record DamagedExtentRow(LogKey chunk, long segmentId, long startOffset, int length) {}
