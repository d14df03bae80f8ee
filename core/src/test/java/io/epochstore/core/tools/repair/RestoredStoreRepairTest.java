package io.epochstore.core.tools.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ListedEpoch;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.tools.fsck.FsckReport;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs of a store whose data chunks and metadata are from backups of different ages. */
class RestoredStoreRepairTest {
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void unreferencedChunkReplacesAMissingOne(boolean hasOlderMetadata, boolean acceptsRestoreFirst) {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            if (hasOlderMetadata) {
                fixture.appendText("###");
            }
            cluster.await(fixture.owner.container().compactNow());
            fixture.collectGarbage();
            Map<String, byte[]> newer = Map.copyOf(cluster.getObjects());
            restoreStore(fixture, hasOlderMetadata ? older : newer, hasOlderMetadata ? newer : older);
            if (acceptsRestoreFirst) {
                acceptRestore(fixture, 1);
                fixture.owner.process().kill();
            }

            assertThat(fixture.repairOnce().lostRanges()).isEmpty();
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaa");
        });
    }

    /** The discarded chunk is of the restored epoch or of a skipped one. A damaged record makes the repair use all listed chunks. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void chunkOfADiscardedHistoryReplacesNoLaterBytes(long discardedEpoch, boolean damagesJournal) {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            if (discardedEpoch == 2) {
                fixture.replaceOwner();
            }
            restoreStore(fixture, older, appendAndBackUp(fixture, "######"));
            acceptRestore(fixture, discardedEpoch);
            fixture.writer.lastSequence--;
            fixture.appendText("bbb");
            cluster.await(fixture.owner.container().collectNow());
            fixture.owner.process().kill();
            var version = cluster.recoverVersion();
            fixture.damageObject(
                    version.metadata()
                            .scanAllExtents()
                            .toList()
                            .getLast()
                            .chunk()
                            .format(),
                    InjectedDamage.Kind.DELETE);
            if (damagesJournal) {
                fixture.damageObject(
                        version.journal()
                                .getJournalKey(version.journal().offset())
                                .format(),
                        InjectedDamage.Kind.FLIP_LAST_BYTE);
            }

            assertThat(cluster.runRepair())
                    .flatExtracting(RepairReport::lostRanges)
                    .singleElement()
                    .returns(3L, FsckReport.LostRange::startOffset)
                    .returns(6L, FsckReport.LostRange::endOffset);
            fixture.replaceOwner();
            assertThat(fixture.getInfo().length()).isEqualTo(6);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"#", "###", "######"})
    void appendsAfterARestoreSupersedeDiscardedBytes(String discardedText) {
        RepairTest.runScenario((_, fixture) -> {
            repairTablesAfterRestore(fixture, discardedText, "bbb");

            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaabbb");
        });
    }

    @Test
    void lossOfTheTablesBeforeAnAuditRestoresNoDiscardedBytes() {
        RepairTest.runScenario((_, fixture) -> {
            repairTablesAfterRestore(fixture, "######", "");
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaa");
        });
    }

    /** The restored journal has snapshots, and the audit's quarantine rows are lost with the tables. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfTheTablesAfterAnAuditRestoresNoDiscardedBytes(boolean compactsDiscardedBytes) {
        for (var layout : List.of(RepairCluster.Layout.DEFAULT, RepairCluster.Layout.REPLICATED_LOG)) {
            RepairCluster.runScenario(0, layout, cluster -> {
                var fixture = new RepairTest.Fixture(cluster);
                for (int count = 0; count < Format.SNAPSHOT_INTERVAL; count++) {
                    fixture.appendText("a");
                    fixture.collectGarbage();
                }
                Map<String, byte[]> older = Map.copyOf(cluster.getObjects());
                fixture.appendText("###");
                Container original = fixture.owner.container();
                cluster.await(compactsDiscardedBytes ? original.compactNow() : original.collectNow());
                restoreStore(fixture, older, Map.copyOf(cluster.getObjects()));
                cluster.getObjects().putAll(older);
                acceptRestore(fixture, 1);
                appendToLaterSegment(fixture);
                fixture.collectGarbage();
                fixture.collectGarbage();
                fixture.owner.process().kill();
                cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));

                fixture.repairOnce();

                assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("a".repeat(Format.SNAPSHOT_INTERVAL));
                fixture.collectGarbage();
                FsckReport report = cluster.runFsck();
                assertThat(report.problems()).isEmpty();
                assertThat(report.quarantine()).anyMatch(object -> isDataChunk(object.key()));
            });
        }
    }

    /** The backups lack the table chunks that describe the packs, and have only the output of their compaction. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardedCompactionReplacesPacksWhoseRowsAreLost(boolean appendsAfterRestore) {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            if (appendsAfterRestore) {
                fixture.appendText("######");
            }
            cluster.await(fixture.owner.container().compactNow());
            fixture.collectGarbage();
            restoreStore(fixture, older, Map.copyOf(cluster.getObjects()));
            cluster.store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.CREATE
                            && request.key().contains("/E3/table/")
                    ? new StoreFault.Hold(new CompletableFuture<>())
                    : new StoreFault.None());
            acceptRestore(fixture, 1);
            if (appendsAfterRestore) {
                fixture.writer.lastSequence--;
                fixture.appendText("bbb");
            }
            fixture.owner.process().kill();
            cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));

            assertThat(fixture.repairOnce().lostRanges()).isEmpty();

            assertThat(fixture.getInfo().startOffset()).isZero();
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo(appendsAfterRestore ? "aaabbb" : "aaa");
        });
    }

    /** A later epoch compacts the pack. With the older metadata, that epoch is skipped. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void chunkOfAnotherEpochReplacesAMissingOneAfterAnAudit(boolean hasOlderMetadata) {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            fixture.replaceOwner();
            if (hasOlderMetadata) {
                fixture.appendText("###");
            }
            cluster.await(fixture.owner.container().compactNow());
            fixture.collectGarbage();
            Map<String, byte[]> newer = Map.copyOf(cluster.getObjects());
            restoreStore(fixture, hasOlderMetadata ? older : newer, hasOlderMetadata ? newer : older);
            acceptRestore(fixture, 2);
            fixture.collectGarbage();
            fixture.collectGarbage();
            fixture.owner.process().kill();

            assertThat(fixture.repairOnce().lostRanges()).isEmpty();

            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaa");
        });
    }

    /** The restored metadata marks the pack, and the backups lack the output of its compaction. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void markedChunkReplacesAMissingOneAfterACollection(boolean replacesFirstOwner) {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            cluster.await(fixture.owner.container().compactNow());
            restoreStore(fixture, Map.copyOf(cluster.getObjects()), older);
            assertThat(cluster.recoverVersion().metadata().scanGarbage()).isNotEmpty();
            cluster.store.setFaultInjector(request -> replacesFirstOwner
                            && request.key().contains("/E3/table/")
                            && request.operation() == StoreRequest.Operation.CREATE
                    ? new StoreFault.Hold(new CompletableFuture<>())
                    : new StoreFault.None());
            acceptRestore(fixture, 1);
            if (replacesFirstOwner) {
                fixture.replaceOwner();
            }
            fixture.collectGarbage();
            fixture.owner.process().kill();

            assertThat(fixture.repairOnce().lostRanges()).isEmpty();

            fixture.collectGarbage();
            cluster.await(cluster.startRepair(
                            cluster.createOptions(List.of(), /* dryRun= */ false, /* releaseQuarantine= */ true))
                    .reports());
            fixture.replaceOwner();
            fixture.collectGarbage();
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaa");
            assertThat(cluster.getObjects().keySet()).noneMatch(key -> key.contains("/pack/"));
        });
    }

    /** The lost table chunk hides the missing chunk from the first check, and a node may collect before the second. */
    @Test
    void repairOfMetadataKeepsTheOnlyCopyOfRestoredBytes() {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            String packKey = fixture.getFirstChunkKey();
            cluster.await(fixture.owner.container().compactNow());
            fixture.collectGarbage();
            // The last table chunk must not be the one that removes the mark of the pack.
            cluster.await(fixture.owner.container().createSegment("other", RetentionPolicy.KEEP_ALL, 0));
            fixture.collectGarbage();
            restoreStore(fixture, Map.copyOf(cluster.getObjects()), older);
            acceptRestore(fixture, 1);
            fixture.owner.process().kill();
            fixture.damageObject(
                    cluster.recoverVersion().journal().tables().getLast().key().format(), InjectedDamage.Kind.DELETE);

            List<RepairReport> reports = cluster.runRepair();

            assertThat(reports.getFirst().quarantinedObjects())
                    .extracting(FsckReport.QuarantinedObject::key)
                    .contains(packKey);
            assertThat(reports)
                    .hasSize(2)
                    .flatExtracting(RepairReport::lostRanges)
                    .isEmpty();
        });
    }

    @Test
    void discardedChunkReplacesNoLaterBytesIfTheSkippedRecordIsDamaged() {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            restoreStore(fixture, older, appendAndBackUp(fixture, "###"));
            acceptRestore(fixture, 1);
            fixture.writer.lastSequence--;
            fixture.appendText("bbb");
            cluster.await(fixture.owner.container().collectNow());
            fixture.owner.process().kill();
            cluster.getObjects().keySet().removeIf(key -> key.contains("/E3/pack/"));
            fixture.damageObject("c3/epoch/E2", InjectedDamage.Kind.FLIP_LAST_BYTE);

            assertThat(cluster.runRepair())
                    .flatExtracting(RepairReport::lostRanges)
                    .singleElement()
                    .returns(3L, FsckReport.LostRange::startOffset)
                    .returns(6L, FsckReport.LostRange::endOffset);
        });
    }

    @Test
    void markedChunkStaysWhileTheSkippedRecordIsUnreadable() {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            cluster.await(fixture.owner.container().compactNow());
            restoreStore(fixture, Map.copyOf(cluster.getObjects()), older);
            cluster.store.setFaultInjector(request ->
                    request.key().endsWith("/epoch/E2") && cluster.getObjects().containsKey("c3/epoch/E3")
                            ? new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT)
                            : new StoreFault.None());
            acceptRestore(fixture, 1);
            cluster.sleepMillis(120_000);
            cluster.store.setFaultInjector(_ -> new StoreFault.None());
            fixture.collectGarbage();
            fixture.owner.process().kill();

            assertThat(fixture.repairOnce().lostRanges()).isEmpty();

            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaa");
        });
    }

    /** The restored epoch or its successor has compacted the pack and the log, and the backups lack the restored tables. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void discardedCompactionReplacesLostRowsAfterACheckpoint(long compactingEpoch, boolean appendsAfterRestore) {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.collectGarbage();
            fixture.appendText("bbb");
            Map<String, byte[]> older = Map.copyOf(cluster.getObjects());
            if (compactingEpoch == 2) {
                fixture.replaceOwner();
            }
            if (appendsAfterRestore) {
                fixture.appendText("######");
            }
            cluster.await(fixture.owner.container().compactNow());
            fixture.collectGarbage();
            restoreStore(fixture, older, Map.copyOf(cluster.getObjects()));
            acceptRestore(fixture, compactingEpoch);
            if (appendsAfterRestore) {
                fixture.writer.lastSequence--;
                fixture.appendText("c");
            }
            cluster.await(fixture.owner.container().checkpointNow());
            fixture.owner.process().kill();
            cluster.getObjects().keySet().removeIf(key -> key.contains("/E1/table/"));

            assertThat(fixture.repairOnce().lostRanges()).isEmpty();

            assertThat(fixture.getInfo().startOffset()).isZero();
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo(appendsAfterRestore ? "aaabbbc" : "aaabbb");
        });
    }

    @Test
    void compactionOfASuccessorThatCollectedTheRestoredJournalReplacesAPack() {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            fixture.replaceOwner();
            cluster.await(fixture.owner.container().compactNow());
            fixture.collectGarbage();
            Map<String, byte[]> newer = Map.copyOf(cluster.getObjects());
            restoreStore(
                    fixture,
                    Maps.filterKeys(older, key -> !key.contains("/journal/") || newer.containsKey(key)),
                    newer);
            fixture.owner = cluster.startNode(
                    TakeoverHint.NONE.withListedEpoch(new ListedEpoch(2, /* restoreAccepted= */ true)));
            cluster.waitForState(fixture.owner, ContainerStatus.State.DAMAGED);
            fixture.owner.process().kill();

            fixture.repairOnce();

            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaa");
            fixture.collectGarbage();
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void compactionOfTheFirstDiscardedEpochReplacesRowsThatTheBackupLacks() {
        RepairTest.runScenario((_, fixture) ->
                assertThat(repairBackupWithoutTables(fixture, 2)).isZero());
    }

    @Test
    void compactionOfALaterDiscardedEpochReplacesRowsAfterTheFirstRestore() {
        RepairTest.runScenario((cluster, fixture) -> {
            cluster.hasOneHistory = true;

            assertThat(repairBackupWithoutTables(fixture, 3)).isZero();
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaabbb");
        });
    }

    /** The owner records show an earlier restore. */
    @Test
    void compactionOfALaterDiscardedEpochReplacesRowsThatTheBackupLacks() {
        RepairTest.runScenario((_, fixture) -> {
            long startOffset = repairBackupWithoutTables(fixture, 3);

            KnownBug.expectFailure(
                    "bug-repair-ignores-discarded-compaction",
                    () -> assertThat(startOffset).isZero());
        });
    }

    /** Returns the start offset of the repaired segment, whose pack {@code compactingEpoch} has replaced. */
    private static long repairBackupWithoutTables(RepairTest.Fixture fixture, long compactingEpoch) {
        fixture.appendText("aaa");
        fixture.collectGarbage();
        fixture.appendText("bbb");
        Map<String, byte[]> older = Map.copyOf(fixture.cluster.getObjects());
        for (long epoch = 1; epoch < compactingEpoch; epoch++) {
            fixture.replaceOwner();
        }
        fixture.cluster.await(fixture.owner.container().compactNow());
        fixture.collectGarbage();
        restoreStore(
                fixture,
                Maps.filterKeys(older, key -> !key.contains("/table/")),
                Map.copyOf(fixture.cluster.getObjects()));
        fixture.owner = fixture.cluster.startNode(
                TakeoverHint.NONE.withListedEpoch(new ListedEpoch(compactingEpoch, /* restoreAccepted= */ true)));
        fixture.cluster.sleepMillis(15_000);
        fixture.repairOnce();
        return fixture.getInfo().startOffset();
    }

    /** The lost table chunk is not the one with the counters. */
    @Test
    void lostTableChunkRestoresNoSegmentOfTheDiscardedSuccessor() {
        long seedWithSmallTables = 1;
        RepairCluster.runScenario(seedWithSmallTables, cluster -> {
            var fixture = new RepairTest.Fixture(cluster);
            for (int index = 0; index < 6; index++) {
                cluster.await(
                        fixture.owner.container().createSegment(index + "x".repeat(100), RetentionPolicy.KEEP_ALL, 0));
                fixture.collectGarbage();
            }
            cluster.sleepMillis(30_000);
            Map<String, byte[]> older = Map.copyOf(cluster.getObjects());
            fixture.replaceOwner();
            appendToLaterSegment(fixture);
            long discardedId = cluster.await(fixture.owner.container().getSegmentInfo("later"))
                    .segmentId();
            restoreStore(fixture, older, Map.copyOf(cluster.getObjects()));
            acceptRestore(fixture, 2);
            fixture.owner.process().kill();
            String tableKey = cluster.recoverVersion().journal().tables().stream()
                    .filter(table -> Table.ofKey(table.firstKey()) != Table.COUNTERS)
                    .findFirst()
                    .orElseThrow()
                    .key()
                    .format();
            fixture.damageObject(tableKey, InjectedDamage.Kind.DELETE);

            fixture.repairOnce();

            List<SegmentInfo> segments = cluster.await(fixture.owner.container().listSegments("", "", 100));
            assertThat(segments).extracting(SegmentInfo::segmentId).doesNotContain(discardedId);
        });
    }

    /** A merge has dropped the tombstone, so only the row of the shared pack shows the deletion. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfTheNewestTableChunkRestoresNoDeletedSegmentOfALivePack(boolean followsRestore) {
        RepairTest.runScenario((cluster, fixture) -> {
            Container container = fixture.owner.container();
            // No compaction may replace the pack.
            cluster.store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.CREATE
                            && request.key().contains("/segment/")
                    ? new StoreFault.Hold(new CompletableFuture<>())
                    : new StoreFault.None());
            fixture.appendText("aaa");
            appendToLaterSegment(fixture);
            long deletedId = cluster.await(container.getSegmentInfo("later")).segmentId();
            cluster.await(container.deleteSegment(deletedId));
            for (int index = 0; index < 6; index++) {
                cluster.await(container.createSegment("empty" + index, RetentionPolicy.KEEP_ALL, 0));
                cluster.await(container.checkpointNow());
                cluster.await(container.collectNow());
            }
            TableChunkDescriptor newest;
            do {
                appendToNewSegment(
                        fixture, "later" + cluster.recoverVersion().journal().offset());
                cluster.await(container.checkpointNow());
                cluster.sleepMillis(500);
                newest = cluster.recoverVersion().journal().tables().getLast();
            } while (newest.level() > 0 || Table.ofKey(newest.lastKey()).compareTo(Table.EXTENTS) < 0);
            Map<String, byte[]> backup = Map.copyOf(cluster.getObjects());
            assertThat(backup).containsKey("c3/E1/pack/O0");
            if (followsRestore) {
                restoreStore(fixture, backup, backup);
                acceptRestore(fixture, 1);
            }
            fixture.owner.process().kill();
            cluster.store.setFaultInjector(_ -> new StoreFault.None());
            fixture.damageObject(newest.key().format(), InjectedDamage.Kind.DELETE);

            assertThat(fixture.repairOnce().uncertainSegments())
                    .extracting(RepairReport.UncertainSegment::segmentId)
                    .doesNotContain(deletedId);
        });
    }

    /** The skipped epoch 3 continued an older backup than the one that is restored last. */
    @Test
    void chunkFromAnotherRestoreReplacesNoBytes() {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            Map<String, byte[]> newer = appendAndBackUp(fixture, "bbb");
            restoreStore(fixture, older, older);
            acceptRestore(fixture, 1);
            fixture.writer.lastSequence--;
            restoreStore(fixture, newer, appendAndBackUp(fixture, "###"));
            acceptRestore(fixture, 3);
            fixture.owner.process().kill();

            assertThat(fixture.repairOnce().lostRanges())
                    .singleElement()
                    .returns(3L, FsckReport.LostRange::startOffset)
                    .returns(6L, FsckReport.LostRange::endOffset);
        });
    }

    @Test
    void lossOfTheTablesAndTheRestoredJournalRestoresNoDiscardedBytes() {
        RepairTest.runScenario((_, fixture) -> {
            String text = repairTablesAndRestoredJournal(
                    fixture, key -> key.startsWith("c3/E1/journal/") && !key.endsWith("/O1"));

            KnownBug.expectFailure(
                    "bug-repair-restores-discarded-bytes",
                    () -> assertThat(text).isEqualTo("aaa"));
        });
    }

    @Test
    void lossOfTheTablesAndOneRestoredJournalRecordRestoresNoDiscardedBytes() {
        IntStream.rangeClosed(2, 8)
                .forEach(offset -> RepairTest.runScenario((_, fixture) -> assertThat(
                                repairTablesAndRestoredJournal(fixture, ("c3/E1/journal/O" + offset)::equals))
                        .as("after the loss of record %s", offset)
                        .isEqualTo("aaa")));
    }

    /** Some of the lost runs have both the intent and the publication of a pack, or precede a snapshot that publishes it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void lossOfTheTablesAndRestoredJournalRecordsLosesNoRestoredBytes(int lostCount) {
        int appendCount = 6;
        IntStream.rangeClosed(2, 2 * Format.SNAPSHOT_INTERVAL + 2)
                .forEach(firstOffset -> RepairTest.runScenario((cluster, fixture) -> {
                    IntStream.range(0, appendCount).forEach(_ -> appendAndBackUp(fixture, "a"));
                    Map<String, byte[]> backup = Map.copyOf(cluster.getObjects());
                    restoreStore(fixture, backup, backup);
                    acceptRestore(fixture, 1);
                    appendToLaterSegment(fixture);
                    fixture.owner.process().kill();
                    IntStream.range(firstOffset, firstOffset + lostCount)
                            .mapToObj(offset -> "c3/E1/journal/O" + offset)
                            .filter(backup::containsKey)
                            .forEach(cluster.getObjects()::remove);
                    cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));

                    fixture.repairOnce();

                    assertThat(fixture.readText(0, Long.MAX_VALUE))
                            .as("from record %s", firstOffset)
                            .isEqualTo("a".repeat(appendCount));
                }));
    }

    /** Returns the bytes of the segment, whose restored content is "aaa". */
    private static String repairTablesAndRestoredJournal(RepairTest.Fixture fixture, Predicate<String> isLostRecord) {
        Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
        restoreStore(fixture, older, appendAndBackUp(fixture, "###"));
        acceptRestore(fixture, 1);
        appendToLaterSegment(fixture);
        fixture.owner.process().kill();
        fixture.cluster
                .getObjects()
                .keySet()
                .removeIf(key -> key.contains("/table/") || (older.containsKey(key) && isLostRecord.test(key)));
        fixture.repairOnce();
        return fixture.readText(0, Long.MAX_VALUE);
    }

    /** The first repair claims epochs 2 and 3. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void lossOfTheTablesRestoresNoDiscardedBytesIfARepairPrecededTheAcceptance(long discardedEpoch) {
        RepairTest.runScenario((cluster, fixture) -> {
            appendAndBackUp(fixture, "aaa");
            String firstKey = fixture.getFirstChunkKey();
            Map<String, byte[]> older = appendAndBackUp(fixture, "bbb");
            for (long epoch = 1; epoch < discardedEpoch; epoch++) {
                fixture.replaceOwner();
            }
            restoreStore(fixture, older, appendAndBackUp(fixture, "###"));
            fixture.damageObject(firstKey, InjectedDamage.Kind.DELETE);
            assertThat(cluster.runRepair()).hasSize(1);
            acceptRestore(fixture, discardedEpoch);
            appendToLaterSegment(fixture);
            fixture.collectGarbage();
            fixture.collectGarbage();
            assertThat(cluster.runFsck().problems()).isEmpty();
            fixture.owner.process().kill();
            cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));

            fixture.repairOnce();

            assertThat(fixture.readText(3, Long.MAX_VALUE)).isEqualTo("bbb");
        });
    }

    /** Appends "aaa", then {@code discardedText} before a restore and {@code laterText} after it, and repairs the loss of all tables but the discarded ones. */
    private static void repairTablesAfterRestore(RepairTest.Fixture fixture, String discardedText, String laterText) {
        Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
        Map<String, byte[]> newer = appendAndBackUp(fixture, discardedText);
        restoreStore(fixture, older, newer);
        acceptRestore(fixture, 1);
        fixture.writer.lastSequence--;
        if (!laterText.isEmpty()) {
            fixture.appendText(laterText);
        }
        appendToLaterSegment(fixture);
        fixture.owner.process().kill();
        fixture.cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));
        fixture.cluster
                .getObjects()
                .putAll(Maps.filterKeys(newer, key -> key.contains("/table/") && !older.containsKey(key)));
        fixture.repairOnce();
    }

    /** The extents of a later segment widen the lost key range beyond the end of the first. */
    private static void appendToLaterSegment(RepairTest.Fixture fixture) {
        appendToNewSegment(fixture, "later");
        fixture.cluster.await(fixture.owner.container().collectNow());
    }

    private static void appendToNewSegment(RepairTest.Fixture fixture, String name) {
        Container container = fixture.owner.container();
        long laterId = fixture.cluster
                .await(container.createSegment(name, RetentionPolicy.KEEP_ALL, 0))
                .segmentId();
        var writer = new ModelSegment.Writer(new WriterKey(laterId, new UUID(0, 2)));
        long generation = fixture.cluster.openWriter(container, writer.key).generation();
        fixture.cluster.await(RepairCluster.startAppend(container, writer.newAppend(generation, 1, "x")));
    }

    private static Map<String, byte[]> appendAndBackUp(RepairTest.Fixture fixture, String text) {
        fixture.appendText(text);
        fixture.collectGarbage();
        return Map.copyOf(fixture.cluster.getObjects());
    }

    private static void restoreStore(
            RepairTest.Fixture fixture, Map<String, byte[]> metadata, Map<String, byte[]> data) {
        fixture.owner.process().kill();
        fixture.cluster.sleepMillis(1000);
        Map<String, byte[]> objects = fixture.cluster.getObjects();
        objects.clear();
        objects.putAll(Maps.filterKeys(metadata, key -> !isDataChunk(key)));
        objects.putAll(Maps.filterKeys(data, RestoredStoreRepairTest::isDataChunk));
    }

    private static boolean isDataChunk(String key) {
        return key.contains("/pack/") || key.contains("/segment/");
    }

    private static void acceptRestore(RepairTest.Fixture fixture, long listedEpoch) {
        fixture.owner = fixture.cluster.startNode(
                TakeoverHint.NONE.withListedEpoch(new ListedEpoch(listedEpoch, /* restoreAccepted= */ true)));
        fixture.cluster.waitForState(fixture.owner, ContainerStatus.State.SERVING);
    }
}
