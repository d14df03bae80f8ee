package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.CONTAINER_ID;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.simulation.SimulatedBuckets;
import io.epochstore.core.tools.fsck.FsckReport;
import io.epochstore.core.tools.fsck.Problem;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.simulator.StoreRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The format bucket is restored from a copy that is older than those of the added buckets. */
class RestoreTest {
    private static final BucketLayout LAYOUT = BucketLayout.of(1);

    /** Restores the format bucket to epoch 1, after {@code discardedEpochCount} later epochs, of which the last left a log. */
    private static TestCluster.Writer discardEpochs(TestCluster cluster, int discardedEpochCount) {
        Container owner = cluster.openContainer("original");
        TestCluster.Writer writer = cluster.createSegment(owner, "truck");
        cluster.append(owner, writer.newAppend(1, "restored;"));
        cluster.await(owner.collectNow());
        Map<String, byte[]> formatBucket = Maps.filterKeys(cluster.getObjects(), key -> LAYOUT.locate(key) == 0);
        Map<String, byte[]> backup = Map.copyOf(formatBucket);
        for (int count = 0; count < discardedEpochCount; count++) {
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
        cluster.sleepMillis(1000);
        formatBucket.clear();
        formatBucket.putAll(backup);
        return writer;
    }

    private static Container startWithoutEvidence(TestCluster cluster, boolean restoreAccepted) {
        Container container = cluster.createContainer("restored", CONTAINER_ID);
        // The simulated node loads its bucket record in the background.
        cluster.sleepMillis(1000);
        var _ = cluster.getRuntime("restored")
                .listHighestEpoch(CONTAINER_ID, restoreAccepted)
                .thenCompose(listed -> container.open(TakeoverHint.NONE.withListedEpoch(listed)));
        return container;
    }

    private static void assertOnlyNewAppendsFollow(
            TestCluster cluster, Container container, TestCluster.Writer writer) {
        for (int sequence = 2; sequence <= 3; sequence++) {
            cluster.append(container, writer.newAppend(sequence, "new;"));
        }
        Container successor = cluster.openContainer("successor");
        assertThat(cluster.readAll(successor, writer)).isEqualTo("restored;new;new;");
        container.close();
        cluster.await(successor.auditNow(Format.FIRST_EPOCH));
        assertThat(cluster.runFsck().problems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "1, 12"})
    void acceptedRestoreSkipsTheDiscardedEpochs(int logBucketCount, int discardedEpochCount) {
        runScenario(cluster -> {
            cluster.useBuckets(1, logBucketCount);
            TestCluster.Writer writer = discardEpochs(cluster, discardedEpochCount);

            assertOnlyNewAppendsFollow(cluster, startWithoutEvidence(cluster, /* restoreAccepted= */ true), writer);
        });
    }

    @ParameterizedTest
    @CsvSource({"1", "3"})
    void acceptedRestoreDiscardsTheLaterSlotsOfTheRestoredEpoch(int logBucketCount) {
        runScenario(cluster -> {
            cluster.useBuckets(1, logBucketCount);
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = cluster.createSegment(owner, "truck");
            cluster.append(owner, writer.newAppend(1, "restored;"));
            cluster.await(owner.collectNow());
            Map<String, byte[]> formatBucket = Maps.filterKeys(cluster.getObjects(), key -> LAYOUT.locate(key) == 0);
            Map<String, byte[]> backup = Map.copyOf(formatBucket);
            // The three surviving slots lie between two probes of the takeover.
            for (int sequence = 2; sequence <= 80; sequence++) {
                cluster.append(owner, writer.newAppend(sequence, "old;"));
                if (sequence == 77) {
                    cluster.await(owner.collectNow());
                }
            }
            owner.close();
            cluster.sleepMillis(1000);
            formatBucket.clear();
            formatBucket.putAll(backup);

            assertOnlyNewAppendsFollow(cluster, startWithoutEvidence(cluster, /* restoreAccepted= */ true), writer);
        });
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void epochWhoseJournalWasCollectedBetweenTwoBackupsIsRepaired(boolean successorAppends, boolean hasRepairSeal) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            buckets.addChunkBucket();
            Container owner = openWithJournalInAddedBucket(cluster);
            TestCluster.Writer writer = cluster.createSegment(owner, "truck");
            for (int sequence = 1; sequence <= 3; sequence++) {
                cluster.append(owner, writer.newAppend(sequence, "restored;"));
                cluster.await(owner.checkpointNow());
            }
            cluster.await(owner.collectNow());
            Map<String, byte[]> formatBucket = Maps.filterKeys(cluster.getObjects(), key -> LAYOUT.locate(key) == 0);
            Map<String, byte[]> backup = Map.copyOf(formatBucket);
            Container successor = handOffContainer(cluster, owner);
            if (successorAppends) {
                cluster.append(successor, writer.newAppend(4, "later;"));
            }
            cluster.await(successor.collectNow());
            successor.close();
            cluster.sleepMillis(1000);
            formatBucket.clear();
            formatBucket.putAll(backup);
            long nextEpoch = cluster.createInspector().getVersion().journal().epoch() + 1;

            Container blocked = startWithoutEvidence(cluster, /* restoreAccepted= */ true);
            if (hasRepairSeal) {
                // A repair creates this seal before its claim, here while the takeover rereads the journal.
                cluster.sleepMillis(2000);
                var key = new JournalKey(CONTAINER_ID, nextEpoch, JournalState.FIRST_SLOT);
                cluster.getObjects().put(key.format(), Envelope.encodeSeal(TestCluster.CLUSTER.clusterId(), key));
            }
            Set<String> storedKeys = Set.copyOf(cluster.getObjects().keySet());
            cluster.sleepMillis(10_000);
            assertThat(blocked.getStatus().state()).isNotEqualTo(ContainerStatus.State.SERVING);
            assertThat(cluster.getObjects().keySet()).isEqualTo(storedKeys);
            cluster.repairContainer(buckets);
            blocked.close();

            assertThat(cluster.readAll(startWithoutEvidence(cluster, /* restoreAccepted= */ true), writer))
                    .startsWith("restored;".repeat(3));
            assertThat(cluster.openStoredSegment("truck").getSegment())
                    .matches(
                            info -> info.suspended() || hasRepairSeal || info.length() == (successorAppends ? 33 : 27),
                            "suspended or complete");
        });
    }

    @Test
    void auditKeepsTheUnreferencedChunksOfTheRestoredEpoch() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = cluster.createSegment(owner, "truck");
            cluster.append(owner, writer.newAppend(1, "restored;"));
            cluster.await(owner.checkpointNow());
            Map<String, byte[]> backup = Map.copyOf(cluster.getObjects());
            cluster.await(owner.compactNow());
            owner.close();
            cluster.sleepMillis(1000);
            Map<String, byte[]> newerChunks =
                    Map.copyOf(Maps.filterKeys(cluster.getObjects(), key -> key.contains("/segment/")));
            cluster.getObjects().clear();
            cluster.getObjects().putAll(backup);
            cluster.getObjects().putAll(newerChunks);

            Container restored = startWithoutEvidence(cluster, /* restoreAccepted= */ true);
            assertThat(cluster.readAll(restored, writer)).isEqualTo("restored;");
            cluster.await(restored.auditNow(Format.FIRST_EPOCH));
            cluster.await(restored.collectNow());

            assertThat(newerChunks.keySet())
                    .isNotEmpty()
                    .isSubsetOf(cluster.getObjects().keySet());
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void epochWhoseJournalWasCollectedDuringTheBackupOfOneBucketIsRepaired() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = cluster.createSegment(owner, "truck");
            cluster.append(owner, writer.newAppend(1, "restored;"));
            cluster.await(owner.compactNow());
            cluster.await(owner.collectNow());
            Set<String> listedKeys = Set.copyOf(cluster.getObjects().keySet());
            Container successor = handOffContainer(cluster, owner);
            cluster.await(successor.collectNow());
            successor.close();
            cluster.sleepMillis(1000);
            // The backup has neither the successor's objects nor those that it has collected.
            cluster.getObjects().keySet().retainAll(listedKeys);

            Container unrepaired = startWithoutEvidence(cluster, /* restoreAccepted= */ true);
            cluster.sleepMillis(10_000);
            cluster.repairContainer(buckets);
            cluster.adoptLostAndFound(buckets);
            unrepaired.close();

            assertThat(cluster.readAll(startWithoutEvidence(cluster, /* restoreAccepted= */ true), writer))
                    .isEqualTo("restored;");
        });
    }

    @Test
    void epochOfWhichNoChunkSurvivesIsNotDiscardedWithoutAReport() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    cluster.useBuckets(1, 0);
                    Container owner = cluster.openContainer("original");
                    cluster.append(owner, cluster.createSegment(owner, "truck").newAppend(1, "restored;"));
                    Set<String> listedKeys = Set.copyOf(cluster.getObjects().keySet());
                    Container successor = handOffContainer(cluster, owner);
                    cluster.await(successor.collectNow());
                    successor.close();
                    cluster.sleepMillis(1000);
                    cluster.getObjects().keySet().retainAll(listedKeys);

                    FsckReport report = cluster.runFsck();

                    KnownBug.expectFailure(
                            "bug-restore-discards-epoch-silently",
                            () -> assertThat(report.segments().isEmpty()
                                            && report.problems().isEmpty())
                                    .isFalse());
                });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupAroundACheckpointHasTheEarlierAppendsOrReportsALoss(boolean copiesLogFirst) {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    cluster.useBuckets(1, 1);
                    Container owner = cluster.openContainer("original");
                    TestCluster.Writer writer = cluster.createSegment(owner, "truck");
                    cluster.append(owner, writer.newAppend(1, "restored;"));
                    Map<String, byte[]> firstBucket = Maps.filterKeys(
                            cluster.getObjects(), key -> LAYOUT.locate(key) == (copiesLogFirst ? 1 : 0));
                    Map<String, byte[]> backup = Map.copyOf(firstBucket);
                    cluster.await(owner.checkpointNow());
                    cluster.await(owner.collectNow());
                    owner.close();
                    cluster.sleepMillis(1000);
                    firstBucket.clear();
                    firstBucket.putAll(backup);

                    FsckReport report = cluster.runFsck();

                    if (copiesLogFirst) {
                        assertThat(cluster.readAll(cluster.openContainer("restored"), writer))
                                .isEqualTo("restored;");
                    } else {
                        KnownBug.expectFailure(
                                "bug-restore-discards-epoch-silently",
                                () -> assertThat(report.segments().isEmpty()
                                                && report.problems().isEmpty())
                                        .isFalse());
                    }
                });
    }

    @Test
    void auditKeepsTheUnreferencedChunksOfAnEpochBeforeTheRestoredOne() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = cluster.createSegment(owner, "truck");
            cluster.append(owner, writer.newAppend(1, "restored;"));
            cluster.await(owner.checkpointNow());
            Map<String, byte[]> packs =
                    Map.copyOf(Maps.filterKeys(cluster.getObjects(), key -> key.contains("/pack/")));
            assertThat(packs).isNotEmpty();
            Container successor = handOffContainer(cluster, owner);
            cluster.await(successor.compactNow());
            cluster.await(successor.collectNow());
            successor.close();
            cluster.sleepMillis(1000);
            // The data chunks were backed up before the compaction, and the metadata after it.
            cluster.getObjects().keySet().removeIf(key -> key.contains("/segment/"));
            cluster.getObjects().putAll(packs);

            Container restored = startWithoutEvidence(cluster, /* restoreAccepted= */ true);
            cluster.await(restored.getSegmentInfo(writer.segmentId()));
            cluster.await(restored.auditNow(Format.FIRST_EPOCH));
            cluster.await(restored.collectNow());

            assertThat(cluster.getObjects().keySet()).containsAll(packs.keySet());
        });
    }

    private static Container openWithJournalInAddedBucket(TestCluster cluster) {
        Container owner = cluster.openContainer("original");
        while (cluster.createInspector().getVersion().journal().placement().journalBucket() != 1) {
            cluster.sleepMillis(1000);
            owner = handOffContainer(cluster, owner);
        }
        return owner;
    }

    private static Container handOffContainer(TestCluster cluster, Container owner) {
        Container target = cluster.createContainer("original", CONTAINER_ID);
        HandoffOffer offer = cluster.await(target.createOffer(owner.getStatus().epoch()));
        cluster.await(target.acceptHandoff(cluster.await(owner.handOffTo(offer)).orElseThrow()));
        return target;
    }

    @Test
    void restoreThatIsNotAcceptedWritesNothing() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 1);
            TestCluster.Writer writer = discardEpochs(cluster, 2);
            Set<String> storedKeys = Set.copyOf(cluster.getObjects().keySet());

            Container container = startWithoutEvidence(cluster, /* restoreAccepted= */ false);

            assertThat(cluster.assertFailure(ErrorCode.DATA_CORRUPTED, container.getSegmentInfo(writer.segmentId())))
                    .hasMessageContainingAll("c3/epoch/E2", "the bucket is behind");
            assertThat(cluster.getObjects().keySet()).isEqualTo(storedKeys);
        });
    }

    @Test
    void takeoverWithoutAListingContinuesInterruptedSkipping() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 1);
            TestCluster.Writer writer = discardEpochs(cluster, 3);
            for (String heldKey : List.of("epoch/E3", "epoch/E5")) {
                var _ = cluster.holdCreates("restored", heldKey);
                Container interrupted = startWithoutEvidence(cluster, /* restoreAccepted= */ true);
                cluster.sleepMillis(10_000);
                interrupted.close();
                assertThat(cluster.runFsck().problems()).allMatch(problem -> problem.type() == Problem.Type.LEAKED);
            }

            assertOnlyNewAppendsFollow(cluster, cluster.openContainer("next"), writer);
        });
    }

    @Test
    void acceptedRestoreWaitsForAnUnreachableLogBucket() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            TestCluster.Writer writer = discardEpochs(cluster, 1);
            cluster.getObjects().keySet().removeIf(key -> key.contains("/E2/") && LAYOUT.locate(key) != 3);
            buckets.loseBucket(3);
            Container container = startWithoutEvidence(cluster, /* restoreAccepted= */ true);

            assertThat(cluster.await(cluster.getRuntime("restored")
                                    .listHighestEpoch(CONTAINER_ID, /* restoreAccepted= */ false))
                            .epoch())
                    .isEqualTo(1);
            cluster.sleepMillis(20_000);
            buckets.restoreBucket();

            assertThat(cluster.readAll(container, writer)).isEqualTo("restored;");
            assertThat(container.getStatus().epoch()).isEqualTo(3);
        });
    }

    @ParameterizedTest
    @CsvSource({"true, 100", "false, 9"})
    void listingFindsAnEpochBehindManyPagesOfChunks(boolean restoreAccepted, long discardedEpoch) {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            cluster.useBuckets(2, 0);
            cluster.openContainer("node").close();
            LongStream.range(0, 5000)
                    .forEach(offset ->
                            cluster.getObjects().put(new PackKey(CONTAINER_ID, 1, offset).format(), new byte[1]));
            cluster.getObjects().put(new LogKey(CONTAINER_ID, discardedEpoch, 7, 1).format(), new byte[1]);

            assertThat(cluster.await(cluster.getRuntime("node").listHighestEpoch(CONTAINER_ID, restoreAccepted))
                            .epoch())
                    .isEqualTo(discardedEpoch);
            assertThat(cluster.store.getRequestCount(StoreRequest.Operation.LIST))
                    .isLessThanOrEqualTo(restoreAccepted ? 500 : 50);
        });
    }
}
