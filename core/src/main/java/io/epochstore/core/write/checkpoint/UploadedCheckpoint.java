package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.metadata.EncodedExtents;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.state.segment.LiveChunk;
import java.util.List;

/**
 * A checkpoint whose data chunks exist and await publication. The append budget's charge for {@code log} covers its heap.
 *
 * @param log the consecutive log chunks that it covers
 * @param damagedExtents the bytes that stay in {@code log}, because they could not be verified
 */
record UploadedCheckpoint(List<LiveChunk> log, List<DataChunk> chunks, List<ExtentRow> damagedExtents) {
    /**
     * A pack or segment chunk.
     *
     * @param isInline whether it is a pack whose extents get no rows
     * @param abandonedKeys the keys of earlier attempts, whose intents are still pending
     */
    record DataChunk(
            ChunkKey key,
            int sizeBytes,
            long createTimeMillis,
            EncodedExtents extents,
            boolean isInline,
            List<ChunkKey> abandonedKeys) {}
}
