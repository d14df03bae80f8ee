package io.epochstore.core.container;

import static io.epochstore.core.container.HistoryFixture.acceptRestore;
import static io.epochstore.core.container.HistoryFixture.acceptUnprovedCopy;
import static io.epochstore.core.container.HistoryFixture.copyObjects;
import static io.epochstore.core.container.HistoryFixture.importAndStartOpening;
import static io.epochstore.core.container.HistoryFixture.restoreObjects;
import static io.epochstore.core.container.TestCluster.CONTAINER_ID;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.recovery.SkippedEpochs;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.repair.fsck.Problem;
import io.epochstore.simulator.StoreRequest;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The import of copies that other tools have made, whose objects may be of different ages. */
class RestoreTest {
    private static final BucketLayout LAYOUT = BucketLayout.of(1);
    private static final String LOST_BYTE = "?";

    private static boolean isInFormatBucket(String key) {
        return LAYOUT.locate(key) == 0;
    }

    /** Returns the action that restores the selected objects as they are now. */
    private static Runnable copyPart(TestCluster cluster, Predicate<String> isSelected) {
        Map<String, byte[]> part = Maps.filterKeys(cluster.getObjects(), isSelected::test);
        Map<String, byte[]> copy = Map.copyOf(part);
        return () -> {
            cluster.sleepMillis(1000);
            part.clear();
            part.putAll(copy);
        };
    }

    private static TestCluster.Writer writeSegment(TestCluster cluster, Container owner) {
        TestCluster.Writer writer = cluster.createSegment(owner, "truck");
        cluster.append(owner, writer.newAppend(1, "restored;"));
        return writer;
    }

    /** Restores the format bucket to epoch 1, after {@code laterEpochCount} epochs, of which the last left a log. */
    private static TestCluster.Writer discardEpochs(TestCluster cluster, int laterEpochCount) {
        Container owner = cluster.openContainer("original");
        TestCluster.Writer writer = writeSegment(cluster, owner);
        cluster.await(owner.collectNow());
        Runnable restore = copyPart(cluster, RestoreTest::isInFormatBucket);
        for (int count = 0; count < laterEpochCount; count++) {
            // A handoff leaves no seal, so these epochs have no key in the log buckets.
            owner = handOffContainer(cluster, owner);
        }
        for (int sequence = 2; sequence <= 5; sequence++) {
            cluster.append(owner, writer.newAppend(sequence, "old;"));
            if (sequence == 3) {
                cluster.await(owner.collectNow());
            }
        }
        cluster.await(owner.handOff());
        restore.run();
        return writer;
    }

    private static Container handOffContainer(TestCluster cluster, Container owner) {
        Container target = cluster.createContainer("original", CONTAINER_ID);
        HandoffOffer offer = cluster.await(target.createOffer(owner.getStatus().epoch()));
        cluster.await(target.acceptHandoff(cluster.await(owner.handOffTo(offer)).orElseThrow()));
        return target;
    }

    private static Container importCopy(TestCluster cluster) {
        acceptRestore(cluster);
        return importAndStartOpening(cluster, "restored");
    }

    /** Requires that the import changes no object, and that nothing runs before the repair. */
    private static Container importAndRepair(TestCluster cluster, SimulatedBuckets buckets) {
        Map<String, byte[]> copy = copyObjects(cluster);
        Container container = importCopy(cluster);
        cluster.sleepMillis(600_000);
        assertThat(cluster.assertFailure(ErrorCode.UNAVAILABLE, container.getSegmentInfo("truck")))
                .hasMessageContaining("epochstore repair");
        assertThat(cluster.getObjects()).containsAllEntriesOf(copy);
        cluster.repairContainer(buckets);
        cluster.sleepMillis(20_000);
        assertThat(container.getStatus().state()).isEqualTo(ContainerStatus.State.SERVING);
        assertUnprovedCopy(cluster);
        return container;
    }

