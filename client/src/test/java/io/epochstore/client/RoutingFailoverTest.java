package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.client.append.WriterSession;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.protocol.v1.SegmentResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingFailoverTest extends ScriptedClusterFixture {
    @Test
    void followsRedirectWithoutRoutingUpdate() throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        nodeA.takeAppend().redirect(nodeC.createRoute(0, 2, false));

        nodeC.takeAppend().refuse(ErrorReason.CONTAINER_UNAVAILABLE);
        nodeC.takeAppend().acknowledge(5);

        assertThat(result.join()).isEqualTo(new AppendResult(1, 5));
    }

    @Test
    void returnsToServingRouteWhenRedirectTargetIsDown() throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        nodeA.takeAppend().redirect(nodeC.createRoute(0, 2, false));
        nodeC.takeAppend();

        nodeC.close();

        nodeA.takeAppend().acknowledge(5);
        assertThat(result.join().offset()).isEqualTo(5);
    }

    @Test
    void acceptsAcknowledgementThatFollowsHandoffRedirect() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var first = writer.append(PAYLOAD);
        var accepted = nodeA.takeAppend();
        var second = writer.append(PAYLOAD);
        nodeA.takeAppend().redirect(nodeC.createRoute(0, 2, false));

        accepted.acknowledge(5);

        assertThat(first.join().offset()).isEqualTo(5);
        nodeC.takeAppend().acknowledge(14);
        assertThat(second.join()).isEqualTo(new AppendResult(2, 14));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsAppendThatWasQueuedDuringAbortedHandoff(boolean ownerPublishesRoute) throws Exception {
        SegmentWriter bulkWriter = openWriter(nodeA, SEGMENT_ID);
        SegmentWriter sharedWriter = openWriter(nodeA, SEGMENT_ID);
        var first = bulkWriter.append(new byte[WriterSession.BULK_THRESHOLD_BYTES]);
        var accepted = nodeA.takeAppend();
        // Only the shared connection receives the redirect.
        submitAppends(sharedWriter, 1);
        nodeA.takeAppend().redirect(nodeC.createRoute(0, 2, false));
        nodeC.takeAppend();
        var queued = bulkWriter.append(PAYLOAD);
        submitAppends(sharedWriter, 1);
        nodeC.takeAppend();

        if (ownerPublishesRoute) {
            publishRoute(nodeA.createRoute(0, 2, true));
        } else {
            nodeC.close();
        }
        nodeA.takeAppends(2);
        accepted.acknowledge(0);
        first.join();

        nodeA.takeAppend().acknowledge(5);
        assertThat(queued.join()).isEqualTo(new AppendResult(2, 5));
    }

    @Test
    void ignoresRouteOfOlderEpoch() throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        nodeA.takeAppend().redirect(nodeC.createRoute(0, 3, true));

        var redirected = nodeC.takeAppend();
        publishRoute(nodeB.createRoute(0, 2, true));
        redirected.redirect(nodeB.createRoute(0, 2, true));
        nodeC.takeAppend().acknowledge(5);

        assertThat(result.join().offset()).isEqualTo(5);
        assertThat(nodeB.appends).isEmpty();
    }

    @Test
    void returnsToOlderEpochIfTheNodeOfTheNewerOneHasLeft() throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        nodeA.takeAppend().redirect(nodeC.createRoute(0, 4, true));
        nodeC.takeAppend();

        nodeC.close();
        nodeA.publishMembers(nodeA, nodeB);

        nodeA.takeAppend().acknowledge(5);
        assertThat(result.join().offset()).isEqualTo(5);
    }

    @Test
    void ordinaryFailoverDoesNotReturnToTheFormerOwner() throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        nodeA.takeAppend();
        publishRoute(nodeC.createRoute(0, 2, true));
        nodeC.takeAppend();

        nodeC.close();
        List.of(nodeA, nodeB).forEach(node -> node.publishMembers(nodeA, nodeB));
        assertThat(nodeA.appends.poll(1, TimeUnit.SECONDS)).isNull();
        publishRoute(nodeB.createRoute(0, 3, true));

        nodeB.takeAppend().acknowledge(5);
        assertThat(result.join().offset()).isEqualTo(5);
    }

    @Test
    void returnsToOlderEpochIfTheNodeOfTheNewerOneKeepsRedirectingToIt() throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        nodeA.takeAppend().redirect(nodeC.createRoute(0, 4, true));

        nodeC.takeAppend().redirect(nodeB.createRoute(0, 3, true));
        nodeC.takeAppend().redirect(nodeB.createRoute(0, 3, true));

        nodeB.takeAppend().acknowledge(5);
        assertThat(result.join().offset()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void findsNewOwnerWhenOwnerAndBothWatchedNodesFail(boolean silent) throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        nodeA.takeAppend();
        waitUntil(() -> nodeB.isWatched() || nodeC.isWatched());
        ScriptedNode successor = nodeB.isWatched() ? nodeC : nodeB;

        nodes.stream().filter(node -> !node.equals(successor)).forEach((silent ? silentNodes : staleNodes)::add);
        successor.publishRoute(successor.createRoute(0, 2, true));

        successor.takeAppend().acknowledge(5);
        assertThat(result.join()).isEqualTo(new AppendResult(1, 5));
    }

    @Test
    void ignoresLateReplyFromPreviousOwner() throws Exception {
        // An append to container 1 keeps the stream to node B open after container 0 has left it.
        var otherResult = openWriter(nodeB, CONTAINER_1_SEGMENT_ID).append(PAYLOAD);
        var otherAppend = nodeB.takeAppend();
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        nodeA.takeAppend().redirect(nodeB.createRoute(0, 2, true));
        var staleAttempt = nodeB.takeAppend();
        publishRoute(nodeC.createRoute(0, 3, true));
        var currentAttempt = nodeC.takeAppend();

        staleAttempt.refuse(ErrorReason.SEGMENT_SEALED);
        otherAppend.acknowledge(0);
        otherResult.join();
        currentAttempt.acknowledge(5);

        assertThat(result.join().offset()).isEqualTo(5);
    }

    @Test
    void retriesCreateAtNewOwnerWithSameToken() throws Exception {
        var result = client.createSegment(findNameInFirstContainer());
        long token = nodeA.creates.take().request().getCreationToken();

        publishRoute(nodeC.createRoute(0, 2, true));
        var retry = nodeC.creates.take();
        retry.complete(SegmentResponse.newBuilder()
                .setSegment(SegmentDescription.newBuilder().setSegmentId(SEGMENT_ID))
                .build());

        assertThat(retry.request().getCreationToken()).isNotZero().isEqualTo(token);
        assertThat(result.join().segmentId()).isEqualTo(SEGMENT_ID);
    }

    @Test
    void mutationWithoutResponseHasUnknownOutcomeButReadDoesNot() {
        reconnectClient(createConfig().setRequestTimeout(Duration.ofMillis(200)));
        assertFailed(client.truncateSegment(SEGMENT_ID, 0), OutcomeUnknownException.class);
        // A create that has not received a version cannot apply.
        assertFailed(client.createSegment("truck"), UnavailableException.class);
        assertFailed(client.read(SEGMENT_ID, 0, 1), UnavailableException.class);
    }

    @Test
    void sendsNoRequestToNodeOfAnotherCluster() throws Exception {
        try (ScriptedNode foreignNode = new ScriptedNode("other-cluster")) {
            var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
            nodeA.takeAppend().redirect(foreignNode.createRoute(0, 2, false));
            nodeA.takeAppend().acknowledge(5);

            assertThat(result.join().offset()).isEqualTo(5);
            assertThat(foreignNode.appends).isEmpty();
        }
    }

    @Test
    void bootstrapSkipsStoppedNodesAndNamesThemOnTimeout() {
        List<String> addresses = nodes.stream().map(ScriptedNode::getAddress).toList();
        nodeA.close();
        nodeB.close();

        reconnectClient(new ClientConfig(addresses));

        assertThat(client.getContainerCount()).isEqualTo(ScriptedNode.CONTAINER_COUNT);
        assertThatThrownBy(() -> reconnectClient(
                        new ClientConfig(addresses.subList(0, 1)).setConnectTimeout(Duration.ofMillis(200))))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining(addresses.get(0));
    }
}
