package io.epochstore.core.checkpoint;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.epoch.EpochContext;
import io.epochstore.core.layout.LogKey;
import io.epochstore.core.log.LogChunk;
import io.epochstore.core.log.LogReader;
import io.epochstore.core.log.SegmentOperations;
import io.epochstore.core.segment.LiveChunk;
import io.epochstore.runtime.Parallel;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Holds the bytes of one checkpoint's log chunks. One task loads and closes it; in between, any task may read it. */
final class LogContents implements AutoCloseable {
    private static final int MAX_CONCURRENT_READS = 32;

    private final EpochContext context;
    private final MemoryBudget recoveryBudget;
    private final Map<LogKey, LogChunk> chunks = new ConcurrentHashMap<>();
    private long chargedBytes;

    LogContents(EpochContext context, MemoryBudget recoveryBudget) {
        this.context = context;
        this.recoveryBudget = recoveryBudget;
    }

    /** Retains the chunks of {@code log} that are in memory, and reads the others within the recovery budget. Blocks. */
    void loadChunks(List<LiveChunk> log) {
        List<LiveChunk> inherited = new ArrayList<>();
        log.forEach(chunk -> chunk.retainContent().ifPresentOrElse(this::addChunk, () -> inherited.add(chunk)));
        if (inherited.isEmpty()) {
            return;
        }
        recoveryBudget.acquireBlocking(LiveChunk.sumSizeBytes(inherited), context.getScheduler());
        chargedBytes = LiveChunk.sumSizeBytes(inherited);
        var reader = new LogReader(context.store());
        Parallel.forEach(
                context.uncancellableScheduler(),
                "checkpoint-read",
                MAX_CONCURRENT_READS,
                inherited,
                chunk -> addChunk(reader.readChunk(chunk.getHeader()).orElseThrow(chunk::newMissingException)));
    }

    /** Returns the bytes of {@code run} as slices, which are valid until {@link #close}. */
    List<ByteBuf> sliceRun(SegmentRun run) {
        List<ByteBuf> slices = new ArrayList<>(run.getSections().size());
        for (SegmentOperations section : run.getSections()) {
            slices.add(getChunk(section).slicePayload(section));
        }
        return slices;
    }

    /** Appends the bytes of {@code run} to {@code target}, and returns that part of it as a slice. */
    ByteBuf copyRun(SegmentRun run, ByteBuf target) {
        int startIndex = target.writerIndex();
        for (SegmentOperations section : run.getSections()) {
            target.writeBytes(getChunk(section).bytes(), section.payloadPosition(), section.payloadLength());
        }
        return target.slice(startIndex, run.getLength());
    }

    @Override
    public void close() {
        chunks.values().forEach(LogChunk::close);
        recoveryBudget.release(chargedBytes);
    }

    private void addChunk(LogChunk chunk) {
        chunks.put(chunk.header().key(), chunk);
    }

    private LogChunk getChunk(SegmentOperations section) {
        return requireNonNull(chunks.get(section.header().key()));
    }
}
