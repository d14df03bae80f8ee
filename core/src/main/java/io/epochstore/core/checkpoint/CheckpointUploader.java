package io.epochstore.core.checkpoint;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.chunk.ChunkBuilder;
import io.epochstore.core.chunk.ChunkExtent;
import io.epochstore.core.layout.ChunkKey;
import io.epochstore.core.layout.LogKey;
import io.epochstore.core.layout.PackKey;
import io.epochstore.core.layout.Parallel;
import io.epochstore.core.log.LogChunk;
import io.epochstore.core.log.LogReader;
import io.epochstore.core.log.SegmentOperations;
import io.epochstore.core.metadata.ExtentRow;
import io.epochstore.core.metadata.PackRow;
import io.epochstore.core.metadata.TimeIndex;
import io.epochstore.core.segment.EpochContext;
import io.epochstore.core.segment.LiveChunk;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Writes the payloads of consecutive log chunks as packs and a segment chunk for each hot segment. Thread-safe. */
final class CheckpointUploader {
    private static final int MAX_CONCURRENT_REQUESTS = 32;

    /** Log chunks of this mean size were written because they were full, not because the commit interval ended. */
    private static final int FULL_LOG_CHUNK_BYTES = 4 << 20;

    /** At that rate the duration of one large PUT would exhaust the append budget, so packs of this size upload in parallel. */
    private static final int PARALLEL_PACK_BYTES = 6 << 20;

    private final EpochContext context;
    private final VersionSet versions;
    private final MemoryBudget recoveryBudget;
    private final int segmentChunkBytes;
    private final LogReader logReader;

    /** Creates an uploader that charges inherited log chunks to {@code recoveryBudget}, which appends cannot exhaust. */
    CheckpointUploader(EpochContext context, VersionSet versions, MemoryBudget recoveryBudget, int segmentChunkBytes) {
        this.context = context;
        this.versions = versions;
        this.recoveryBudget = recoveryBudget;
        this.segmentChunkBytes = segmentChunkBytes;
        this.logReader = new LogReader(context.store());
    }

    /** The bytes that the log chunks add to one segment, as borrowed slices. */
    private static final class SegmentRun {
        final SegmentOffset start;
        final List<ByteBuf> slices = new ArrayList<>();
        final List<TimeIndex.Sample> commitTimes = new ArrayList<>();
        int length;

        SegmentRun(SegmentOffset start) {
            this.start = start;
        }

        void addSection(LogChunk chunk, SegmentOperations section) {
            checkState(
                    section.startOffset() == start.offset() + length,
                    "%s continues segment %s at offset %s, expected %s",
                    chunk.header().key(),
                    start.segmentId(),
                    section.startOffset(),
                    start.offset() + length);
            slices.add(chunk.slicePayload(section));
            commitTimes.add(
                    new TimeIndex.Sample(section.getEndOffset(), chunk.header().commitTimeMillis()));
            length += section.payloadLength();
        }
    }

    private record PlannedChunk(ChunkKey key, List<SegmentRun> runs) {}

    private record UploadedChunk(ChunkKey key, int sizeBytes, List<ExtentRow> extents) {}

    /** Records intents, uploads the chunks and returns their rows. Blocks. */
    UploadedCheckpoint upload(List<LiveChunk> log) {
        Map<LogKey, LogChunk> contents = Collections.synchronizedMap(new LinkedHashMap<>());
        List<LiveChunk> inherited = new ArrayList<>();
        long chargedBytes = 0;
        try {
            for (LiveChunk chunk : log) {
                chunk.retainContent()
                        .ifPresentOrElse(
                                content -> contents.put(content.header().key(), content), () -> inherited.add(chunk));
            }
            if (!inherited.isEmpty()) {
                recoveryBudget.acquireBlocking(LiveChunk.sumSizeBytes(inherited), context.getScheduler());
                chargedBytes = LiveChunk.sumSizeBytes(inherited);
                Parallel.forEach(
                        context.uncancellableScheduler(),
                        "checkpoint-read",
                        MAX_CONCURRENT_REQUESTS,
                        inherited,
                        chunk -> contents.put(
                                chunk.getHeader().key(),
                                logReader.readChunk(chunk.getHeader()).orElseThrow(chunk::newMissingException)));
            }
            return uploadRuns(
                    log,
                    groupBySegment(log.stream()
                            .map(chunk -> requireNonNull(
                                    contents.get(chunk.getHeader().key())))
                            .toList()));
        } finally {
            contents.values().forEach(LogChunk::close);
            recoveryBudget.release(chargedBytes);
        }
    }

