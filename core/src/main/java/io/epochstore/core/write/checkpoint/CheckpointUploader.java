package io.epochstore.core.write.checkpoint;

import com.google.common.collect.Lists;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.chunk.ChunkBuilder;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.write.checkpoint.CheckpointPlanner.PlannedChunk;
import io.epochstore.runtime.Parallel;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/** Writes the payloads of consecutive log chunks as packs and a segment chunk for each hot segment. Thread-safe. */
final class CheckpointUploader {
    private static final int MAX_CONCURRENT_UPLOADS = 64;

    /** Sections below this mean size cost more as components of a buffer and of a system call than their copy does. */
    private static final int MIN_MEAN_SECTION_BYTES = 4096;

    private final EpochContext context;
    private final VersionSet versions;
    private final MemoryBudget recoveryBudget;
    private final CheckpointPlanner planner;

    /** Creates an uploader that charges its own buffers to {@code recoveryBudget}, which appends cannot exhaust. */
    CheckpointUploader(EpochContext context, VersionSet versions, MemoryBudget recoveryBudget, int segmentChunkBytes) {
        this.context = context;
        this.versions = versions;
        this.recoveryBudget = recoveryBudget;
        this.planner = new CheckpointPlanner(context, versions, new DirectChunkPolicy(segmentChunkBytes));
    }

    private record UploadedChunk(ChunkKey key, int sizeBytes, List<ExtentRow> extents) {}

    /** Records intents, uploads the chunks and returns their rows. Blocks. */
    UploadedCheckpoint upload(List<LiveChunk> log) {
        try (var contents = new LogContents(context, recoveryBudget)) {
            contents.loadChunks(log);
            return uploadContents(log, contents);
        }
    }

    private UploadedCheckpoint uploadContents(List<LiveChunk> log, LogContents contents) {
        List<PlannedChunk> plan = planner.planChunks(Lists.transform(log, LiveChunk::getHeader), contents);
        versions.commitIntents(plan.stream().map(PlannedChunk::key).toList());
        List<ExtentRow> extents = new ArrayList<>();
        List<PackRow> packs = new ArrayList<>();
        for (UploadedChunk chunk : Parallel.map(
                context.uncancellableScheduler(),
                "checkpoint-upload",
                MAX_CONCURRENT_UPLOADS,
                plan,
                planned -> uploadChunk(planned, contents))) {
            extents.addAll(chunk.extents());
            if (chunk.key() instanceof PackKey pack) {
                packs.add(new PackRow(
                        pack,
                        chunk.sizeBytes(),
                        // Unlike a commit time, this does not stay ahead after an error of the store's clock.
                        context.store().getTimeMillis(context.environment().clock()),
                        chunk.extents().stream().map(PackRow.LiveExtent::of).toList()));
            }
        }
        log.forEach(chunk -> extents.addAll(contents.getDamagedExtents(chunk.getHeader())));
        return new UploadedCheckpoint(log, extents, packs);
    }

    /** Fragmented runs are copied only if the budget has room: waiting for it while holding inherited chunks could deadlock. */
    private UploadedChunk uploadChunk(PlannedChunk chunk, LogContents contents) {
        int fragmentedBytes = 0;
        for (SegmentRun run : chunk.runs()) {
            fragmentedBytes += isFragmented(run) ? run.getLength() : 0;
        }
        // Inherited logs can fill the budget, and the slices of tiny sections take far more heap than their copy.
        long overdraftBytes = recoveryBudget.getCapacityBytes() / 4;
        int copyBytes =
                fragmentedBytes > 0 && recoveryBudget.tryAcquire(fragmentedBytes, overdraftBytes) ? fragmentedBytes : 0;
        ByteBuf copies = Unpooled.EMPTY_BUFFER;
        try (var builder = new ChunkBuilder(context.store(), chunk.key(), context.allocator())) {
            copies = context.allocator().buffer(copyBytes, copyBytes);
            List<ExtentRow> extents = new ArrayList<>();
            for (SegmentRun run : chunk.runs()) {
                List<ByteBuf> slices = copyBytes > 0 && isFragmented(run)
                        ? List.of(contents.copyRun(run, copies))
                        : contents.sliceRun(run);
                SegmentOffset start = run.getStart();
                extents.add(ExtentRow.of(
                        builder.addExtent(start.segmentId(), start.offset(), slices), run.createTimeIndex()));
            }
            return new UploadedChunk(chunk.key(), builder.uploadChunk(), extents);
        } finally {
            copies.release();
            recoveryBudget.release(copyBytes);
        }
    }

    private static boolean isFragmented(SegmentRun run) {
        return run.getLength() / run.getSections().size() < MIN_MEAN_SECTION_BYTES;
    }
}
