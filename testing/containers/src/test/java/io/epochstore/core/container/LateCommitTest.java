package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.repair.Decision;
import io.epochstore.repair.Repair;
import io.epochstore.repair.RepairOptions;
import io.epochstore.runtime.Environment;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Age retention and lookups by time for an append that commits after the time in its log chunk. */
class LateCommitTest {
    private static final RetentionPolicy POLICY = new RetentionPolicy(300_000, 0);

    /** What the commit waits for. */
    enum Delay {
        REQUEST,
        RESPONSE,
        EARLIER_SLOT,
        SECOND_COPY,
        CONFIRMATION
    }

    @ParameterizedTest
    @EnumSource
    void successorDatesAppendFromItsCommit(Delay delay) {
        runDelayedCommit(delay, /* repaired= */ false);
    }

    @ParameterizedTest
    @EnumSource
    void repairDatesAppendFromItsCommit(Delay delay) {
        runDelayedCommit(delay, /* repaired= */ true);
    }

    private static void runDelayedCommit(Delay delay, boolean repaired) {
        runScenario(cluster -> {
            BiFunction<ObjectStore, Environment, BucketDirectory> openDirectory = delay == Delay.SECOND_COPY
                    ? cluster.useBuckets(1, 3)::openDirectory
                    : (objects, _) -> BucketDirectory.ofSingleBucket(objects);
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, POLICY);
            Writer other = cluster.createSegment(first, "van");
            var release = new CompletableFuture<Void>();
            String keyPattern = switch (delay) {
                case REQUEST, RESPONSE, EARLIER_SLOT -> ".*/log/.*";
                case SECOND_COPY -> ".*/log/.*\\.b[23]";
                case CONFIRMATION -> ".*/(journal|fence)/.*";
            };
            cluster.injectFault(
                    request -> request.key().matches(keyPattern),
                    delay == Delay.RESPONSE ? new StoreFault.HoldResponse(release) : new StoreFault.Hold(release));
            if (delay == Delay.EARLIER_SLOT) {
                var _ = cluster.startAppend(first, other.newAppend(1, "other"));
                cluster.sleepMillis(500);
                cluster.clearFaults();
            }
            CompletableFuture<Long> append = cluster.startAppend(first, writer.newAppend(1, "data"));
            cluster.sleepMillis(50_000);

            long uncommittedMillis = releaseCommit(cluster, release, append);
            first.close();
            if (repaired) {
                cluster.clearFaults();
                repairCorruptEpochRecord(cluster, 1, openDirectory);
            }
            assertAgesFrom(uncommittedMillis, cluster, cluster.openContainer("b"), writer);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -25})
    void ownerDatesAppendFromItsCommit(int storeSkewSeconds) {
        for (int delayMillis : new int[] {1500, 20_000}) {
            runScenario(cluster -> {
                cluster.store.setClockSkew(Duration.ofSeconds(storeSkewSeconds));
                Container container = cluster.openContainer("a");
                Writer writer = cluster.createSegment(container, POLICY);
                CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
                CompletableFuture<Long> append = cluster.startAppend(container, writer.newAppend(1, "data"));
                cluster.sleepMillis(delayMillis);

                long uncommittedMillis = releaseCommit(cluster, release, append);
                cluster.store.setClockSkew(Duration.ZERO);
                assertAgesFrom(uncommittedMillis, cluster, container, writer);
            });
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void chunkWithSuspectTimeDoesNotDateEarlierCommit(boolean writtenBySuccessor, boolean repaired) {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            Writer writer = cluster.createSegment(owner, POLICY);
            Writer other = cluster.createSegment(owner, "van");
            CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
            CompletableFuture<Long> append = cluster.startAppend(owner, writer.newAppend(1, "data"));
            cluster.sleepMillis(20_000);
            long uncommittedMillis = releaseCommit(cluster, release, append);

            cluster.store.setClockSkew(Duration.ofHours(-1));
            if (writtenBySuccessor) {
                owner.close();
                owner = cluster.openContainer("b");
            }
            cluster.await(owner.getSegmentInfo(writer.segmentId()));
            cluster.append(owner, other.newAppend(1, "other"));
            owner.close();
            cluster.store.setClockSkew(Duration.ZERO);
            if (repaired) {
                repairCorruptEpochRecord(
                        cluster, writtenBySuccessor ? 2 : 1, (objects, _) -> BucketDirectory.ofSingleBucket(objects));
                // The suspect interval stays open during the repair, so the append ages from the next takeover.
                assertRetainedForMaxAge(uncommittedMillis, cluster, cluster.openContainer("c"), writer);
            } else {
                assertAgesFrom(uncommittedMillis, cluster, cluster.openContainer("c"), writer);
            }
        });
    }

