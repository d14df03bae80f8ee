package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.Termination;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.maintenance.compaction.CompactionSettings;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest.Operation;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures with stale owners and late requests, most of them from other stores. See {@code docs/regression-tests.md}. */
class FencingRegressionTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateTruncationOrDeletionOfAFencedOwnerHasNoEffect(boolean deletes) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "data"));
            cluster.await(first.compactNow());
            CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
            CompletableFuture<SegmentInfo> request =
                    deletes ? first.deleteSegment(writer.segmentId()) : first.truncateSegment(writer.segmentId(), 4);
            cluster.openContainer("b").close();

            release.complete(null);
            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, request);

            Container third = cluster.openContainer("c");
            cluster.await(third.collectNow());
            assertThat(cluster.readAll(third, writer)).isEqualTo("data");
        });
    }

    @Test
    void ownerFencedDuringACheckpointFailsItsRequestsAndStopsUsingTheStore() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "data"));
            CompletableFuture<Void> release = cluster.holdCreates("a", "/table/");
            CompletableFuture<Void> checkpoint = first.checkpointNow();
            cluster.sleepMillis(2000);
            CompletableFuture<Void> logRelease = cluster.holdCreates("a", "/log/");
            CompletableFuture<Long> append = cluster.startAppend(first, writer.newAppend(2, "pending"));
            cluster.openContainer("b");

            release.complete(null);

            cluster.assertFailure(ErrorCode.NOT_OWNER, checkpoint);
            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, append);
            assertThat(cluster.await(first.getTermination()).reason()).isEqualTo(Termination.Reason.FENCED);
            logRelease.complete(null);
            cluster.sleepMillis(2000);
            Set<String> clientNames = new HashSet<>();
            cluster.store.addObserver(request -> clientNames.add(request.clientName()));
            cluster.sleepMillis(600_000);
            assertThat(clientNames).containsExactly("b");
        });
    }

    @Test
    void chunksStoredAboveTheSealAreNeverReadAndHideNothing() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "data"));
            long freeSlot = first.getStatus().hint().logOffset();
            CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
            for (int sequence = 2; sequence <= 5; sequence++) {
                var _ = cluster.startAppend(first, writer.newAppend(sequence, "STALE"));
                cluster.sleepMillis(200);
            }
            Container second = cluster.openContainer("b");
            cluster.injectFault(request -> request.operation() == Operation.DELETE, TestCluster.TRANSIENT_FAILURE);
            cluster.append(second, writer.newAppend(2, "-new"));
            second.close();

            release.complete(null);
            cluster.sleepMillis(1000);

            assertThat(cluster.getObjects()).containsKey("c3/E1/log/O" + (freeSlot + 3));
            assertThat(cluster.readAll(cluster.openContainer("c"), writer)).isEqualTo("data-new");
        });
    }

    @Test
    void chunkThatADuplicatePutRecreatesStaysUnreadableAndIsDeletedAgain() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.injectFault(
                    request -> request.operation() == Operation.CREATE,
                    new StoreFault.Duplicate(Duration.ofMinutes(1)));
            cluster.append(container, writer.newAppend(1, "data"));
            cluster.await(container.compactNow());
            cluster.clearFaults();
            cluster.await(container.truncateSegment(writer.segmentId(), 4));
            cluster.await(container.collectNow());
            assertThat(cluster.findKeys("/segment/")).isEmpty();

            cluster.sleepMillis(70_000);
            assertThat(cluster.findKeys("/segment/")).hasSize(1);
            cluster.assertFailure(ErrorCode.OFFSET_TRUNCATED, container.openRead(writer.segmentId(), 0, 4));

            cluster.sleepMillis(600_000);
            assertThat(cluster.findKeys("/segment/")).isEmpty();
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void deletionsRepeatedAfterRestartsOnTheSameNodeRemoveNothingLive() {
        runScenario(cluster -> {
            cluster.injectFault(
                    request -> request.operation() == Operation.DELETE,
                    new StoreFault.Duplicate(Duration.ofMinutes(5)));
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            for (int sequence = 1; sequence <= 5; sequence++) {
                cluster.append(container, writer.newAppend(sequence, "x"));
                cluster.await(container.compactNow());
                cluster.await(container.collectNow());
                container.close();
                container = cluster.openContainer("a");
            }

            cluster.sleepMillis(600_000);

            assertThat(cluster.readAll(cluster.openContainer("b"), writer)).isEqualTo("xxxxx");
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void collectorOfAFencedOwnerDeletesNothingThatItsSuccessorReferences() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "data"));
            cluster.await(first.checkpointNow());
            // The rows that mark the pack are written, but the journal will refuse to publish them.
            CompletableFuture<Void> release = cluster.holdCreates("a", "/table/");
            CompletableFuture<Void> compaction = first.compactNow();
            cluster.sleepMillis(2000);
            Container second = cluster.openContainer("b");
            CompletableFuture<Void> collection = first.collectNow();
            cluster.sleepMillis(20_000);

            release.complete(null);

            cluster.assertFailure(ErrorCode.NOT_OWNER, compaction);
            cluster.assertFailure(ErrorCode.NOT_OWNER, collection);
            assertThat(cluster.findKeys("/pack/")).hasSize(1);
            assertThat(cluster.readAll(second, writer)).isEqualTo("data");
        });
    }

    @Test
    void lateRequestForADeletedSegmentSparesTheSegmentThatReusesItsName() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer deleted = cluster.createSegment(container, "truck");
            cluster.append(container, deleted.newAppend(1, "old"));
            cluster.await(container.setRetention(deleted.segmentId(), new RetentionPolicy(1, 1)));
            cluster.await(container.checkpointNow());
            cluster.await(container.deleteSegment(deleted.segmentId()));
            Writer recreated = cluster.createSegment(container, "truck");
            cluster.append(container, recreated.newAppend(1, "new"));

            cluster.assertFailure(ErrorCode.SEGMENT_NOT_FOUND, container.truncateSegment(deleted.segmentId(), 3));
            cluster.assertFailure(ErrorCode.SEGMENT_NOT_FOUND, container.deleteSegment(deleted.segmentId()));
            cluster.sleepMillis(60_000);

            assertThat(cluster.readAll(container, recreated)).isEqualTo("new");
        });
    }

    @Test
    void inheritedLogThatASuccessorCollectedIsNotReportedAsCorruption() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            cluster.append(first, cluster.createSegment(first, "truck").newAppend(1, "data"));
            first.close();
            var release = new CompletableFuture<Void>();
            cluster.injectFault(
                    request -> request.clientName().equals("b")
                            && request.key().contains("/E1/log/")
                            && cluster.getObjects().containsKey("c3/epoch/E2"),
                    new StoreFault.Hold(release));
            Container second = cluster.openContainer("b");
            cluster.sleepMillis(2000);
            cluster.await(cluster.openContainer("c").collectNow());

            release.complete(null);

            assertThat(cluster.await(second.getTermination()).reason()).isEqualTo(Termination.Reason.FENCED);
        });
    }

    @Test
    void ownerStopsWhenBackgroundWorkFindsItFenced() {
        Duration packAge = Duration.ofSeconds(60);
        var compaction = new CompactionSettings(
                Duration.ofSeconds(1), 1000, 100, Duration.ofDays(1), packAge, packAge, Duration.ZERO);
        runScenario(ContainerConfig.DEFAULT.withCompaction(compaction), cluster -> {
            Container first = cluster.openContainer("a");
            cluster.append(first, cluster.createSegment(first, "truck").newAppend(1, "data"));
            cluster.await(first.collectNow());
            var release = new CompletableFuture<Void>();
            cluster.injectFault(
                    request -> request.clientName().equals("a") && request.key().contains("/pack/"),
                    new StoreFault.Hold(release));
            cluster.sleepMillis(70_000);
            Container second = cluster.openContainer("b");
            cluster.await(second.compactNow());
            cluster.await(second.collectNow());
            assertThat(first.getTermination()).isNotDone();

            release.complete(null);
            cluster.sleepMillis(2000);

            assertThat(first.getTermination())
                    .isCompletedWithValueMatching(termination -> termination.reason() == Termination.Reason.FENCED);
        });
    }
}
