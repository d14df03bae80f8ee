package io.epochstore.repair;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.Suspension;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.table.SalvagedChunk.KeyRange;
import io.epochstore.core.format.table.TableFixture;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.repair.fsck.Problem;
import io.epochstore.simulator.StoreFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Repairs after the loss of a journal record, an epoch record or a table chunk together with another object. */
class LostMetadataRepairTest {
    private static final RetentionPolicy SIZE_LIMIT = new RetentionPolicy(0, 1 << 20);
    private static final long SEED_WITH_SMALL_TABLES = 1;

    /** The table chunk with the seal is one of level 0 after one earlier checkpoint, and a merge's output after three. */
    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true"})
    void noPairOfLossesUndoesASealOrARetentionChange(int checkpointCount, boolean replacesOwner) {
        List<String> keys = new ArrayList<>();
        RepairTest.runScenario((cluster, fixture) -> {
            sealAfterCheckpoints(fixture, checkpointCount, replacesOwner);
            keys.addAll(cluster.getObjects().keySet());
        });
        List<String> tableKeys =
                keys.stream().filter(key -> key.contains("/table/")).toList();
        assertThat(tableKeys).isNotEmpty();
        keys.stream()
                .filter(key -> key.contains("/journal/") || key.contains("/epoch/"))
                .forEach(recordKey -> {
                    for (String tableKey : tableKeys) {
                        RepairTest.runScenario((cluster, fixture) -> {
                            sealAfterCheckpoints(fixture, checkpointCount, replacesOwner);
                            cluster.getObjects().keySet().removeAll(List.of(recordKey, tableKey));

                            cluster.runRepair();
                            cluster.commitDecision(new Decision.Adopt(_ -> true));
                            fixture.replaceOwner();

                            assertThat(fixture.getInfo())
                                    .as("after the loss of %s and %s", recordKey, tableKey)
                                    .matches(
                                            info -> info.suspended()
                                                    || (info.sealed()
                                                            && info.retention().equals(RetentionPolicy.KEEP_ALL)),
                                            "suspended or unchanged");
                            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaa".repeat(checkpointCount));
                        });
                    }
                });
    }

    @Test
    void lossOfATableChunkWithSeveralRecordsUndoesNoRetentionChangeWithoutAReport() {
        RepairTest.runScenario((cluster, fixture) -> {
            Container container = fixture.owner.container();
            cluster.await(container.setRetention(fixture.segmentId, SIZE_LIMIT));
            cluster.await(container.collectNow());
            JournalKey start = cluster.recoverVersion().getJournalEnd();
            cluster.await(container.setRetention(fixture.segmentId, RetentionPolicy.KEEP_ALL));
            cluster.await(container.collectNow());
            JournalKey end = cluster.recoverVersion().getJournalEnd();
            String tableKey =
                    cluster.recoverVersion().journal().tables().getLast().key().format();
            fixture.owner.process().kill();
            fixture.damageObject(tableKey, InjectedDamage.Kind.DELETE);
            for (long offset = start.offset(); offset < end.offset() - 1; offset++) {
                fixture.damageObject(start.withOffset(offset).format(), InjectedDamage.Kind.DELETE);
            }

            RepairReport report = fixture.repairOnce();

            boolean isUndone = fixture.getInfo().retention().equals(SIZE_LIMIT)
                    && report.suspendedSegments().isEmpty();
            assertThat(isUndone).isFalse();
        });
    }

    /** A later checkpoint survives, so only its start shows the loss. */
    @Test
    void lossOfAnEarlierCheckpointWithItsRecordsIsReported() {
        RepairTest.runScenario((cluster, fixture) -> {
            Container container = fixture.owner.container();
            cluster.sleepMillis(100);
            JournalKey start = cluster.recoverVersion().getJournalEnd();
            cluster.await(container.sealSegment(fixture.segmentId));
            cluster.await(container.collectNow());
            String tableKey =
                    cluster.recoverVersion().journal().tables().getLast().key().format();
            cluster.await(container.createSegment("later", RetentionPolicy.KEEP_ALL, 0));
            cluster.await(container.collectNow());

            assertThat(repairLostTableAndRecords(fixture, tableKey, start).segmentsMayBeMissing())
                    .isTrue();
        });
    }

