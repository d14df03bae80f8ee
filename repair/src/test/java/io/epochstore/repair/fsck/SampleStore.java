package io.epochstore.repair.fsck;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.chunk.ChunkBuilder;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.log.LogBatch;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreRequest;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * A store in epoch 2 with one segment. Offsets 0 to 199 are in two segment chunks, 200 to 299 in a pack, and 300 to 399
 * in the live log. A second pack is marked, and a third is only intended.
 */
final class SampleStore {
    static final long SEGMENT_ID = 65536;
    static final int EXTENT_BYTES = 100;
    static final PackKey LIVE_PACK = new PackKey(0, 1, 0);
    static final PackKey ABANDONED_PACK = new PackKey(0, 1, 2);
    static final ClusterRecord CLUSTER = new ClusterRecord(new UUID(1, 2), 2, List.of("bucket"));

    private final InMemoryObjectStore objects = new InMemoryObjectStore(() -> 0);
    private final ContainerStore store = new ContainerStore(objects, CLUSTER.clusterId(), 0);

    /** Creates the store; {@code changeRows} may damage the rows before they are written. */
    SampleStore(Consumer<MetadataBatch> changeRows) {
        new Simulation(1).run(environment -> {
            var journal = new JournalWriter(
                    store,
                    environment,
                    new Takeover(store, environment)
                            .claim("first", TakeoverHint.NONE)
                            .journal());
            environment.scheduler().await(journal.submit(writeChunksAndTable(environment.scheduler(), changeRows)));
            writeLogChunk();
            new Takeover(store, environment).claim("second", TakeoverHint.NONE);
        });
    }

    static SegmentRow createSegmentRow(SegmentRow.State state, long startOffset, long length) {
        return new SegmentRow(SEGMENT_ID, "truck", 0, state, startOffset, length, RetentionPolicy.KEEP_ALL, 0);
    }

    NavigableMap<String, byte[]> getObjects() {
        return objects.getObjects();
    }

    /** Checks the store, and asserts that the check neither writes nor leaks a buffer. */
    FsckReport runFsck(FsckOptions options) {
        var simulation = new Simulation(2);
        var simulated = new SimulatedObjectStore(simulation);
        simulated.getBackingStore().getObjects().putAll(getObjects());
        var allocator = new TrackingAllocator();
        List<FsckReport> reports = new ArrayList<>();
        simulation.run(environment -> reports.add(
                new Fsck(simulated.connect("fsck", environment, allocator), CLUSTER, environment, options).run()));
        allocator.assertNoLeaks();
        assertThat(simulated.getRequestCount(StoreRequest.Operation.CREATE)
                        + simulated.getRequestCount(StoreRequest.Operation.DELETE))
                .isZero();
        return reports.getFirst();
    }

    private List<JournalEdit> writeChunksAndTable(Scheduler scheduler, Consumer<MetadataBatch> changeRows) {
        var tables = new TableStore(store, scheduler, new BlockCache(1 << 20), TableSettings.DEFAULT);
        MetadataBatch rows = new MetadataView(0, tables.openView(List.of())).newBatch();
        rows.putSegment(createSegmentRow(SegmentRow.State.OPEN, 10, 300));
        rows.putExtent(uploadExtent(new SegmentChunkKey(0, 1, SEGMENT_ID, 0, 0), 0));
        rows.putExtent(uploadExtent(new SegmentChunkKey(0, 1, SEGMENT_ID, 100, 0), 100));
        ExtentRow packed = uploadExtent(LIVE_PACK, 200);
        rows.putExtent(packed);
        rows.putPack(new PackRow(LIVE_PACK, EXTENT_BYTES, 0, List.of(PackRow.LiveExtent.of(packed))));
        rows.addGarbage(uploadExtent(LIVE_PACK.withOffset(1), 0).chunk(), EXTENT_BYTES, 0);
        changeRows.accept(rows);
        var tableKey = new TableKey(0, 1, 0);
        return List.of(
                new JournalEdit.AddIntent(uploadExtent(ABANDONED_PACK, 300).chunk()),
                new JournalEdit.AddIntent(tableKey),
                new JournalEdit.ReplaceTables(List.of(), List.of(tables.flush(rows.getChanges(), tableKey))));
    }

    private ExtentRow uploadExtent(ChunkKey key, long startOffset) {
        try (var builder = new ChunkBuilder(store, key, new TrackingAllocator())) {
            ChunkExtent extent =
                    builder.addExtent(SEGMENT_ID, startOffset, List.of(Unpooled.wrappedBuffer(new byte[EXTENT_BYTES])));
            builder.uploadChunk();
            return ExtentRow.of(extent, TimeIndex.of(extent.getEndOffset(), 0));
        }
    }

    private void writeLogChunk() {

        byte[] payload = new byte[EXTENT_BYTES];
        var batch = new LogBatch();
        batch.addAppend(
                new LogOperation.AppendData(
                        SEGMENT_ID,
                        new UUID(3, 4),
                        1,
                        1,
                        0,
                        300,
                        EXTENT_BYTES,
                        Checksums.computeCrc32c(payload, 0, EXTENT_BYTES)),
                Unpooled.wrappedBuffer(payload),
                0);
        var key = new LogKey(store.containerId(), 1, 0);
        try (LogChunk chunk = batch.assembleChunk(store.clusterId(), key, 0, 0, new TrackingAllocator())) {
            store.objects().create(key.format(), chunk.bytes());
        }
    }
}
