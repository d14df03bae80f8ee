package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.Termination;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.core.write.commit.CommitSettings;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.StoreFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LifecycleTest {
    @Test
    void fencedOwnerAcknowledgesNothing() {
        runScenario(cluster -> {
            Container zombie = cluster.openContainer("a");
            Writer writer = cluster.createSegment(zombie, "truck");
            // Once background work is idle, the append is the first write that meets a seal.
            cluster.sleepMillis(5000);
            Container successor = cluster.openContainer("b");

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, cluster.startAppend(zombie, writer.newAppend(1, "stale")));
            assertThat(cluster.await(zombie.getTermination()).reason()).isEqualTo(Termination.Reason.FENCED);
            assertThat(cluster.readAll(successor, writer)).isEmpty();
        });
    }

    @Test
    void fencedOwnerGivesNoAnswerFromItsState() {
        List<BiFunction<Container, Long, CompletableFuture<?>>> requests = List.of(
                (container, segmentId) -> container.getSegmentInfo(segmentId),
                (container, _) -> container.getSegmentInfo("absent"),
                (container, _) -> container.listSegments("", "", 1),
                (container, segmentId) -> container.findOffset(segmentId, 0),
                (container, segmentId) -> container.openRead(segmentId, 0, 10),
                (container, segmentId) -> container.truncateSegment(segmentId, 10),
                (container, segmentId) ->
                        container.setRetention(segmentId, RetentionPolicy.KEEP_ALL, OptionalLong.of(0)),
                (container, _) -> container.createSegment("truck", RetentionPolicy.KEEP_ALL, 0));
        requests.forEach(request -> runScenario(cluster -> {
            Container zombie = cluster.openContainer("a");
            Writer writer = cluster.createSegment(zombie, "truck");
            cluster.append(zombie, writer.newAppend(1, "one"));
            cluster.openContainer("b");
            cluster.assertFailure(ErrorCode.NOT_OWNER, request.apply(zombie, writer.segmentId()));
        }));
    }

    @Test
    void plannedHandoffFinishesWrittenAppendsAndStallsForFewRoundTrips() {
        runScenario(cluster -> {
            Duration roundTrip = Duration.ofMillis(40);
            cluster.store.setLatencyModel(_ -> roundTrip);
            Container source = cluster.openContainer("a");
            Writer writer = cluster.createSegment(source, "truck");
            cluster.await(source.checkpointNow());
            cluster.append(source, writer.newAppend(1, "one"));
            Container target = cluster.createContainer("b", TestCluster.CONTAINER_ID);
            cluster.await(target.prefetch(source.getStatus().hint()));

            var written = cluster.startAppend(source, writer.newAppend(2, "two"));
            cluster.sleepMillis(1);
            Duration start = cluster.simulation.getElapsedTime();
            var handoff = source.handOff();
            cluster.assertFailure(ErrorCode.NOT_OWNER, cluster.startAppend(source, writer.newAppend(3, "three")));
            var redirected = cluster.startAppend(target, writer.newAppend(3, "three"));
            ContainerStatus status = cluster.await(target.open(cluster.await(handoff)));

            assertThat(cluster.await(written)).isEqualTo(3);
            assertThat(cluster.await(redirected)).isEqualTo(6);
            // Drain, seal, read the seals, claim, commit. Each of the two log slots is also confirmed.
            assertThat(cluster.simulation.getElapsedTime().minus(start).dividedBy(roundTrip))
                    .isLessThanOrEqualTo(7);
            assertThat(status.epoch()).isEqualTo(2);
            assertThat(status.takeover().listRequestCount()).isZero();
            assertThat(cluster.await(source.getTermination()).reason()).isEqualTo(Termination.Reason.HANDED_OFF);
        });
    }

    @Test
    void inheritedLogIsCheckpointedAfterFirstCommitOrTimeout() {
        List.of(true, false)
                .forEach(commits -> runScenario(cluster -> {
                    cluster.store.setLatencyModel(_ -> Duration.ofMillis(1));
                    Container source = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(source, "truck");
                    cluster.append(source, writer.newAppend(1, "one"));
                    Container target = cluster.openContainer("b");
                    cluster.sleepMillis(200);
                    assertThat(cluster.findKeys("/pack/")).isEmpty();

                    if (commits) {
                        cluster.append(target, writer.newAppend(2, "two"));
                    }
                    cluster.sleepMillis(commits ? 50 : 400);
                    assertThat(cluster.findKeys("/pack/")).isNotEmpty();
                }));
    }

    @Test
    void fullJournalStartsNewEpochWithoutFailingAppends() {
        ContainerConfig config = ContainerConfig.DEFAULT
                .withJournalRecordsPerEpoch(16)
                .withCheckpoint(new CheckpointSettings(1 << 20, 2, Duration.ofSeconds(1), 4, 2));
        runScenario(config, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            List<CompletableFuture<Long>> results = new ArrayList<>();
            for (int sequence = 1; sequence <= 300; sequence++) {
                results.add(cluster.startAppend(container, writer.newAppend(sequence, "x")));
                cluster.sleepMillis(50);
            }
            assertThat(results.stream().map(cluster::await).toList())
                    .isEqualTo(LongStream.range(0, 300).boxed().toList());
            assertThat(container.getStatus().epoch()).isGreaterThan(2);
        });
    }

    @Test
    void takeoverWithoutHintProbesDistantJournalSlotsSparsely() {
        runScenario(cluster -> {
            cluster.openContainer("a").close();
            List<String> keys = new ArrayList<>();
            cluster.store.addObserver(request -> keys.add(request.key()));

            cluster.openContainer("b");

            assertThat(keys).filteredOn(key -> key.contains("/E1/journal/")).hasSizeBetween(1, 110);
        });
    }

    @Test
    void pendingClaimHoldsNoTakeoverAdmission() {
        runScenario(cluster -> {
            CompletableFuture<Void> release = cluster.holdCreates("a", "/epoch/");
            CompletableFuture<?> opened =
                    cluster.createContainer("a", TestCluster.CONTAINER_ID).open(TakeoverHint.NONE);
            cluster.sleepMillis(1000);

            assertThat(cluster.getRuntime("a").getTakeoverUsage().usedBytes()).isZero();
            release.complete(null);
            cluster.await(opened);
        });
    }

    @Test
    void queriesAndRangeReadsContinueAcrossRenewals() {
        ContainerConfig config = ContainerConfig.DEFAULT
                .withJournalRecordsPerEpoch(16)
                .withCheckpoint(new CheckpointSettings(1 << 20, 2, Duration.ofSeconds(1), 4, 2));
        runScenario(config, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "one"));
            cluster.await(container.compactNow());
            cluster.append(container, writer.newAppend(2, "two"));
            try (RangeRead read = cluster.await(container.openRead(writer.segmentId(), 1, Long.MAX_VALUE))) {
                var firstBytes = cluster.await(read.readNext()).orElseThrow();
                assertThat(firstBytes.readableBytes()).isEqualTo(2);
                firstBytes.release();
                List<CompletableFuture<?>> requests = new ArrayList<>();
                for (int sequence = 3; container.getStatus().epoch() < 6; sequence++) {
                    requests.add(cluster.startAppend(container, writer.newAppend(sequence, "x")));
                    requests.add(container.getSegmentInfo("truck"));
                    cluster.sleepMillis(10);
                }

                requests.forEach(cluster::await);
                assertThat(cluster.readRemaining(read)).isEqualTo("two");
            }
        });
    }

    @Test
    void renewalDoesNotRefuseAppendThatWaitsForCheckpoint() {
        CommitSettings defaults = ContainerConfig.DEFAULT.commit();
        ContainerConfig config = ContainerConfig.DEFAULT
                .withJournalRecordsPerEpoch(16)
                .withCommit(new CommitSettings(defaults.policy(), 1000, 4000, 64, 10_000, defaults.cachedRowCount()));
        runScenario(config, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "x"));
            CompletableFuture<Void> release = cluster.holdCreates("a", "/pack/");
            CompletableFuture<Long> append = cluster.startAppend(container, writer.newAppend(2, "x".repeat(10_000)));
            // Each audit that finds an orphan adds journal records.
            for (long token = 1; token <= 20; token++) {
                String orphan = new SegmentChunkKey(TestCluster.CONTAINER_ID, 1, 0, 0, token).format();
                cluster.getObjects().put(orphan, new byte[1]);
                var _ = container.auditNow(1, token);
                cluster.sleepMillis(1000);
            }
            assertThat(append).isNotDone();
            assertThat(container.getStatus().hint().journalOffset()).isGreaterThan(16);

            release.complete(null);
            assertThat(cluster.await(append)).isEqualTo(1);
            cluster.sleepMillis(1000);
            assertThat(container.getStatus().epoch()).isGreaterThan(1);
        });
    }

    @Test
    void lastRetentionSettingBeforeOpenAppliesFromStartOfEpoch() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            Writer writer = cluster.createSegment(owner, "truck");
            cluster.await(owner.setRetentionPaused(true));
            cluster.await(owner.setRetention(writer.segmentId(), new RetentionPolicy(1000, 0), OptionalLong.empty()));
            cluster.append(owner, writer.newAppend(1, "one"));
            cluster.sleepMillis(60_000);

            Container successor = cluster.createContainer("b", TestCluster.CONTAINER_ID);
            CompletableFuture<Void> settings =
                    CompletableFuture.allOf(successor.setRetentionPaused(false), successor.setRetentionPaused(true));
            ContainerStatus opened = cluster.await(successor.open(TakeoverHint.NONE));
            cluster.await(settings);
            cluster.sleepMillis(60_000);

            assertThat(cluster.readAll(successor, writer)).isEqualTo("one");
            assertThat(opened.backlog().gc().retentionPaused()).isTrue();
        });
    }

    @Test
    void closeFailsEveryPendingRequestWhileStoreIsSilent() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "one"));
            cluster.await(container.checkpointNow());
            var release = new CompletableFuture<Void>();
            cluster.store.setFaultInjector(_ -> new StoreFault.Hold(release));
            cluster.sleepMillis(200);
            var written = cluster.startAppend(container, writer.newAppend(2, "two"));
            cluster.sleepMillis(1);
            List<CompletableFuture<?>> unwritten = List.of(
                    cluster.startAppend(container, writer.newAppend(3, "three")),
                    container.openRead(writer.segmentId(), 0, 3));
            cluster.sleepMillis(1);

            container.close();

            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, written);
            unwritten.forEach(request -> cluster.assertFailure(ErrorCode.NOT_OWNER, request));
            cluster.assertFailure(ErrorCode.NOT_OWNER, container.checkpointNow());
            cluster.assertFailure(ErrorCode.NOT_OWNER, container.handOff());
            release.complete(null);
        });
    }

    @Test
    void closeDuringTakeoverFailsOpenAndQueuedRequests() {
        runScenario(cluster -> {
            Container container = cluster.createContainer("a", TestCluster.CONTAINER_ID);
            var queued = container.createSegment("truck", RetentionPolicy.KEEP_ALL, 0);
            var opening = container.open(TakeoverHint.NONE);
            container.close();
            cluster.assertFailure(ErrorCode.NOT_OWNER, queued);
            cluster.assertFailure(ErrorCode.NOT_OWNER, opening);
        });
    }

    @Test
    void rejectedCheckpointStopsContainerAndLosesNothing() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "one"));
            cluster.store.setFaultInjector(request ->
                    request.key().contains("E1/table/") && request.clientName().equals("a")
                            ? new StoreFault.Fail(ObjectStoreException.Kind.REJECTED)
                            : new StoreFault.None());

            cluster.assertFailure(ErrorCode.NOT_OWNER, container.checkpointNow());
            cluster.assertFailedWith(container, ObjectStoreException.class);
            assertThat(cluster.readAll(cluster.openContainer("b"), writer)).isEqualTo("one");
        });
    }
}
