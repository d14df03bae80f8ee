package io.epochstore.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.ObjectArchive;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Origin;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.BucketRecord.State;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.OwnerRecord;
import io.epochstore.core.format.layout.OwnerRecords;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.simulator.Simulation;
import java.util.List;
import java.util.NavigableMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Like {@code StoredFormatTest}, for the objects, tagged fields and journal edits that format 4 has added. */
class TaggedFieldsFormatTest {
    private static final String FILE_NAME = "tagged-fields.txt";
    private static final int CONTAINER_ID = 7;
    private static final long BASE = 1L << 32;
    private static final long TIME_MILLIS = 1_893_456_000_000L;
    private static final ClusterRecord CLUSTER = new ClusterRecord(new UUID(1, 2), 8, List.of("bucket"));
    private static final Origin ORIGIN = new Origin("s3://bucket/", List.of(TIME_MILLIS, TIME_MILLIS + 1));
    private static final OwnerRecord OWNER =
            new OwnerRecord(new UUID(3, 4), OwnerRecord.Lineage.ACCEPTED_COPY, ORIGIN, List.of("s3://a", "s3://b"));
    private static final List<BucketRecord> BUCKET_RECORDS = List.of(
            new BucketRecord(1, 1, List.of()),
            new BucketRecord(
                    2,
                    1,
                    List.of(
                            new AddedBucket(
                                    new UUID(5, 6),
                                    Role.LOG,
                                    State.RETIRED,
                                    "s3://log",
                                    ORIGIN,
                                    null,
                                    /* unsafeAccepted= */ false),
                            new AddedBucket(
                                    new UUID(7, 8),
                                    Role.CHUNK,
                                    State.ACTIVE,
                                    "s3://chunk",
                                    ORIGIN,
                                    OWNER.storeId(),
                                    /* unsafeAccepted= */ true))));
    private static final EpochRecord EPOCH = SkippedEpochs.markSkipped(
            new EpochRecord("repair", new UUID(9, 10), BASE, BASE + 1, createState(0), List.of())
                    .withRepairedLogEnd(BASE + 2),
            BASE + 3);

    /** The version before slot 15, which holds a delta, and slot 16, which holds a snapshot. */
    private static final JournalState JOURNAL = createState(14);

    private static final List<JournalEdit> EDITS = List.of(new JournalEdit.CommitLog(BASE + 4));

    @Test
    void writersProduceTheGoldenBytes() {
        var objects = new InMemoryObjectStore(() -> TIME_MILLIS);
        var store = new ContainerStore(objects, CLUSTER.clusterId(), CONTAINER_ID);
        new OwnerRecords(objects, CLUSTER.clusterId()).createIfAbsent(1, OWNER);
        assertThat(BUCKET_RECORDS).allMatch(new BucketRecords(objects, CLUSTER)::tryCreate);
        EPOCH.create(store);
        new Simulation(0).run(environment -> {
            var journal = new JournalWriter(store, environment, JOURNAL);
            environment.scheduler().await(journal.submit(EDITS));
            environment.scheduler().await(journal.submit(List.of()));
        });
        ObjectArchive.writeCandidate(FILE_NAME, objects.getObjects());

        NavigableMap<String, byte[]> golden = ObjectArchive.readObjects(Format.VERSION, FILE_NAME);
        assertThat(objects.getObjects().keySet()).isEqualTo(golden.keySet());
        golden.forEach((key, expected) -> assertThat(objects.getObjects().get(key))
                .as(key)
                .inHexadecimal()
                .isEqualTo(expected));
    }

    @Test
    void readersDecodeTheGoldenBytesOfFormat4() {
        var objects = new InMemoryObjectStore();
        objects.getObjects().putAll(ObjectArchive.readObjects(4, FILE_NAME));
        var store = new ContainerStore(objects, CLUSTER.clusterId(), CONTAINER_ID);

        assertThat(new OwnerRecords(objects, CLUSTER.clusterId()).requireRecord(1))
                .isEqualTo(OWNER);
        assertThat(List.of(1, 2))
                .map(new BucketRecords(objects, CLUSTER)::requireRecord)
                .isEqualTo(BUCKET_RECORDS);
        assertThat(EpochRecord.read(store, BASE)).contains(EPOCH);
        assertThat(JournalRecord.readSlot(store, JOURNAL.getJournalKey(15)))
                .isEqualTo(new Slot.Written<JournalRecord>(new JournalRecord.Delta(EDITS, TIME_MILLIS), 15));
        JournalState snapshot = JOURNAL.applyEdits(EDITS, TIME_MILLIS).applyEdits(List.of(), TIME_MILLIS);
        assertThat(snapshot.committedLogOffset()).isEqualTo(BASE + 4);
        assertThat(JournalRecord.readSlot(store, JOURNAL.getJournalKey(16)))
                .isEqualTo(new Slot.Written<JournalRecord>(new JournalRecord.Snapshot(snapshot), 16));
    }

    private static JournalState createState(long offset) {
        return new JournalState(CONTAINER_ID, BASE, offset, List.of(), List.of(), 0, List.of(), List.of());
    }
}
