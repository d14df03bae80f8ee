package io.epochstore.core.format.metadata;

import static io.epochstore.core.format.table.TableFixture.CONTAINER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.table.TableFixture;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.simulator.StoreRequest;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Prints the size and request cost of one fleet container's tables. Runs only with {@code -Dtest=MetadataBenchmark}. */
class MetadataBenchmark {
    private static final int SEGMENT_COUNT = 156;
    private static final int WRITER_COUNT = 700;
    private static final int CHUNK_BYTES = 64_000_000;
    private static final long START_TIME_MILLIS = 1_800_000_000_000L;
    private static final long CHUNK_INTERVAL_MILLIS = 1_700_000;
    private static final int CHECKPOINT_COUNT = 8000;
    private static final int CHECKPOINTS_PER_CHUNK = 160;

    @ParameterizedTest
    @ValueSource(longs = {1_000, 5_800_000, 58_000_000})
    void measureHistory(long extentCount) {
        long extentsPerSegment = Math.ceilDiv(extentCount, SEGMENT_COUNT);
        TableFixture.runScenario(1, TableSettings.DEFAULT, fixture -> {
            long startNanos = System.nanoTime();
            Iterator<ExtentRow> extents = LongStream.range(0, extentsPerSegment * SEGMENT_COUNT)
                    .mapToObj(index -> newChunkExtent(index / extentsPerSegment, index % extentsPerSegment))
                    .iterator();
            List<TableChunkDescriptor> chunks = fixture.getChunks();
            chunks.addAll(
                    MetadataBulkLoader.loadTables(fixture.getTables(), List.of(), extents, 0, fixture::allocateKey));
            System.out.printf(
                    "extents %d: load %d ms, %d bytes in %d chunks, descriptors %d bytes, indexes %d bytes%n",
                    extentCount,
                    Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
                    sumSizeBytes(chunks),
                    chunks.size(),
                    new BinaryWriter()
                            .writeList(chunks, TableChunkDescriptor::writeTo)
                            .getSize(),
                    chunks.stream()
                            .mapToLong(TableChunkDescriptor::indexSizeBytes)
                            .sum());
            measureCheckpoints(fixture, extentsPerSegment);
            measureColdLookups(fixture, extentsPerSegment);
        });
    }

    private static void measureCheckpoints(TableFixture fixture, long firstChunkIndex) {
        long flushedBytes = 0;
        var mergeBytes = new LongSummaryStatistics();
        long startNanos = System.nanoTime();
        for (int checkpoint = 0; checkpoint < CHECKPOINT_COUNT; checkpoint++) {
            for (var plan = fixture.planMerge(); plan.isPresent(); plan = fixture.planMerge()) {
                mergeBytes.accept(sumSizeBytes(fixture.executeMerge(plan.get())));
            }
            MetadataBatch batch = new MetadataView(CONTAINER_ID, fixture.openView()).newBatch();
            for (int writer = 0; writer < WRITER_COUNT; writer++) {
                batch.putWriter(new WriterRow(
                        writer % SEGMENT_COUNT,
                        new UUID(Long.reverse(writer), writer),
                        1,
                        writer,
                        checkpoint,
                        START_TIME_MILLIS,
                        1L << 40,
                        ImmutableLongArray.of(1L << 39),
                        ImmutableLongArray.of(WriterRow.computeFingerprint(1000, -1)),
                        new AppendDigest(checkpoint, -1),
                        /* mismatchBits= */ BigInteger.ZERO,
                        /* isSequenceUnproved= */ false));
            }
            for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
                addPackedExtent(
                        batch,
                        newChunkExtent(segment, firstChunkIndex + checkpoint / CHECKPOINTS_PER_CHUNK),
                        checkpoint);
            }
            fixture.flushBatch(batch.getChanges());
            flushedBytes += fixture.getChunks().getLast().sizeBytes();
        }
        System.out.printf(
                "  per checkpoint: flushed %d bytes, merged %d bytes, %d us; largest merge %d bytes%n",
                flushedBytes / CHECKPOINT_COUNT,
                mergeBytes.getSum() / CHECKPOINT_COUNT,
                (System.nanoTime() - startNanos) / 1000 / CHECKPOINT_COUNT,
                mergeBytes.getMax());
    }

    /** Adds the next part of {@code target}, and compacts all parts after the last one. */
    private static void addPackedExtent(MetadataBatch batch, ExtentRow target, int checkpoint) {
        int length = CHUNK_BYTES / CHECKPOINTS_PER_CHUNK;
        long offset = target.startOffset() + (long) (checkpoint % CHECKPOINTS_PER_CHUNK) * length;
        batch.putExtent(new ExtentRow(
                target.segmentId(),
                offset,
                length,
                new PackKey(CONTAINER_ID, 2, checkpoint),
                length,
                TimeIndex.of(offset + length, target.getLastCommitTimeMillis())));
        if (offset + length == target.getEndOffset()) {
            batch.replaceExtents(
                    batch.scanExtents(target.segmentId(), target.startOffset()).toList(), target);
        }
    }

    private static void measureColdLookups(TableFixture fixture, long extentsPerSegment) {
        var random = new SplittableRandom(1);
        var roundTrips = new LongSummaryStatistics();
        long initialRequestCount = fixture.getObjectStore().getRequestCount(StoreRequest.Operation.READ);
        for (int lookup = 0; lookup < 500; lookup++) {
            ExtentRow extent = newChunkExtent(random.nextInt(SEGMENT_COUNT), random.nextLong(extentsPerSegment));
            for (Consumer<MetadataView> query : List.<Consumer<MetadataView>>of(
                    view -> assertThat(view.findExtent(extent.segmentId(), extent.startOffset()))
                            .contains(extent),
                    view -> assertThat(view.findOffsetByTime(extent.segmentId(), 0, extent.getLastCommitTimeMillis()))
                            .hasValue(extent.startOffset()))) {
                fixture.resetCache(128 << 20);
                roundTrips.accept(fixture.countRoundTrips(
                        () -> query.accept(new MetadataView(CONTAINER_ID, fixture.openView()))));
            }
        }
        long requestCount = fixture.getObjectStore().getRequestCount(StoreRequest.Operation.READ) - initialRequestCount;
        System.out.printf(
                "  cold lookup: at most %d round trips, %.1f GETs%n",
                roundTrips.getMax(), (double) requestCount / roundTrips.getCount());
    }

    private static ExtentRow newChunkExtent(long segmentSerial, long chunkIndex) {
        var key = new SegmentChunkKey(CONTAINER_ID, 1, segmentSerial << 16, chunkIndex * CHUNK_BYTES, 0);
        return ExtentRow.of(
                ChunkExtent.ofSegmentChunk(key, CHUNK_BYTES),
                TimeIndex.of(key.startOffset() + CHUNK_BYTES, START_TIME_MILLIS + chunkIndex * CHUNK_INTERVAL_MILLIS));
    }

    private static long sumSizeBytes(List<TableChunkDescriptor> chunks) {
        return chunks.stream().mapToLong(TableChunkDescriptor::sizeBytes).sum();
    }
}
