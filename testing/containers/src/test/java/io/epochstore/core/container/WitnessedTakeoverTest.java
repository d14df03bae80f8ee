package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.CONTAINER_ID;
import static io.epochstore.core.container.TestCluster.TRANSIENT_FAILURE;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.witness.SimulatedWitness;
import io.epochstore.core.witness.SimulatedWitness.Condition;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Losses of objects that only the witness exposes. No takeover gets a hint. */
class WitnessedTakeoverTest {
    private static Container startTakeover(TestCluster cluster, String nodeId) {
        Container container = cluster.createContainer(nodeId, CONTAINER_ID);
        var _ = container.open(TakeoverHint.NONE);
        return container;
    }

    private static void assertDamaged(TestCluster cluster, Container container, String expectedKeyPrefix) {
        cluster.sleepMillis(20_000);
        assertThat(container.getStatus().state()).isEqualTo(ContainerStatus.State.DAMAGED);
        assertThat(container.getStatus().damage().objects())
                .extracting(Damage.DamagedObject::key)
                .singleElement()
                .asString()
                .startsWith(expectedKeyPrefix);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void rollbackOfOneAppendStopsTheTakeoverUntilItsObjectsReturn(int logBucketCount) {
        runScenario(cluster -> {
            cluster.useBuckets(1, logBucketCount);
            cluster.useWitness();
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.sleepMillis(1000);
            var snapshot = Map.copyOf(cluster.getObjects());
            cluster.append(owner, writer.newAppend(1, "x"));
            owner.close();
            cluster.sleepMillis(1000);
            var complete = Map.copyOf(cluster.getObjects());
            cluster.getObjects().keySet().retainAll(snapshot.keySet());

            Container next = startTakeover(cluster, "next");

            assertDamaged(cluster, next, "c3/E1/log/O2");
            cluster.getObjects().putAll(complete);
            cluster.sleepMillis(20_000);
            assertThat(cluster.readAll(next, writer)).isEqualTo("x");
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"REFUSING", "HANGING"})
    void lossOfTheLastChunkStopsTheTakeoverAlthoughTheWitnessWasUnavailable(SimulatedWitness.Condition condition) {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            SimulatedProcess process = cluster.simulation.startProcess("owner");
            Container owner = cluster.openContainer(process);
            Writer writer = cluster.createSegment(owner, "a");
            cluster.sleepMillis(1000);
            var registers = witness.takeSnapshot();
            witness.setCondition(condition);
            cluster.append(owner, writer.newAppend(1, "x"));
            process.pause();
            witness.setCondition(SimulatedWitness.Condition.AVAILABLE);
            cluster.sleepMillis(1000);
            witness.restoreSnapshot(registers);
            assertThat(cluster.getObjects().remove("c3/E1/log/O2")).isNotNull();

            assertDamaged(cluster, startTakeover(cluster, "next"), "c3/E1/log/O2");
            process.resume();
        });
    }

    @Test
    void lossOfAWholeEpochStopsTheTakeover() {
        runScenario(cluster -> {
            cluster.useWitness();
            cluster.openContainer("first").close();
            Container owner = cluster.openContainer("owner");
            var _ = cluster.createSegment(owner, "a");
            owner.close();
            cluster.sleepMillis(1000);
            cluster.getObjects().keySet().removeIf(key -> key.contains("/E2"));

            assertDamaged(cluster, startTakeover(cluster, "next"), "c3/epoch/E2");
        });
    }

