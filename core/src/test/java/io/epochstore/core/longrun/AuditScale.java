package io.epochstore.core.longrun;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.MetadataBulkLoader;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.maintenance.compaction.CompactionSettings;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.core.write.commit.CommitPolicy;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Requests a full audit of a container with chunkCount preloaded chunks, under the load of every 256th Zipf rank from
 * firstRank. Nothing moves the container. Fails if no attempt completes.
 */
final class AuditScale {
    private AuditScale() {}

    static boolean runScenario(Fixture fixture) {
        long chunkCount = fixture.getLongOption("chunkCount", 8_000_000);
        preloadChunks(fixture, chunkCount);

        // Byte rates and size thresholds are both 64 times smaller, so checkpoints and journal records keep their
        // rates.
        int divisor = 64;
        var checkpoint = fixture.config.checkpoint();
        var compaction = fixture.config.compaction();
        var policy = fixture.config.commit().policy();
        fixture.config = fixture.config
                .withCheckpoint(new CheckpointSettings(
                        checkpoint.logBytes() / divisor,
                        checkpoint.logChunks(),
                        checkpoint.maxDelay(),
                        checkpoint.segmentChunkBytes() / divisor,
                        checkpoint.maxConcurrency()))
                .withCompaction(new CompactionSettings(
                        compaction.interval(),
                        compaction.targetChunkBytes() / divisor,
                        compaction.smallChunkBytes() / divisor,
                        compaction.maxChunkTimeSpan(),
                        compaction.maxPackAge(),
                        compaction.minSparsePackAge(),
                        compaction.retentionHorizon()))
                .withCommit(fixture.config
                        .commit()
                        .withPolicy(new CommitPolicy(
                                policy.minInterval(),
                                policy.baseInterval(),
                                policy.maxInterval(),
                                policy.bytesPerCommit() / divisor,
                                policy.nodeCommitsPerSecond())));
        fixture.openContainer(TakeoverHint.NONE);
        double[] rates = DoubleStream.iterate(
                        fixture.getOption("firstRank", 1), rank -> rank <= 40_000, rank -> rank + 256)
                .map(rank -> Fixture.computeFleetRate(rank) / divisor)
                .toArray();
        long[] segmentIds = IntStream.range(0, rates.length)
                .mapToObj(index -> fixture.container.createSegment("fleet/truck-" + index, Fixture.TWO_YEARS, 0))
                .toList()
                .stream()
                .mapToLong(created -> fixture.await(created).segmentId())
                .toArray();
        var load = new LoadGenerator(fixture, segmentIds, rates);
        for (int attempt = 1; attempt <= fixture.getOption("attemptCount", 2); attempt++) {
            fixture.store.counters.clear();
            long startMillis = fixture.getTimeMillis(),
                    startEpoch = fixture.container.getStatus().epoch();
            var audit = fixture.container.auditNow(1);
            while (!audit.isDone()) load.runLoad(10_000);
            double seconds = (fixture.getTimeMillis() - startMillis) / 1e3;
            long listedCount = fixture.store.getCounter("LIST container")[1];
            System.out.printf(
                    "attempt %d: %s after %.0f s, epoch %d to %d, %,d of %,d keys (%.0f per second), %,d LISTs, %,d table GETs; %s%n",
                    attempt,
                    audit.isCompletedExceptionally() ? audit.exceptionNow() : "completed",
                    seconds,
                    startEpoch,
                    fixture.container.getStatus().epoch(),
                    listedCount,
                    chunkCount,
                    listedCount / seconds,
                    fixture.store.getCounter("LIST container")[0],
                    fixture.store.getCounter("GET table")[0],
                    load.formatLatency());
            if (!audit.isCompletedExceptionally()) return true;
        }
        return false;
    }

    static void preloadChunks(Fixture fixture, long chunkCount) {
        int segmentCount = 20;
        long chunksPerSegment = chunkCount / segmentCount;
        int length = 4_000_000;
        // Offsets of equal width are in the same order as their keys.
        long firstOffset = 100_000_000_000_000L;
        long originMillis = fixture.getTimeMillis() - chunksPerSegment * 1500;
        List<SegmentRow> segments = IntStream.range(20, 20 + segmentCount)
                .mapToObj(index -> new SegmentRow(
                        Fixture.computeSegmentId(index),
                        "history-" + index,
                        0,
                        SegmentRow.State.SEALED,
                        firstOffset,
                        firstOffset + chunksPerSegment * length,
                        RetentionPolicy.KEEP_ALL,
                        fixture.getTimeMillis()))
                .toList();
        LongFunction<SegmentChunkKey> createKey = serial -> new SegmentChunkKey(
                0,
                1,
                segments.get((int) (serial / chunksPerSegment)).segmentId(),
                firstOffset + serial % chunksPerSegment * length,
                0);
        fixture.store.hasLatency = false;
        fixture.publishTables(MetadataBulkLoader.loadTables(
                fixture.createTableStore(0),
                segments,
                LongStream.range(0, chunkCount)
                        .mapToObj(serial -> {
                            SegmentChunkKey key = createKey.apply(serial);
                            return Fixture.createExtent(
                                    key.segmentId(),
                                    1,
                                    0,
                                    key.startOffset(),
                                    length,
                                    originMillis + serial % chunksPerSegment * 1500,
                                    1500);
                        })
                        .iterator(),
                100,
                fixture::allocateTableKey));
        fixture.store.hasLatency = true;
        fixture.store.syntheticKeyCount = chunkCount;
        fixture.store.formatSyntheticKey = serial -> createKey.apply(serial).format();
    }
}
