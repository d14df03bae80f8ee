package io.epochstore.core.write.checkpoint;

import com.google.common.collect.Lists;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.chunk.ChunkUploads;
import io.epochstore.core.format.chunk.ChunkUploads.UploadedChunk;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.write.checkpoint.CheckpointPlanner.PlannedChunk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Writes the payloads of consecutive log chunks as packs and direct segment chunks. Thread-safe. */
final class CheckpointUploader {
    private final EpochContext context;
    private final VersionSet versions;
    private final MemoryBudget recoveryBudget;
    private final CheckpointPlanner planner;

    /** Limits this epoch's inherited chunks, so that its failing uploads leave memory for those of other containers. */
    private final MemoryBudget inheritedShare;

    /** Creates an uploader that charges its own buffers to {@code recoveryBudget}, which appends cannot exhaust. */
    CheckpointUploader(
            EpochContext context, VersionSet versions, MemoryBudget recoveryBudget, DirectChunkPolicy directChunks) {
        this.context = context;
        this.versions = versions;
        this.recoveryBudget = recoveryBudget;
        this.inheritedShare = MemoryBudget.createStandalone(Math.ceilDiv(recoveryBudget.getCapacityBytes(), 2));
        this.planner = new CheckpointPlanner(context, versions, directChunks, new HashSet<>());
    }

    /** Records intents, uploads the chunks and returns their rows. Blocks. */
    UploadedCheckpoint uploadCheckpoint(List<LiveChunk> log) {
        try (var contents = new LogContents(context, recoveryBudget, inheritedShare)) {
            contents.loadChunks(log);
            List<PlannedChunk> plan = planner.planChunks(Lists.transform(log, LiveChunk::getHeader), contents);
            versions.commitIntents(Lists.transform(plan, PlannedChunk::key));
            var uploads = new ChunkUploads(
                    context.store(), context.getScheduler(), context.allocator(), versions::acquireReplacementIntents);
            for (PlannedChunk chunk : plan) {
                uploads.startUpload(chunk.key(), contents.encodeRuns(chunk.runs()));
            }
            var checkpoint = new UploadedCheckpoint(log, new ArrayList<>(), new ArrayList<>(), uploads.awaitChunks());
            for (int index = 0; index < plan.size(); index++) {
                addRows(
                        checkpoint,
                        checkpoint.chunks().get(index),
                        plan.get(index).runs());
            }
            log.forEach(chunk -> checkpoint.extents().addAll(contents.getDamagedExtents(chunk.getHeader())));
            return checkpoint;
        }
    }

    private void addRows(UploadedCheckpoint checkpoint, UploadedChunk chunk, List<SegmentRun> runs) {
        List<ExtentRow> extents = new ArrayList<>(runs.size());
        for (int index = 0; index < runs.size(); index++) {
            extents.add(ExtentRow.of(chunk.extents().get(index), runs.get(index).createTimeIndex()));
        }
        checkpoint.extents().addAll(extents);
        if (chunk.key() instanceof PackKey key) {
            // Unlike a commit time, this does not stay ahead after an error of the store's clock.
            long timeMillis =
                    context.store().getTimeMillis(context.environment().clock());
            checkpoint
                    .packs()
                    .add(new PackRow(
                            key, chunk.sizeBytes(), timeMillis, Lists.transform(extents, PackRow.LiveExtent::of)));
        }
    }
}
