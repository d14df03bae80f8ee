package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.ChunkKey;

/**
 * A chunk that is marked for deletion.
 *
 * @param sequence the position in the garbage queue
 */
public record GarbageRow(long sequence, ChunkKey key, long sizeBytes, long markTimeMillis) {}
