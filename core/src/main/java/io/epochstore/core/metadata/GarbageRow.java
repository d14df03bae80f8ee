package io.epochstore.core.metadata;

import io.epochstore.core.layout.ChunkKey;

/**
 * A chunk that is marked for deletion.
 *
 * @param sequence the position in the garbage queue
 */
public record GarbageRow(long sequence, ChunkKey key, long sizeBytes, long markTimeMillis) {}
