package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.chunk.ChunkUploads.UploadedChunk;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.state.segment.LiveChunk;
import java.util.List;

/**
 * A checkpoint whose data chunks exist and await publication.
 *
 * @param log the consecutive log chunks that it covers
 */
record UploadedCheckpoint(
        List<LiveChunk> log, List<ExtentRow> extents, List<PackRow> packs, List<UploadedChunk> chunks) {}
