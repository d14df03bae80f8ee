package io.epochstore.repair;

import static io.epochstore.repair.RepairCluster.runScenario;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalProgress;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.metadata.Suspension;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.ObjectDecoder;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.repair.fsck.Problem;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner crashes, and the store loses the last slots of its log or journal, or a run of slots before them. */
class LostTailTest {
    /** Ends between two probes of a takeover without a hint, which are 32 slots apart. */
    private static final int UNDETECTED_RUN_LENGTH = 70;

    private static final int SURVIVOR_COUNT = 3;

    /** What a killed owner has acknowledged: {@code length} appends of one byte, each in its own log chunk. */
    private record CrashedOwner(
            long segmentId, int length, TakeoverHint committed, LogKey logEnd, JournalKey journalEnd) {}

    private static CrashedOwner appendAndCrash(RepairCluster cluster, int length, boolean checkpointsEachAppend) {
        if (!checkpointsEachAppend) {
            cluster.store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.CREATE
                            && request.key().contains("/E1/table/")
                    ? new StoreFault.Hold(new CompletableFuture<>())
                    : new StoreFault.None());
        }
        RepairCluster.Node owner = cluster.startServingNode();
        Container container = owner.container();
        long segmentId = cluster.await(container.createSegment("truck", RetentionPolicy.KEEP_ALL, 0))
                .segmentId();
        var writer = new ModelSegment.Writer(new WriterKey(segmentId, new UUID(0, 1)));
        long generation = cluster.openWriter(container, writer.key).generation();
        for (int sequence = 1; sequence <= length; sequence++) {
            cluster.await(RepairCluster.startAppend(container, writer.newAppend(generation, sequence, "x")));
            if (checkpointsEachAppend) {
                cluster.await(container.collectNow());
            }
        }
        return crashOwner(cluster, owner, segmentId, length);
    }

    private static CrashedOwner crashOwner(
            RepairCluster cluster, RepairCluster.Node owner, long segmentId, int length) {
        TakeoverHint committed = owner.container().getStatus().hint();
        owner.process().kill();
        cluster.sleepMillis(1000);
        ContainerInspector.Version version = cluster.recoverVersion();
        return new CrashedOwner(segmentId, length, committed, version.getLogEnd(), version.getJournalEnd());
    }

    /** Returns the stored keys, in all buckets, of the {@code count} slots before {@code end}. */
    private static List<String> findKeysBefore(RepairCluster cluster, SystemChunkKey end, int count) {
        return cluster.getObjects().keySet().stream()
                .filter(text -> ChunkKey.parse(text).orElse(null) instanceof SystemChunkKey key
                        && key.kind() == end.kind()
                        && key.epoch() == end.epoch()
                        && key.offset() >= end.offset() - count
                        && key.offset() < end.offset())
                .toList();
    }

    /** Removes {@code lostCount} slots, which {@code survivorCount} slots follow up to {@code end}, and returns the first. */
    private static SystemChunkKey loseSlots(
            RepairCluster cluster, SystemChunkKey end, int lostCount, int survivorCount) {
        SystemChunkKey firstSurvivor = end.withOffset(end.offset() - survivorCount);
        findKeysBefore(cluster, firstSurvivor, lostCount).forEach(cluster.getObjects()::remove);
        return end.withOffset(firstSurvivor.offset() - lostCount);
    }

    private static void assertTakeoverReports(RepairCluster cluster, TakeoverHint hint, ChunkKey expectedKey) {
        RepairCluster.Node node = cluster.startNode(hint);
        cluster.waitForState(node, ContainerStatus.State.DAMAGED);
        assertThat(node.container().getStatus().damage().objects())
                .extracting(Damage.DamagedObject::key)
                .containsExactly(expectedKey.format());
        node.process().kill();
    }

    private static void assertFsckReports(RepairCluster cluster, ChunkKey expectedKey) {
        assertThat(cluster.runFsck().problems())
                .filteredOn(problem -> problem.type() == Problem.Type.MISSING)
                .extracting(Problem::subject)
                .contains(expectedKey.format());
    }

    private static void assertSegmentIsSuspended(RepairCluster cluster, TakeoverHint hint, long segmentId) {
        assertThat(cluster.await(cluster.startNode(hint).container().getSegmentInfo(segmentId))
                        .suspended())
                .isTrue();
    }

    @Test
    void repairOfAnotherObjectLeavesTheCommittedPositionInEffect() {
        runScenario(0, cluster -> {
            CrashedOwner owner = appendAndCrash(cluster, 5, /* checkpointsEachAppend= */ false);
            SystemChunkKey firstLost = loseSlots(cluster, owner.logEnd(), 3, 0);
            for (String key : findKeysBefore(cluster, firstLost, 1)) {
                byte[] chunk = requireNonNull(cluster.getObjects().get(key));
                chunk[chunk.length - 1] ^= 1;
            }

            assertThat(cluster.runRepair()).isNotEmpty();
            assertTakeoverReports(cluster, owner.committed(), firstLost);

            assertThat(cluster.runRepair(List.of(firstLost))).hasSize(1);
            assertThat(cluster.runRepair(List.of(firstLost))).isEmpty();
            assertSegmentIsSuspended(cluster, owner.committed(), owner.segmentId());
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void repairOfTheFirstOfSeveralLostChunksSatisfiesTheCommittedPosition() {
        runScenario(0, cluster -> {
            CrashedOwner owner = appendAndCrash(cluster, 5, /* checkpointsEachAppend= */ false);

            cluster.runRepair(List.of(loseSlots(cluster, owner.logEnd(), 3, 0)));

            assertSegmentIsSuspended(cluster, owner.committed(), owner.segmentId());
        });
    }

    @Test
    void repairOfAPipelinedChunkSatisfiesTheCommittedPosition() {
        runScenario(0, cluster -> {
            RepairCluster.Node owner = cluster.startServingNode();
            Container container = owner.container();
            long segmentId = cluster.await(container.createSegment("truck", RetentionPolicy.KEEP_ALL, 0))
                    .segmentId();
            var writer = new ModelSegment.Writer(new WriterKey(segmentId, new UUID(0, 1)));
            long generation = cluster.openWriter(container, writer.key).generation();
            var release = new CompletableFuture<Void>();
            cluster.store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.CREATE
                    ? new StoreFault.Hold(request.key().contains("/log/") ? release : new CompletableFuture<>())
                    : new StoreFault.None());
            CompletableFuture<?> creation = container.createSegment("other", RetentionPolicy.KEEP_ALL, 0);
            cluster.sleepMillis(300);
            CompletableFuture<Long> append = RepairCluster.startAppend(container, writer.newAppend(generation, 1, "x"));
            cluster.sleepMillis(300);
            release.complete(null);
            cluster.await(CompletableFuture.allOf(creation, append));
            TakeoverHint committed = container.getStatus().hint();
            owner.process().kill();
            cluster.store.setFaultInjector(_ -> new StoreFault.None());
            cluster.sleepMillis(1000);
            LogKey logEnd = cluster.recoverVersion().getLogEnd();
            findKeysBefore(cluster, logEnd.withOffset(logEnd.offset() - 1), 1)
                    .forEach(key -> requireNonNull(cluster.getObjects().get(key))[0] ^= 1);

            assertThat(cluster.runRepair())
                    .flatExtracting(RepairReport::suspendedSegments)
                    .extracting(FsckReport.SuspendedSegment::unproved)
                    .containsExactly(Suspension.METADATA);
            cluster.commitDecision(
                    new Decision.Resolve(_ -> true, Decision.Action.REOPEN, /* keepsRetention= */ false));

            assertSegmentIsOpen(cluster, committed, segmentId, 1);
        });
    }

    @Test
    void repairOfTheLastCheckpointRecordSatisfiesTheCommittedPosition() {
        runScenario(0, cluster -> {
            CrashedOwner owner = appendAndCrash(cluster, 1, /* checkpointsEachAppend= */ true);
            corruptCheckpointRecords(cluster, owner, /* includesRepetitions= */ false);

            assertThat(cluster.runRepair()).isNotEmpty();

            assertSegmentIsOpen(cluster, owner.committed(), owner.segmentId(), 1);
        });
    }

    @Test
    void repairOfTheNextEpochRecordLeaksNoJournalRecord() {
        runScenario(0, cluster -> {
            CrashedOwner owner = appendAndCrash(cluster, 2, /* checkpointsEachAppend= */ true);
            var nextRecord = new EpochKey(owner.logEnd().containerId(), 2);

            assertThat(cluster.runRepair(List.of(nextRecord))).isNotEmpty();

            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairOfTheNextEpochRecordLeaksNoCopyOfALogSeal(boolean checkpointsEachAppend) {
        LongStream.range(0, 8)
                .forEach(seed -> runScenario(seed, RepairCluster.Layout.REPLICATED_LOG, cluster -> {
                    CrashedOwner owner = appendAndCrash(cluster, 2, checkpointsEachAppend);
                    var nextRecord = new EpochKey(owner.logEnd().containerId(), 2);

                    assertThat(cluster.runRepair(List.of(nextRecord))).isNotEmpty();

                    assertThat(cluster.runFsck().problems()).isEmpty();
                }));
    }

    /** Corrupts the records of the checkpoints, and if {@code includesRepetitions} also those that repeat them. */
    private static void corruptCheckpointRecords(
            RepairCluster cluster, CrashedOwner owner, boolean includesRepetitions) {
        var store = new ContainerStore(
                cluster.store.getBackingStore(),
                RepairCluster.CLUSTER.clusterId(),
                owner.journalEnd().containerId());
        List<String> keys = findKeysBefore(
                        cluster, owner.journalEnd(), (int) owner.journalEnd().offset())
                .stream()
                .filter(key -> JournalRecord.readSlot(
                                        store, (JournalKey) ChunkKey.parse(key).orElseThrow())
                                instanceof Slot.Written<JournalRecord> written
                        && written.content() instanceof JournalRecord.Delta delta
                        && Stream.concat(
                                        delta.edits().stream(),
                                        delta.findPreviousEdits().filter(_ -> includesRepetitions).stream()
                                                .flatMap(List::stream))
                                .anyMatch(JournalEdit.AdvanceLog.class::isInstance))
                .toList();
        keys.forEach(key -> requireNonNull(cluster.getObjects().get(key))[0] ^= 1);
    }

    private static void assertSegmentIsOpen(RepairCluster cluster, TakeoverHint hint, long segmentId, long length) {
        assertThat(cluster.await(cluster.startNode(hint).container().getSegmentInfo(segmentId)))
                .matches(info -> !info.suspended() && info.length() == length, "open with length " + length);
    }

    @ParameterizedTest
    @ValueSource(ints = {25, 28, 31})
    void runOfLostLogSlotsWithinTheWindowStopsTheTakeover(int lostCount) {
        runScenario(0, cluster -> {
            CrashedOwner owner = appendAndCrash(cluster, lostCount + 1, /* checkpointsEachAppend= */ false);
            SystemChunkKey firstLost = loseSlots(cluster, owner.logEnd(), lostCount, 1);

            assertTakeoverReports(cluster, new TakeoverHint(1, 0, firstLost.offset()), firstLost);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairBeforeATakeoverFindsALongRunOfLostSlots(boolean inJournal) {
        runScenario(0, cluster -> {
            CrashedOwner owner = appendAndCrash(cluster, UNDETECTED_RUN_LENGTH + SURVIVOR_COUNT, inJournal);
            assertFsckReports(cluster, loseUndetectedRun(cluster, owner, inJournal));

            cluster.runRepair();

            Container container = cluster.startServingNode().container();
            assertThat(cluster.await(container.getSegmentInfo(owner.segmentId()))
                            .length())
                    .isEqualTo(owner.length());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slotsThatProveALossAreKeptAndReportedUntilARepair(boolean inJournal) {
        runScenario(0, cluster -> {
            CrashedOwner owner = appendAndCrash(cluster, UNDETECTED_RUN_LENGTH + SURVIVOR_COUNT, inJournal);
            SystemChunkKey firstLost = loseUndetectedRun(cluster, owner, inJournal);
            List<String> survivors =
                    findKeysBefore(cluster, firstLost.withOffset(firstLost.offset() + owner.length()), SURVIVOR_COUNT);
            assertThat(survivors).hasSizeGreaterThanOrEqualTo(SURVIVOR_COUNT);

            for (int takeover = 0; takeover < 3; takeover++) {
                RepairCluster.Node node = cluster.startServingNode();
                assertFsckReports(cluster, firstLost);
                cluster.await(node.container().auditNow(Format.FIRST_EPOCH));
                node.process().kill();
            }
            assertFsckReports(cluster, firstLost);
            assertThat(cluster.runRepair()).singleElement().matches(RepairReport::segmentsMayBeMissing);
            assertThat(cluster.runFsck().problems()).isEmpty();
            assertThat(cluster.getObjects().keySet()).containsAll(survivors);

            cluster.commitDecision(new Decision.Resolve(_ -> true, Decision.Action.SEAL, /* keepsRetention= */ false));
            cluster.commitDecision(new Decision.Release(/* discardsLostAndFound= */ true));
            Container released = cluster.startServingNode().container();
            cluster.await(released.auditNow(Format.FIRST_EPOCH));
            cluster.await(released.collectNow());
            assertThat(cluster.getObjects().keySet()).doesNotContainAnyElementsOf(survivors);
        });
    }

    @Test
    void refusedEpochRecordKeepsTheSlotsThatProveALoss() {
        runScenario(0, cluster -> {
            CrashedOwner owner =
                    appendAndCrash(cluster, UNDETECTED_RUN_LENGTH + SURVIVOR_COUNT, /* checkpointsEachAppend= */ false);
            SystemChunkKey firstLost = loseUndetectedRun(cluster, owner, /* inJournal= */ false);
            Container container = cluster.startServingNode().container();
            cluster.store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.READ
                            && request.key().endsWith("/epoch/E2")
                    ? new StoreFault.Fail(ObjectStoreException.Kind.REJECTED)
                    : new StoreFault.None());
            cluster.sleepMillis(60_000);
            cluster.store.setFaultInjector(_ -> new StoreFault.None());
            cluster.await(container.auditNow(Format.FIRST_EPOCH));

            assertFsckReports(cluster, firstLost);
        });
    }

    /** Like {@link #loseRun}, and also loses the markers and records that show the progress of the journal and the log. */
    private static SystemChunkKey loseUndetectedRun(RepairCluster cluster, CrashedOwner owner, boolean inJournal) {
        cluster.getObjects().keySet().removeIf(key -> key.contains("/progress/"));
        if (!inJournal) {
            var decoder = new ObjectDecoder(
                    cluster.store.getBackingStore(), RepairCluster.CLUSTER, cluster.environment.scheduler());
            LongStream.range(2, owner.journalEnd().offset())
                    .mapToObj(owner.journalEnd()::withOffset)
                    .dropWhile(key -> !(decoder.decodeMetadata(key).orElseThrow()
                                    instanceof ObjectDecoder.JournalContent(long _, JournalRecord.Delta delta)
                            && delta.edits().stream().anyMatch(JournalEdit.CommitLog.class::isInstance)))
                    .forEach(key -> cluster.getObjects().remove(key.format()));
        }
        return loseRun(cluster, owner, inJournal);
    }

    /** Leaves slots 0 and 1, and {@link #SURVIVOR_COUNT} slots after the run. */
    private static SystemChunkKey loseRun(RepairCluster cluster, CrashedOwner owner, boolean inJournal) {
        SystemChunkKey end = inJournal ? owner.journalEnd() : owner.logEnd();
        SystemChunkKey survivorEnd = loseSlots(cluster, end, (int) end.offset() - 2 - owner.length(), 0);
        return loseSlots(cluster, survivorEnd, UNDETECTED_RUN_LENGTH, SURVIVOR_COUNT);
    }

    @Test
    void offsetOfAnUnreportedLastLogChunkIsNotReused() {
        runScenario(0, cluster -> {
            cluster.useWitness();
            CrashedOwner owner = appendAndCrash(cluster, 2, /* checkpointsEachAppend= */ false);
            SystemChunkKey lostSlot = loseSlots(cluster, owner.logEnd(), 1, 0);

            assertThat(reusesOffsets(cluster, owner, TakeoverHint.NONE)).isFalse();
            assertTakeoverReports(cluster, TakeoverHint.NONE, lostSlot);
        });
    }

    @Test
    void takeoverDoesNotOvertakeTheRepairOfAnUnreportedLastLogChunk() {
        runScenario(0, cluster -> {
            cluster.useWitness();
            CrashedOwner owner = appendAndCrash(cluster, 2, /* checkpointsEachAppend= */ false);
            SystemChunkKey lostSlot = loseSlots(cluster, owner.logEnd(), 1, 0);
            RepairCluster.Node contender = cluster.startNode();
            cluster.sleepMillis(1000);
            assertThat(contender.container().getStatus().epoch()).isZero();

            var repair = cluster.startRepair(cluster.createOptions(List.of(lostSlot), /* dryRun= */ false));

            assertThat(cluster.await(repair.reports())).anyMatch(RepairReport::segmentsMayBeMissing);
            contender.process().kill();
            assertSegmentIsSuspended(cluster, TakeoverHint.NONE, owner.segmentId());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void longRunOfUnreportedSlotsStopsTheTakeover(boolean inJournal) {
        runScenario(0, cluster -> {
            CrashedOwner owner = appendAndCrash(cluster, UNDETECTED_RUN_LENGTH + SURVIVOR_COUNT, inJournal);
            SystemChunkKey firstLost = loseRun(cluster, owner, inJournal);
            long lastSnapshotOffset = UNDETECTED_RUN_LENGTH - UNDETECTED_RUN_LENGTH % Format.SNAPSHOT_INTERVAL;

            assertTakeoverReports(
                    cluster, TakeoverHint.NONE, inJournal ? firstLost.withOffset(lastSnapshotOffset) : firstLost);

            assertThat(cluster.runRepair()).isNotEmpty();
            assertThat(cluster.await(
                            cluster.startNode(owner.committed()).container().getSegmentInfo(owner.segmentId())))
                    .returns((long) owner.length(), SegmentInfo::length);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void longRunWithoutASurvivorStopsTheTakeover(boolean inJournal) {
        runScenario(0, cluster -> {
            CrashedOwner owner = appendAndCrash(cluster, 40, inJournal);
            SystemChunkKey firstLost = inJournal
                    ? loseSlots(cluster, owner.journalEnd(), JournalProgress.INTERVAL + 2, 0)
                    : loseSlots(cluster, owner.logEnd(), Format.LOG_WINDOW + 1, 0);

            assertTakeoverReports(cluster, TakeoverHint.NONE, firstLost);

            assertFsckReports(cluster, firstLost);
            assertThat(cluster.runRepair()).singleElement().matches(RepairReport::segmentsMayBeMissing);
            assertThat(cluster.await(
                            cluster.startNode(owner.committed()).container().getSegmentInfo(owner.segmentId())))
                    .returns(true, SegmentInfo::suspended)
                    .satisfies(info -> assertThat(info.length())
                            .isBetween(
                                    owner.length() - (inJournal ? 0L : Format.LOG_WINDOW + 1), (long) owner.length()));
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    /** The runs end at three offsets, so that probes at a stride of 96 miss two of them. */
    @ParameterizedTest
    @ValueSource(ints = {700, 732, 764})
    void takeoverRecoversThirtyTwoRecordsAboveALostRunWithoutProgressMarkers(int recordCount) {
        runScenario(0, new RepairCluster.Layout(1, 0), cluster -> {
            ContainerStore store = cluster.openStore();
            JournalState state = new Takeover(store, cluster.environment)
                    .claim("owner", TakeoverHint.NONE)
                    .journal();
            var journal = new JournalWriter(store, cluster.environment, state);
            while (state.offset() < recordCount) {
                state = cluster.await(journal.submit(List.of()));
            }
            loseSlots(cluster, state.getJournalKey(recordCount + 1), 400, 32);
            cluster.getObjects().keySet().removeIf(key -> key.contains("/progress/"));

            var takeover = new Takeover(store, cluster.environment);
            var _ = takeover.claim("next", TakeoverHint.NONE);

            assertThat(takeover.findLatestRecord().orElseThrow().previousJournalEnd())
                    .isEqualTo(recordCount + 1);
        });
    }

    /** Either a progress marker proves the loss, or the operator reports its first key. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairOfALostJournalTailKeepsAllItsCheckpoints(boolean hasMarker) {
        RepairTest.runScenario((cluster, fixture) -> {
            Container container = fixture.owner.container();
            cluster.sleepMillis(100);
            JournalKey firstLost = cluster.recoverVersion().getJournalEnd();
            fixture.appendText("x");
            cluster.await(container.collectNow());
            long sealedId = cluster.await(container.createSegment("sealed", RetentionPolicy.KEEP_ALL, 0))
                    .segmentId();
            cluster.await(container.sealSegment(sealedId));
            do {
                cluster.await(container.collectNow());
                fixture.appendText("x");
            } while (hasMarker && container.getStatus().hint().journalOffset() <= 2 * JournalProgress.INTERVAL);
            CrashedOwner owner = crashOwner(cluster, fixture.owner, fixture.segmentId, (int)
                    fixture.getInfo().length());
            loseSlots(cluster, owner.journalEnd(), (int) (owner.journalEnd().offset() - firstLost.offset()), 0);
            cluster.getObjects().keySet().removeIf(key -> !hasMarker && key.contains("/progress/"));

            cluster.runRepair(hasMarker ? List.of() : List.of(firstLost));

            fixture.owner = cluster.startNode(owner.committed());
            cluster.waitForState(fixture.owner, ContainerStatus.State.SERVING);
            assertThat(cluster.await(fixture.owner.container().getSegmentInfo(sealedId)))
                    .returns("sealed", SegmentInfo::name)
                    .returns(true, SegmentInfo::sealed);
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("x".repeat(owner.length()));
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    /** The lost records have checkpointed and collected the whole log. The longer runs include a table merge. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void containerServesAfterTheRepairOfALostJournalTailWithoutMarkers(boolean reportsKey) {
        IntStream.rangeClosed(3, 12)
                .forEach(lostCount -> runScenario(0, cluster -> {
                    CrashedOwner owner = appendAndCrash(cluster, 5, /* checkpointsEachAppend= */ true);
                    SystemChunkKey firstLost = loseSlots(cluster, owner.journalEnd(), lostCount, 0);
                    cluster.getObjects().keySet().removeIf(key -> key.contains("/progress/"));

                    // If no object shows the loss, a node reports the key.
                    if (reportsKey || cluster.runRepair().isEmpty()) {
                        cluster.runRepair(List.of(firstLost));
                    }

                    RepairCluster.Node node = cluster.startNode(owner.committed());
                    cluster.waitForState(node, ContainerStatus.State.SERVING);
                    assertThat(cluster.readText(node.container(), owner.segmentId(), 0, Long.MAX_VALUE))
                            .as("after the loss of %s records", lostCount)
                            .isEqualTo("x".repeat(owner.length()));
                }));
    }

    /** The loss of only the last record stops no takeover, and needs no repair. */
    @Test
    void repairWithoutAReportedKeyFindsEveryLostJournalTail() {
        List<Integer> unrepairedLostCounts = new ArrayList<>();
        IntStream.rangeClosed(2, 12)
                .forEach(lostCount -> runScenario(0, cluster -> {
                    CrashedOwner owner = appendAndCrash(cluster, 5, /* checkpointsEachAppend= */ true);
                    SystemChunkKey firstLost = loseSlots(cluster, owner.journalEnd(), lostCount, 0);

                    if (cluster.runRepair().isEmpty()) {
                        assertTakeoverReports(cluster, owner.committed(), firstLost);
                        unrepairedLostCounts.add(lostCount);
                        assertThat(cluster.runRepair(List.of(firstLost))).hasSize(1);
                    }

                    assertThat(cluster.readText(
                                    cluster.startNode(owner.committed()).container(),
                                    owner.segmentId(),
                                    0,
                                    Long.MAX_VALUE))
                            .isEqualTo("x".repeat(owner.length()));
                }));

        KnownBug.expectFailure(
                "bug-repair-needs-reported-key",
                () -> assertThat(unrepairedLostCounts).isEmpty());
    }

    @Test
    void repairWithoutAReportedKeyUsesTheCheckpointsOfAShortLostJournalTail() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.collectGarbage();
            TakeoverHint committed = loseRecordsOfCheckpoints(fixture, 1).committed();

            List<RepairReport> reports = cluster.runRepair();

            assertThat(reports).singleElement().returns(List.of(), RepairReport::lostRanges);
            KnownBug.expectFailure(
                    "bug-repair-suspends-intact-segments",
                    () -> assertThat(reports.getFirst().suspendedSegments()).isEmpty());
            fixture.owner = cluster.startNode(committed);
            cluster.waitForState(fixture.owner, ContainerStatus.State.SERVING);
            assertThat(fixture.getInfo().name()).isEqualTo("truck");
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaabbb");
            fixture.assertWritableAfterReopening("aaabbb");
        });
    }

    @Test
    void repairWithoutAReportedKeySuspendsIfTheTableChunkOfALostJournalTailIsLostToo() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.collectGarbage();
            String reservedKey =
                    cluster.recoverVersion().journal().intents().getFirst().format();
            loseRecordsOfCheckpoints(fixture, 1);
            fixture.damageObject(reservedKey, InjectedDamage.Kind.DELETE);

            assertThat(fixture.repairOnce().segmentsMayBeMissing()).isTrue();

            assertThat(fixture.getInfo().suspended()).isTrue();
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaabbb");
        });
    }

    @Test
    void repairWithoutAReportedKeyUsesTheMergeOfALostJournalTail() {
        RepairTest.runScenario((_, fixture) -> {
            fixture.collectGarbage();
            loseRecordsOfCheckpoints(fixture, 4);

            RepairReport report = fixture.repairOnce();

            assertThat(report.lostAndFound()).isEmpty();
            assertThat(fixture.getInfo()).returns("truck", SegmentInfo::name).returns(false, SegmentInfo::sealed);
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaa".repeat(4) + "bbb");
            fixture.assertWritableAfterReopening("aaa".repeat(4) + "bbb");
        });
    }

    /** The last surviving record has the intent of the compaction, whose input is collected. */
    @Test
    void repairKeepsTheBytesOfACompactionWhosePublicationAndTablesAreLost() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.collectGarbage();
            var uploadStarted = new CompletableFuture<Void>();
            var uploadPermitted = new CompletableFuture<Void>();
            cluster.store.setFaultInjector(
                    request -> request.key().contains("/segment/") && uploadStarted.complete(null)
                            ? new StoreFault.Hold(uploadPermitted)
                            : new StoreFault.None());
            var compaction = fixture.owner.container().compactNow();
            cluster.await(uploadStarted);
            long firstLostOffset = cluster.recoverVersion().getJournalEnd().offset();
            uploadPermitted.complete(null);
            cluster.await(compaction);
            fixture.collectGarbage();
            JournalKey end =
                    crashOwner(cluster, fixture.owner, fixture.segmentId, 3).journalEnd();
            loseSlots(cluster, end, (int) (end.offset() - firstLostOffset), 0);
            cluster.getObjects().keySet().removeIf(key -> key.contains("/progress/") || key.contains("/table/"));

            fixture.repairOnce();
            fixture.adoptAll();

            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaa");
        });
    }

    /** Checkpoints "aaa" {@code checkpointCount} times, appends "bbb", and removes those records and the progress markers. */
    private static CrashedOwner loseRecordsOfCheckpoints(RepairTest.Fixture fixture, int checkpointCount) {
        RepairCluster cluster = fixture.cluster;
        long firstLostOffset = cluster.recoverVersion().getJournalEnd().offset();
        for (int index = 0; index < checkpointCount; index++) {
            fixture.appendText("aaa");
            fixture.collectGarbage();
        }
        fixture.appendText("bbb");
        CrashedOwner owner = crashOwner(cluster, fixture.owner, fixture.segmentId, 3 * checkpointCount + 3);
        loseSlots(cluster, owner.journalEnd(), (int) (owner.journalEnd().offset() - firstLostOffset), 0);
        cluster.getObjects().keySet().removeIf(key -> key.contains("/progress/"));
        return owner;
    }

    /** A seal in the slot of a lost record does not fence an owner that has passed it. */
    @Test
    void repairSealsTheJournalAboveItsProgressMarkers() {
        runScenario(0, cluster -> {
            CrashedOwner owner = appendAndCrash(cluster, 8, /* checkpointsEachAppend= */ true);
            loseSlots(cluster, owner.journalEnd(), 2 * JournalProgress.INTERVAL + 2, 0);

            cluster.runRepair();

            assertThat(findKeysBefore(
                            cluster,
                            owner.journalEnd().withOffset(owner.journalEnd().offset() + 2),
                            JournalProgress.INTERVAL + 3))
                    .hasSize(JournalState.SEAL_COUNT);
        });
    }

    /** Only the surviving log chunk shows damage, and no surviving record has the intent of the pack. */
    @Test
    void repairKeepsTheBytesOfACheckpointWhoseRecordsAreLostWithoutATrace() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.collectGarbage();
            long firstLostOffset = cluster.recoverVersion().getJournalEnd().offset();
            fixture.appendText("aaa");
            fixture.collectGarbage();
            fixture.appendText("bbb");
            JournalKey end =
                    crashOwner(cluster, fixture.owner, fixture.segmentId, 6).journalEnd();
            loseSlots(cluster, end, (int) (end.offset() - firstLostOffset), 0);
            cluster.getObjects().keySet().removeIf(key -> key.contains("/progress/"));

            assertThat(fixture.repairOnce().lostRanges()).isEmpty();

            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaabbb");
        });
    }

    @Test
    void damagedJournalRecordDoesNotHideALostLogTail() {
        runScenario(0, cluster -> {
            CrashedOwner owner = appendAndCrash(cluster, 40, /* checkpointsEachAppend= */ false);
            loseSlots(cluster, owner.logEnd(), Format.LOG_WINDOW + 1, 0);
            InjectedDamage.inject(
                    cluster,
                    owner.journalEnd().withOffset(JournalState.FIRST_SLOT).format(),
                    InjectedDamage.Kind.FLIP_LAST_BYTE);

            assertThat(cluster.runRepair()).anyMatch(RepairReport::segmentsMayBeMissing);

            assertSegmentIsSuspended(cluster, owner.committed(), owner.segmentId());
        });
    }

    @Test
    void offsetsOfALongRunThatIsLostWithTheJournalsLastRecordsAreNotReused() {
        runScenario(0, cluster -> {
            cluster.useWitness();
            CrashedOwner owner =
                    appendAndCrash(cluster, UNDETECTED_RUN_LENGTH + SURVIVOR_COUNT, /* checkpointsEachAppend= */ false);
            loseUndetectedRun(cluster, owner, /* inJournal= */ false);

            assertThat(reusesOffsets(cluster, owner, TakeoverHint.NONE)).isFalse();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offsetsOfLogChunksThatAreLostWithTheLastCheckpointRecordAreNotReused(boolean includesRepetitions) {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.appendText("x");
            cluster.await(fixture.owner.container().collectNow());
            fixture.appendText("x");
            CrashedOwner owner = crashOwner(cluster, fixture.owner, fixture.segmentId, 2);
            corruptCheckpointRecords(cluster, owner, includesRepetitions);
            loseSlots(cluster, owner.logEnd(), 1, 0);
            assertThat(cluster.runRepair()).isNotEmpty();
            boolean reusesOffsets = reusesOffsets(cluster, owner, owner.committed());

            assertThat(reusesOffsets).isFalse();
        });
    }

    /** Returns whether a new owner would accept an append below the acknowledged length. */
    private static boolean reusesOffsets(RepairCluster cluster, CrashedOwner owner, TakeoverHint hint) {
        return cluster.await(cluster.startNode(hint)
                .container()
                .getSegmentInfo(owner.segmentId())
                .handle((info, failure) -> failure == null && !info.suspended() && info.length() < owner.length()));
    }
}
