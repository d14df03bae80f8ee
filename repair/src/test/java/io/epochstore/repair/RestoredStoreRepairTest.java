package io.epochstore.repair;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Maps;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.PinSelector;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.history.IdRenewal;
import io.epochstore.core.history.NewHistory;
import io.epochstore.core.recovery.SkippedEpochs;
import io.epochstore.core.recovery.UnlinkedRestores;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.repair.fsck.Problem;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs of a copy whose data chunks and metadata are from backups of different ages, and of the history that follows it. */
class RestoredStoreRepairTest {
    private static final Decision REOPEN =
            new Decision.Resolve(_ -> true, Decision.Action.REOPEN, /* keepsRetention= */ false);

    /** With the older metadata, the compaction's output is of a later epoch, and also has bytes that the metadata lacks. */
    @ParameterizedTest
    @CsvSource({"false, 1", "false, 2", "true, 1", "true, 2", "true, 3"})
    void unreferencedChunkReplacesAMissingOne(boolean hasOlderMetadata, int compactingEpoch) {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            IntStream.range(1, compactingEpoch).forEach(_ -> fixture.replaceOwner());
            fixture.appendText(hasOlderMetadata ? "bbb" : "b");
            Map<String, byte[]> newer = compactAndBackUp(fixture);
            restoreStore(fixture, hasOlderMetadata ? older : newer, hasOlderMetadata ? newer : older);

            RepairReport report = importAndRepair(fixture);

            assertThat(readTruck(fixture, 0, 3)).isEqualTo("aaa");
            assertThat(getTruck(fixture).segmentId()).isNotEqualTo(fixture.segmentId);
            assertThat(getTruck(fixture).suspended()).isEqualTo(hasOlderMetadata);
            assertThat(report.lostRanges()).hasSize(hasOlderMetadata ? 0 : 1);
            assertThat(getTruck(fixture).length()).isEqualTo(hasOlderMetadata ? 6 : 4);
            fixture.collectGarbage();
            assertThat(cluster.runFsck().problems()).extracting(Problem::type).containsExactly(Problem.Type.UNPROVED);
        });
    }

    /** The history's first table chunk counts the segment's id, although only the inherited log has the segment. */
    @Test
    void segmentOfAnImportedLogIsNotTakenForDeletedAfterTheLossOfItsFirstRow() {
        RepairTest.runScenario((cluster, fixture) -> {
            long segmentId = cluster.await(fixture.owner.container().createSegment("late", RetentionPolicy.KEEP_ALL, 0))
                    .segmentId();
            fixture.appendWithNewWriter(segmentId, "bbb");
            importConsistentCopy(fixture);
            cluster.await(fixture.owner.container().checkpointNow());
            fixture.owner.process().kill();
            long epoch = cluster.recoverVersion().journal().epoch();
            cluster.getObjects().keySet().removeIf(key -> key.contains("/E" + epoch + "/table/"));

            assertThat(fixture.repairOnce().lostAndFound())
                    .extracting(FsckReport.LostAndFoundEntry::storedId)
                    .contains(segmentId);
        });
    }

    /** The restored metadata marks the pack, and the backups lack the output of its compaction. */
    @Test
    void markedChunkReplacesAMissingOneAndIsDeletedAfterTheRelease() {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            cluster.await(fixture.owner.container().compactNow());
            restoreStore(fixture, Map.copyOf(cluster.getObjects()), older);
            assertThat(cluster.recoverVersion().metadata().scanGarbage()).isNotEmpty();

            assertThat(importAndRepair(fixture).lostRanges()).isEmpty();
            fixture.commitDecision(new Decision.Release(/* discardsLostAndFound= */ false));
            cluster.sleepMillis(60_000);

            assertThat(readTruck(fixture, 0, Long.MAX_VALUE)).isEqualTo("aaa");
            assertThat(cluster.getObjects().keySet()).noneMatch(key -> key.contains("/pack/"));
            assertThat(cluster.runFsck().problems()).extracting(Problem::type).containsExactly(Problem.Type.UNPROVED);
        });
    }

    /** The lost table chunk hides the missing chunk from the check. */
    @Test
    void repairOfMetadataKeepsTheOnlyCopyOfRestoredBytes() {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            compactAndBackUp(fixture);
            cluster.await(fixture.owner.container().createSegment("other", RetentionPolicy.KEEP_ALL, 0));
            fixture.collectGarbage();
            restoreStore(fixture, Map.copyOf(cluster.getObjects()), older);
            fixture.damageObject(
                    cluster.recoverVersion().journal().tables().getLast().key().format(), InjectedDamage.Kind.DELETE);

            assertThat(importAndRepair(fixture).lostRanges()).isEmpty();

            assertThat(readTruck(fixture, 0, Long.MAX_VALUE)).isEqualTo("aaa");
        });
    }

    /** The backups lack the tables and the pack, and have only the log and the output of a later compaction. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "3, true"})
    void compactionOfALaterEpochReplacesRowsThatTheBackupLacks(int compactingEpoch, boolean followsRestore) {
        RepairTest.runScenario((cluster, fixture) -> {
            if (followsRestore) {
                fixture.owner.process().kill();
                importConsistentCopy(fixture);
            }
            appendToTruck(fixture, "aaa");
            fixture.collectGarbage();
            appendToTruck(fixture, "bbb");
            Map<String, byte[]> older = Map.copyOf(cluster.getObjects());
            IntStream.range(1, compactingEpoch).forEach(_ -> fixture.replaceOwner());
            restoreStore(fixture, Maps.filterKeys(older, key -> !key.contains("/table/")), compactAndBackUp(fixture));

            assertThat(importAndRepair(fixture).lostRanges()).isEmpty();

            assertThat(readOnlySegment(fixture)).isEqualTo("aaabbb");
        });
    }

    @Test
    void compactionOfASuccessorThatCollectedTheRestoredJournalReplacesAPack() {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            fixture.replaceOwner();
            Map<String, byte[]> newer = compactAndBackUp(fixture);
            restoreStore(
                    fixture,
                    Maps.filterKeys(older, key -> !key.contains("/journal/") || newer.containsKey(key)),
                    newer);

            importAndRepair(fixture);

            assertThat(readTruck(fixture, 0, Long.MAX_VALUE)).isEqualTo("aaa");
            fixture.collectGarbage();
            assertThat(cluster.runFsck().problems()).extracting(Problem::type).containsExactly(Problem.Type.UNPROVED);
        });
    }

    /** The discarded chunk is of the restored epoch or of its successor. The last damage is to the record with the fork lengths. */
    @ParameterizedTest
    @CsvSource({"1, /journal/O2", "2, /journal/O2", "1, /nothing", "2, /nothing", "1, /epoch/"})
    void chunkOfADiscardedHistoryReplacesNoLaterBytes(int discardedEpoch, String damagedKeyPart) {
        RepairTest.runScenario((cluster, fixture) -> {
            long firstEpoch = restoreWithDiscardedBytes(fixture, discardedEpoch, "######");
            appendToTruck(fixture, "bbb");
            fixture.collectGarbage();
            fixture.owner.process().kill();
            fixture.damageObject(
                    cluster.recoverVersion()
                            .metadata()
                            .scanAllExtents()
                            .toList()
                            .getLast()
                            .chunk()
                            .format(),
                    InjectedDamage.Kind.DELETE);
            List.copyOf(cluster.getObjects().keySet()).stream()
                    .filter(key -> key.endsWith("E" + (firstEpoch + 1) + damagedKeyPart)
                            || key.endsWith(damagedKeyPart + "E" + firstEpoch))
                    .forEach(key -> fixture.damageObject(key, InjectedDamage.Kind.FLIP_LAST_BYTE));

            assertThat(cluster.runRepair())
                    .flatExtracting(RepairReport::lostRanges)
                    .singleElement()
                    .returns(3L, FsckReport.LostRange::startOffset)
                    .returns(6L, FsckReport.LostRange::endOffset);

            fixture.replaceOwner();
            assertThat(getTruck(fixture).length()).isEqualTo(6);
        });
    }

    @ParameterizedTest
    @CsvSource({"'#', bbb", "'###', bbb", "'######', bbb", "'###', ''"})
    void lossOfTheTablesAndTheRestoredJournalRestoresNoDiscardedBytes(String discardedText, String laterText) {
        for (var layout : List.of(RepairCluster.Layout.DEFAULT, RepairCluster.Layout.REPLICATED_LOG)) {
            RepairCluster.runScenario(0, layout, cluster -> {
                var fixture = new RepairTest.Fixture(cluster);
                restoreWithDiscardedBytes(fixture, 1, discardedText);
                long publicId = getTruck(fixture).segmentId();
                if (!laterText.isEmpty()) {
                    appendToTruck(fixture, laterText);
                }
                fixture.collectGarbage();
                fixture.owner.process().kill();
                cluster.getObjects()
                        .keySet()
                        .removeIf(key -> key.contains("/table/") || key.startsWith("c3/E1/journal/"));

                RepairReport report = fixture.repairOnce();
                fixture.adoptAll();

                assertThat(cluster.readText(fixture.owner.container(), publicId, 0, Long.MAX_VALUE))
                        .isEqualTo("aaa" + laterText);
                assertThat(report.lostAndFound())
                        .filteredOn(entry -> entry.reason() == LostAndFoundRow.Reason.UNPROVED_POSITION)
                        .singleElement()
                        .returns(3L, FsckReport.LostAndFoundEntry::startOffset);
            });
        }
    }

    /** Some of the lost runs have both the intent and the publication of a pack, or precede a snapshot that publishes it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void lossOfTheTablesAndAnyRunOfRestoredJournalRecordsKeepsExactlyTheRestoredBytes(int lostCount) {
        int appendCount = 6;
        IntStream.rangeClosed(2, 2 * Format.SNAPSHOT_INTERVAL + 2)
                .forEach(firstOffset -> RepairTest.runScenario((cluster, fixture) -> {
                    IntStream.range(0, appendCount).forEach(_ -> appendAndBackUp(fixture, "a"));
                    Map<String, byte[]> backup = Map.copyOf(cluster.getObjects());
                    restoreStore(fixture, backup, appendAndBackUp(fixture, "###"));
                    importConsistentCopy(fixture);
                    long publicId = getTruck(fixture).segmentId();
                    fixture.collectGarbage();
                    fixture.owner.process().kill();
                    IntStream.range(firstOffset, firstOffset + lostCount)
                            .mapToObj(offset -> "c3/E1/journal/O" + offset)
                            .filter(backup::containsKey)
                            .forEach(cluster.getObjects()::remove);
                    cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));

                    fixture.repairOnce();
                    fixture.adoptAll();

                    assertThat(cluster.readText(fixture.owner.container(), publicId, 0, Long.MAX_VALUE))
                            .as("from record %s", firstOffset)
                            .isEqualTo("a".repeat(appendCount));
                }));
    }

    /** Formats 4 and 5 continued a restored store in the same history. The discarded pack is of the restored or the skipped epoch. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true", "2, true"})
    void chunkFromBeforeASkippedEpochReplacesNoLaterBytes(int discardedEpoch, boolean damagesSkippedRecord) {
        RepairTest.runScenario((cluster, fixture) -> {
            restoreWithSkippedEpoch(fixture, discardedEpoch);
            appendToTruck(fixture, "bbb");
            fixture.collectGarbage();
            fixture.owner.process().kill();
            fixture.damageObject(
                    cluster.recoverVersion()
                            .metadata()
                            .scanAllExtents()
                            .toList()
                            .getLast()
                            .chunk()
                            .format(),
                    InjectedDamage.Kind.DELETE);
            if (damagesSkippedRecord) {
                fixture.damageObject("c3/epoch/E2", InjectedDamage.Kind.FLIP_LAST_BYTE);
            }

            RepairReport report = fixture.repairOnce();

            assertThat(report.lostRanges())
                    .singleElement()
                    .returns(3L, FsckReport.LostRange::startOffset)
                    .returns(6L, FsckReport.LostRange::endOffset);
            assertThat(report.lostAndFound())
                    .singleElement()
                    .returns(LostAndFoundRow.Reason.UNPROVED_POSITION, FsckReport.LostAndFoundEntry::reason);
            assertThat(getTruck(fixture).length()).isEqualTo(6);
            assertThat(readTruck(fixture, 0, 3)).isEqualTo("aaa");
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void lossOfTheTablesRestoresNoSegmentOfADiscardedHistory() {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            appendToNewSegment(fixture, "discarded");
            fixture.collectGarbage();
            Map<String, byte[]> newer = Map.copyOf(cluster.getObjects());
            restoreStore(fixture, older, newer);
            importConsistentCopy(fixture);
            fixture.owner.process().kill();
            cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));
            cluster.getObjects()
                    .putAll(Maps.filterKeys(newer, key -> key.contains("/table/") && !older.containsKey(key)));

            fixture.repairOnce();
            fixture.adoptAll();

            assertThat(readOnlySegment(fixture)).isEqualTo("aaa");
        });
    }

    /** The chunk is from a history that continued an older backup than the one that is restored last. */
    @Test
    void chunkFromAnotherRestoreReplacesNoBytes() {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            Map<String, byte[]> newer = appendAndBackUp(fixture, "bbb");
            restoreStore(fixture, older, older);
            importConsistentCopy(fixture);
            appendToTruck(fixture, "###");
            fixture.collectGarbage();
            restoreStore(fixture, newer, Map.copyOf(cluster.getObjects()));

            RepairReport report = importAndRepair(fixture);

            assertThat(report.lostRanges())
                    .singleElement()
                    .returns(3L, FsckReport.LostRange::startOffset)
                    .returns(6L, FsckReport.LostRange::endOffset);
            assertThat(report.lostAndFound())
                    .singleElement()
                    .returns(LostAndFoundRow.Reason.UNPROVED_POSITION, FsckReport.LostAndFoundEntry::reason);
        });
    }

    /** A reopened segment has assigned the offsets of the lost chunk again, so that chunk is of no use when it returns. */
    @Test
    void returnedLogChunkReplacesNoBytesOfAReopenedSegment() {
        RepairTest.runScenario((cluster, fixture) -> {
            appendAndBackUp(fixture, "aaa");
            LogKey lostKey = cluster.recoverVersion().getLogEnd();
            fixture.appendText("###");
            fixture.owner.process().kill();
            byte[] lostChunk = cluster.getObjects().remove(lostKey.format());
            cluster.runRepair(List.of(lostKey));
            fixture.commitDecision(REOPEN);
            appendToTruck(fixture, "bbb");
            fixture.collectGarbage();
            cluster.getObjects().put(lostKey.format(), lostChunk);
            fixture.damageObject(
                    cluster.recoverVersion()
                            .metadata()
                            .scanAllExtents()
                            .toList()
                            .getLast()
                            .chunk()
                            .format(),
                    InjectedDamage.Kind.DELETE);

            assertThat(fixture.repairOnce().lostRanges())
                    .singleElement()
                    .returns(3L, FsckReport.LostRange::startOffset);
        });
    }

    @Test
    void unreferencedChunkOfFormat5IsUsedOnlyIfTheOperatorAssumesOneHistory() {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            restoreStore(fixture, older, compactAndBackUp(fixture));
            setFormatOfFirstEpoch(cluster, 5);

            RepairReport report = importAndRepair(fixture);

            assertThat(report.lostRanges()).hasSize(1);
            assertThat(report.lostAndFound())
                    .singleElement()
                    .returns(LostAndFoundRow.Reason.UNPROVED_POSITION, FsckReport.LostAndFoundEntry::reason);
            assertThat(cluster.runRepair()).isEmpty();

            cluster.assumesOneHistory = true;
            assertThat(fixture.repairOnce().recoveredBytes()).isEqualTo(3);

            assertThat(readTruck(fixture, 0, Long.MAX_VALUE)).isEqualTo("aaa");
            assertThat(cluster.runFsck().lostAndFound()).isEmpty();
        });
    }

    /** Format 5 continued a restored copy under the same keys, which this imitates with two runs from one backup. */
    @Test
    void assumptionOfOneHistoryDoesNotCoverChunksThatDiffer() {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            Map<String, byte[]> newer = appendAndBackUp(fixture, "bbb");
            restoreStore(fixture, older, older);
            fixture.replaceOwner();
            appendToTruck(fixture, "###");
            restoreStore(fixture, newer, compactAndBackUp(fixture));
            cluster.getObjects()
                    .putAll(Maps.filterKeys(newer, key -> key.contains("/pack/") && !older.containsKey(key)));
            setFormatOfFirstEpoch(cluster, 5);
            cluster.assumesOneHistory = true;

            RepairReport report = importAndRepair(fixture);

            assertThat(report.lostRanges()).singleElement().returns(3L, FsckReport.LostRange::endOffset);
            assertThat(report.lostAndFound()).hasSize(1);
            assertThat(readTruck(fixture, 3, 6)).isEqualTo("bbb");
        });
    }

    /** A merge has dropped the tombstone, so only the row of the shared pack shows the deletion. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfTableChunksRestoresNoDeletedSegmentOfALivePack(boolean losesAllTables) {
        RepairTest.runScenario((cluster, fixture) -> {
            Container container = fixture.owner.container();
            // No compaction may replace the pack.
            cluster.store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.CREATE
                            && request.key().contains("/segment/")
                    ? new StoreFault.Hold(new CompletableFuture<>())
                    : new StoreFault.None());
            fixture.appendText("aaa");
            long deletedId = appendToNewSegment(fixture, "deleted");
            cluster.await(container.collectNow());
            cluster.await(container.deleteSegment(deletedId));
            for (int index = 0; index < 8; index++) {
                appendToNewSegment(fixture, "later" + index);
                cluster.await(container.collectNow());
            }
            fixture.appendText("bbb");
            fixture.owner.process().kill();
            cluster.store.setFaultInjector(_ -> new StoreFault.None());
            assertThat(cluster.getObjects()).containsKey("c3/E1/pack/O0");
            String newestKey =
                    cluster.recoverVersion().journal().tables().getLast().key().format();
            cluster.getObjects()
                    .keySet()
                    .removeIf(key -> losesAllTables ? key.contains("/table/") : key.equals(newestKey));

            RepairReport report = fixture.repairOnce();

            assertThat(cluster.await(fixture.owner.container().listSegments("", "", 100)))
                    .extracting(SegmentInfo::segmentId)
                    .contains(fixture.segmentId)
                    .doesNotContain(deletedId);
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaabbb");
            if (losesAllTables) {
                assertThat(report.lostAndFound())
                        .extracting(FsckReport.LostAndFoundEntry::storedId)
                        .contains(deletedId);
            }
        });
    }

    /** The first boundary is a restore, or a repair that keeps the id. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfTheTablesLosesNoChunkOfAHistoryBeforeTheRestoredOne(boolean startsWithRepair) {
        RepairTest.runScenario((cluster, fixture) -> {
            appendAndBackUp(fixture, "aaa");
            if (startsWithRepair) {
                fixture.owner.process().kill();
                fixture.damageObject("c3/epoch/E1", InjectedDamage.Kind.DELETE);
                fixture.repairOnce();
                fixture.commitDecision(new Decision.Release(/* discardsLostAndFound= */ false));
            } else {
                restoreChunks(fixture, Map.of());
            }
            appendToTruck(fixture, "bbb");
            restoreChunks(fixture, Map.of());
            appendToTruck(fixture, "ccc");

            loseTablesAndAdopt(fixture);

            assertThat(readOnlySegment(fixture)).isEqualTo("aaabbbccc");

            // The repair has written the lineage again, so it outlasts a further restore.
            restoreChunks(fixture, Map.of());
            loseTablesAndAdopt(fixture);

            assertThat(readOnlySegment(fixture)).isEqualTo("aaabbbccc");
        });
    }

    @Test
    void lossOfTheTablesLosesNoChunkOfAHistoryBeforeARestoreOfFormat8() {
        RepairTest.runScenario((cluster, fixture) -> {
            appendAndBackUp(fixture, "aaa");
            restoreChunks(fixture, Map.of());
            appendToTruck(fixture, "bbb");
            restoreChunks(fixture, Map.of());
            UnlinkedRestores.removeAncestorLinks(
                    cluster.openStore(), cluster.recoverVersion().journal().epoch() - 1);
            appendToTruck(fixture, "ccc");

            RepairReport report = loseTablesAndAdopt(fixture);

            assertThat(report.lostAndFound()).anyMatch(entry -> entry.startOffset() == 0);
            KnownBug.expectFailure(
                    "bug-repair-forgets-histories-before-a-restore",
                    () -> assertThat(report.lostAndFound())
                            .allMatch(entry -> entry.reason() == LostAndFoundRow.Reason.NO_SEGMENT));
        });
    }

    @Test
    void lossOfTheTablesKeepsThePinOfAPromotion() {
        RepairTest.runScenario((cluster, fixture) -> {
            long deletedId = appendToNewSegment(fixture, "deleted");
            Map<String, byte[]> backupChunks =
                    Maps.filterKeys(compactAndBackUp(fixture), key -> key.contains("/segment/"));
            cluster.await(fixture.owner.container().deleteSegment(deletedId));
            fixture.appendText("aaa");
            restoreChunks(fixture, backupChunks);

            fixture.owner.process().kill();
            cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));
            fixture.repairOnce();
            fixture.commitDecision(new Decision.Release(/* discardsLostAndFound= */ true));
            fixture.collectGarbage();

            assertThat(backupChunks).isNotEmpty();
            assertThat(cluster.getObjects().keySet()).containsAll(backupChunks.keySet());
            cluster.await(fixture.owner.container().getPins().releasePin(PinRow.PROMOTION_ID));
            fixture.collectGarbage();
            fixture.collectGarbage();
            assertThat(cluster.getObjects().keySet()).doesNotContainAnyElementsOf(backupChunks.keySet());
        });
    }

    @Test
    void lossOfTheTablesKeepsThePinOfAnUnprovedImport() {
        RepairTest.runScenario((cluster, fixture) -> {
            restoreStore(fixture, appendAndBackUp(fixture, "aaa"), Map.of());
            importConsistentCopy(fixture);
            assertThat(cluster.recoverVersion().metadata().getPin(PinRow.UNPROVED_COPY_ID))
                    .isPresent();

            fixture.owner.process().kill();
            cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));
            fixture.repairOnce();

            assertThat(cluster.recoverVersion().metadata().getPin(PinRow.UNPROVED_COPY_ID))
                    .isPresent();
        });
    }

    /** A promoted replica also has the chunks of the backups that followed the restored one. */
    @Test
    void chunkThatAnEarlierRestoreDiscardedReplacesNoBytes() {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            Map<String, byte[]> discarded =
                    Maps.filterKeys(appendAndBackUp(fixture, "###"), RestoredStoreRepairTest::isDataChunk);
            restoreStore(fixture, older, older);
            importConsistentCopy(fixture);
            appendToTruck(fixture, "bbb");
            restoreChunks(fixture, discarded);

            RepairReport report = loseTablesAndAdopt(fixture);

            assertThat(readOnlySegment(fixture)).isEqualTo("aaabbb");
            assertThat(report.lostAndFound())
                    .filteredOn(entry -> entry.reason() == LostAndFoundRow.Reason.UNPROVED_POSITION)
                    .singleElement()
                    .returns(3L, FsckReport.LostAndFoundEntry::startOffset);
        });
    }

    /** The restored history reuses the stored id of the discarded segment. Its truncation proves nothing about that one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bytesOfADiscardedSegmentDoNotGetTheNameOfALaterOne(boolean truncatesLaterSegment) {
        RepairTest.runScenario((cluster, fixture) -> {
            Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
            long discardedId = appendToNewSegment(fixture, "discarded");
            restoreStore(fixture, older, appendAndBackUp(fixture, "###"));
            importConsistentCopy(fixture);
            long laterId = appendToNewSegment(fixture, "later");
            if (truncatesLaterSegment) {
                cluster.await(fixture.owner.container().truncateSegment(laterId, 1));
            }
            fixture.collectGarbage();
            fixture.owner.process().kill();
            assertThat(cluster.recoverVersion()
                            .metadata()
                            .getSegment(discardedId)
                            .map(SegmentRow::name))
                    .contains("later");
            fixture.damageObject(fixture.getFirstChunkKey(), InjectedDamage.Kind.DELETE);

            assertThat(fixture.repairOnce().lostAndFound())
                    .extracting(FsckReport.LostAndFoundEntry::storedId, FsckReport.LostAndFoundEntry::name)
                    .containsExactlyInAnyOrder(tuple(fixture.segmentId, "truck"), tuple(discardedId, ""));
        });
    }

    /** Starts a history as {@code restore} does: in a store with only the chunks of a checkpoint, and {@code extraChunks}. */
    private static void restoreChunks(RepairTest.Fixture fixture, Map<String, byte[]> extraChunks) {
        RepairCluster cluster = fixture.cluster;
        fixture.collectGarbage();
        fixture.owner.process().kill();
        cluster.sleepMillis(1000);
        JournalState version = cluster.recoverVersion().journal();
        cluster.getObjects()
                .keySet()
                .removeIf(key -> key.contains("c3/") && !isDataChunk(key) && !key.contains("/table/"));
        cluster.getObjects().putAll(extraChunks);
        NewHistory history = NewHistory.begin(cluster.openStore(), cluster.environment, "restore", version.epoch());
        history.commit(version.tables(), version.epoch(), IdRenewal.ALL, rows -> pinEarlierEpochs(rows, history));
        fixture.replaceOwner();
    }

    private static void pinEarlierEpochs(MetadataBatch rows, NewHistory history) {
        rows.putPin(PinRow.of(1, PinRow.Holder.RESTORE, new PinSelector.EarlierEpochs(history.getFirstEpoch()), "", 0));
    }

    /** Returns the report of the repair. */
    private static RepairReport loseTablesAndAdopt(RepairTest.Fixture fixture) {
        fixture.collectGarbage();
        fixture.owner.process().kill();
        fixture.cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));
        RepairReport report = fixture.repairOnce();
        fixture.adoptAll();
        return report;
    }

    /** Restores "aaa" beside the later pack of {@code discardedText}, and returns the first epoch of the new history. */
    private static long restoreWithDiscardedBytes(
            RepairTest.Fixture fixture, int discardedEpoch, String discardedText) {
        Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
        IntStream.range(1, discardedEpoch).forEach(_ -> fixture.replaceOwner());
        restoreStore(fixture, older, appendAndBackUp(fixture, discardedText));
        return importConsistentCopy(fixture);
    }

    /** Restores "aaa" beside a later pack of {@code discardedEpoch}, and skips epoch 2 as a node of format 5 did. */
    private static void restoreWithSkippedEpoch(RepairTest.Fixture fixture, int discardedEpoch) {
        Map<String, byte[]> older = appendAndBackUp(fixture, "aaa");
        IntStream.range(1, discardedEpoch).forEach(_ -> fixture.replaceOwner());
        restoreStore(fixture, older, appendAndBackUp(fixture, "######"));
        SkippedEpochs.skipEpochs(fixture.cluster.openStore(), fixture.cluster.environment, 2, /* completes= */ true);
        fixture.replaceOwner();
    }

    /** Commits the import as a node does, and returns its first epoch. */
    private static long importConsistentCopy(RepairTest.Fixture fixture) {
        NewHistory history = fixture.cluster.beginImport();
        history.commit(
                history.recoverEndedEpoch().orElseThrow(), IdRenewal.ALL, rows -> pinEarlierEpochs(rows, history));
        fixture.replaceOwner();
        return history.getFirstEpoch();
    }

    private static RepairReport importAndRepair(RepairTest.Fixture fixture) {
        fixture.cluster.beginImport();
        var conservation = new ByteConservation(fixture.cluster);
        List<RepairReport> reports = fixture.cluster.runRepair();
        conservation.checkStore(_ -> false);
        assertThat(reports).hasSize(1);
        fixture.replaceOwner();
        return reports.getFirst();
    }

    private static void setFormatOfFirstEpoch(RepairCluster cluster, int version) {
        byte[] bytes = requireNonNull(cluster.getObjects().get("c3/epoch/E1")).clone();
        bytes[Envelope.PREFIX_BYTES] = (byte) version;
        int checksumIndex = bytes.length - Integer.BYTES;
        ByteBuffer.wrap(bytes).putInt(checksumIndex, Checksums.computeCrc32c(bytes, 0, checksumIndex));
        cluster.getObjects().put("c3/epoch/E1", bytes);
    }

    private static SegmentInfo getTruck(RepairTest.Fixture fixture) {
        return fixture.cluster.await(fixture.owner.container().getSegmentInfo("truck"));
    }

    private static String readTruck(RepairTest.Fixture fixture, long startOffset, long endOffset) {
        return fixture.cluster.readText(
                fixture.owner.container(), getTruck(fixture).segmentId(), startOffset, endOffset);
    }

    private static String readOnlySegment(RepairTest.Fixture fixture) {
        List<SegmentInfo> segments =
                fixture.cluster.await(fixture.owner.container().listSegments("", "", 100));
        assertThat(segments).singleElement().returns(0L, SegmentInfo::startOffset);
        return fixture.cluster.readText(
                fixture.owner.container(), segments.getFirst().segmentId(), 0, Long.MAX_VALUE);
    }

    private static void appendToTruck(RepairTest.Fixture fixture, String text) {
        fixture.appendWithNewWriter(getTruck(fixture).segmentId(), text);
    }

    private static long appendToNewSegment(RepairTest.Fixture fixture, String name) {
        long segmentId = fixture.cluster
                .await(fixture.owner.container().createSegment(name, RetentionPolicy.KEEP_ALL, 0))
                .segmentId();
        fixture.appendWithNewWriter(segmentId, "x");
        return segmentId;
    }

    private static Map<String, byte[]> appendAndBackUp(RepairTest.Fixture fixture, String text) {
        fixture.appendText(text);
        fixture.collectGarbage();
        return Map.copyOf(fixture.cluster.getObjects());
    }

    private static Map<String, byte[]> compactAndBackUp(RepairTest.Fixture fixture) {
        fixture.cluster.await(fixture.owner.container().compactNow());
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
}
