package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.HandoffGrant;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterOpening;
import io.epochstore.core.container.TestCluster.Writer;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of a request that arrives after later requests, at the same owner or at its successor, has no effect. */
class DelayedRequestTest {
    private static final RetentionPolicy ONE_BYTE = new RetentionPolicy(0, 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedSetRetentionKeepsNewerPolicy(boolean checkpointed) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            long segmentId = cluster.createSegment(first, "truck").segmentId();
            cluster.await(first.setRetention(segmentId, ONE_BYTE, OptionalLong.of(1)));
            cluster.await(first.setRetention(segmentId, ONE_BYTE, OptionalLong.of(1)));
            cluster.await(first.setRetention(segmentId, RetentionPolicy.KEEP_ALL, OptionalLong.of(2)));
            if (checkpointed) {
                cluster.await(first.checkpointNow());
            }

            Container second = cluster.openContainer("b");

            assertThat(awaitMismatch(cluster, second.setRetention(segmentId, ONE_BYTE, OptionalLong.of(1))))
                    .hasValue(3);
            assertThat(cluster.await(second.getSegmentInfo(segmentId)).retention())
                    .isEqualTo(RetentionPolicy.KEEP_ALL);
        });
    }

    @Test
    void settingUnchangedPolicyRefusesUndeliveredRequest() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            long segmentId = cluster.createSegment(container, "truck").segmentId();
            OptionalLong version = awaitMismatch(
                    cluster, container.setRetention(segmentId, RetentionPolicy.KEEP_ALL, OptionalLong.of(0)));
            cluster.await(container.setRetention(segmentId, RetentionPolicy.KEEP_ALL, version));

            cluster.assertFailure(ErrorCode.VERSION_MISMATCH, container.setRetention(segmentId, ONE_BYTE, version));
        });
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void delayedCreateDoesNotRestoreDeletedName(boolean checkpointed, boolean takenOver) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            OptionalLong version =
                    awaitMismatch(cluster, first.createSegment("truck", ONE_BYTE, 7, OptionalLong.of(0)));
            long segmentId = cluster.await(first.createSegment("truck", ONE_BYTE, 7, version))
                    .segmentId();
            cluster.await(first.deleteSegment(segmentId));
            cluster.await(first.createSegment("other", ONE_BYTE, 8, version));
            if (checkpointed) {
                cluster.await(first.checkpointNow());
            }
            Container owner = takenOver ? cluster.openContainer("b") : first;

            OptionalLong newVersion = awaitMismatch(cluster, owner.createSegment("truck", ONE_BYTE, 7, version));

            SegmentInfo recreated =
                    cluster.await(owner.createSegment("truck", RetentionPolicy.KEEP_ALL, 9, newVersion));
            cluster.assertFailure(ErrorCode.SEGMENT_NOT_FOUND, owner.deleteSegment(segmentId));
            assertThat(cluster.await(owner.getSegmentInfo("truck"))).isEqualTo(recreated);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void createVersionSurvivesTakeover(boolean otherNameDeleted) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            long otherId = cluster.createSegment(first, "other").segmentId();
            cluster.await(first.checkpointNow());
            OptionalLong version =
                    awaitMismatch(cluster, first.createSegment("truck", ONE_BYTE, 7, OptionalLong.of(0)));
            if (otherNameDeleted) {
                cluster.await(first.deleteSegment(otherId));
            }

            Container second = cluster.openContainer("b");

            SegmentInfo created = cluster.await(second.createSegment("truck", ONE_BYTE, 7, version));
            assertThat(cluster.await(second.getSegmentInfo("truck"))).isEqualTo(created);
        });
    }

    @Test
    void handoffsOutdateOnlyTheVersionsOfDeletedNames() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            OptionalLong version =
                    awaitMismatch(cluster, owner.createSegment("truck", ONE_BYTE, 7, OptionalLong.of(0)));
            cluster.await(
                    owner.deleteSegment(cluster.createSegment(owner, "truck").segmentId()));

            for (String nodeId : List.of("b", "c")) {
                cluster.await(owner.checkpointNow());
                Container target = cluster.createContainer(nodeId, TestCluster.CONTAINER_ID);
                cluster.await(target.acceptHandoff(requestGrant(cluster, owner, target)));
                owner = target;
            }

            cluster.assertFailure(ErrorCode.VERSION_MISMATCH, owner.createSegment("truck", ONE_BYTE, 7, version));
            cluster.await(owner.createSegment("other", ONE_BYTE, 8, version));
        });
    }

    @Test
    void grantOfAnotherInstanceDoesNotHideADeletion() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            OptionalLong version =
                    awaitMismatch(cluster, first.createSegment("truck", ONE_BYTE, 7, OptionalLong.of(0)));
            Container second = cluster.createContainer("b", TestCluster.CONTAINER_ID);
            HandoffGrant grant = requestGrant(cluster, first, second);
            cluster.await(second.acceptHandoff(grant));
            cluster.await(
                    second.deleteSegment(cluster.createSegment(second, "truck").segmentId()));
            cluster.await(second.checkpointNow());

            Container restarted = cluster.createContainer("b", TestCluster.CONTAINER_ID);
            cluster.await(restarted.acceptHandoff(grant));

            cluster.assertFailure(ErrorCode.VERSION_MISMATCH, restarted.createSegment("truck", ONE_BYTE, 7, version));
        });
    }

    @Test
    void versionThatCommitsWithDeletionCreatesNameAgain() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            long segmentId = cluster.createSegment(container, "truck").segmentId();
            var deletion = container.deleteSegment(segmentId);

            OptionalLong version =
                    awaitMismatch(cluster, container.createSegment("truck", ONE_BYTE, 7, OptionalLong.of(0)));

            assertThat(deletion).isCompleted();
            assertThat(cluster.await(container.createSegment("truck", ONE_BYTE, 7, version))
                            .segmentId())
                    .isGreaterThan(segmentId);
        });
    }

    @Test
    void delayedOpenDoesNotFenceLiveWriter() {
        runScenario(cluster -> {
            Writer writer = cluster.createSegment(cluster.openContainer("a"), "truck");
            Container second = cluster.openContainer("b");
            var delayed = new WriterOpening(new WriterKey(writer.segmentId(), writer.writerId()), OptionalLong.of(0));

            for (int copy = 0; copy < 2; copy++) {
                var result = second.openWritersConditionally(List.of(delayed), 7)
                        .thenApply(outcomes -> outcomes.getFirst().getOrThrow());
                assertThat(awaitMismatch(cluster, result)).hasValue(writer.generation());
            }
        });
    }

    private static HandoffGrant requestGrant(TestCluster cluster, Container owner, Container target) {
        HandoffOffer offer = cluster.await(target.createOffer(owner.getStatus().epoch()));
        return cluster.await(owner.handOffTo(offer)).orElseThrow();
    }

    /** Returns the current version that the refusal of {@code request} reports. */
    private static OptionalLong awaitMismatch(TestCluster cluster, CompletableFuture<?> request) {
        cluster.assertFailure(ErrorCode.VERSION_MISMATCH, request);
        return OptionalLong.of(((ContainerException) request.exceptionNow()).getOffset());
    }
}
