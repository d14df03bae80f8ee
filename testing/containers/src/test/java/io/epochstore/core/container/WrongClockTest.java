package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.ClockRecords;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Age retention and lookups by time while a clock is wrong, or after a machine was suspended. */
class WrongClockTest {

    @Test
    void takeoverWhileTheStoreClockIsBehindCausesNoEarlyExpiry() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.await(first.setRetention(writer.segmentId(), new RetentionPolicy(300_000, 0)));
            cluster.store.setClockSkew(Duration.ofDays(-1));
            Container second = cluster.openContainer("b");
            cluster.sleepMillis(600_000);
            cluster.append(second, writer.newAppend(1, "data"));

            cluster.store.setClockSkew(Duration.ZERO);
            cluster.sleepMillis(120_000);

            assertThat(cluster.readAll(second, writer)).isEqualTo("data");
        });
    }

    /** A pause of two days stands for the jump: all timers expire, and the estimate of the store's clock follows the node's. */
    @Test
    void jumpOfBothClocksOfANodeExpiresNothing() {
        runScenario(cluster -> {
            SimulatedProcess node = cluster.simulation.startProcess("a");
            Container container = cluster.openContainer(node);
            Writer writer = cluster.createSegment(container, "truck");
            cluster.await(container.setRetention(
                    writer.segmentId(), new RetentionPolicy(Duration.ofDays(1).toMillis(), 0)));
            cluster.append(container, writer.newAppend(1, "data"));
            cluster.await(container.compactNow());
            cluster.sleepMillis(60_000);

            node.pause();
            cluster.sleepMillis(Duration.ofDays(2).toMillis());
            var isCorrected = new AtomicBoolean();
            cluster.store.addObserver(request -> {
                if (request.keys().stream().anyMatch(key -> key.startsWith(RetentionPauseRecords.KEY_PREFIX))) {
                    isCorrected.set(true);
                    cluster.store.setClockSkew(Duration.ofDays(-2));
                }
            });
            node.resume();
            cluster.sleepMillis(60_000);

            assertThat(isCorrected).isTrue();
            assertThat(cluster.await(container.getSegmentInfo(writer.segmentId()))
                            .startOffset())
                    .isZero();
        });
    }

    @Test
    void suspectIntervalsOfDeletedBytesAreRemoved() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    Writer later = cluster.createSegment(container, "later");
                    for (int sequence = 1; sequence <= 5; sequence++) {
                        appendInSuspectInterval(cluster, container, writer.newAppend(sequence, "data"));
                    }
                    cluster.append(container, writer.newAppend(6, "data"));
                    int earlierCount = listSuspectEnds(cluster).size();
                    appendInSuspectInterval(cluster, container, later.newAppend(1, "data"));
                    List<Long> endsMillis = listSuspectEnds(cluster);

                    cluster.await(container.collectNow());
                    assertThat(listSuspectEnds(cluster)).isNotEmpty().isEqualTo(endsMillis);

                    cluster.await(container.deleteSegment(writer.segmentId()));
                    cluster.await(container.collectNow());
                    assertThat(listSuspectEnds(cluster))
                            .isNotEmpty()
                            .isEqualTo(endsMillis.subList(earlierCount, endsMillis.size()));

                    cluster.await(container.deleteSegment(later.segmentId()));
                    cluster.await(container.collectNow());
                    assertThat(listSuspectEnds(cluster)).isEmpty();
                });
    }

    @Test
    void manySuspectIntervalsAreRemovedInTheBackground() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    for (int sequence = 1; sequence <= 260; sequence++) {
                        cluster.injectFault(
                                request -> request.key().contains("/log/"),
                                new StoreFault.Delay(Duration.ofSeconds(3)));
                        cluster.append(container, writer.newAppend(sequence, "data"));
                        cluster.clearFaults();
                        cluster.await(container.checkpointNow());
                        cluster.sleepMillis(2000);
                    }
                    assertThat(listSuspectEnds(cluster)).hasSizeGreaterThan(256);

                    cluster.await(container.deleteSegment(writer.segmentId()));
                    cluster.sleepMillis(Duration.ofHours(1).toMillis());

                    assertThat(listSuspectEnds(cluster)).isEmpty();
                });
    }

    private static void appendInSuspectInterval(TestCluster cluster, Container container, Append append) {
        cluster.store.setClockSkew(Duration.ofDays(-1));
        cluster.sleepMillis(60_000);
        cluster.append(container, append);
        cluster.store.setClockSkew(Duration.ZERO);
        cluster.sleepMillis(300_000);
        cluster.await(container.checkpointNow());
    }

    private static List<Long> listSuspectEnds(TestCluster cluster) {
        return cluster.createInspector()
                .runQuery(version -> version.metadata().scanSuspectEnds(0).toList());
    }

    @Test
    void clockDisagreementPausesAgeRetention() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, new RetentionPolicy(300_000, 0));
            cluster.append(container, writer.newAppend(1, "data"));

            cluster.store.setClockSkew(Duration.ofDays(1));
            cluster.sleepMillis(120_000);
            assertThat(cluster.getStartOffset(container, writer)).isZero();
            assertThat(container.getStatus().backlog().gc().retentionPaused()).isTrue();

            cluster.store.setClockSkew(Duration.ZERO);
            assertThat(cluster.getStartOffset(container, writer)).isZero();
            cluster.sleepMillis(200_000);
            assertThat(cluster.getStartOffset(container, writer)).isEqualTo(4);
            assertThat(container.getStatus().backlog().gc().retentionPaused()).isFalse();
        });
    }

    @Test
    void appendCommittedWhileTheStoreClockIsBehindDoesNotExpireEarly() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, new RetentionPolicy(300_000, 0));
            cluster.sleepMillis(600_000);
            cluster.store.setClockSkew(Duration.ofDays(-1));
            assertThat(cluster.getStartOffset(container, writer)).isZero();
            cluster.append(container, writer.newAppend(1, "data"));

            cluster.store.setClockSkew(Duration.ZERO);
            cluster.sleepMillis(120_000);

            assertThat(cluster.getStartOffset(container, writer)).isZero();
        });
    }

    @Test
    void epochStartedWithToleratedSkewExpiresNothingEarly() {
        runScenario(cluster -> {
            cluster.store.setClockSkew(Duration.ofSeconds(-25));
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, new RetentionPolicy(300_000, 0));
            cluster.append(container, writer.newAppend(1, "data"));

            cluster.store.setClockSkew(Duration.ZERO);
            cluster.sleepMillis(295_000);

            assertThat(cluster.getStartOffset(container, writer)).isZero();
        });
    }

    @Test
    void epochStartedWhileTheStoreClockIsBehindAgesItsAppendsFromTheCorrection() {
        for (boolean takesOver : List.of(false, true)) {
            runScenario(cluster -> {
                Writer writer = cluster.createSegment(cluster.openContainer("a"), new RetentionPolicy(300_000, 0));
                cluster.sleepMillis(600_000);
                cluster.store.setClockSkew(Duration.ofDays(-1));
                Container container = cluster.openContainer("b");
                long appendMillis = cluster.simulation.getTimeMillis();
                cluster.append(container, writer.newAppend(1, "data"));

                cluster.store.setClockSkew(Duration.ZERO);
                Container owner = takesOver ? cluster.openContainer("c") : container;
                assertAgesFrom(appendMillis, cluster, owner, writer);
            });
        }
    }

    @Test
    void intervalThatAnOwnerOpenedWithoutCommittingCoversTheCommitsOfItsSuccessor() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, new RetentionPolicy(300_000, 0));
            cluster.sleepMillis(600_000);
            cluster.setNodeClockSkew(Duration.ofDays(1));
            cluster.injectFault(request -> request.key().contains("/log/"), TestCluster.TRANSIENT_FAILURE);
            var _ = cluster.startAppend(first, writer.newAppend(1, "data"));
            cluster.sleepMillis(2000);
            first.close();
            cluster.sleepMillis(2000);
            cluster.clearFaults();
            cluster.setNodeClockSkew(Duration.ZERO);
            cluster.store.setClockSkew(Duration.ofDays(-1));

            Container second = cluster.openContainer("b");
            long appendMillis = cluster.simulation.getTimeMillis();
            cluster.append(second, writer.newAppend(1, "data"));
            cluster.store.setClockSkew(Duration.ZERO);

            assertAgesFrom(appendMillis, cluster, second, writer);
        });
    }

    /** To a node that was suspended for a day, both wall clocks jump by a day, each when it is next synchronized. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendCommittedDirectlyAfterSuspensionDoesNotExpireEarly(boolean nodeClockJumpsFirst) {
        runScenario(cluster -> {
            Duration suspension = Duration.ofDays(1);
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, new RetentionPolicy(300_000, 0));
            CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
            cluster.setNodeClockSkew(nodeClockJumpsFirst ? suspension : Duration.ZERO);
            CompletableFuture<Long> append = cluster.startAppend(container, writer.newAppend(1, "data"));
            cluster.sleepMillis(500);
            cluster.store.setClockSkew(nodeClockJumpsFirst ? Duration.ZERO : suspension);
            release.complete(null);
            cluster.await(append);
            cluster.setNodeClockSkew(suspension);
            cluster.store.setClockSkew(suspension);

            cluster.sleepMillis(295_000);
            assertThat(cluster.getStartOffset(container, writer)).isZero();
            cluster.sleepMillis(35_000);
            assertThat(cluster.getStartOffset(container, writer)).isEqualTo(4);
        });
    }

    /** The last step of an append that its epoch completes before a takeover. */
    enum LastStep {
        STORED,
        ACKNOWLEDGED,
        CHECKPOINTED
    }

    @ParameterizedTest
    @EnumSource
    void appendAfterBothClocksStoodStillAgesFromItsCommit(LastStep lastStep) {
        runScenario(cluster -> {
            SimulatedProcess machine = cluster.simulation.startProcess("a");
            Container first = cluster.openContainer(machine);
            Writer writer = cluster.createSegment(first, new RetentionPolicy(300_000, 0));
            suspendIdleMachine(cluster, machine);

            var response = new CompletableFuture<Void>();
            cluster.injectFault(request -> request.clientName().equals("a"), new StoreFault.HoldResponse(response));
            long appendMillis = cluster.simulation.getTimeMillis();
            CompletableFuture<Long> append = cluster.startAppend(first, writer.newAppend(1, "data"));
            cluster.sleepMillis(500);
            if (lastStep != LastStep.STORED) {
                response.complete(null);
                cluster.await(append);
                assertThat(cluster.await(first.findOffset(writer.segmentId(), appendMillis)))
                        .isZero();
            }
            if (lastStep == LastStep.CHECKPOINTED) {
                cluster.await(first.checkpointNow());
            }
            first.close();
            response.complete(null);

            Container second = cluster.openContainer("b");
            assertThat(cluster.await(second.findOffset(writer.segmentId(), appendMillis)))
                    .isZero();
            assertThat(cluster.readAll(second, writer)).isEqualTo("data");
            assertThat(cluster.append(second, writer.newAppend(1, "data"))).isZero();
            assertAgesFrom(appendMillis, cluster, second, writer);
        });
    }

    @Test
    void appendAfterSuspensionDoesNotExpireEarlyIfTheStoreClockIsBehind() {
        runScenario(cluster -> {
            SimulatedProcess machine = cluster.simulation.startProcess("a");
            Container first = cluster.openContainer(machine);
            Writer writer = cluster.createSegment(first, new RetentionPolicy(300_000, 0));
            suspendIdleMachine(cluster, machine);
            machine.setClockSkew(Duration.ZERO);
            cluster.store.setClockSkew(Duration.ofDays(-2));

            long appendMillis = cluster.simulation.getTimeMillis();
            cluster.append(first, writer.newAppend(1, "data"));
            first.close();
            cluster.store.setClockSkew(Duration.ZERO);

            assertAgesFrom(appendMillis, cluster, cluster.openContainer("b"), writer);
        });
    }

    @Test
    void storeClockThatWasFarAheadDelaysExpiryOnlyUntilItsCorrection() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, new RetentionPolicy(300_000, 0));
            cluster.store.setClockSkew(Duration.ofDays(365));
            cluster.append(container, writer.newAppend(1, "data"));
            cluster.store.setClockSkew(Duration.ZERO);

            cluster.sleepMillis(295_000);
            assertThat(cluster.getStartOffset(container, writer)).isZero();
            cluster.sleepMillis(120_000);
            assertThat(cluster.getStartOffset(container, writer)).isEqualTo(4);
        });
    }

    @Test
    void lateTakeoverKeepsTheTimesOfInheritedChunksWhoseCommitIsProven() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "data"));
            cluster.append(first, writer.newAppend(2, "last"));
            first.close();
            long closeMillis = cluster.simulation.getTimeMillis();
            cluster.sleepMillis(600_000);

            Container second = cluster.openContainer("b");
            cluster.await(second.checkpointNow());
            assertThat(cluster.await(second.findOffset(writer.segmentId(), closeMillis + 3000)))
                    .isEqualTo(4);
        });
    }

    @Test
    void stepThatAllClocksShareExpiresNothingOnRunningNode() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = appendBeforeSharedStep(cluster, first);
            cluster.sleepMillis(60_000);
            Container second = cluster.openContainer("a");
            cluster.sleepMillis(225_000);
            assertThat(cluster.getStartOffset(second, writer)).isZero();
            cluster.sleepMillis(30_000);
            assertThat(cluster.getStartOffset(second, writer)).isEqualTo(4);
        });
    }

    @Test
    void stepThatAllClocksShareExpiresNothingOnNodeThatHadNoContainer() {
        runScenario(cluster -> {
            cluster.createContainer("b", TestCluster.CONTAINER_ID).close();
            cluster.getRuntime("b").recordWallClock();
            Writer writer = appendBeforeSharedStep(cluster, cluster.openContainer("a"));
            cluster.getRuntime("b").recordWallClock();
            cluster.sleepMillis(60_000);

            Container second = cluster.openContainer("b");
            cluster.sleepMillis(225_000);
            assertThat(cluster.getStartOffset(second, writer)).isZero();
            cluster.sleepMillis(30_000);
            assertThat(cluster.getStartOffset(second, writer)).isEqualTo(4);
        });
    }

    @Test
    void stepThatAllClocksShareExpiresNothingOnNewNode() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            var records = new ClockRecords(cluster.store.getBackingStore(), TestCluster.CLUSTER.clusterId());
            cluster.getRuntime("a").recordWallClock();
            records.writeRecord(cluster.getRuntime("a").getClockPeriods());
            Writer writer = appendBeforeSharedStep(cluster, first);
            first.close();
            cluster.createContainer("b", TestCluster.CONTAINER_ID).close();
            cluster.getRuntime("b").requireClockPeriods();
            Container second = cluster.openContainer("b");
            cluster.sleepMillis(60_000);
            assertThat(cluster.getStartOffset(second, writer))
                    .as("before the history is loaded")
                    .isZero();

            cluster.getRuntime("b").mergeClockPeriods(records.readLatest(Rereader.NONE));
            cluster.sleepMillis(295_000);
            assertThat(cluster.getStartOffset(second, writer)).isZero();
            cluster.sleepMillis(35_000);
            assertThat(cluster.getStartOffset(second, writer)).isEqualTo(4);
        });
    }

    @Test
    void oneBucketWithCorrectClockPreventsEarlyExpiry() {
        runScenario(cluster -> {
            cluster.useBuckets(3, 0).setClockSkew(1, Duration.ZERO);
            Writer writer = appendBeforeSharedStep(cluster, cluster.openContainer("a"));
            Container second = cluster.openContainer("b");
            cluster.sleepMillis(60_000);
            assertThat(cluster.getStartOffset(second, writer)).isZero();
            assertThat(second.getStatus().backlog().gc().retentionPaused()).isTrue();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {-3600, 50, 3600})
    void clockOfStoppedBucketDelaysNoExpiry(int skewSeconds) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            buckets.setClockSkew(3, Duration.ofSeconds(skewSeconds));
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, new RetentionPolicy(300_000, 0));
            cluster.sleepMillis(10_000);
            assertThat(container.getStatus().backlog().gc().retentionPaused()).isTrue();

            buckets.loseBucket(3);
            cluster.injectFault(request -> request.key().endsWith(".b3"), TestCluster.TRANSIENT_FAILURE);
            cluster.sleepMillis(60_000);
            assertThat(container.getStatus().backlog().gc().retentionPaused()).isFalse();
            long appendMillis = cluster.simulation.getTimeMillis();
            cluster.append(container, writer.newAppend(1, "data"));
            assertThat(cluster.await(container.findOffset(writer.segmentId(), appendMillis + 10_000)))
                    .isEqualTo(4);
            assertAgesFrom(appendMillis, cluster, container, writer);
        });
    }

    /** Appends 4 bytes with 5 minutes of retention, and 10 s later sets the nodes' and the store's clocks a day ahead. */
    private static Writer appendBeforeSharedStep(TestCluster cluster, Container container) {
        Writer writer = cluster.createSegment(container, new RetentionPolicy(300_000, 0));
        cluster.append(container, writer.newAppend(1, "data"));
        cluster.await(container.checkpointNow());
        cluster.sleepMillis(10_000);
        cluster.setNodeClockSkew(Duration.ofDays(1));
        cluster.store.setClockSkew(Duration.ofDays(1));
        return writer;
    }

    /** Suspends {@code machine} for a day, after its background work has ended, so that no response corrects its estimate. */
    private static void suspendIdleMachine(TestCluster cluster, SimulatedProcess machine) {
        cluster.sleepMillis(120_000);
        machine.suspend();
        cluster.sleepMillis(Duration.ofDays(1).toMillis());
        machine.resume();
    }

    /** Asserts that lookups and 5 minutes of retention date a recent 4-byte append at most 30 s after {@code appendMillis}. */
    private static void assertAgesFrom(long appendMillis, TestCluster cluster, Container owner, Writer writer) {
        cluster.sleepMillis(295_000);
        assertThat(cluster.getStartOffset(owner, writer)).isZero();
        assertThat(cluster.await(owner.findOffset(writer.segmentId(), appendMillis)))
                .isZero();
        assertThat(cluster.await(owner.findOffset(writer.segmentId(), appendMillis + 30_000)))
                .isEqualTo(4);
        cluster.sleepMillis(35_000);
        assertThat(cluster.getStartOffset(owner, writer)).isEqualTo(4);
    }
}