    private static Collection<SegmentRun> groupBySegment(List<LogChunk> contents) {
        SortedMap<Long, SegmentRun> runs = new TreeMap<>();
        for (LogChunk content : contents) {
            for (SegmentOperations section : content.header().segments()) {
                if (section.payloadLength() > 0) {
                    runs.computeIfAbsent(
                                    section.segmentId(),
                                    id -> new SegmentRun(new SegmentOffset(id, section.startOffset())))
                            .addSection(content, section);
                }
            }
        }
        return runs.values();
    }

    private UploadedCheckpoint uploadRuns(List<LiveChunk> log, Collection<SegmentRun> runs) {
        List<PlannedChunk> plan = planChunks(runs, LiveChunk.sumSizeBytes(log) / log.size() >= FULL_LOG_CHUNK_BYTES);
        versions.commitIntents(plan.stream().map(PlannedChunk::key).toList());
        List<ExtentRow> extents = new ArrayList<>();
        List<PackRow> packs = new ArrayList<>();
        for (UploadedChunk chunk : Parallel.map(
                context.uncancellableScheduler(),
                "checkpoint-upload",
                MAX_CONCURRENT_REQUESTS,
                plan,
                this::uploadChunk)) {
            extents.addAll(chunk.extents());
            if (chunk.key() instanceof PackKey pack) {
                packs.add(new PackRow(
                        pack,
                        chunk.sizeBytes(),
                        log.getLast().getHeader().commitTimeMillis(),
                        chunk.extents().stream().map(PackRow.LiveExtent::of).toList()));
            }
        }
        return new UploadedCheckpoint(log, extents, packs);
    }

    private List<PlannedChunk> planChunks(Collection<SegmentRun> runs, boolean splitsPacks) {
        List<PlannedChunk> plan = new ArrayList<>();
        List<SegmentRun> packed = new ArrayList<>();
        int packedBytes = 0;
        for (SegmentRun run : runs) {
            if (run.length >= segmentChunkBytes) {
                plan.add(new PlannedChunk(versions.allocateSegmentChunkKey(run.start), List.of(run)));
            } else {
                packed.add(run);
                packedBytes += run.length;
            }
            if (splitsPacks && packedBytes >= PARALLEL_PACK_BYTES) {
                plan.add(new PlannedChunk(versions.allocatePackKey(), packed));
                packed = new ArrayList<>();
                packedBytes = 0;
            }
        }
        if (!packed.isEmpty()) {
            plan.add(new PlannedChunk(versions.allocatePackKey(), packed));
        }
        return plan;
    }

    private UploadedChunk uploadChunk(PlannedChunk chunk) {
        try (var builder = new ChunkBuilder(context.store(), chunk.key(), context.allocator())) {
            List<ExtentRow> extents = new ArrayList<>();
            for (SegmentRun run : chunk.runs()) {
                ChunkExtent extent = builder.addExtent(run.start.segmentId(), run.start.offset(), run.slices);
                extents.add(new ExtentRow(
                        extent.segmentId(),
                        extent.startOffset(),
                        extent.length(),
                        chunk.key(),
                        extent.position(),
                        new TimeIndex(run.commitTimes)));
            }
            return new UploadedChunk(chunk.key(), builder.uploadChunk(), extents);
        }
    }
}
