package io.epochstore.core.state.segment;

import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.state.epoch.EpochContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Holds the latest {@link Snapshot} and owns the memory of its log. Any thread reads it; only the epoch's executor
 * changes it.
 *
 * <p>A commit is installed before it is acknowledged, and a checkpoint before the collector can see its marks.
 */
public final class CommittedState implements AutoCloseable {
    private final EpochContext context;
    private final MemoryAccount account;
    private volatile Snapshot snapshot;
    private volatile long logBytes;
    private long headerHeapBytes;

    public CommittedState(
            EpochContext context,
            MemoryAccount account,
            MetadataView tables,
            List<StoredLogHeader> inheritedLog,
            long takeoverMillis) {
        this.context = context;
        this.account = account;
        this.snapshot = new Snapshot(tables, CommitTimeBound.dateInheritedLog(inheritedLog, takeoverMillis));
        logBytes = LiveChunk.sumSizeBytes(snapshot.log());
        headerHeapBytes = sumHeaderHeapBytes(snapshot.log());
    }

    public Snapshot getSnapshot() {
        return snapshot;
    }

    /** Runs the blocking {@code query} as {@link EpochContext#readLatest} describes. */
    public <T> T read(Function<Snapshot, T> query) {
        return context.readLatest(this::getSnapshot, query);
    }

    /** Returns the size of the snapshot's log. */
    public long getLogBytes() {
        return logBytes;
    }

    /** Returns the heap that the headers of the snapshot's log retain. Call it on the epoch's executor. */
    public long getHeaderHeapBytes() {
        return headerHeapBytes;
    }

    private static long sumHeaderHeapBytes(List<LiveChunk> chunks) {
        return chunks.stream()
                .mapToLong(chunk -> chunk.getHeader().estimateHeapBytes())
                .sum();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the executor writes.
    public void appendChunk(LiveChunk chunk) {
        List<LiveChunk> log = new ArrayList<>(snapshot.log());
        log.add(chunk);
        logBytes += chunk.getHeader().sizeBytes();
        headerHeapBytes += chunk.getHeader().estimateHeapBytes();
        snapshot = new Snapshot(snapshot.tables(), log);
    }

    /** Frees the bytes of {@code chunks} before their checkpoint is published. Reads then fetch them from the log. */
    public void releaseContents(List<LiveChunk> chunks) {
        chunks.forEach(chunk -> chunk.releaseContent(account));
    }

    /** Installs durable {@code tables}, and releases the log chunks that they cover. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the executor writes.
    public void installTables(MetadataView tables, Predicate<LogKey> isLive) {
        List<LiveChunk> log = snapshot.log();
        List<LiveChunk> covered = log.stream()
                .takeWhile(chunk -> !isLive.test(chunk.getHeader().key()))
                .toList();
        snapshot = new Snapshot(tables, log.subList(covered.size(), log.size()));
        logBytes -= LiveChunk.sumSizeBytes(covered);
        headerHeapBytes -= sumHeaderHeapBytes(covered);
        covered.forEach(chunk -> chunk.release(account));
    }

    /** Releases the memory of the live log. No chunk may be appended afterwards. */
    @Override
    public void close() {
        snapshot.log().forEach(chunk -> chunk.release(account));
    }
}
