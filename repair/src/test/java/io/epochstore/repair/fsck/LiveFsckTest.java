package io.epochstore.repair.fsck;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.chunk.ChunkBuilder;
import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LiveFsckTest {
    private static final ClusterRecord CLUSTER = new ClusterRecord(new UUID(1, 2), 1, List.of("bucket"));
    private static final long SEGMENT_ID = 65536;
    private static final int SEGMENT_BYTES = 100;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void concurrentRewritesCollectionAndTakeoversCauseNoFinding(long seed) {
        var simulation = new Simulation(seed);
        var simulated = new SimulatedObjectStore(simulation);
        simulation.run(environment -> {
            ObjectStore objects = simulated.connect("client", environment, new TrackingAllocator());
            CompletableFuture<Void> owners = environment
                    .scheduler()
                    .forkAction(
                            "owners",
                            () -> runOwners(new ContainerStore(objects, CLUSTER.clusterId(), 0), environment));
            long verifiedBytes = 0;
            while (!owners.isDone()) {
                FsckReport report = new Fsck(objects, CLUSTER, environment, FsckOptions.FULL).run();
                assertThat(report.problems()).isEmpty();
                verifiedBytes += report.verifiedBytes();
            }
            environment.scheduler().await(owners);
            assertThat(verifiedBytes).isPositive();
        });
    }

    private static void runOwners(ContainerStore store, Environment environment) {
        Scheduler scheduler = environment.scheduler();
        for (int takeover = 0; takeover < 30; takeover++) {
            var journal = new JournalWriter(
                    store,
                    environment,
                    new Takeover(store, environment)
                            .claim("owner", TakeoverHint.NONE)
                            .journal());
            for (int serial = 0; serial < 5; serial++) {
                rewriteSegment(store, scheduler, journal, serial);
                for (GarbageRange range : journal.getState().garbage()) {
                    store.objects()
                            .delete(range.streamKeys().map(ChunkKey::format).toList());
                    scheduler.await(
                            journal.submit(List.of(new JournalEdit.RemoveGarbage(range.firstKey(), range.count()))));
                }
                scheduler.sleep(Duration.ofMillis(environment.random().nextInt(2000)));
            }
        }
    }

    /** Replaces the segment's only chunk and the only table chunk, then deletes the old segment chunk. */
    private static void rewriteSegment(ContainerStore store, Scheduler scheduler, JournalWriter journal, int serial) {
        JournalState state = journal.getState();
        var chunkKey = new SegmentChunkKey(0, state.epoch(), SEGMENT_ID, 0, serial);
        var tableKey = new TableKey(0, state.epoch(), serial);
        scheduler.await(
                journal.submit(List.of(new JournalEdit.AddIntent(chunkKey), new JournalEdit.AddIntent(tableKey))));

        var tables = new TableStore(store, scheduler, new BlockCache(1 << 20), TableSettings.DEFAULT);
        List<ChunkKey> replaced = new MetadataView(0, tables.openView(state.tables()))
                .scanAllExtents()
                .map(ExtentRow::chunk)
                .toList();
        MetadataBatch rows = new MetadataView(0, tables.openView(List.of())).newBatch();
        replaced.forEach(key -> rows.addGarbage(key, SEGMENT_BYTES, 0));
        rows.putSegment(new SegmentRow(
                SEGMENT_ID, "truck", 0, SegmentRow.State.OPEN, 0, SEGMENT_BYTES, RetentionPolicy.KEEP_ALL, 0));
        try (var builder = new ChunkBuilder(store, chunkKey, new TrackingAllocator())) {
            rows.putExtent(ExtentRow.of(
                    builder.addExtent(SEGMENT_ID, 0, List.of(Unpooled.wrappedBuffer(new byte[SEGMENT_BYTES]))),
                    TimeIndex.of(SEGMENT_BYTES, 0)));
            builder.uploadChunk();
        }
        List<TableKey> oldTables =
                state.tables().stream().map(TableChunkDescriptor::key).toList();
        scheduler.await(journal.submit(List.of(
                new JournalEdit.PublishIntent(chunkKey),
                new JournalEdit.ReplaceTables(oldTables, List.of(tables.flush(rows.getChanges(), tableKey))))));
        store.objects().delete(replaced.stream().map(ChunkKey::format).toList());
    }
}