    @Test
    void lossOfTheJournalWithItsProgressMarkersStopsTheTakeover() {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "x"));
            cluster.await(owner.compactNow());

            TakeoverHint position = owner.getStatus().hint();
            assertThat(witness.getRecord(CONTAINER_ID).position()).isEqualTo(position);
            owner.close();
            cluster.getObjects().keySet().removeIf(key -> key.matches(".*/(journal/O(?!1$)|progress/).*"));

            assertDamaged(cluster, startTakeover(cluster, "next"), "c3/E1/journal/O2");
        });
    }

    @Test
    void slotThatIsAcknowledgedAndLostDuringTheTakeoverStopsIt() {
        runScenario(cluster -> {
            cluster.useWitness();
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            CompletableFuture<Void> release = cluster.holdCreates("next", "/fence/");
            Container next = startTakeover(cluster, "next");
            cluster.sleepMillis(1000);
            cluster.append(owner, writer.newAppend(1, "x"));
            owner.close();
            assertThat(cluster.getObjects().remove("c3/E1/log/O2")).isNotNull();

            release.complete(null);

            assertDamaged(cluster, next, "c3/E1/log/O2");
        });
    }

    @Test
    void ownerAcknowledgesNothingWhileAContenderThatHasLostItsSealsAndFencesClaims() {
        runScenario(cluster -> {
            cluster.useWitness();
            Container zombie = cluster.openContainer("zombie");
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.sleepMillis(2000);
            var _ = cluster.holdCreates("next", "/epoch/");
            var _ = startTakeover(cluster, "next");
            cluster.sleepMillis(2000);
            assertThat(cluster.getObjects().keySet().removeIf(key -> key.matches("c3/E1/(log/O2|fence/).*")))
                    .isTrue();

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, cluster.startAppend(zombie, writer.newAppend(1, "x")));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void pausedOwnerWithoutTheWitnessAcknowledgesNothingAfterTheLossOfItsSealsAndFences(int logBucketCount) {
        runScenario(cluster -> {
            cluster.useBuckets(1, logBucketCount);
            SimulatedWitness witness = cluster.useWitness();
            SimulatedProcess node = cluster.simulation.startProcess("zombie");
            Container zombie = cluster.openContainer(node);
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.sleepMillis(2000);
            node.pause();
            takeOverAndLoseObjects(cluster, "/E1/");
            witness.setCondition(SimulatedWitness.Condition.REFUSING);
            node.resume();

            CompletableFuture<Long> append = cluster.startAppend(zombie, writer.newAppend(1, "x"));
            cluster.sleepMillis(30_000);

            assertThat(append.state()).isEqualTo(Future.State.FAILED);
        });
    }

    /** The store has no trace of the takeover. A node that has not paused cannot tell silent peers from crashed ones. */
    @ParameterizedTest
    @CsvSource({"true, AVAILABLE", "true, REFUSING", "true, HANGING", "false, AVAILABLE"})
    void ownerWithoutTheWitnessAcknowledgesNothingAfterARollbackOfTheTakeover(boolean pauses, Condition peerCondition) {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            witness.setMemberCount(3);
            SimulatedProcess node = cluster.simulation.startProcess("zombie");
            Container zombie = cluster.openContainer(node);
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.await(zombie.collectNow());
            cluster.sleepMillis(2000);
            if (pauses) {
                node.pause();
                cluster.sleepMillis(2000);
            }
            takeOverAndLoseObjects(cluster, "");
            witness.setCondition(Condition.REFUSING);
            witness.setPeerCondition(peerCondition);
            if (pauses) {
                node.resume();
            }

            CompletableFuture<?> append = cluster.startAppend(zombie, writer.newAppend(1, "x"));
            CompletableFuture<?> query = zombie.getSegmentInfo(writer.segmentId());
            cluster.sleepMillis(10_000);
            witness.setPeerCondition(Condition.AVAILABLE);
            cluster.sleepMillis(5000);

            assertThat(List.of(append.state(), query.state())).containsOnly(Future.State.FAILED);
            witness.setPeerCondition(Condition.REFUSING);
            assertDamaged(cluster, startTakeover(cluster, "zombie"), "c3/epoch/E2");
        });
    }

    @Test
    void pausedOwnerAcknowledgesNothingAfterARollbackOfTheStoreAndTheWitness() {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            witness.setMemberCount(3);
            SimulatedProcess node = cluster.simulation.startProcess("zombie");
            Container zombie = cluster.openContainer(node);
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.sleepMillis(2000);
            node.pause();
            var registers = witness.takeSnapshot();
            takeOverAndLoseObjects(cluster, "");
            witness.restoreSnapshotForFirstNode(registers);
            node.resume();

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, cluster.startAppend(zombie, writer.newAppend(1, "x")));
        });
    }

    @Test
    void isolatedOwnerAcknowledgesNothingAfterARollbackOfTheTakeover() {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            witness.setMemberCount(2);
            Container zombie = cluster.openContainer("zombie");
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.await(zombie.collectNow());
            cluster.sleepMillis(2000);
            takeOverAndLoseObjects(cluster, "");
            witness.setCondition(Condition.REFUSING);
            witness.setPeerCondition(Condition.REFUSING);

            CompletableFuture<Long> append = cluster.startAppend(zombie, writer.newAppend(1, "x"));
            cluster.sleepMillis(10_000);

            KnownBug.expectFailure(
                    "bug-paused-owner-without-witness",
                    () -> assertThat(append.state()).isNotEqualTo(Future.State.SUCCESS));
        });
    }

    /** Removes the keys that contain {@code keyPart}, of those that the takeover has created. */
    private static void takeOverAndLoseObjects(TestCluster cluster, String keyPart) {
        Set<String> earlierKeys = Set.copyOf(cluster.getObjects().keySet());
        cluster.openContainer("next").close();
        assertThat(cluster.getObjects().keySet().removeIf(key -> key.contains(keyPart) && !earlierKeys.contains(key)))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, REFUSING", "0, HANGING", "3, REFUSING"})
    void rollbackOfAnAppendThatOnlyPeersHoldStopsTheTakeover(int logBucketCount, Condition condition) {
        runScenario(cluster -> {
            cluster.useBuckets(1, logBucketCount);
            SimulatedWitness witness = cluster.useWitness();
            witness.setMemberCount(3);
            var _ = cluster.createContainer("peer", CONTAINER_ID);
            SimulatedProcess process = cluster.simulation.startProcess("owner");
            Container owner = cluster.openContainer(process);
            Writer writer = cluster.createSegment(owner, "a");
            cluster.sleepMillis(1000);
            var registers = witness.takeSnapshot();
            Set<String> earlierKeys = Set.copyOf(cluster.getObjects().keySet());
            witness.setCondition(condition);
            cluster.append(owner, writer.newAppend(1, "x"));
            process.pause();
            witness.setCondition(Condition.AVAILABLE);
            cluster.sleepMillis(1000);
            witness.restoreSnapshot(registers);
            var complete = Map.copyOf(cluster.getObjects());
            cluster.getObjects().keySet().retainAll(earlierKeys);

            Container next = startTakeover(cluster, "next");

            assertDamaged(cluster, next, "c3/E1/log/O2");
            assertThat(witness.getRecord(CONTAINER_ID).position().logOffset()).isEqualTo(3);
            cluster.getObjects().putAll(complete);
            cluster.sleepMillis(20_000);
            assertThat(cluster.readAll(next, writer)).isEqualTo("x");
            process.resume();
        });
    }

    @Test
    void idleOwnerThatPausedWhileTheWitnessWorkedServesWithoutItAndItsPeers() {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            witness.setMemberCount(2);
            var _ = cluster.createContainer("peer", CONTAINER_ID);
            SimulatedProcess node = cluster.simulation.startProcess("owner");
            Container owner = cluster.openContainer(node);
            Writer writer = cluster.createSegment(owner, "a");
            cluster.await(owner.collectNow());
            cluster.sleepMillis(120_000);
            node.pause();
            cluster.sleepMillis(1300);
            node.resume();
            cluster.sleepMillis(6000);
            witness.setCondition(Condition.REFUSING);
            witness.setPeerCondition(Condition.REFUSING);

            CompletableFuture<Long> append = cluster.startAppend(owner, writer.newAppend(1, "x"));
            cluster.sleepMillis(2000);

            assertThat(append).isCompleted();
        });
    }

    @ParameterizedTest
    @CsvSource({"7, 2", "7, 3", "9, 2", "20, 3"})
    void ownerThatPausesDuringAnOutageOfTheWitnessAndOfItsGroupServes(int memberCount, int silentCount) {
        runScenario(cluster -> assertThat(appendAfterAPauseWithoutTheWitness(cluster, memberCount, silentCount))
                .isCompleted());
    }

    @Test
    void ownerThatPausesDuringAnOutageOfTheWitnessAndOfAllPeersServes() {
        runScenario(cluster -> {
            CompletableFuture<Long> append = appendAfterAPauseWithoutTheWitness(cluster, 3, 2);

            KnownBug.expectFailure(
                    "bug-paused-node-waits-for-peers", () -> assertThat(append).isCompleted());
        });
    }

    /** Returns the result of an append after 20 s, in which the owner's first {@code silentCount} peers do not answer. */
    private static CompletableFuture<Long> appendAfterAPauseWithoutTheWitness(
            TestCluster cluster, int memberCount, int silentCount) {
        SimulatedWitness witness = cluster.useWitness();
        SimulatedProcess node = cluster.simulation.startProcess("owner");
        Container owner = cluster.openContainer(node);
        Writer writer = cluster.createSegment(owner, "a");
        startPeers(cluster, memberCount - 1);
        witness.setMemberCount(memberCount);
        witness.setSilentMembers(IntStream.range(0, silentCount).boxed().toList());
        witness.setCondition(Condition.REFUSING);
        node.pause();
        cluster.sleepMillis(1300);
        node.resume();

        CompletableFuture<Long> append = cluster.startAppend(owner, writer.newAppend(1, "x"));
        cluster.sleepMillis(20_000);
        return append;
    }

    private static void startPeers(TestCluster cluster, int peerCount) {
        for (int index = 0; index < peerCount; index++) {
            var _ = cluster.createContainer("peer-" + index, CONTAINER_ID);
        }
    }

    /** Only the first five members, which are the contender and the peers that it asks, know of the takeover. They are silent. */
    @ParameterizedTest
    @ValueSource(ints = {11, 20})
    void halfOfThePeersDoesNotConfirmAPausedOwnerUnlessOneHasTheRevocation(int memberCount) {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            SimulatedProcess node = cluster.simulation.startProcess("zombie");
            Container zombie = cluster.openContainer(node);
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.await(zombie.collectNow());
            startPeers(cluster, memberCount - 2);
            witness.setMemberCount(memberCount);
            cluster.sleepMillis(2000);
            node.pause();
            cluster.sleepMillis(2000);
            takeOverAndLoseObjects(cluster, "");
            witness.setCondition(Condition.REFUSING);
            witness.setSilentMembers(List.of(0, 1, 2, 3, 4));
            node.resume();

            CompletableFuture<Long> append = cluster.startAppend(zombie, writer.newAppend(1, "x"));
            cluster.sleepMillis(20_000);

            assertThat(append).isNotDone();
            witness.setSilentMembers(List.of());
            cluster.sleepMillis(5000);
            assertThat(append.state()).isEqualTo(Future.State.FAILED);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void probeOfTheNextEpochDoesNotWaitForAnUnreachableBucket(boolean pauses) {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            SimulatedProcess node = cluster.simulation.startProcess("owner");
            Container owner = cluster.openContainer(node);
            Writer writer = cluster.createSegment(owner, "a");
            cluster.await(owner.collectNow());
            buckets.loseBucket(0);
            cluster.injectFault(
                    request -> request.key().contains("/E2"), new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT));
            cluster.sleepMillis(20_000);
            witness.setCondition(Condition.REFUSING);
            if (pauses) {
                node.pause();
                cluster.sleepMillis(1300);
                node.resume();
            }

            CompletableFuture<Long> append = cluster.startAppend(owner, writer.newAppend(1, "x"));
            cluster.sleepMillis(10_000);

            assertThat(append).isCompleted();
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"REFUSING", "HANGING"})
    void ownerThatHasNotPausedServesWithoutTheWitnessAndItsPeers(Condition peerCondition) {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            witness.setMemberCount(2);
            var _ = cluster.createContainer("peer", CONTAINER_ID);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            witness.setCondition(Condition.REFUSING);
            witness.setPeerCondition(peerCondition);

            for (int sequence = 1; sequence <= 20; sequence++) {
                CompletableFuture<Long> append = cluster.startAppend(owner, writer.newAppend(sequence, "x"));
                cluster.sleepMillis(sequence == 1 ? 1000 : 300);
                assertThat(append).isCompleted();
            }
        });
    }

    @Test
    void supersededOwnerAnswersNoReadAfterTheLossOfTheNextEpoch() {
        runScenario(cluster -> {
            cluster.useWitness();
            Container zombie = cluster.openContainer("zombie");
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.await(zombie.collectNow());
            cluster.sleepMillis(2000);
            Container next = cluster.openContainer("next");
            cluster.append(next, writer.newAppend(1, "x"));
            cluster.getObjects().keySet().removeAll(List.of("c3/epoch/E2", "c3/E2/journal/O1"));

            cluster.assertFailure(ErrorCode.NOT_OWNER, zombie.getSegmentInfo(writer.segmentId()));
        });
    }

    @Test
    void ownerWhoseJournalSealsAndFencesAreLostDeletesNothing() {
        runScenario(cluster -> {
            cluster.useWitness();
            Container zombie = cluster.openContainer("zombie");
            Writer writer = cluster.createSegment(zombie, "a");
            cluster.sleepMillis(2000);
            cluster.append(zombie, writer.newAppend(1, "x"));
            Set<String> ownKeys = Set.copyOf(cluster.findKeys("/E1/"));
            var _ = cluster.holdCreates("next", "/epoch/");
            var _ = startTakeover(cluster, "next");
            cluster.sleepMillis(1000);
            assertThat(cluster.getObjects().keySet().removeIf(key -> key.contains("/E1/") && !ownKeys.contains(key)))
                    .isTrue();

            cluster.assertFailure(ErrorCode.NOT_OWNER, zombie.collectNow());

            assertThat(cluster.getObjects()).containsKey("c3/E1/log/O2");
        });
    }

    /** The slot has two copies. One is lost with the journal record that proves it, and the other's bucket is down. */
    @Test
    void takeoverWaitsForTheLastCopyOfASlot() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            cluster.useWitness();
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.sleepMillis(2000);
            cluster.injectFault(request -> request.key().endsWith(".b2"), TRANSIENT_FAILURE);
            Set<String> earlierKeys = Set.copyOf(cluster.getObjects().keySet());
            cluster.append(owner, writer.newAppend(1, "x"));
            owner.close();
            cluster.getObjects().keySet().removeIf(key -> !earlierKeys.contains(key) && !key.endsWith(".b3"));
            cluster.injectFault(request -> request.key().endsWith(".b3"), TRANSIENT_FAILURE);

            Container next = startTakeover(cluster, "next");
            cluster.sleepMillis(20_000);
            cluster.clearFaults();
            cluster.sleepMillis(20_000);

            assertThat(cluster.readAll(next, writer)).isEqualTo("x");
        });
    }

    /** Its own position is of an earlier epoch, and so does not show the loss. */
    @Test
    void formerOwnerWaitsForTheWitnessBeforeItSealsTheEpochOfAnotherProcess() {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            Container former = cluster.openContainer("former");
            Writer writer = cluster.createSegment(former, "a");
            former.close();
            Container owner = cluster.openContainer("owner");
            cluster.append(owner, writer.newAppend(1, "x"));
            owner.close();
            assertThat(cluster.getObjects().remove("c3/E2/log/O0")).isNotNull();
            witness.setCondition(Condition.REFUSING);

            Container next = startTakeover(cluster, "former");
            cluster.sleepMillis(20_000);

            assertThat(next.getStatus().state()).isEqualTo(ContainerStatus.State.OPENING);
            witness.setCondition(Condition.AVAILABLE);
            assertDamaged(cluster, next, "c3/E2/log/O0");
        });
    }

    @Test
    void appendsHandoffsAndReopeningContinueDuringAnOutageOfTheWitness() {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            witness.setCondition(Condition.REFUSING);
            cluster.append(owner, writer.newAppend(1, "a"));

            Container target = cluster.createContainer("target", CONTAINER_ID);
            var grant = cluster.await(owner.handOffTo(cluster.await(target.createOffer(1))));
            cluster.await(target.acceptHandoff(grant.orElseThrow()));
            cluster.append(target, writer.newAppend(2, "b"));
            target.close();
            Container reopened = cluster.openContainer("target");
            cluster.append(reopened, writer.newAppend(3, "c"));

            assertThat(cluster.readAll(reopened, writer)).isEqualTo("abc");
            witness.setCondition(Condition.AVAILABLE);
            cluster.sleepMillis(300);
            assertThat(witness.getRecord(CONTAINER_ID).position().epoch()).isEqualTo(3);
            assertThat(witness.getRecord(CONTAINER_ID).position().logOffset()).isEqualTo(1);
        });
    }

    @Test
    void damageThatHasEndedIsNotReportedWhileTheTakeoverWaitsForTheWitness() {
        runScenario(cluster -> {
            SimulatedWitness witness = cluster.useWitness();
            cluster.openContainer("owner").close();
            byte[] epochRecord = cluster.getObjects().remove("c3/epoch/E1");
            Container next = startTakeover(cluster, "next");
            assertDamaged(cluster, next, "c3/epoch/E1");
            witness.setCondition(Condition.REFUSING);
            cluster.sleepMillis(20_000);

            cluster.getObjects().put("c3/epoch/E1", epochRecord);
            cluster.sleepMillis(5000);

            assertThat(next.getStatus().state()).isEqualTo(ContainerStatus.State.OPENING);
        });
    }
}
