package io.epochstore.core.checkpoint;

import io.epochstore.core.metadata.ExtentRow;
import io.epochstore.core.metadata.PackRow;
import io.epochstore.core.segment.LiveChunk;
import java.util.List;

/**
 * A checkpoint whose data chunks exist and await publication.
 *
 * @param log the consecutive log chunks that it covers
 */
record UploadedCheckpoint(List<LiveChunk> log, List<ExtentRow> extents, List<PackRow> packs) {}