    @Test
    void logBucketsDateAppendAfterSuspension() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            SimulatedProcess machine = cluster.simulation.startProcess("a");
            Container container = cluster.openContainer(machine);
            Writer writer = cluster.createSegment(container, POLICY);
            cluster.sleepMillis(120_000);
            machine.suspend();
            cluster.sleepMillis(200_000);
            machine.resume();

            long appendMillis = cluster.simulation.getTimeMillis();
            cluster.append(container, writer.newAppend(1, "data"));
            machine.setClockSkew(Duration.ZERO);
            assertAgesFrom(appendMillis, cluster, container, writer);
        });
    }

    private static void repairCorruptEpochRecord(
            TestCluster cluster, long epoch, BiFunction<ObjectStore, Environment, BucketDirectory> openDirectory) {
        cluster.getObjects().get(new EpochKey(TestCluster.CONTAINER_ID, epoch).format())[0]++;
        ObjectStore objects = cluster.store.connect("repair", cluster.environment, cluster.allocator);
        BucketDirectory directory = openDirectory.apply(objects, cluster.environment);
        cluster.sleepMillis(1000);
        Consumer<RepairOptions> runRepair = options -> new Repair(
                        objects,
                        directory,
                        TestCluster.CLUSTER,
                        cluster.environment,
                        options,
                        _ -> TestCluster.CONTAINER_ID)
                .repairContainers(List.of(TestCluster.CONTAINER_ID), _ -> {});
        runRepair.accept(RepairOptions.DEFAULT);
        // Retention resumes with the release, which stops once if it finds a new entry for lost+found.
        RepairOptions release =
                RepairOptions.DEFAULT.withDecision(new Decision.Release(/* discardsLostAndFound= */ true));
        try {
            runRepair.accept(release);
        } catch (IllegalStateException newEntry) {
            assertThat(newEntry).hasMessageContaining("repeat the command");
            runRepair.accept(release);
        }
    }

    /** Completes {@code release} and then {@code append}, and returns the last time at which that was uncommitted. */
    private static long releaseCommit(
            TestCluster cluster, CompletableFuture<Void> release, CompletableFuture<Long> append) {
        assertThat(append).isNotDone();
        long timeMillis = cluster.simulation.getTimeMillis();
        release.complete(null);
        cluster.await(append);
        return timeMillis;
    }

    private static void assertRetainedForMaxAge(long timeMillis, TestCluster cluster, Container owner, Writer writer) {
        assertThat(cluster.await(owner.findOffset(writer.segmentId(), timeMillis)))
                .isZero();
        cluster.sleepMillis(timeMillis + POLICY.maxAgeMillis() - cluster.simulation.getTimeMillis());
        assertThat(cluster.getStartOffset(owner, writer)).isZero();
        assertThat(cluster.await(owner.findOffset(writer.segmentId(), timeMillis)))
                .isZero();
    }

    private static void assertAgesFrom(long timeMillis, TestCluster cluster, Container owner, Writer writer) {
        assertRetainedForMaxAge(timeMillis, cluster, owner, writer);
        assertThat(cluster.await(owner.findOffset(writer.segmentId(), timeMillis + 10_000)))
                .isEqualTo(4);
        cluster.sleepMillis(30_000);
        assertThat(cluster.getStartOffset(owner, writer)).isEqualTo(4);
    }
}
