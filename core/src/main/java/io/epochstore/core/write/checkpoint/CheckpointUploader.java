package io.epochstore.core.write.checkpoint;

import com.google.common.collect.Lists;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.chunk.ChunkUploads;
import io.epochstore.core.format.chunk.ChunkUploads.UploadedChunk;
import io.epochstore.core.format.metadata.EncodedExtents;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.write.checkpoint.CheckpointPlanner.PlannedChunk;
import io.epochstore.core.write.checkpoint.UploadedCheckpoint.DataChunk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Writes the payloads of consecutive log chunks as packs and direct segment chunks. Thread-safe. */
final class CheckpointUploader {
    /** The heap that planning and uploading take for each segment. */
    private static final int SEGMENT_HEAP_BYTES = 512;

    /** A checkpoint below this fraction of the heap budget reserves nothing, so it never waits for another container. */
    private static final int UNRESERVED_DIVISOR = 32;

    private final VersionSet versions;
    private final MemoryBudget recoveryBudget;
    private final MemoryBudget heapBudget;
    private final DirectChunkPolicy directChunks;
    private final InlineSettings inline;
    private final Set<Long> directSegmentIds = new HashSet<>();

    /** Creates an uploader that charges its own buffers to {@code recoveryBudget}, which appends cannot exhaust. */
    CheckpointUploader(
            VersionSet versions,
            MemoryBudget recoveryBudget,
            MemoryBudget heapBudget,
            InlineSettings inline,
            DirectChunkPolicy directChunks) {
        this.inline = inline;
        this.heapBudget = heapBudget;
        this.versions = versions;
        this.recoveryBudget = recoveryBudget;
        this.directChunks = directChunks;
    }

    /** Returns how many segments one checkpoint may cover, unless it is a single log chunk. */
    long getMaxSegmentCount() {
        return heapBudget.getCapacityBytes() / SEGMENT_HEAP_BYTES;
    }

    /** Returns whether a checkpoint of the node waits for memory. */
    boolean isMemoryAwaited() {
        return recoveryBudget.hasWaiters() || heapBudget.hasWaiters();
    }

    /** Records intents, uploads the chunks and returns their rows. Blocks until then, or until {@code attempt} is cancelled. */
    UploadedCheckpoint uploadCheckpoint(CheckpointAttempt attempt) {
        try (var contents = new LogContents(attempt, recoveryBudget)) {
            contents.loadChunks(attempt.getLog());
            if (attempt.getSegmentCount() <= getMaxSegmentCount() / UNRESERVED_DIVISOR) {
                return uploadContents(attempt, contents);
            }
            long heapBytes = (long) attempt.getSegmentCount() * SEGMENT_HEAP_BYTES;
            heapBudget.acquireBlocking(heapBytes, attempt.getTasks());
            try {
                return uploadContents(attempt, contents);
            } finally {
                heapBudget.release(heapBytes);
            }
        }
    }

    private UploadedCheckpoint uploadContents(CheckpointAttempt attempt, LogContents contents) {
        EpochContext context = attempt.getContext();
        List<LiveChunk> log = attempt.getLog();
        var planner = new CheckpointPlanner(context, versions, inline, directChunks, directSegmentIds);
        List<PlannedChunk> plan = planner.planChunks(Lists.transform(log, LiveChunk::getHeader), contents);
        attempt.commitIntents(Lists.transform(plan, PlannedChunk::key));
        List<UploadedChunk> uploaded;
        try (var uploads = new ChunkUploads(
                context.store(), context.getScheduler(), context.allocator(), attempt::acquireReplacementIntents)) {
            for (PlannedChunk chunk : plan) {
                uploads.startUpload(chunk.key(), contents.encodeRuns(chunk.runs()));
            }
            uploaded = uploads.awaitChunks();
        }
        var checkpoint = new UploadedCheckpoint(log, new ArrayList<>(), new ArrayList<>());
        for (int index = 0; index < plan.size(); index++) {
            checkpoint.chunks().add(describeChunk(context, uploaded.get(index), plan.get(index)));
        }
        log.forEach(chunk -> checkpoint.damagedExtents().addAll(contents.getDamagedExtents(chunk.getHeader())));
        return checkpoint;
    }

    private static DataChunk describeChunk(EpochContext context, UploadedChunk chunk, PlannedChunk planned) {
        List<SegmentRun> runs = planned.runs();
        var extents = new EncodedExtents(
                context.store().containerId(),
                runs.size(),
                index ->
                        ExtentRow.of(chunk.extents().get(index), runs.get(index).createTimeIndex()));
        // Unlike a commit time, this does not stay ahead after an error of the store's clock.
        long timeMillis = context.store().getTimeMillis(context.environment().clock());
        return new DataChunk(
                chunk.key(), chunk.sizeBytes(), timeMillis, extents, planned.isInline(), chunk.abandonedKeys());
    }
}