    /** Returns the whole content of the segment, with {@link #LOST_BYTE} for each byte that fsck lists as lost. */
    private static String readWithLostRanges(TestCluster cluster, Container container) {
        SegmentInfo segment = cluster.await(container.getSegmentInfo("truck"));
        var text = new StringBuilder();
        for (FsckReport.LostRange range : cluster.runFsck().lostRanges()) {
            text.append(cluster.readText(
                    container, segment.segmentId(), text.length(), range.startOffset() - text.length()));
            text.append(LOST_BYTE.repeat(Math.toIntExact(range.endOffset() - range.startOffset())));
        }
        text.append(cluster.readText(container, segment.segmentId(), text.length(), segment.length() - text.length()));
        return text.toString();
    }

    /** Compares all bytes before and after the end of any suspension, two appends and a takeover. Then runs fsck. */
    private static void assertOnlyNewAppendsFollow(
            TestCluster cluster, SimulatedBuckets buckets, Container container, String expected) {
        assertThat(readWithLostRanges(cluster, container)).isEqualTo(expected);
        Container owner = container;
        if (cluster.await(container.getSegmentInfo("truck")).suspended()) {
            container.close();
            cluster.reopenSuspendedSegments(buckets);
            owner = cluster.openContainer("reopened");
        }
        TestCluster.Writer writer = cluster.openWriter(
                owner, cluster.await(owner.getSegmentInfo("truck")).segmentId(), new UUID(9, 9));
        for (int sequence = 1; sequence <= 2; sequence++) {
            cluster.append(owner, writer.newAppend(sequence, "new;"));
        }
        Container successor = cluster.openContainer("successor");
        assertThat(readWithLostRanges(cluster, successor)).isEqualTo(expected + "new;new;");
        owner.close();
        cluster.await(successor.auditNow(Format.FIRST_EPOCH));
        acceptUnprovedCopy(cluster, successor);
        assertThat(cluster.runFsck().problems()).isEmpty();
    }

