package io.epochstore.core.longrun;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.SegmentProgressRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.table.MergePlan;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Grows the tables of one container of the fleet through production flushes and merges, under two-year retention.
 *
 * <p>Each of {@code stepsPerDay} flushes holds the net changes of its step: the rows of new chunks, and the tombstones of expired
 * ones. The option {@code scale} divides the length of a day and the sizes of levels and chunks, which keeps the tree's shape.
 */
final class AgedTables {
    private static final long CHECKPOINT_MILLIS = 14_000;

    final List<TableChunkDescriptor> chunks = new ArrayList<>();

    private final LongRunFixture fixture;
    private final TableStore tables;
    private final List<Segment> segments = new ArrayList<>();
    private final long dayMillis;
    private final long originMillis;
    private final RetentionPolicy policy;
    private long elapsedMillis;
    private long garbageSequence;
    private long flushedBytes;
    private long mergedBytes;
    private long maxMergeInputBytes;

    /** Creates empty tables whose last of {@code days} ends now. */
    AgedTables(LongRunFixture fixture) {
        int scale = (int) fixture.getOption("scale");
        this.fixture = fixture;
        fixture.scaleTables(scale);
        tables = fixture.createTableStore(32 << 20);
        dayMillis = LongRunFixture.DAY_MILLIS / scale;
        originMillis = fixture.getTimeMillis() - (long) (fixture.getOption("days") * dayMillis);
        policy = new RetentionPolicy(LongRunFixture.RETENTION_DAYS * dayMillis, 0);
        for (double rate : FleetContainerLoad.computeRates(fixture)) {
            segments.add(new Segment(segments.size(), rate));
        }
    }

    /** Applies the steps up to the end of {@code day}, and prints their statistics. */
    void advanceTo(long day) {
        flushedBytes = 0;
        mergedBytes = 0;
        maxMergeInputBytes = 0;
        long stepMillis = (long) (dayMillis / fixture.getOption("stepsPerDay"));
        while (elapsedMillis < day * dayMillis) {
            elapsedMillis = Math.min(day * dayMillis, elapsedMillis + stepMillis);
            flushStep();
            for (var plan = tables.planMerge(chunks); plan.isPresent(); plan = tables.planMerge(chunks)) {
                executeMerge(plan.get());
            }
        }
        System.out.printf(
                "day %d: %.1f MB in %d chunks, %.0f bytes per live row; write amplification %.1f, largest merge %.2f MB%n",
                day,
                sumSizeBytes(chunks) / 1e6,
                chunks.size(),
                computeBytesPerLiveRow(),
                (double) mergedBytes / flushedBytes,
                maxMergeInputBytes / 1e6);
    }

    double computeBytesPerLiveRow() {
        return (double) sumSizeBytes(chunks)
                / segments.stream()
                        .mapToLong(segment -> segment.addedCount - segment.removedCount)
                        .sum();
    }

    List<Long> getSegmentIds() {
        return segments.stream().map(segment -> segment.id).toList();
    }

    static long sumSizeBytes(List<TableChunkDescriptor> chunks) {
        return chunks.stream().mapToLong(TableChunkDescriptor::sizeBytes).sum();
    }

    private void flushStep() {
        MetadataBatch batch = new MetadataView(LongRunFixture.CONTAINER_ID, tables.openView(List.of())).newBatch();
        segments.forEach(segment -> segment.writeChanges(batch));
        batch.putCounter(Counter.NEXT_SERIAL, segments.size() + 1);
        batch.putCounter(Counter.GARBAGE_HEAD, garbageSequence);
        batch.putCounter(Counter.GARBAGE_TAIL, garbageSequence);
        chunks.add(tables.flush(batch.getChanges(), fixture.allocateTableKey()));
        flushedBytes += chunks.getLast().sizeBytes();
    }

    private void executeMerge(MergePlan plan) {
        var outputs = tables.merge(
                plan,
                Stream.generate(fixture::allocateTableKey)
                        .limit(plan.maxOutputCount())
                        .toList());
        maxMergeInputBytes = Math.max(maxMergeInputBytes, sumSizeBytes(plan.inputs()));
        mergedBytes += sumSizeBytes(outputs);
        chunks.removeAll(plan.inputs());
        chunks.addAll(outputs);
        tables.evictChunks(plan.getInputKeys());
        plan.getInputKeys().forEach(key -> fixture.store.getKeys().remove(key.format()));
    }

    /** A segment whose chunks have equal sizes. Above 2 MB a checkpoint, it writes at least one in each, which makes the most rows. */
    private final class Segment {
        final long id;
        final String name;
        final long chunkMillis;
        final int chunkBytes;
        long addedCount;
        long removedCount;

        Segment(int index, double bytesPerSecond) {
            id = LongRunFixture.computeSegmentId(index);
            name = FleetContainerLoad.formatName(index);
            double checkpointBytes = bytesPerSecond * CHECKPOINT_MILLIS / 1000;
            chunkMillis = checkpointBytes >= 2e6
                    ? CHECKPOINT_MILLIS / (long) Math.ceil(checkpointBytes / CheckpointSettings.MAX_CHUNK_BYTES)
                    : Math.min(LongRunFixture.HOUR_MILLIS, (long)
                            (1000.0 * CheckpointSettings.MAX_CHUNK_BYTES / bytesPerSecond));
            chunkBytes = (int) (bytesPerSecond * chunkMillis / 1000);
        }

        void writeChanges(MetadataBatch batch) {
            while ((addedCount + 1) * chunkMillis <= elapsedMillis) {
                batch.putExtent(createExtent(addedCount++));
            }
            while ((removedCount + 1) * chunkMillis <= elapsedMillis - policy.maxAgeMillis()) {
                batch.deleteExtent(createExtent(removedCount++));
                batch.getChanges().delete(Table.GARBAGE.encodeKey(garbageSequence++));
            }
            batch.putSegment(new SegmentRow(
                    id,
                    name,
                    0,
                    SegmentRow.State.OPEN,
                    removedCount * chunkBytes,
                    addedCount * chunkBytes,
                    policy,
                    originMillis + addedCount * chunkMillis));
            batch.putProgress(new SegmentProgressRow(id, removedCount * chunkBytes));
            if (chunks.isEmpty()) {
                batch.putSegmentName(name, id);
            }
        }

        private ExtentRow createExtent(long index) {
            var key = new SegmentChunkKey(
                    LongRunFixture.CONTAINER_ID, Format.FIRST_EPOCH, id, index * chunkBytes, 20_000 + index % 5000);
            return LongRunFixture.createExtent(key, chunkBytes, originMillis + (index + 1) * chunkMillis, chunkMillis);
        }
    }
}