    /** The owner crashes before it publishes the table chunk with the new segment's row. */
    @Test
    void segmentOfTheLiveLogIsNotTakenForDeletedBecauseTheTablesLackItsName() {
        RepairTest.runScenario((cluster, fixture) -> {
            Container container = fixture.owner.container();
            long deletedId = cluster.await(container.createSegment("reused", RetentionPolicy.KEEP_ALL, 0))
                    .segmentId();
            fixture.appendText("aaa");
            cluster.await(container.checkpointNow());
            String tableKey =
                    cluster.recoverVersion().journal().tables().getLast().key().format();
            cluster.await(container.deleteSegment(deletedId));
            cluster.await(container.checkpointNow());
            long segmentId = cluster.await(container.createSegment("reused", RetentionPolicy.KEEP_ALL, 0))
                    .segmentId();
            LongSupplier tableCount = () -> cluster.getObjects().keySet().stream()
                    .filter(key -> key.contains("/table/"))
                    .count();
            long publishedCount = tableCount.getAsLong();
            cluster.store.setFaultInjector(
                    request -> request.key().contains("/journal/") && tableCount.getAsLong() > publishedCount
                            ? new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT)
                            : new StoreFault.None());
            var checkpoint = container.checkpointNow();
            cluster.sleepMillis(1000);
            assertThat(checkpoint).isNotDone();
            fixture.owner.process().kill();
            cluster.store.setFaultInjector(_ -> new StoreFault.None());
            fixture.damageObject(tableKey, InjectedDamage.Kind.DELETE);

            fixture.repairOnce();

            assertThat(cluster.await(cluster.startServingNode().container().listSegments("reused", "", 10)))
                    .extracting(SegmentInfo::segmentId)
                    .containsExactly(segmentId);
        });
    }

    /** The lost chunk spans the row's key, but an older one shows that the row was gone. A shared pack keeps the segment's bytes. */
    @Test
    void lossOfATableChunkThatFollowsADeletionRevivesNothing() {
        RepairTest.runScenario((cluster, fixture) -> {
            Container container = fixture.owner.container();
            long deletedId = cluster.await(container.createSegment("deleted", RetentionPolicy.KEEP_ALL, 0))
                    .segmentId();
            fixture.appendWithNewWriter(deletedId, "bbb");
            fixture.appendText("aaa");
            cluster.await(container.checkpointNow());
            cluster.await(container.deleteSegment(deletedId));
            cluster.await(container.collectNow());
            while (cluster.recoverVersion().journal().tables().stream().anyMatch(table -> table.level() == 0)) {
                fixture.appendText("a");
                cluster.await(container.checkpointNow());
                cluster.sleepMillis(2000);
            }
            fixture.appendText("a");
            cluster.await(container.checkpointNow());
            fixture.owner.process().kill();
            cluster.recoverVersion().journal().tables().stream()
                    .filter(table -> table.level() == 0)
                    .forEach(table -> fixture.damageObject(table.key().format(), InjectedDamage.Kind.DELETE));

            assertThat(fixture.repairOnce().lostAndFound()).isEmpty();
        });
    }

    @Test
    void lossOfTheTableChunksAfterADeletionDoesNotRestoreTheSegment() {
        RepairTest.runScenario((cluster, fixture) -> {
            Container container = fixture.owner.container();
            long deletedId = cluster.await(container.createSegment("deleted", RetentionPolicy.KEEP_ALL, 0))
                    .segmentId();
            fixture.appendWithNewWriter(deletedId, "bbb");
            do {
                fixture.appendText("a");
                cluster.await(container.checkpointNow());
                cluster.sleepMillis(2000);
            } while (cluster.recoverVersion().journal().tables().stream().anyMatch(table -> table.level() == 0));
            List<TableChunkDescriptor> earlierTables =
                    cluster.recoverVersion().journal().tables();
            cluster.await(container.deleteSegment(deletedId));
            cluster.await(container.collectNow());
            fixture.owner.process().kill();
            List<TableChunkDescriptor> tables =
                    cluster.recoverVersion().journal().tables();
            assertThat(tables).containsAll(earlierTables).hasSizeGreaterThan(earlierTables.size());
            tables.stream()
                    .filter(table -> !earlierTables.contains(table))
                    .forEach(table -> fixture.damageObject(table.key().format(), InjectedDamage.Kind.DELETE));

            fixture.repairOnce();

            List<SegmentInfo> restoredSegments =
                    cluster.await(fixture.owner.container().listSegments("deleted", "", 10));
            assertThat(restoredSegments).allMatch(SegmentInfo::suspended);
            KnownBug.expectFailure(
                    "bug-deleted-segment-returns-suspended",
                    () -> assertThat(restoredSegments).isEmpty());
        });
    }

    /** The pack with the second append survives, and has no sequences. */
    @Test
    void writerThatResumesAfterAReopeningStoresNoAppendTwice() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            long segmentId = loseCheckpointAndReopen(fixture, () -> fixture.appendText("bbb"), "aaabbb");
            var writer = new ModelSegment.Writer(new WriterKey(segmentId, fixture.writer.key.writerId()));

            for (int round = 0; round < 2; round++) {
                Container owner = fixture.owner.container();
                assertThatThrownBy(() -> cluster.openWriter(owner, writer.key))
                        .hasMessageContaining("could not prove that sequence 1 is the last");
                assertThatThrownBy(() -> cluster.await(
                                RepairCluster.startAppend(owner, writer.newAppend(fixture.generation, 2, "bbb"))))
                        .hasMessageContaining("could not prove that sequence 1 is the last");
                assertThat(fixture.appendWithNewWriter(segmentId, "c")).isEqualTo(6 + round);
                if (round == 0) {
                    fixture.commitDecision(new Decision.Release(/* discardsLostAndFound= */ false));
                }
            }
            assertThat(cluster.openWriter(fixture.owner.container().withScope(NameScope.KAFKA), writer.key)
                            .lastSequence())
                    .isEqualTo(1);
        });
    }

    @Test
    void copyRefusesAnUnprovedWriterOfItsOriginal() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            long segmentId = loseCheckpointAndReopen(fixture, () -> fixture.appendText("bbb"), "aaabbb");
            Container owner = fixture.owner.container();
            long token = 7;
            long copyId = cluster.await(owner.getImports()
                            .beginImport("copy", 6, token, /* exclusive= */ true, OptionalLong.empty()))
                    .segmentId();
            var writers = cluster.await(owner.getRemovals().exportWriters(segmentId, 6, Optional.empty()));
            cluster.await(owner.getImports().importMetadata(copyId, token, SegmentImports.Metadata.ofWriters(writers)));
            cluster.await(owner.getImports().finishImport(copyId, token, /* seal= */ false, RetentionPolicy.KEEP_ALL));
            var key = new WriterKey(copyId, fixture.writer.key.writerId());

            assertThatThrownBy(() -> cluster.openWriter(owner, key))
                    .hasMessageContaining("could not prove that sequence 1 is the last");

            // A copy of the copy gets its writers from the rows.
            cluster.await(owner.checkpointNow());
            assertThat(cluster.await(owner.getRemovals().exportWriters(copyId, 6, Optional.empty())))
                    .singleElement()
                    .matches(WriterProgress::isSequenceUnproved);
        });
    }

    @Test
    void writerResumesAfterAReopeningIfTheLostCheckpointHadNoAppendToItsSegment() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.appendWithNewWriter(fixture.segmentId, "bbb");
            long segmentId = loseCheckpointAndReopen(
                    fixture, () -> cluster.openWriter(fixture.owner.container(), fixture.writer.key), "aaabbb");

            assertThat(cluster.openWriter(
                                    fixture.owner.container(), new WriterKey(segmentId, fixture.writer.key.writerId()))
                            .lastSequence())
                    .isEqualTo(1);
        });
    }

    /** The live log proves the length, and no object has the writer's second append or its later row. */
    @Test
    void writerWhoseLaterAppendIsLostWithItsRowIsRefusedAfterAReopening() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.collectGarbage();
            Set<String> earlierKeys = Set.copyOf(cluster.getObjects().keySet());
            fixture.appendText("bbb");
            fixture.collectGarbage();
            fixture.appendWithNewWriter(fixture.segmentId, "ccc");
            fixture.owner.process().kill();
            cluster.getObjects()
                    .keySet()
                    .removeIf(key -> !earlierKeys.contains(key) && key.matches(".*/(table|pack)/.*"));
            fixture.repairOnce();
            fixture.commitDecision(
                    new Decision.Resolve(_ -> true, Decision.Action.REOPEN, /* keepsRetention= */ false));
            Container owner = fixture.owner.container();
            SegmentInfo segment = cluster.await(owner.listSegments("", "", 10)).getFirst();
            assertThat(segment.length()).isEqualTo(9);

            assertThatThrownBy(() -> cluster.openWriter(
                            owner, new WriterKey(segment.segmentId(), fixture.writer.key.writerId())))
                    .hasMessageContaining("sequence");
        });
    }

    @Test
    void writerWhoseOnlyRowIsLostStoresNoAppendTwiceAfterAReopening() {
        RepairTest.runScenario((cluster, fixture) -> {
            var writer = new ModelSegment.Writer(new WriterKey(fixture.segmentId, new UUID(0, 2)));
            fixture.appendText("aaa");
            long segmentId = loseCheckpointAndReopen(
                    fixture,
                    () -> cluster.await(RepairCluster.startAppend(
                            fixture.owner.container(),
                            writer.newAppend(
                                    cluster.openWriter(fixture.owner.container(), writer.key)
                                            .generation(),
                                    1,
                                    "bbb"))),
                    "aaabbb");

            long lastSequence = cluster.openWriter(
                            fixture.owner.container(), new WriterKey(segmentId, writer.key.writerId()))
                    .lastSequence();

            KnownBug.expectFailure(
                    "bug-reopened-segment-stores-resend-twice",
                    () -> assertThat(lastSequence).isEqualTo(1));
        });
    }

    /** Checkpoints, loses the table chunks with the checkpoint of {@code lostChange}, and returns the reopened segment's id. */
    private static long loseCheckpointAndReopen(RepairTest.Fixture fixture, Runnable lostChange, String expectedText) {
        RepairCluster cluster = fixture.cluster;
        cluster.await(fixture.owner.container().collectNow());
        cluster.sleepMillis(2000);
        List<TableChunkDescriptor> earlierTables =
                cluster.recoverVersion().journal().tables();
        lostChange.run();
        cluster.await(fixture.owner.container().collectNow());
        fixture.owner.process().kill();
        cluster.recoverVersion().journal().tables().stream()
                .filter(table -> !earlierTables.contains(table))
                .forEach(table -> fixture.damageObject(table.key().format(), InjectedDamage.Kind.DELETE));
        fixture.repairOnce();
        if (!cluster.runFsck().lostAndFound().isEmpty()) {
            fixture.adoptAll();
        }
        fixture.commitDecision(new Decision.Resolve(_ -> true, Decision.Action.REOPEN, /* keepsRetention= */ false));
        Container owner = fixture.owner.container();
        long segmentId =
                cluster.await(owner.listSegments("", "", 10)).getFirst().segmentId();
        assertThat(cluster.readText(owner, segmentId, 0, Long.MAX_VALUE)).isEqualTo(expectedText);
        return segmentId;
    }

    /** The long name puts the tombstone of the name and the deleted row in different blocks. */
    @Test
    void lossOfTheBlockWithADeletionDoesNotRestoreTheSegment() {
        RepairCluster.runScenario(1, cluster -> {
            var fixture = new RepairTest.Fixture(cluster);
            Container container = fixture.owner.container();
            String name = "deleted-" + "x".repeat(200);
            long deletedId = cluster.await(container.createSegment(name, RetentionPolicy.KEEP_ALL, 0))
                    .segmentId();
            fixture.appendWithNewWriter(deletedId, "bbb");
            cluster.await(container.checkpointNow());
            cluster.await(container.deleteSegment(deletedId));
            cluster.await(container.checkpointNow());
            fixture.owner.process().kill();
            String key =
                    cluster.recoverVersion().journal().tables().getLast().key().format();
            cluster.getObjects().keySet().removeIf(stored -> stored.contains("/log/"));
            byte[] bytes = requireNonNull(cluster.getObjects().get(key));
            String text = new String(bytes, ISO_8859_1);
            TableFixture.corruptBeyondParity(bytes, text.indexOf(name, text.indexOf(name) + 1));

            RepairReport report = fixture.repairOnce();

            assertThat(cluster.await(fixture.owner.container().listSegments("", "", 10)))
                    .extracting(SegmentInfo::name)
                    .containsExactly("truck");
            assertThat(report.lostAndFound()).singleElement().returns(name, FsckReport.LostAndFoundEntry::name);
        });
    }

    /** Every table chunk, pack and live log chunk survives. */
    @Test
    void lossOfConsecutiveJournalRecordsSuspendsNoIntactSegment() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            cluster.await(fixture.owner.container().collectNow());
            JournalKey start = cluster.recoverVersion().getJournalEnd();
            fixture.appendWithNewWriter(
                    cluster.await(fixture.owner.container().createSegment("other", RetentionPolicy.KEEP_ALL, 0))
                            .segmentId(),
                    "bbb");
            cluster.await(fixture.owner.container().collectNow());
            SegmentInfo expectedInfo = fixture.getInfo();
            fixture.owner.process().kill();
            assertThat(cluster.recoverVersion().getJournalEnd().offset()).isGreaterThan(start.offset() + 2);
            for (long offset = start.offset(); offset < start.offset() + 2; offset++) {
                fixture.damageObject(start.withOffset(offset).format(), InjectedDamage.Kind.DELETE);
            }

            RepairReport report = fixture.repairOnce();

            assertThat(report.lostRanges()).isEmpty();
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaa");
            assertThat(fixture.getInfo().segmentId()).isEqualTo(expectedInfo.segmentId());
            assertThat(report.suspendedSegments()).isEmpty();
            assertThat(fixture.appendText("ccc")).isEqualTo(3);
            fixture.collectGarbage();
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    /** The lost chunk is not the one with the counters. */
    @Test
    void lossOfOneOutputOfAMergeWithSeveralRecordsIsReported() {
        RepairCluster.runScenario(SEED_WITH_SMALL_TABLES, cluster -> {
            var fixture = new RepairTest.Fixture(cluster);
            Container container = fixture.owner.container();
            cluster.sleepMillis(100);
            JournalKey start = cluster.recoverVersion().getJournalEnd();
            for (int index = 0; index < 6; index++) {
                cluster.await(container.createSegment(index + "x".repeat(100), RetentionPolicy.KEEP_ALL, 0));
                cluster.await(container.collectNow());
            }
            cluster.sleepMillis(30_000);
            TableChunkDescriptor lostTable = cluster.recoverVersion().journal().tables().stream()
                    .filter(table -> table.level() > 0 && Table.ofKey(table.firstKey()) != Table.COUNTERS)
                    .findFirst()
                    .orElseThrow();

            RepairReport report =
                    repairLostTableAndRecords(fixture, lostTable.key().format(), start);

            assertThat(report.segmentsMayBeMissing()).isTrue();
        });
    }

    /** The lost records have published the last chunks of level 0, and the merge that these caused. */
    @Test
    void lossOfTheRecordsOfAFlushAndItsMergeLosesNoByte() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.appendText("aa");
            cluster.await(fixture.owner.container().checkpointNow());
            String inputKey =
                    cluster.recoverVersion().journal().tables().getFirst().key().format();
            JournalKey start = cluster.recoverVersion().getJournalEnd();
            fixture.appendText("aa");
            cluster.await(fixture.owner.container().checkpointNow());
            for (int index = 0; index < 3; index++) {
                fixture.appendText("b");
                fixture.collectGarbage();
                cluster.sleepMillis(1000);
            }
            fixture.appendText("b");
            assertThat(cluster.getObjects()).doesNotContainKey(inputKey);
            corruptRecords(fixture, start);

            assertThat(fixture.repairOnce().lostRanges()).isEmpty();

            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaaabbbb");
            fixture.assertWritableAfterReopening("aaaabbbb");
        });
    }

    /** No other row contradicts the absence of a writer's. */
    @Test
    void lossOfAMergeOutputWithOnlyWritersAndSeveralRecordsIsReported() {
        RepairCluster.runScenario(SEED_WITH_SMALL_TABLES, cluster -> {
            var fixture = new RepairTest.Fixture(cluster);
            cluster.sleepMillis(100);
            JournalKey start = cluster.recoverVersion().getJournalEnd();
            for (int round = 1; round <= 4; round++) {
                for (int index = 0; index < 10; index++) {
                    cluster.openWriter(
                            fixture.owner.container(), new WriterKey(fixture.segmentId, new UUID(index, round + 1L)));
                }
                cluster.await(fixture.owner.container().collectNow());
            }
            cluster.sleepMillis(30_000);
            TableChunkDescriptor lostTable = cluster.recoverVersion().journal().tables().stream()
                    .filter(table -> table.level() > 0 && Table.ofKey(table.firstKey()) == Table.WRITERS)
                    .findFirst()
                    .orElseThrow();

            RepairReport report =
                    repairLostTableAndRecords(fixture, lostTable.key().format(), start);

            assertThat(report.segmentsMayBeMissing()).isTrue();
            assertThat(report.suspendedSegments())
                    .extracting(FsckReport.SuspendedSegment::unproved)
                    .containsExactly(Suspension.APPENDS);
        });
    }

    private static RepairReport repairLostTableAndRecords(
            RepairTest.Fixture fixture, String tableKey, JournalKey start) {
        corruptRecords(fixture, start);
        fixture.damageObject(tableKey, InjectedDamage.Kind.DELETE);
        return fixture.repairOnce();
    }

    private static void corruptRecords(RepairTest.Fixture fixture, JournalKey start) {
        fixture.owner.process().kill();
        fixture.cluster.sleepMillis(1000);
        LongStream.range(
                        start.offset(),
                        fixture.cluster.recoverVersion().getJournalEnd().offset())
                .forEach(offset ->
                        fixture.damageObject(start.withOffset(offset).format(), InjectedDamage.Kind.FLIP_LAST_BYTE));
    }

    @Test
    void lossOfATableChunkWithTheLastCheckpointRecordUndoesNoSeal() {
        RepairTest.runScenario((cluster, fixture) -> {
            sealInLastCheckpoint(fixture);
            JournalState journal = cluster.recoverVersion().journal();
            // The owner has collected the log, and stops before it records that.
            cluster.getObjects().remove(journal.getJournalKey(journal.offset()).format());
            fixture.damageObject(journal.tables().getLast().key().format(), InjectedDamage.Kind.DELETE);
            fixture.damageObject(journal.getJournalKey(journal.offset() - 2).format(), InjectedDamage.Kind.DELETE);

            assertThat(fixture.repairOnce().suspendedSegments()).hasSize(1);
            assertThat(fixture.getInfo().suspended()).isTrue();
        });
    }

    @Test
    void lossOfATableChunkWithAnEpochRecordOfFormat3IsReported() {
        RepairTest.runScenario((cluster, fixture) -> {
            sealInLastCheckpoint(fixture);
            var takeover = new Takeover(cluster.openStore(), cluster.environment);
            JournalState journal = takeover.claim("format-3", TakeoverHint.NONE).journal();
            cluster.await(new JournalWriter(cluster.openStore(), cluster.environment, journal)
                    .submit(List.of(new JournalEdit.ConfirmClaim(takeover.getAttemptId(), journal.placement()))));
            fixture.damageObject(journal.tables().getLast().key().format(), InjectedDamage.Kind.DELETE);
            fixture.damageObject("c3/epoch/E2", InjectedDamage.Kind.DELETE);

            assertThat(fixture.repairOnce().suspendedSegments()).hasSize(1);
            assertThat(fixture.getInfo().suspended()).isTrue();
        });
    }

    @Test
    void lostEpochRecordDoesNotHideTheLossOfAnInheritedLogChunk() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.collectGarbage();
            String logKey = cluster.recoverVersion().getLogEnd().format();
            cluster.await(fixture.owner.container().sealSegment(fixture.segmentId));
            cluster.store.setFaultInjector(request ->
                    request.key().contains("/E2/table/") && request.clientName().equals("node-1")
                            ? new StoreFault.Hold(new CompletableFuture<>())
                            : new StoreFault.None());
            fixture.replaceOwner();
            fixture.owner.process().kill();
            cluster.getObjects().keySet().removeAll(List.of("c3/epoch/E2", logKey));

            assertThat(fixture.repairOnce().damagedObjects())
                    .extracting(Problem::subject)
                    .contains(logKey);
            assertThat(fixture.getInfo().suspended()).isTrue();
        });
    }

    @Test
    void firstJournalSlotOutlivesTheLossOfTheNextEpochRecord() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.replaceOwner();
            fixture.damageObject("c3/epoch/E2", InjectedDamage.Kind.DELETE);

            fixture.repairOnce();
            fixture.collectGarbage();
            fixture.collectGarbage();

            assertThat(cluster.getObjects().keySet()).contains("c3/E1/journal/O1");
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"DELETE", "FLIP_LAST_BYTE"})
    void damagedFirstJournalSlotStaysOccupied(InjectedDamage.Kind kind) {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.collectGarbage();
            fixture.damageObject("c3/E1/journal/O1", kind);

            assertThat(fixture.repairOnce().suspendedSegments()).isEmpty();
            fixture.commitDecision(new Decision.Release(/* discardsLostAndFound= */ false));
            fixture.collectGarbage();
            assertThat(cluster.getObjects().keySet()).contains("c3/E1/journal/O1");
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"DELETE", "FLIP_LAST_BYTE"})
    void leadingBytesThatNoChunkHoldsAreLostAndNotTruncated(InjectedDamage.Kind kind) {
        RepairTest.runScenario((_, fixture) -> {
            RepairReport report = repairWithoutTablesAndFirstPack(fixture, kind);

            assertThat(fixture.getInfo().startOffset()).isZero();
            assertThat(report.lostRanges())
                    .singleElement()
                    .returns(0L, FsckReport.LostRange::startOffset)
                    .returns(3L, FsckReport.LostRange::endOffset);
        });
    }

    @Test
    void lostSuspectIntervalsSuspendAnAgeLimit() {
        RepairTest.runScenario((cluster, fixture) -> {
            fixture.collectGarbage();
            String key = cluster.recoverVersion().journal().tables().stream()
                    .filter(table -> new KeyRange(table.firstKey(), table.lastKey())
                            .overlapsPrefix(Table.COUNTERS.encodeKey(Counter.SUSPECT_INTERVAL_CODE)))
                    .findFirst()
                    .orElseThrow()
                    .key()
                    .format();
            var ageLimit = new RetentionPolicy(3_600_000, 0);
            cluster.await(fixture.owner.container().setRetention(fixture.segmentId, ageLimit));
            fixture.collectGarbage();
            fixture.damageObject(key, InjectedDamage.Kind.DELETE);

            assertThat(fixture.repairOnce().suspendedSegments())
                    .extracting(FsckReport.SuspendedSegment::retention)
                    .containsExactly(ageLimit);
        });
    }

    private static RepairReport repairWithoutTablesAndFirstPack(RepairTest.Fixture fixture, InjectedDamage.Kind kind) {
        for (String text : List.of("aaa", "bbb")) {
            fixture.appendText(text);
            fixture.collectGarbage();
        }
        fixture.owner.process().kill();
        fixture.damageObject(fixture.getFirstChunkKey(), kind);
        fixture.cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));
        fixture.repairOnce();
        return fixture.commitDecision(new Decision.Adopt(_ -> true));
    }

    private static void sealInLastCheckpoint(RepairTest.Fixture fixture) {
        fixture.collectGarbage();
        fixture.cluster.await(fixture.owner.container().sealSegment(fixture.segmentId));
        fixture.collectGarbage();
        fixture.owner.process().kill();
    }

    private static void sealAfterCheckpoints(RepairTest.Fixture fixture, int checkpointCount, boolean replacesOwner) {
        RepairCluster cluster = fixture.cluster;
        Container container = fixture.owner.container();
        cluster.await(container.setRetention(fixture.segmentId, SIZE_LIMIT));
        for (int index = 0; index < checkpointCount; index++) {
            fixture.appendText("aaa");
            cluster.await(container.checkpointNow());
        }
        cluster.await(container.setRetention(fixture.segmentId, RetentionPolicy.KEEP_ALL));
        cluster.await(container.sealSegment(fixture.segmentId));
        cluster.await(container.checkpointNow());
        if (replacesOwner) {
            fixture.replaceOwner();
        }
        cluster.sleepMillis(30_000);
        fixture.owner.process().kill();
    }
}