    private static ContainerException assertDiverged(
            TestCluster cluster, Container container, TestCluster.Writer writer) {
        return cluster.assertFailure(
                ErrorCode.HISTORY_DIVERGED, cluster.startAppend(container, writer.newAppend(2, "new;")));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "1, 12", "1, 140"})
    void copyWithTheLogOfAnEpochWithoutARecordIsRepaired(int logBucketCount, int laterEpochCount) {
        runScenario(ContainerConfig.DEFAULT, 2, cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, logBucketCount);
            TestCluster.Writer writer = discardEpochs(cluster, laterEpochCount);

            Container container = importAndRepair(cluster, buckets);

            var _ = assertDiverged(cluster, container, writer);
            assertThat(container.getStatus().epoch()).isGreaterThan(Format.MIN_HISTORY_EPOCH_GAP);
            // The log of sequences 2 and 3 was collected, and the copy lacks their pack.
            assertOnlyNewAppendsFollow(cluster, buckets, container, "restored;" + LOST_BYTE.repeat(8) + "old;old;");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void copyWithSlotsFarAboveTheEndOfItsLogIsRepaired(int logBucketCount) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, logBucketCount);
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = writeSegment(cluster, owner);
            cluster.await(owner.collectNow());
            Runnable restore = copyPart(cluster, RestoreTest::isInFormatBucket);
            // The three surviving slots lie between two probes of a recovery.
            for (int sequence = 2; sequence <= 80; sequence++) {
                cluster.append(owner, writer.newAppend(sequence, "old;"));
                if (sequence == 77) {
                    cluster.await(owner.collectNow());
                }
            }
            owner.close();
            restore.run();

            String expected = "restored;" + LOST_BYTE.repeat(76 * "old;".length()) + "old;".repeat(3);
            assertOnlyNewAppendsFollow(cluster, buckets, importAndRepair(cluster, buckets), expected);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void epochWhoseJournalWasCollectedBetweenTwoCopiesIsRepaired(boolean successorAppends) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            buckets.addChunkBucket();
            Container owner = cluster.openContainer("original");
            while (cluster.createInspector().getVersion().journal().placement().journalBucket() != 1) {
                cluster.sleepMillis(1000);
                owner = handOffContainer(cluster, owner);
            }
            TestCluster.Writer writer = cluster.createSegment(owner, "truck");
            for (int sequence = 1; sequence <= 3; sequence++) {
                cluster.append(owner, writer.newAppend(sequence, "restored;"));
                cluster.await(owner.checkpointNow());
            }
            cluster.await(owner.collectNow());
            Runnable restore = copyPart(cluster, RestoreTest::isInFormatBucket);
            Container successor = handOffContainer(cluster, owner);
            if (successorAppends) {
                cluster.append(successor, writer.newAppend(4, "later;"));
            }
            cluster.await(successor.collectNow());
            String successorPackPrefix = "/E" + successor.getStatus().epoch() + "/pack/";
            successor.close();
            restore.run();

            // The copy has the successor's pack only if that was placed in the chunk bucket.
            String expected = "restored;".repeat(3)
                    + (cluster.findKeys(successorPackPrefix).isEmpty() ? "" : "later;");
            assertOnlyNewAppendsFollow(cluster, buckets, importAndRepair(cluster, buckets), expected);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void epochWhoseJournalWasCollectedDuringTheCopyIsRepaired(boolean hasBytes) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container owner = cluster.openContainer("original");
            var _ = hasBytes ? writeSegment(cluster, owner) : cluster.createSegment(owner, "truck");
            cluster.await(owner.checkpointNow());
            cluster.await(owner.collectNow());
            Set<String> listedKeys = Set.copyOf(cluster.getObjects().keySet());
            Container successor = handOffContainer(cluster, owner);
            cluster.await(successor.collectNow());
            successor.close();
            cluster.sleepMillis(1000);
            // The copy has neither the successor's objects nor those that it has collected.
            cluster.getObjects().keySet().retainAll(listedKeys);

            Container container = importAndRepair(cluster, buckets);

            assertOnlyNewAppendsFollow(cluster, buckets, container, hasBytes ? "restored;" : "");
        });
    }

    @Test
    void copyWhosePacksAreNewerThanItsJournalIsRepaired() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = writeSegment(cluster, owner);
            cluster.await(owner.collectNow());
            Runnable restore = copyPart(cluster, key -> !key.contains("/pack/"));
            cluster.append(owner, writer.newAppend(2, "later;"));
            cluster.await(owner.checkpointNow());
            owner.close();
            restore.run();

            assertOnlyNewAppendsFollow(cluster, buckets, importAndRepair(cluster, buckets), "restored;later;");
        });
    }

    @Test
    void copyThatLacksAReferencedChunkKeepsItsInputUntilTheRepair() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container owner = cluster.openContainer("original");
            var _ = writeSegment(cluster, owner);
            cluster.await(owner.checkpointNow());
            // The data chunks are copied before a compaction, and the metadata after it.
            Runnable restore = copyPart(cluster, key -> key.matches(".*/(pack|segment)/.*"));
            Container successor = handOffContainer(cluster, owner);
            cluster.await(successor.compactNow());
            cluster.await(successor.collectNow());
            successor.close();
            restore.run();

            assertOnlyNewAppendsFollow(cluster, buckets, importAndRepair(cluster, buckets), "restored;");
        });
    }

    @Test
    void consistentCopyIsWritableAndItsSpareChunksArePinned() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("original");
            TestCluster.Writer oldWriter = writeSegment(cluster, owner);
            cluster.await(owner.checkpointNow());
            Runnable restore = copyPart(cluster, key -> !key.contains("/segment/"));
            cluster.await(owner.compactNow());
            owner.close();
            restore.run();
            var spareKeys = cluster.findKeys("/segment/");

            Container restored = importCopy(cluster);

            long newId = assertDiverged(cluster, restored, oldWriter).getNewSegmentId();
            TestCluster.Writer writer = cluster.openWriter(restored, newId, oldWriter.writerId());
            cluster.append(restored, writer.newAppend(2, "new;"));
            cluster.await(restored.auditNow(Format.FIRST_EPOCH));
            cluster.await(restored.collectNow());
            assertThat(spareKeys).isNotEmpty().isSubsetOf(cluster.getObjects().keySet());
            acceptUnprovedCopy(cluster, restored);
            assertThat(cluster.runFsck().problems()).isEmpty();
            // An imported container is not imported again.
            assertThat(cluster.readAll(importAndStartOpening(cluster, "successor"), writer))
                    .isEqualTo("restored;new;");
        });
    }

    @Test
    void copyFromBeforeTheFirstEpochSharesNoIdWithItsOriginal() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = writeSegment(cluster, owner);
            owner.close();
            restoreObjects(cluster, Map.of());

            Container restored = importCopy(cluster);

            assertThat(cluster.createSegment(restored, "other").segmentId()).isNotEqualTo(writer.segmentId());
            var _ = assertDiverged(cluster, restored, writer);
        });
    }

    @Test
    void epochOfWhichNoChunkSurvivesIsReportedToItsClients() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = writeSegment(cluster, owner);
            Set<String> listedKeys = Set.copyOf(cluster.getObjects().keySet());
            Container successor = handOffContainer(cluster, owner);
            cluster.await(successor.collectNow());
            successor.close();
            cluster.sleepMillis(1000);
            cluster.getObjects().keySet().retainAll(listedKeys);

            assertThat(assertDiverged(cluster, importCopy(cluster), writer).getOffset())
                    .isZero();
            assertReportedLoss(cluster);
        });
    }

    /** An operator who has no client with an earlier position also needs a report of the absent segment. */
    private static void assertReportedLoss(TestCluster cluster) {
        assertThat(cluster.runFsck().segments()).isEmpty();
        assertUnprovedCopy(cluster);
    }

    private static void assertUnprovedCopy(TestCluster cluster) {
        assertThat(cluster.runFsck().problems()).extracting(Problem::type).contains(Problem.Type.UNPROVED);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "3, false", "3, true"})
    void onlyTheCopyOfARunningOwnerIsReportedUntilItsRelease(int logBucketCount, boolean isStopped) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, logBucketCount);
            Container owner = cluster.openContainer("original");
            var _ = writeSegment(cluster, owner);
            if (isStopped) {
                cluster.await(owner.handOff());
            }
            owner.close();

            Container restored = importCopy(cluster);

            cluster.await(restored.getRemovals().scrubObjects(1));
            if (!isStopped) {
                cluster.repairContainer(buckets);
                assertThat(cluster.findKeys("history/")).hasSize(1);
                assertUnprovedCopy(cluster);
                acceptUnprovedCopy(cluster, restored);
            }
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyAroundACheckpointHasTheEarlierAppendsOrReportsTheirLoss(boolean copiesLogFirst) {
        runScenario(cluster -> {
            cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = writeSegment(cluster, owner);
            Runnable restore = copyPart(cluster, key -> LAYOUT.locate(key) == (copiesLogFirst ? 1 : 0));
            cluster.await(owner.checkpointNow());
            cluster.await(owner.collectNow());
            owner.close();
            restore.run();

            assertThat(assertDiverged(cluster, importCopy(cluster), writer).getOffset())
                    .isEqualTo(copiesLogFirst ? "restored;".length() : 0);
            if (!copiesLogFirst) {
                assertReportedLoss(cluster);
            }
        });
    }

    @Test
    void restoreThatIsNotAcceptedWritesNothing() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 1);
            TestCluster.Writer writer = discardEpochs(cluster, 2);
            Set<String> storedKeys = Set.copyOf(cluster.getObjects().keySet());

            Container container = importAndStartOpening(cluster, "restored");

            assertThat(cluster.assertFailure(ErrorCode.DATA_CORRUPTED, container.getSegmentInfo(writer.segmentId())))
                    .hasMessageContainingAll("c3/epoch/E2", "the bucket is behind");
            assertThat(cluster.getObjects().keySet()).isEqualTo(storedKeys);
        });
    }

    @Test
    void importNeedsOnlyTwoOfThreeLogBuckets() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("original");
            var _ = writeSegment(cluster, owner);
            cluster.await(owner.handOff());
            buckets.loseBucket(3);

            assertOnlyNewAppendsFollow(cluster, buckets, importCopy(cluster), "restored;");
        });
    }

    @Test
    void importWaitsForTheLogBucketThatDecidesItsLastSlot() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("original");
            var _ = writeSegment(cluster, owner);
            cluster.sleepMillis(1000);
            long lastOffset = owner.getStatus().hint().logOffset() - 1;
            owner.close();
            cluster.getObjects().remove(new LogKey(CONTAINER_ID, 1, lastOffset, 1).format());
            buckets.loseBucket(3);
            acceptRestore(cluster);

            CompletableFuture<?> imported = HistoryFixture.startImport(cluster, "restored");
            cluster.sleepMillis(120_000);
            buckets.restoreBucket();
            cluster.await(imported);

            assertOnlyNewAppendsFollow(cluster, buckets, cluster.openContainer("restored"), "restored;");
        });
    }

    @Test
    void listingFindsAnEpochBehindManyPagesOfChunks() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            cluster.useBuckets(2, 0);
            cluster.openContainer("node").close();
            LongStream.range(0, 5000)
                    .forEach(offset ->
                            cluster.getObjects().put(new PackKey(CONTAINER_ID, 1, offset).format(), new byte[1]));
            cluster.getObjects().put(new LogKey(CONTAINER_ID, 9, 7, 1).format(), new byte[1]);

            assertThat(cluster.await(cluster.getRuntime("node").listHighestEpoch(CONTAINER_ID)))
                    .isEqualTo(9);
            assertThat(cluster.store.getRequestCount(StoreRequest.Operation.LIST))
                    .isLessThanOrEqualTo(50);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storeWithSkippedEpochsOpensWithoutTheirOperations(boolean wasSkippingComplete) {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = writeSegment(cluster, owner);
            cluster.await(owner.checkpointNow());
            Runnable restore = copyPart(cluster, key -> !key.contains("/segment/") && !key.endsWith("E2/log/O1"));
            cluster.await(owner.compactNow());
            Container discarded = handOffContainer(cluster, owner);
            cluster.append(discarded, writer.newAppend(2, "old;"));
            cluster.append(discarded, writer.newAppend(3, "old;"));
            discarded.close();
            restore.run();
            var spareKeys = cluster.findKeys("/segment/");
            SkippedEpochs.skipEpochs(HistoryFixture.openStore(cluster), cluster.environment, 2, wasSkippingComplete);

            Container upgraded = importAndStartOpening(cluster, "upgraded");
            if (!wasSkippingComplete) {
                assertThat(cluster.assertFailure(ErrorCode.UNAVAILABLE, upgraded.getSegmentInfo("truck")))
                        .hasMessageContaining("accept-restore");
                upgraded.close();
                upgraded = importCopy(cluster);
            }

            SegmentInfo segment = cluster.await(upgraded.getSegmentInfo("truck"));
            assertThat(cluster.readText(upgraded, segment.segmentId(), 0, Long.MAX_VALUE))
                    .isEqualTo("restored;");
            assertThat(segment.segmentId() == writer.segmentId()).isEqualTo(wasSkippingComplete);
            cluster.await(upgraded.auditNow(Format.FIRST_EPOCH));
            cluster.await(upgraded.collectNow());
            acceptUnprovedCopy(cluster, upgraded);
            assertThat(spareKeys).isNotEmpty().isSubsetOf(cluster.getObjects().keySet());
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }
}
