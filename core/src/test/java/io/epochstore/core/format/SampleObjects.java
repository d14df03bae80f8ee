package io.epochstore.core.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.chunk.ChunkBuilder;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.journal.LogRange;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.EnsembleRecord;
import io.epochstore.core.format.layout.EnsembleRecords;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.log.LogBatch;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.GarbageRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.format.metadata.QuarantineRow;
import io.epochstore.core.format.metadata.SegmentProgressRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.format.metadata.WriterRow;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.recovery.Handoff;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.Unpooled;
import java.math.BigInteger;
import java.util.EnumSet;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Values for every object kind, log operation, journal edit and table row. Adjacent fields differ, so that exchanging two
 * changes the encoding. The objects do not form a consistent container.
 *
 * @param base the lowest of the offsets, sequences, epochs and sizes
 */
record SampleObjects(long base) {
    static final SampleObjects GOLDEN = new SampleObjects(1L << 32);
    static final String GOLDEN_FILE = "golden-objects.txt";
    static final UUID CLUSTER_ID = new UUID(0x0102030405060708L, 0x0102030405060708L);
    static final int CONTAINER_ID = 7;
    static final long SEGMENT_ID = (5L << 16) + CONTAINER_ID;
    static final String NAME = "größe/1";
    static final String PAYLOAD = "payload";
    static final long TIME_MILLIS = 1_893_456_000_000L;
    static final EnsembleRecord ENSEMBLE = new EnsembleRecord(-8, true, "node-4");
    private static final UUID WRITER_ID = new UUID(-2, 3);

    static ContainerStore openStore(ObjectStore objects) {
        return new ContainerStore(objects, CLUSTER_ID, CONTAINER_ID);
    }

    static TableStore openTables(ContainerStore store, Scheduler scheduler) {
        return new TableStore(store, scheduler, new BlockCache(0), new TableSettings(4096, 4096, 4, 4096, 8));
    }

    LogKey getLogKey() {
        return new LogKey(CONTAINER_ID, base, 0);
    }

    JournalKey getJournalKey(long offset) {
        return new JournalKey(CONTAINER_ID, base, offset);
    }

    PackKey getPackKey() {
        return new PackKey(CONTAINER_ID, base, base + 1);
    }

    TableKey getTableKey() {
        return new TableKey(CONTAINER_ID, base, base + 2);
    }

    SegmentChunkKey getSegmentChunkKey() {
        return new SegmentChunkKey(CONTAINER_ID, base, SEGMENT_ID, base + 3, base + 4);
    }

    List<LogOperation> getOperations(int formatVersion) {
        int crc32c = Checksums.computeCrc32c(PAYLOAD.getBytes(UTF_8), 0, PAYLOAD.length());
        return Stream.<LogOperation>of(
                        new LogOperation.CreateSegment(SEGMENT_ID, NAME, new RetentionPolicy(base, base + 1), -5),
                        new LogOperation.OpenWriter(SEGMENT_ID, WRITER_ID, base, base + 1, -6),
                        new LogOperation.AppendData(
                                SEGMENT_ID, WRITER_ID, base, base + 2, base + 1, base + 3, PAYLOAD.length(), crc32c),
                        new LogOperation.SetMismatch(
                                SEGMENT_ID, WRITER_ID, base, base + 2, base + 1, /* isMismatch= */ true),
                        new LogOperation.RemoveWriter(SEGMENT_ID, WRITER_ID),
                        new LogOperation.PutAttribute(SEGMENT_ID, getAttribute()),
                        new LogOperation.DeleteAttributes(SEGMENT_ID, new AttributeRange(base, -base, base + 1)),
                        new LogOperation.SetRetention(SEGMENT_ID, new RetentionPolicy(base + 2, base + 3)),
                        new LogOperation.TruncateSegment(SEGMENT_ID, base + 4),
                        new LogOperation.SealSegment(SEGMENT_ID),
                        new LogOperation.DeleteSegment(SEGMENT_ID, NAME))
                .filter(operation -> formatVersion > 10 || !(operation instanceof LogOperation.SetMismatch))
                .filter(operation -> formatVersion > 5 || !(operation instanceof LogOperation.AttributeOperation))
                .filter(operation -> formatVersion > 1 || !(operation instanceof LogOperation.RemoveWriter))
                .toList();
    }

    /** Returns the version before slot 15, which holds a delta, and slot 16, which holds a snapshot. */
    JournalState getJournalState() {
        return new JournalState(
                CONTAINER_ID,
                base,
                14,
                List.of(createDescriptor(0)),
                List.of(new LogRange(1, base, base + 9)),
                base + 1,
                List.of(getPackKey(), getSegmentChunkKey(), createDescriptor(1).key()),
                List.of());
    }

