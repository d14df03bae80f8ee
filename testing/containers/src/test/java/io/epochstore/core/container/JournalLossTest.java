package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.Termination;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.repair.fsck.Problem;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreRequest.Operation;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store loses one journal object, and no later object shows that it existed. */
class JournalLossTest {
    private static final String JOURNAL_PREFIX = "c3/E1/journal/O";

    /** A checkpoint marks log chunks in the journal, and compaction marks packs in the tables. */
    @ParameterizedTest
    @ValueSource(strings = {"/log/", "/pack/"})
    void lossOfTheLastRecordAfterACollectionLosesNoData(String collectedKeyPart) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "acknowledged"));
            cluster.sleepMillis(1000);
            cluster.store.addObserver(request -> {
                if (request.operation() == Operation.DELETE
                        && request.keys().stream().anyMatch(key -> key.contains(collectedKeyPart))) {
                    first.close();
                }
            });
            cluster.await(collectedKeyPart.equals("/log/") ? first.checkpointNow() : first.compactNow());
            cluster.await(first.getTermination());
            assertThat(cluster.findKeys(collectedKeyPart)).isEmpty();
            loseJournalSlot(cluster, cluster.findKeys(JOURNAL_PREFIX).size());

            Container second = cluster.openContainer("b");
            cluster.await(second.auditNow(1));

            assertThat(cluster.readAll(second, writer)).isEqualTo("acknowledged");
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void lossOfEitherSealLetsAPausedOwnerDeleteNothing(int sealIndex) {
        runScenario(cluster -> {
            SimulatedProcess node = cluster.simulation.startProcess("a");
            Container first = cluster.openContainer(node);
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "acknowledged"));
            cluster.sleepMillis(1000);
            node.pause();
            int recordCount = cluster.findKeys(JOURNAL_PREFIX).size();
            CompletableFuture<Void> release = cluster.holdCreates("b", "/pack/");
            Container second = cluster.openContainer("b");
            cluster.sleepMillis(30_000);
            loseJournalSlot(cluster, recordCount + 1 + sealIndex);

            node.resume();

            assertThat(cluster.await(first.getTermination()).reason()).isEqualTo(Termination.Reason.FENCED);
            assertThat(cluster.readAll(second, writer)).isEqualTo("acknowledged");
            release.complete(null);
        });
    }

    @Test
    void logOfOneCopyCommitsAtMostAWindowBeyondItsJournal() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            CompletableFuture<Void> release = cluster.holdCreates("a", "/journal/");
            Writer writer = cluster.createSegment(owner, "truck");
            int sequence = 1;
            while (cluster.findKeys("/log/").size() < Format.LOG_WINDOW) {
                cluster.append(owner, writer.newAppend(sequence++, "x"));
            }

            CompletableFuture<Long> append = cluster.startAppend(owner, writer.newAppend(sequence, "x"));
            cluster.sleepMillis(2000);

            assertThat(append).isNotDone();
            release.complete(null);
            assertThat(cluster.await(append)).isEqualTo(sequence - 1);
        });
    }

    @Test
    void failingDeletionsCauseOneEmptyRecord() {
        runScenario(cluster -> {
            cluster.injectFault(request -> request.operation() == Operation.DELETE, TestCluster.REJECTION);
            Container container = cluster.openContainer("a");
            cluster.createSegment(container, "truck");
            cluster.sleepMillis(60_000);
            int recordCount = cluster.findKeys(JOURNAL_PREFIX).size();
            long deleteCount = cluster.store.getRequestCount(Operation.DELETE);

            cluster.sleepMillis(120_000);

            assertThat(cluster.store.getRequestCount(Operation.DELETE)).isGreaterThan(deleteCount);
            assertThat(cluster.findKeys(JOURNAL_PREFIX)).hasSize(recordCount);
        });
    }

    @Test
    void lostCheckpointOfAFormat1EpochStopsTheTakeover() {
        runScenario(cluster -> verifyLossInFormat1(cluster, 1, JournalEdit.AdvanceLog.class::isInstance, "/log/"));
    }

    @Test
    void lostCompactionOfAFormat1EpochStopsTheTakeover() {
        runScenario(cluster -> verifyLossInFormat1(
                cluster,
                2,
                edit -> edit instanceof JournalEdit.PublishIntent(ChunkKey key) && key instanceof SegmentChunkKey,
                "/pack/"));
    }

    @Test
    void lostTableMergeOfAFormat1EpochStopsTheTakeover() {
        runScenario(cluster -> verifyLossInFormat1(
                cluster,
                12,
                edit -> edit instanceof JournalEdit.ReplaceTables replacement
                        && !replacement.removed().isEmpty(),
                "/table/O0"));
    }

    @Test
    void lostCheckpointWithoutAppendsOfAFormat1EpochUndoesNoSeal() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container first = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(first, "truck");
                    cluster.await(first.collectNow());
                    long startOffset = first.getStatus().hint().journalOffset();
                    cluster.await(first.sealSegment(writer.segmentId()));
                    cluster.await(first.collectNow());
                    first.close();
                    cluster.sleepMillis(1000);
                    assertThat(cluster.findKeys("/log/")).isEmpty();
                    truncateJournalInFormat1(cluster, first, startOffset, JournalEdit.AdvanceLog.class::isInstance);

                    Container second = cluster.createContainer("b", TestCluster.CONTAINER_ID);
                    var _ = second.open(TakeoverHint.NONE);
                    cluster.sleepMillis(20_000);

                    boolean isUnsealed = second.getStatus().state() != ContainerStatus.State.DAMAGED
                            && !cluster.await(second.getSegmentInfo(writer.segmentId()))
                                    .sealed();
                    assertThat(isUnsealed).isFalse();
                });
    }

    /** The clock steps back, so the removal has the time of the previous checkpoint. */
    @Test
    void lostCheckpointOfAFormat1EpochUndoesNoRemovalOfAWriter() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container first = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(first, "truck");
                    cluster.await(first.checkpointNow());
                    cluster.setNodeClockSkew(Duration.ofHours(-1));
                    cluster.createSegment(first, "other");
                    cluster.await(first.checkpointNow());
                    // A table merge ends before the removal.
                    cluster.sleepMillis(2000);
                    cluster.await(first.collectNow());
                    long startOffset = first.getStatus().hint().journalOffset();
                    cluster.await(first.removeWriter(
                            new WriterKey(writer.segmentId(), writer.writerId()), writer.generation()));
                    cluster.await(first.collectNow());
                    first.close();
                    cluster.sleepMillis(1000);
                    assertThat(cluster.findKeys("/log/")).isEmpty();
                    truncateJournalInFormat1(cluster, first, startOffset, JournalEdit.AdvanceLog.class::isInstance);

                    Container second = cluster.createContainer("b", TestCluster.CONTAINER_ID);
                    var _ = second.open(TakeoverHint.NONE);
                    cluster.sleepMillis(20_000);

                    assertThat(second.getStatus().state()).isEqualTo(ContainerStatus.State.DAMAGED);
                });
    }

    /** The successor's seals then start one slot earlier than the owner would expect. */
    @Test
    void fencedOwnerCommitsNothingAfterTheLossOfItsLastRecordAndItsLogSeal() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container zombie = cluster.openContainer("zombie");
                    Writer writer = cluster.createSegment(zombie, "truck");
                    cluster.await(zombie.collectNow());
                    cluster.sleepMillis(2000);
                    TakeoverHint position = zombie.getStatus().hint();
                    CompletableFuture<Void> release = cluster.holdCreates("zombie", "/log/");
                    CompletableFuture<Long> append = cluster.startAppend(zombie, writer.newAppend(1, "x"));
                    loseJournalSlot(cluster, (int) position.journalOffset() - 1);
                    Container next = cluster.openContainer("next");
                    assertThat(cluster.getObjects().remove("c3/E1/log/O" + position.logOffset()))
                            .isNotNull();
                    release.complete(null);

                    boolean isAcknowledged = cluster.await(append.handle((_, failure) -> failure == null));
                    assertThat(cluster.readAll(next, writer)).isEmpty();
                    assertThat(isAcknowledged).isFalse();
                });
    }

    /**
     * Ends the journal before the first record with {@code lostEdit}. That is harmless until the keys that contain {@code
     * collectedKeyPart} are deleted, which an owner of format 1 did before it wrote the next record.
     */
    private static void verifyLossInFormat1(
            TestCluster cluster, int appendCount, Predicate<JournalEdit> lostEdit, String collectedKeyPart) {
        cluster.injectFault(request -> request.operation() == Operation.DELETE, TestCluster.TRANSIENT_FAILURE);
        Container first = cluster.openContainer("a");
        Writer writer = cluster.createSegment(first, "truck");
        for (int sequence = 1; sequence <= appendCount; sequence++) {
            cluster.append(first, writer.newAppend(sequence, "x"));
            cluster.await(first.checkpointNow());
        }
        cluster.await(first.compactNow());
        first.close();
        cluster.sleepMillis(1000);
        cluster.clearFaults();
        long lostOffset = truncateJournalInFormat1(cluster, first, 1, lostEdit);
        Map<String, byte[]> objects = cluster.getObjects();
        Map<String, byte[]> collected = Map.copyOf(Maps.filterKeys(objects, key -> key.contains(collectedKeyPart)));
        objects.keySet().removeAll(collected.keySet());
        Set<String> keys = Set.copyOf(objects.keySet());

        Container second = cluster.createContainer("b", TestCluster.CONTAINER_ID);
        CompletableFuture<ContainerStatus> opened = second.open(TakeoverHint.NONE);
        cluster.sleepMillis(20_000);

        assertThat(second.getStatus().state()).isEqualTo(ContainerStatus.State.DAMAGED);
        assertThat(second.getStatus().damage().objects())
                .extracting(Damage.DamagedObject::key)
                .containsExactly(JOURNAL_PREFIX + lostOffset);
        assertThat(objects.keySet()).isEqualTo(keys);
        assertThat(cluster.runFsck().problems()).extracting(Problem::subject).contains(JOURNAL_PREFIX + lostOffset);

        objects.putAll(collected);
        cluster.await(opened);
        assertThat(cluster.readAll(second, writer)).isEqualTo("x".repeat(appendCount));
    }

    /** Removes the first record from {@code startOffset} on that has {@code lostEdit}, and all later ones. Returns its offset. */
    @CanIgnoreReturnValue
    private static long truncateJournalInFormat1(
            TestCluster cluster, Container owner, long startOffset, Predicate<JournalEdit> lostEdit) {
        var store = new ContainerStore(
                cluster.store.getBackingStore(), TestCluster.CLUSTER.clusterId(), TestCluster.CONTAINER_ID);
        long lostOffset = LongStream.range(startOffset, owner.getStatus().hint().journalOffset())
                .filter(offset -> JournalRecord.readSlot(store, new JournalKey(TestCluster.CONTAINER_ID, 1, offset))
                                instanceof Slot.Written<JournalRecord> written
                        && written.content() instanceof JournalRecord.Delta delta
                        && delta.edits().stream().anyMatch(lostEdit))
                .findFirst()
                .orElseThrow();
        cluster.getObjects()
                .keySet()
                .removeIf(key ->
                        ChunkKey.parse(key).orElseThrow() instanceof JournalKey slot && slot.offset() >= lostOffset);
        cluster.getObjects().keySet().removeIf(key -> key.contains("/progress/"));
        removeTaggedFields(cluster, EpochRecord.read(store, 1).orElseThrow());
        return lostOffset;
    }

    private static void removeTaggedFields(TestCluster cluster, EpochRecord stored) {
        BinaryWriter body = new BinaryWriter()
                .writeString(stored.ownerId())
                .writeUuid(stored.attemptId())
                .writeVarLong(0)
                .writeVarLong(0);
        stored.snapshot().writeTo(body);
        cluster.getObjects()
                .put(
                        stored.getKey().format(),
                        Envelope.encode(TestCluster.CLUSTER.clusterId(), stored.getKey(), body.toByteArray()));
    }

    private static void loseJournalSlot(TestCluster cluster, int offset) {
        assertThat(cluster.getObjects().remove(JOURNAL_PREFIX + offset)).isNotNull();
    }
}
