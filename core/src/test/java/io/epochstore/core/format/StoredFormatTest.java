package io.epochstore.core.format;

import static io.epochstore.core.format.SampleObjects.SEGMENT_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.EnsembleRecords;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.DamagedExtentRow;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PrefixWatches;
import io.epochstore.core.format.table.TableView;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.simulator.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pins the stored format. A failure means that the code is incompatible with existing stores: never edit a released golden file. */
class StoredFormatTest {
    @Test
    void writersProduceTheGoldenBytes() {
        NavigableMap<String, byte[]> written =
                SampleObjects.GOLDEN.writeObjects().getObjects();
        ObjectArchive.writeCandidate(SampleObjects.GOLDEN_FILE, written);

        NavigableMap<String, byte[]> golden = ObjectArchive.readObjects(Format.VERSION, SampleObjects.GOLDEN_FILE);
        assertThat(written.keySet()).isEqualTo(golden.keySet());
        golden.forEach((key, expected) ->
                assertThat(written.get(key)).as(key).inHexadecimal().isEqualTo(expected));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void readersDecodeTheGoldenBytes(int formatVersion) {
        var objects = new InMemoryObjectStore();
        objects.getObjects().putAll(ObjectArchive.readObjects(formatVersion, SampleObjects.GOLDEN_FILE));
        assertDecodesTo(SampleObjects.GOLDEN, objects, formatVersion);
    }

    @Property(tries = 200)
    void everyFormatPreservesNumbersAroundEachPowerOfTwo(
            @ForAll @IntRange(min = 30, max = 61) int exponent, @ForAll @IntRange(max = 5) int distance) {
        var samples = new SampleObjects((1L << exponent) - distance);
        assertDecodesTo(samples, samples.writeObjects(), Format.VERSION);
    }

    private static void assertDecodesTo(SampleObjects expected, InMemoryObjectStore objects, int formatVersion) {
        assertThat(ClusterRecord.load(List.of(objects)))
                .isEqualTo(new ClusterRecord(SampleObjects.CLUSTER_ID, 256, List.of("bucket")));
        ContainerStore store = SampleObjects.openStore(objects);
        assertSlots(expected, store, formatVersion);
        assertThat(new EnsembleRecords(objects, SampleObjects.CLUSTER_ID).readRecord(1))
                .isEqualTo(formatVersion == 1 ? Optional.empty() : Optional.of(SampleObjects.ENSEMBLE));
        assertEpochs(store, formatVersion);
        new Simulation(0).run(environment -> {
            byte[] table = objects.getObjects().get(expected.getTableKey().format());
            TableView view = SampleObjects.openTables(store, environment.scheduler())
                    .openView(List.of(expected.describeTable(
                            formatVersion, table.length, table.length - SampleObjects.findEnvelope(table))));
            assertRows(expected, new MetadataView(store.containerId(), view), formatVersion);
            var chunks = new ChunkReader(store, environment.scheduler());
            assertChunk(expected.getExtent().getLocation(), chunks);
            assertChunk(
                    ChunkExtent.ofSegmentChunk(expected.getSegmentChunkKey(), SampleObjects.PAYLOAD.length()), chunks);
        });
    }

    private static void assertEpochs(ContainerStore store, int formatVersion) {
        EpochRecord second = EpochRecord.read(store, 2).orElseThrow();
        var ownerSeal = new JournalKey(store.containerId(), 1, 1);
        assertThat(second.ownerId()).isEqualTo("node-2");
        var logSeal = new LogKey(store.containerId(), 1, 0);
        assertThat(second.getPermanentSeals())
                .isEqualTo(
                        formatVersion == 1
                                ? List.of(ownerSeal, logSeal)
                                : List.of(ownerSeal, ownerSeal.withOffset(2), logSeal));
        assertThat(JournalRecord.readSlot(store, ownerSeal)).isEqualTo(new Slot.Sealed<JournalRecord>(1));
        assertThat(JournalRecord.readSlot(store, new JournalKey(store.containerId(), 2, 1)))
                .isEqualTo(new Slot.Sealed<JournalRecord>(0));
    }

    private static void assertSlots(SampleObjects expected, ContainerStore store, int formatVersion) {
        long timeMillis = SampleObjects.TIME_MILLIS;
        JournalState snapshot = expected.getJournalState()
                .applyEdits(expected.getEdits(), timeMillis)
                .applyEdits(List.of(), timeMillis);
        List<JournalEdit> edits = new ArrayList<>(expected.getEdits());
        if (formatVersion > 10) {
            edits.add(new JournalEdit.RepeatLiveChunks(
                    snapshot.tables(), snapshot.inheritedLog(), snapshot.logStart(), snapshot.committedLogOffset()));
        }
        assertThat(JournalRecord.readSlot(store, expected.getJournalKey(15)))
                .isEqualTo(new Slot.Written<JournalRecord>(new JournalRecord.Delta(edits, timeMillis), 15));
        assertThat(JournalRecord.readSlot(store, expected.getJournalKey(16)))
                .isEqualTo(new Slot.Written<JournalRecord>(new JournalRecord.Snapshot(snapshot), 16));

        var log = new LogReader(store);
        LogHeader header = ((Slot.Written<StoredLogHeader>) log.readSlot(expected.getLogKey()))
                .content()
                .header();
        assertThat(header.commitTimeMillis()).isEqualTo(timeMillis);
        assertThat(header.segments().getFirst().decodeOperations()).isEqualTo(expected.getOperations(formatVersion));
        try (LogChunk chunk = log.readChunk(header).orElseThrow()) {
            assertThat(chunk.slicePayload(header.segments().getFirst()).toString(UTF_8))
                    .isEqualTo(SampleObjects.PAYLOAD);
        }
    }

    private static void assertRows(SampleObjects expected, MetadataView rows, int formatVersion) {
        assertThat(rows.getCounter(Counter.NEXT_SERIAL)).isEqualTo(expected.base());
        assertThat(rows.scanSegmentNames("", "")
                        .map(name -> rows.getSegment(name.getValue()).orElseThrow()))
                .containsExactly(expected.getSegment());
        assertThat(rows.getProgress(SEGMENT_ID).markedOffset()).isEqualTo(expected.base());
        assertThat(rows.scanPendingMarks(0)).containsExactly(SEGMENT_ID);
        assertThat(rows.scanWriters(SEGMENT_ID)).containsExactly(expected.getWriter(formatVersion));
        assertThat(rows.getAttributes()
                        .scanDescending(
                                SEGMENT_ID, expected.getAttribute().key().toRange()))
                .isEqualTo(formatVersion > 5 ? List.of(expected.getAttribute()) : List.of());
        assertThat(rows.scanPacks()).containsExactly(expected.getPack());
        assertThat(rows.scanGarbage()).containsExactly(expected.getGarbage());
        assertThat(rows.findExtent(SEGMENT_ID, expected.getExtent().getEndOffset() - 1))
                .contains(expected.getExtent());
        if (formatVersion > 10) {
            var ids = new PrefixWatches.CollectedIds(expected.base(), expected.base());
            assertThat(rows.getPrefixWatches().getWatches(List.of(SampleObjects.NAME, "other")))
                    .containsEntry(SampleObjects.NAME, new PrefixWatches.Watch(/* exists= */ true, ids))
                    .containsEntry("other", new PrefixWatches.Watch(/* exists= */ false, ids));
            assertThat(rows.getCounter(Counter.PREFIX_WATCH_COUNT)).isEqualTo(1);
        }
        if (formatVersion > 1) {
            ExtentRow damaged = expected.getDamagedExtent();
            for (ExtentRow extent : List.of(damaged, expected.getLostExtent())) {
                assertThat(rows.findExtent(extent.segmentId(), extent.startOffset()))
                        .contains(extent);
            }
            assertThat(rows.scanDamagedExtents())
                    .containsExactly(new DamagedExtentRow(
                            expected.getLogKey(), damaged.segmentId(), damaged.startOffset(), damaged.length()));
            assertThat(rows.scanQuarantine()).containsExactly(expected.getQuarantine());
        }
    }

    private static void assertChunk(ChunkExtent expected, ChunkReader chunks) {
        assertThat(chunks.readFooter(expected.chunk())).endsWith(expected);
        assertThat(chunks.readRange(expected, expected.startOffset(), expected.length())
                        .toString(UTF_8))
                .isEqualTo(SampleObjects.PAYLOAD);
    }
}