    List<JournalEdit> getEdits() {
        return List.of(
                new JournalEdit.AddIntent(getTableKey()),
                new JournalEdit.PublishIntent(getPackKey()),
                new JournalEdit.AbandonIntent(getSegmentChunkKey()),
                new JournalEdit.ReplaceTables(List.of(createDescriptor(0).key()), List.of(createDescriptor(1))),
                new JournalEdit.AdvanceLog(1, base + 5, base + 6),
                new JournalEdit.RemoveGarbage(new LogKey(CONTAINER_ID, 1, base), 2));
    }

    SegmentRow getSegment() {
        return new SegmentRow(
                SEGMENT_ID,
                NAME,
                -5,
                SegmentRow.State.SEALED,
                base,
                base + 1,
                new RetentionPolicy(base + 2, base + 3),
                TIME_MILLIS,
                base + 4);
    }

    WriterRow getWriter(int formatVersion) {
        return new WriterRow(
                SEGMENT_ID,
                WRITER_ID,
                base,
                -6,
                base + 1,
                TIME_MILLIS,
                base + 9,
                ImmutableLongArray.of(base + 2, base + 5),
                formatVersion == 1
                        ? ImmutableLongArray.of()
                        : ImmutableLongArray.of(WriterRow.computeFingerprint(4, -7)),
                formatVersion < 6 ? AppendDigest.EMPTY : new AppendDigest(base, -8),
                /* mismatchBits= */ formatVersion > 10 ? BigInteger.valueOf(0x82) : BigInteger.ZERO,
                /* isSequenceUnproved= */ formatVersion > 10);
    }

    ExtentRow getExtent() {
        long startOffset = getSegmentChunkKey().startOffset();
        var times = new TimeIndex(List.of(
                new TimeIndex.Sample(startOffset + 2, TIME_MILLIS - 9),
                new TimeIndex.Sample(startOffset + PAYLOAD.length(), TIME_MILLIS)));
        return new ExtentRow(
                SEGMENT_ID, startOffset, PAYLOAD.length(), getPackKey(), PAYLOAD.length() + Integer.BYTES, times);
    }

    ExtentRow getDamagedExtent() {
        return ExtentRow.ofDamagedRange(
                SEGMENT_ID - 1,
                getExtent().startOffset(),
                PAYLOAD.length(),
                getLogKey(),
                getExtent().timeIndex());
    }

    ExtentRow getLostExtent() {
        return ExtentRow.ofLostRange(
                SEGMENT_ID - 2,
                getExtent().startOffset(),
                PAYLOAD.length(),
                getPackKey(),
                getExtent().timeIndex());
    }

    QuarantineRow getQuarantine() {
        return new QuarantineRow(getTableKey(), true, "reason");
    }

    PackRow getPack() {
        return new PackRow(getPackKey(), 300, TIME_MILLIS, List.of(PackRow.LiveExtent.of(getExtent())));
    }

    GarbageRow getGarbage() {
        return new GarbageRow(base, getSegmentChunkKey(), base + 1, TIME_MILLIS);
    }

    /** Returns a store to which the production writers have written every value. */
    InMemoryObjectStore writeObjects() {
        var objects = new InMemoryObjectStore(() -> TIME_MILLIS);
        ContainerStore store = openStore(objects);
        RandomGenerator constantRandom = CLUSTER_ID::getMostSignificantBits;
        ClusterRecord.format(List.of(objects), List.of("bucket"), 256, constantRandom);
        new EnsembleRecords(objects, CLUSTER_ID).createIfAbsent(1, ENSEMBLE);
        new Simulation(0).run(simulated -> {
            var environment = new Environment(simulated.clock(), constantRandom, simulated.scheduler());
            writeEpochs(store, environment);
            var journal = new JournalWriter(store, environment, getJournalState());
            environment.scheduler().await(journal.submit(getEdits()));
            environment.scheduler().await(journal.submit(List.of()));
            writeLogChunk(store);
            writeTableChunk(openTables(store, environment.scheduler()));
            writeChunk(store, getPackKey(), List.of(SEGMENT_ID - 1, SEGMENT_ID));
            writeChunk(store, getSegmentChunkKey(), List.of(SEGMENT_ID));
        });
        return objects;
    }

    private TableChunkDescriptor createDescriptor(long offset) {
        return new TableChunkDescriptor(
                new TableKey(CONTAINER_ID, base, offset), 2, 1000, 100, new byte[] {1}, new byte[] {10, 11});
    }

