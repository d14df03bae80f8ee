package io.epochstore.core.write.checkpoint;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.chunk.CompressionBuffers;
import io.epochstore.core.format.chunk.ExtentContent;
import io.epochstore.core.format.chunk.ExtentJoiner;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.UnreadableRangeException;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogQuorum;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.TaskScope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds the bytes of one checkpoint's log chunks. Confined to the checkpoint's task, except while it loads them. */
final class LogContents implements AutoCloseable {
    /** Bounds the tasks, each of which reads and verifies one uncached chunk at a time. */
    private static final int MAX_CONCURRENT_READS = 32;

    /**
     * The reads in flight cover this much of the log's commit times, and at least the following bytes. Commits queue behind them on
     * the node's link, and the log is still read several times faster than it was written.
     */
    private static final long READ_WINDOW_MILLIS = 160;

    private static final long MIN_READ_WINDOW_BYTES = 1 << 20;

    /** Sections below this mean size cost more as components of a buffer and of a system call than their copy does. */
    private static final int MIN_MEAN_SECTION_BYTES = 4096;

    /** About four times the heap that a checkpoint needs for a section, because the budget is sized for direct memory. */
    private static final int SECTION_CHARGE_BYTES = 512;

    private final EpochContext context;
    private final MemoryBudget recoveryBudget;
    private final TaskScope tasks;
    private final Map<LogKey, LogChunk> chunks = new ConcurrentHashMap<>();
    private final Map<LogKey, SalvagedSections> salvagedSections = new ConcurrentHashMap<>();
    private final List<ByteBuf> copyBuffers = new ArrayList<>();
    private final CompressionBuffers compressionBuffers;
    private final Map<SegmentOffset, DirectRun> directRunsByStart = new HashMap<>();
    private long chargedBytes;

    /** How a run is stored as a segment chunk. */
    private record DirectRun(boolean isCompressible, RetentionPolicy retention) {}

    LogContents(CheckpointAttempt attempt, MemoryBudget recoveryBudget) {
        this.context = attempt.getContext();
        this.recoveryBudget = recoveryBudget;
        this.tasks = attempt.getTasks();
        compressionBuffers = context.chunkEncoder().openCheckpointBuffers(context.getScheduler());
    }

    /** Returns what the checkpoint of the uncached {@code chunk} takes from the recovery budget. */
    static long computeRecoveryCharge(LiveChunk chunk) {
        return chunk.getHeader().sizeBytes()
                + (long) SECTION_CHARGE_BYTES * chunk.getHeader().segments().size();
    }

    /** Retains the chunks of {@code log} that are in memory, and reads the others within the recovery budget. Blocks. */
    void loadChunks(List<LiveChunk> log) {
        List<LiveChunk> uncached = new ArrayList<>();
        log.forEach(chunk -> chunk.retainContent().ifPresentOrElse(this::addChunk, () -> uncached.add(chunk)));
        if (uncached.isEmpty()) {
            return;
        }
        long chargeBytes =
                uncached.stream().mapToLong(LogContents::computeRecoveryCharge).sum();
        recoveryBudget.acquireBlocking(chargeBytes, context.getScheduler());
        chargedBytes = chargeBytes;

        Parallel.forEach(
                context.uncancellableScheduler(),
                "checkpoint-read",
                computeReadConcurrency(uncached),
                uncached,
                chunk -> addChunk(RequestClass.CHECKPOINT.call(() -> tasks.callBound(() -> readChunk(chunk)))));
    }

    private static int computeReadConcurrency(List<LiveChunk> log) {
        long spanMillis = log.getLast().getHeader().commitTimeMillis()
                - log.getFirst().getHeader().commitTimeMillis();
        long countByTime = READ_WINDOW_MILLIS * log.size() / Math.max(1, spanMillis);
        long countByBytes = MIN_READ_WINDOW_BYTES * log.size() / LiveChunk.sumSizeBytes(log);
        return Math.clamp(Math.max(countByTime, countByBytes), 1, MAX_CONCURRENT_READS);
    }

    private LogChunk readChunk(LiveChunk chunk) {
        LogHeader header = chunk.getHeader();
        var reader = new LogQuorum(context.store(), context.getScheduler());
        try {
            return context.rereadOnFailure(() -> reader.readChunk(
                            header, context.listLogCopies(header.key()), _ -> context.throwIfSuperseded())
                    .orElseThrow(() -> chunk.newMissingException(context.listLogCopies(header.key()))));
        } catch (CorruptObjectException failure) {
            var content = new LogChunk(header, readUnverified(header));
            SalvagedSections sections = SalvagedSections.classifyAppends(content);
            salvagedSections.put(header.key(), sections);
            for (SegmentOperations run : sections.damaged()) {
                context.damage()
                        .addFailure(new UnreadableRangeException(
                                failure, run.segmentId(), run.startOffset(), run.getEndOffset()));
            }
            return content;
        }
    }

    /** Returns as much of the chunk as the store returns, which may be nothing. */
    private ByteBuf readUnverified(LogHeader header) {
        try (ObjectContent content = context.store()
                .objects()
                .read(header.key().format(), ByteRange.of(0, header.sizeBytes()))
                .orElse(null)) {
            return content == null ? Unpooled.EMPTY_BUFFER : content.bytes().retainedSlice();
        } catch (CorruptObjectException _) {
            return Unpooled.EMPTY_BUFFER;
        }
    }

