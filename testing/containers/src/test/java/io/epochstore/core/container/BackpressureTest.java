package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.core.write.commit.CommitPolicy;
import io.epochstore.core.write.commit.CommitSettings;
import io.epochstore.objectstore.BucketLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackpressureTest {
    private static final String PAYLOAD = "x".repeat(10_000);
    private static final ContainerConfig SMALL_BUDGET =
            ContainerConfig.DEFAULT.withMemory(MemorySettings.DEFAULT.withAppendBytes(104_000));

    @Test
    void liveLogStaysWithinItsBoundsWhileCheckpointsStall() {
        for (var commit : List.of(
                new CommitSettings(CommitPolicy.ofFixedInterval(Duration.ZERO), 1, 1, 4, 1 << 20, 100),
                new CommitSettings(CommitPolicy.ofFixedInterval(Duration.ZERO), 1, 1, 512, 45_000, 100))) {
            runScenario(ContainerConfig.DEFAULT.withCommit(commit), cluster -> {
                Container container = cluster.openContainer("a");
                Writer writer = cluster.createSegment(container, "truck");
                cluster.await(container.checkpointNow());
                CompletableFuture<Void> release = cluster.holdCreates("a", "/pack/");
                List<CompletableFuture<Long>> results = startAppends(cluster, container, writer, 20);
                cluster.sleepMillis(30_000);

                assertThat(results).filteredOn(CompletableFuture::isDone).hasSize(4);
                assertThat(container.getStatus().backlog().liveLogChunks()).isEqualTo(4);
                release.complete(null);
                cluster.await(results.getLast());
                assertThat(cluster.readAll(container, writer)).isEqualTo(PAYLOAD.repeat(20));
            });
        }
    }

    @Test
    void successorCheckpointsFullInheritedLogInBoundedPrefixes() {
        ContainerConfig config = ContainerConfig.DEFAULT
                .withCommit(new CommitSettings(CommitPolicy.ofFixedInterval(Duration.ZERO), 1, 1, 12, 1 << 20, 100))
                .withCheckpoint(new CheckpointSettings(25_000, 128, Duration.ofSeconds(15), 1 << 20, 4))
                .withMemory(new MemorySettings(1 << 30, 1 << 20, 25_000, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 1 << 24));
        runScenario(config, cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            CompletableFuture<Void> release = cluster.holdCreates("a", "/pack/");
            cluster.await(startAppends(cluster, first, writer, 10).getLast());
            assertThat(first.getStatus().backlog().liveLogChunks()).isEqualTo(12);

            Container second = cluster.openContainer("b");
            cluster.await(second.checkpointNow());
            assertThat(cluster.findKeys("E2/pack/")).hasSize(5);
            cluster.append(second, writer.newAppend(11, PAYLOAD));
            assertThat(cluster.readAll(second, writer)).isEqualTo(PAYLOAD.repeat(11));
            release.complete(null);
        });
    }

    /** Either the budget or the pool limits appends to about 104,000 bytes. */
    @ParameterizedTest
    @CsvSource({"100000000, 104000", "138700, 100000000"})
    void stalledContainerIsRefusedWhileOthersOnItsNodeProceed(long poolBytes, long appendBytes) {
        var memory = new MemorySettings(poolBytes, appendBytes, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 1 << 24);
        runScenario(ContainerConfig.DEFAULT.withMemory(memory), cluster -> {
            Container healthy = cluster.createContainer("a", 0);
            cluster.await(healthy.open(TakeoverHint.NONE));
            Container stalled = cluster.openContainer("a");
            Writer writer = cluster.createSegment(stalled, "truck");
            CompletableFuture<Void> release = cluster.holdCreates("a", "c" + TestCluster.CONTAINER_ID + "/");
            List<CompletableFuture<Long>> results = startAppends(cluster, stalled, writer, 8);
            cluster.assertFailure(ErrorCode.OVERLOADED, results.getLast());

            assertThat(cluster.append(
                            healthy, cluster.createSegment(healthy, "other").newAppend(1, PAYLOAD)))
                    .isZero();

            release.complete(null);
            cluster.sleepMillis(3000);
            cluster.assertFailure(ErrorCode.SEQUENCE_GAP, cluster.startAppend(stalled, writer.newAppend(9, PAYLOAD)));
            assertThat(cluster.append(stalled, writer.newAppend(8, PAYLOAD))).isEqualTo(70_000);
        });
    }

    @Test
    void containersThatCommitButCannotCheckpointLeaveMemoryForOthers() {
        runScenario(
                ContainerConfig.DEFAULT.withMemory(MemorySettings.DEFAULT.withAppendBytes(2_000_000)), 1, cluster -> {
                    var healthyAppend = appendBesideStalledCheckpoints(cluster, /* intervalMillis= */ 1000);
                    assertThat(healthyAppend).isCompletedWithValue(0L);
                });
    }

    @Test
    void containersThatFillTheBudgetBeforeTheyCountAsStalledLeaveMemoryForOthers() {
        runScenario(
                ContainerConfig.DEFAULT.withMemory(MemorySettings.DEFAULT.withAppendBytes(2_000_000)), 1, cluster -> {
                    var healthyAppend = appendBesideStalledCheckpoints(cluster, /* intervalMillis= */ 10);
                    assertThat(healthyAppend).isCompletedWithValue(0L);
                });
    }

    @Test
    void containerReportsAWaitWhileItsFailingCheckpointHoldsTheBudget() {
        runScenario(
                ContainerConfig.DEFAULT.withMemory(MemorySettings.DEFAULT.withAppendBytes(2_000_000)), 1, cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    cluster.injectFault(
                            request -> request.key().matches(".*/(pack|segment)/.*"), TestCluster.TRANSIENT_FAILURE);
                    for (long sequence = 1; sequence <= 19; sequence++) {
                        cluster.append(container, writer.newAppend(sequence, PAYLOAD.repeat(10)));
                    }

                    cluster.sleepMillis(10_000);
                    assertThat(container.getStatus().checkpointOverdue()).isTrue();

                    cluster.clearFaults();
                    cluster.await(container.checkpointNow());
                    assertThat(container.getStatus().checkpointOverdue()).isFalse();
                });
    }

    @Test
    void slowCheckpointRefusesNoAppendWhileTheBudgetHasRoom() {
        runScenario(
                ContainerConfig.DEFAULT.withMemory(MemorySettings.DEFAULT.withAppendBytes(2_000_000)), 1, cluster -> {
                    cluster.await(cluster.createContainer("a", 0).open(TakeoverHint.NONE));
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    CompletableFuture<Void> release = cluster.holdCreates("a", "/pack/");
                    List<CompletableFuture<Long>> results = new ArrayList<>();
                    for (long sequence = 1; sequence <= 80; sequence++) {
                        results.add(cluster.startAppend(container, writer.newAppend(sequence, PAYLOAD)));
                        cluster.sleepMillis(500);
                    }

                    assertThat(container.getStatus().backlog().liveLogBytes()).isGreaterThan(2_000_000 / 4);
                    assertThat(results).noneMatch(CompletableFuture::isCompletedExceptionally);
                    release.complete(null);
                });
    }

    /** The appends exceed the budget twice, and reads get the evicted ones from the log. */
    @Test
    void containerWhoseJournalBucketIsUnreachableEvictsItsLog() {
        runScenario(
                ContainerConfig.DEFAULT.withMemory(MemorySettings.DEFAULT.withAppendBytes(2_000_000)), 1, cluster -> {
                    SimulatedBuckets buckets = cluster.useBuckets(1, 3);
                    cluster.await(cluster.createContainer("a", 0).open(TakeoverHint.NONE));
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    cluster.await(container.checkpointNow());
                    buckets.loseBucket(0);
                    cluster.injectFault(
                            request -> BucketLayout.of(1).locate(request.key()) == 0, TestCluster.TRANSIENT_FAILURE);
                    cluster.sleepMillis(60_000);
                    for (long sequence = 1; sequence <= 40; sequence++) {
                        cluster.append(container, writer.newAppend(sequence, PAYLOAD.repeat(10)));
                        cluster.sleepMillis(1000);
                    }
                    assertThat(container.getStatus().backlog().liveLogBytes()).isGreaterThan(4_000_000);

                    buckets.restoreBucket();
                    cluster.clearFaults();
                    cluster.await(container.checkpointNow());
                    assertThat(cluster.readAll(container, writer)).isEqualTo(PAYLOAD.repeat(400));
                });
    }

    @Test
    void evictedCheckpointIsRepeatedUnderNewKeysAndItsLatePackIsCollected() {
        runScenario(
                ContainerConfig.DEFAULT.withMemory(MemorySettings.DEFAULT.withAppendBytes(1_000_000)), 3, cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    CompletableFuture<Void> release = cluster.holdCreates("a", "/pack/O0");
                    for (long sequence = 1; sequence <= 9; sequence++) {
                        cluster.append(container, writer.newAppend(sequence, PAYLOAD.repeat(10)));
                    }
                    cluster.await(container.checkpointNow());
                    release.complete(null);
                    cluster.sleepMillis(1000);
                    cluster.await(container.collectNow());
                    cluster.await(container.auditNow(0));

                    assertThat(cluster.findKeys("/pack/O0")).isEmpty();
                    assertThat(cluster.readAll(container, writer)).isEqualTo(PAYLOAD.repeat(90));
                });
    }

    @Test
    void failingCompactionUploadsLeaveMemoryForOtherContainers() {
        var memory = new MemorySettings(
                1 << 30,
                /* appendBytes= */ 150_000,
                1 << 24,
                1 << 24,
                /* compactionBytes= */ 100_000,
                1 << 20,
                1 << 20,
                1 << 24);
        var onlyPacks = new CheckpointSettings(128_000_000, 128, Duration.ofSeconds(15), Integer.MAX_VALUE, 8);
        runScenario(ContainerConfig.DEFAULT.withMemory(memory).withCheckpoint(onlyPacks), 3, cluster -> {
            List<CompletableFuture<Void>> compactions = new ArrayList<>();
            for (int containerId = 0; containerId < 2; containerId++) {
                Container container = cluster.createContainer("a", containerId);
                cluster.await(container.open(TakeoverHint.NONE));
                cluster.append(
                        container, cluster.createSegment(container, "truck").newAppend(1, PAYLOAD.repeat(9)));
                cluster.await(container.checkpointNow());
                cluster.injectFault(
                        request -> request.key().startsWith("c0/E1/segment/"), TestCluster.TRANSIENT_FAILURE);
                compactions.add(container.compactNow());
                cluster.sleepMillis(10_000);
            }
            assertThat(compactions.getFirst()).isNotDone();
            assertThat(compactions.getLast()).isCompleted();
            cluster.clearFaults();
            cluster.await(compactions.getFirst());
        });
    }

    /** Sends more than the budget to three containers whose packs are held, and then one append to a fourth. */
    private static CompletableFuture<Long> appendBesideStalledCheckpoints(TestCluster cluster, long intervalMillis) {
        List<Container> containers = IntStream.range(0, 4)
                .mapToObj(containerId -> cluster.createContainer("a", containerId))
                .toList();
        containers.forEach(container -> cluster.await(container.open(TakeoverHint.NONE)));
        List<Writer> writers = containers.stream()
                .map(container -> cluster.createSegment(container, "truck"))
                .toList();
        cluster.injectFault(
                request -> request.key().matches("c[012]/E1/(pack|segment)/.*"), TestCluster.TRANSIENT_FAILURE);
        for (long sequence = 1; sequence <= 100; sequence++) {
            for (int index = 0; index < 3; index++) {
                var _ = cluster.startAppend(
                        containers.get(index), writers.get(index).newAppend(sequence, PAYLOAD));
            }
            cluster.sleepMillis(intervalMillis);
        }
        cluster.sleepMillis(30_000);
        var append = cluster.startAppend(containers.getLast(), writers.getLast().newAppend(1, PAYLOAD.repeat(10)));
        cluster.sleepMillis(5000);
        return append;
    }

    @Test
    void onlyContainerOfNodeIsRefusedOnlyAboveOverdraft() {
        runScenario(SMALL_BUDGET, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.await(container.checkpointNow());
            List<CompletableFuture<Long>> results = startAppends(cluster, container, writer, 13);
            cluster.assertFailure(ErrorCode.OVERLOADED, results.get(12));
            assertThat(cluster.await(results.get(11))).isEqualTo(110_000);
        });
    }

    @Test
    void waitingTinyAppendsAreLimitedByTheirHeapSize() {
        runScenario(SMALL_BUDGET, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.await(container.checkpointNow());
            CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
            List<CompletableFuture<Long>> results = LongStream.rangeClosed(1, 22)
                    .mapToObj(sequence -> cluster.startAppend(container, writer.newAppend(sequence, "x")))
                    .toList();
            cluster.assertFailure(ErrorCode.OVERLOADED, results.get(21));
            release.complete(null);
            assertThat(cluster.await(results.get(20))).isEqualTo(20);
        });
    }

    @Test
    void memoryPressureCheckpointsIdleContainer() {
        runScenario(SMALL_BUDGET, cluster -> {
            Container idle = cluster.openContainer("a");
            cluster.await(startAppends(cluster, idle, cluster.createSegment(idle, "truck"), 7)
                    .getLast());
            Container active = cluster.createContainer("a", 0);
            cluster.await(active.open(TakeoverHint.NONE));
            Writer writer = cluster.createSegment(active, "other");
            assertThat(idle.getStatus().backlog().liveLogBytes()).isGreaterThan(70_000);

            cluster.append(active, writer.newAppend(1, PAYLOAD));
            cluster.sleepMillis(3000);
            assertThat(idle.getStatus().backlog().liveLogBytes()).isZero();
        });
    }

    @Test
    void uploadFreesPayloadsBeforePublication() {
        runScenario(SMALL_BUDGET, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            CompletableFuture<Void> release = cluster.holdCreates("a", "/table/");
            for (int sequence = 1; sequence <= 30; sequence++) {
                cluster.append(container, writer.newAppend(sequence, PAYLOAD));
                cluster.sleepMillis(1000);
            }

            assertThat(container.getStatus().backlog().liveLogBytes()).isGreaterThan(300_000);
            assertThat(cluster.readAll(container, writer)).isEqualTo(PAYLOAD.repeat(30));
            release.complete(null);
        });
    }

    @ParameterizedTest
    @CsvSource({"true, 2, 0", "false, 0, 1"})
    void fastCheckpointSplitsOnlyPacksIntoParallelChunks(
            boolean forcesPacks, int expectedPackCount, int expectedSegmentChunkCount) {
        var onlyPacks = new CheckpointSettings(128_000_000, 128, Duration.ofSeconds(15), Integer.MAX_VALUE, 8);
        ContainerConfig config =
                forcesPacks ? ContainerConfig.DEFAULT.withCheckpoint(onlyPacks) : ContainerConfig.DEFAULT;
        runScenario(config, 1, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            var expected = new StringBuilder();
            for (int sequence = 1; sequence <= 3; sequence++) {
                String payload = Integer.toString(sequence).repeat(3_000_000);
                cluster.append(container, writer.newAppend(sequence, payload));
                expected.append(payload);
            }
            cluster.await(container.checkpointNow());

            assertThat(cluster.findKeys("/pack/")).hasSize(expectedPackCount);
            assertThat(cluster.findKeys("/segment/")).hasSize(expectedSegmentChunkCount);
            assertThat(cluster.readAll(container, writer).contentEquals(expected))
                    .isTrue();
        });
    }

    @Test
    void laterCheckpointIsNotPublishedBeforeEarlierOne() {
        runScenario(
                ContainerConfig.DEFAULT.withCheckpoint(
                        new CheckpointSettings(1 << 20, 1, Duration.ofSeconds(15), 1 << 20, 4)),
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    CompletableFuture<Void> release = cluster.holdCreates("a", "/pack/O0");
                    cluster.append(container, writer.newAppend(1, "one"));
                    cluster.append(container, writer.newAppend(2, "two"));
                    cluster.sleepMillis(5000);

                    assertThat(cluster.findKeys("/pack/"))
                            .singleElement()
                            .asString()
                            .endsWith("/O1");
                    assertThat(container.getStatus().backlog().liveLogChunks()).isEqualTo(2);
                    assertThat(cluster.readAll(cluster.openContainer("b"), writer))
                            .isEqualTo("onetwo");
                    release.complete(null);
                });
    }

    @Test
    void hotSegmentBypassesPackAndTablesAreMerged() {
        runScenario(
                ContainerConfig.DEFAULT.withCheckpoint(
                        new CheckpointSettings(1 << 20, 128, Duration.ofSeconds(15), PAYLOAD.length(), 4)),
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    for (int sequence = 1; sequence <= 40; sequence++) {
                        cluster.append(container, writer.newAppend(sequence, PAYLOAD));
                        cluster.await(container.checkpointNow());
                        assertThat(cluster.findKeys("/pack/")).isEmpty();
                    }
                    assertThat(container.getStatus().backlog().tableChunks()).isLessThan(12);
                    assertThat(cluster.readAll(container, writer)).isEqualTo(PAYLOAD.repeat(40));
                });
    }

    private static List<CompletableFuture<Long>> startAppends(
            TestCluster cluster, Container container, Writer writer, int count) {
        return LongStream.rangeClosed(1, count)
                .mapToObj(sequence -> cluster.startAppend(container, writer.newAppend(sequence, PAYLOAD)))
                .toList();
    }
}