    /** Writes three epoch records, an owner's seals in epoch 1 and a contender's in epoch 2. */
    private static void writeEpochs(ContainerStore store, Environment environment) {
        new Takeover(store, environment).claim("node-1", TakeoverHint.NONE);
        Handoff.sealOwnEpoch(store, environment.scheduler(), JournalState.createInitial(CONTAINER_ID), 0);
        new Takeover(store, environment).claim("node-2", TakeoverHint.NONE);
        new Takeover(store, environment).claim("node-3", TakeoverHint.NONE);
    }

    private void writeLogChunk(ContainerStore store) {
        var batch = new LogBatch();
        for (LogOperation operation : getOperations(Format.VERSION)) {
            if (operation instanceof LogOperation.AppendData append) {
                batch.addAppend(append, Unpooled.copiedBuffer(PAYLOAD, UTF_8), 0);
            } else {
                batch.add(operation);
            }
        }
        var key = new LogKey(store.containerId(), base, 0);
        try (LogChunk chunk = batch.assembleChunk(store.clusterId(), key, 0, TIME_MILLIS, new TrackingAllocator())) {
            store.objects().create(key.format(), chunk.bytes());
        }
    }

    private void writeTableChunk(TableStore tables) {
        MetadataBatch rows = new MetadataView(CONTAINER_ID, tables.openView(List.of())).newBatch();
        for (Counter counter : EnumSet.range(Counter.NEXT_SERIAL, Counter.GARBAGE_BYTES)) {
            rows.putCounter(counter, base);
        }
        rows.putAuditState(new byte[] {1, 2});
        rows.putSegmentName(NAME, SEGMENT_ID);
        rows.putSegment(getSegment());
        rows.putProgress(new SegmentProgressRow(SEGMENT_ID, base));
        rows.putPendingMark(SEGMENT_ID);
        rows.putWriter(getWriter(Format.VERSION));
        rows.getPrefixWatches().raiseRoot(base);
        rows.getPrefixWatches().addWatch(NAME);
        rows.getAttributes().putAttribute(SEGMENT_ID, getAttribute());
        rows.putPack(getPack());
        rows.addGarbage(getGarbage().key(), getGarbage().sizeBytes(), TIME_MILLIS);
        rows.putExtent(getExtent());
        rows.putExtent(getDamagedExtent());
        rows.putExtent(getLostExtent());
        rows.putQuarantine(getQuarantine());
        tables.flush(rows.getChanges(), getTableKey());
    }

    private void writeChunk(ContainerStore store, ChunkKey key, List<Long> segmentIds) {
        try (var builder = new ChunkBuilder(store, key, new TrackingAllocator())) {
            for (long segmentId : segmentIds) {
                builder.addExtent(segmentId, getExtent().startOffset(), List.of(Unpooled.copiedBuffer(PAYLOAD, UTF_8)));
            }
            builder.uploadChunk();
        }
    }

    /** Returns the position of the first envelope in a sample object. */
    static int findEnvelope(byte[] object) {
        return Bytes.indexOf(object, "EPST".getBytes(UTF_8));
    }

    /** Returns the descriptor of a table chunk with the sample rows of {@code formatVersion}. */
    TableChunkDescriptor describeTable(int formatVersion, int sizeBytes, int indexSizeBytes) {
        BinaryWriter lastKey = formatVersion == 1
                ? new BinaryWriter()
                        .writeByte(10)
                        .writeLong(SEGMENT_ID)
                        .writeLong(getExtent().getEndOffset())
                        .writeLong(TIME_MILLIS)
                : new BinaryWriter()
                        .writeByte(12)
                        .writeRawBytes(getTableKey().format().getBytes(UTF_8));
        if (formatVersion > 5) {
            lastKey = new BinaryWriter()
                    .writeByte(17)
                    .writeLong(SEGMENT_ID)
                    .writeLong(getAttribute().expiryOffset())
                    .writeLong(getAttribute().key().namespace())
                    .writeLong(getAttribute().key().index() ^ Long.MAX_VALUE);
        }
        if (formatVersion > 10) {
            lastKey = new BinaryWriter()
                    .writeByte(46)
                    .writeLong(NAME.getBytes(UTF_8).length)
                    .writeLong(Hashing.sha256().hashString(NAME, UTF_8).asLong());
        }
        return new TableChunkDescriptor(
                getTableKey(), 0, sizeBytes, indexSizeBytes, new byte[0], lastKey.toByteArray());
    }

    Attribute getAttribute() {
        return new Attribute(new AttributeKey(base, -base - 1), AttributeValue.ofLongs(base + 2), base + 3);
    }
}