    /** Returns the sections of a loaded chunk, without its damaged appends. */
    List<SegmentOperations> getIntactSections(LogHeader header) {
        SalvagedSections sections = salvagedSections.get(header.key());
        return sections == null ? header.segments() : sections.intact();
    }

    /** Returns an extent for each run of damaged appends in a loaded chunk. */
    List<ExtentRow> getDamagedExtents(LogHeader header) {
        return Stream.ofNullable(salvagedSections.get(header.key()))
                .flatMap(sections -> sections.damaged().stream())
                .map(run -> ExtentRow.ofDamagedRange(
                        run.segmentId(),
                        run.startOffset(),
                        run.payloadLength(),
                        header.key(),
                        TimeIndex.of(run.getEndOffset(), header.commitTimeMillis())))
                .toList();
    }

    /**
     * Prepares {@code run} for a segment chunk of its own. Returns false if its compression lacks memory: a checkpoint frees the
     * memory of the log, so it must not wait, and compaction compresses the run if it goes to a pack.
     */
    boolean tryPrepareDirectRun(SegmentRun run, RetentionPolicy retention) {
        boolean isCompressible = context.chunkEncoder().isCompressible(sliceRun(run));
        if (isCompressible && !compressionBuffers.tryReserveBytes(run.getLength())) {
            return false;
        }
        directRunsByStart.put(run.getStart(), new DirectRun(isCompressible, retention));
        return true;
    }

    /** Returns an extent for each of {@code runs}, whose bytes are valid until {@link #close}. */
    List<ExtentContent> encodeRuns(List<SegmentRun> runs) {
        ByteBuf copies = tryAllocateCopies(runs);
        List<ExtentContent> extents = new ArrayList<>(runs.size());
        for (SegmentRun run : runs) {
            ExtentContent raw = copies != null && isFragmented(run)
                    ? encodeSlices(run, List.of(copyRun(run, copies)))
                    : encodeInPlace(run);
            DirectRun direct = directRunsByStart.get(run.getStart());
            extents.add(
                    direct == null
                            ? raw
                            : context.chunkEncoder()
                                    .assignStorageClass(
                                            direct.isCompressible ? compressionBuffers.compressExtent(raw) : raw,
                                            direct.retention,
                                            run.getTimeSpanMillis()));
        }
        return extents;
    }

    private static ExtentContent encodeSlices(SegmentRun run, List<ByteBuf> slices) {
        return ExtentContent.encodeBytes(run.getSegmentId(), run.getStart().offset(), slices);
    }

    /** The payloads have long left the processor's cache, so the checksums of large appends replace most of a pass over them. */
    private ExtentContent encodeInPlace(SegmentRun run) {
        if (!run.getSections().getFirst().header().hasLargeAppends()) {
            return encodeSlices(run, sliceRun(run));
        }
        var joiner = new ExtentJoiner(run.getSegmentId(), run.getStart().offset(), run.getLength());
        for (SegmentOperations section : run.getSections()) {
            joiner.startKnownInput(getChunk(section).slicePayload(section));
            section.visitAppends((offset, length, crc32c) ->
                    joiner.addKnownPart((int) (offset - section.startOffset()), length, crc32c));
        }
        return joiner.finishExtent();
    }

    /** Fragmented runs are copied only if the budget has room: waiting for it while holding inherited chunks could deadlock. */
    private @Nullable ByteBuf tryAllocateCopies(List<SegmentRun> runs) {
        int sizeBytes = 0;
        for (SegmentRun run : runs) {
            sizeBytes += isFragmented(run) ? run.getLength() : 0;
        }
        // Inherited logs can fill the budget, and the slices of tiny sections take far more heap than their copy.
        if (sizeBytes == 0 || !recoveryBudget.tryAcquire(sizeBytes, recoveryBudget.getCapacityBytes() / 4)) {
            return null;
        }
        chargedBytes += sizeBytes;
        copyBuffers.add(context.allocator().buffer(sizeBytes, sizeBytes));
        return copyBuffers.getLast();
    }

    private static boolean isFragmented(SegmentRun run) {
        return run.getLength() / run.getSections().size() < MIN_MEAN_SECTION_BYTES;
    }

    private List<ByteBuf> sliceRun(SegmentRun run) {
        List<ByteBuf> slices = new ArrayList<>(run.getSections().size());
        for (SegmentOperations section : run.getSections()) {
            slices.add(getChunk(section).slicePayload(section));
        }
        return slices;
    }

    /** Appends the bytes of {@code run} to {@code target}, and returns that part of it as a slice. */
    private ByteBuf copyRun(SegmentRun run, ByteBuf target) {
        int startIndex = target.writerIndex();
        for (SegmentOperations section : run.getSections()) {
            target.writeBytes(getChunk(section).bytes(), section.payloadPosition(), section.payloadLength());
        }
        return target.slice(startIndex, run.getLength());
    }

    @Override
    public void close() {
        chunks.values().forEach(LogChunk::close);
        copyBuffers.forEach(ByteBuf::release);
        compressionBuffers.close();
        recoveryBudget.release(chargedBytes);
    }

    private void addChunk(LogChunk chunk) {
        chunks.put(chunk.header().key(), chunk);
    }

    private LogChunk getChunk(SegmentOperations section) {
        return requireNonNull(chunks.get(section.header().key()));
    }
}
