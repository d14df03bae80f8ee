package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.ReportUnusableNodeRequest.Cause;
import io.epochstore.protocol.v1.RoutingUpdate;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How calls reach an owner that this client cannot use. Node C owns container 0, and only node A can forward to it. */
class OwnerPathTest extends ScriptedClusterFixture {
    private String ownerId;

    @BeforeEach
    void leaveOneRelay() {
        ownerId = nodeC.getNodeId();
        nodeB.close();
        nodeA.reachablePeerIds.add(ownerId);
    }

    @Test
    void forwardsCallsToSilentOwnerUntilItResponds() throws Exception {
        try (var proxy = new SilencingProxy(nodeC)) {
            SegmentWriter writer = openWriterAt(proxy.getAddress());
            proxy.setNewConnectionsSilent(true);
            proxy.silenceOpenConnections();

            var results = submitAppends(writer, 2);
            Subscription subscription = client.subscribe(SEGMENT_ID, 7, (offset, data) -> {});

            nodeA.takeAppends(2).get(0).acknowledge(1);
            assertReported(Cause.SILENT);
            assertThat(results.get(0).join().offset()).isOne();
            assertThat(nodeA.subscribes.take().request().getStarts(0).getOffset())
                    .isEqualTo(7);

            proxy.setNewConnectionsSilent(false);

            nodeC.takeAppend().acknowledge(2);
            assertThat(results.get(1).join()).isEqualTo(new AppendResult(2, 2));
            assertThat(nodeC.subscribes.take().request().getStarts(0).getOffset())
                    .isEqualTo(7);
            assertThat(subscription.getCompletion()).isNotDone();
        }
    }

    @Test
    void forwardsCallsIfThePathToTheOwnerDropsLargePackets() throws Exception {
        try (var proxy = new SilencingProxy(nodeC)) {
            SegmentWriter writer = openWriterAt(proxy.getAddress());
            proxy.setMaxReadBytes(1400);

            assertThat(writer.append(new byte[100_000])).isNotDone();

            boolean forwarded = nodeA.appends.poll(10, TimeUnit.SECONDS) != null;
            assertThat(forwarded).isTrue();
        }
    }

    @Test
    void forwardsAppendsIfThePathLimitsTheirRateWithoutDelayingSmallProbes() throws Exception {
        try (var proxy = new SilencingProxy(nodeC)) {
            SegmentWriter writer = openWriterAt(proxy.getAddress());
            proxy.setBytesPerSecond(300_000);
            for (int count = 0; count < 300; count++) {
                assertThat(writer.append(new byte[40_000])).isNotDone();
            }

            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(22);
            while (nodeA.appends.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
                var exchange = nodeC.appends.poll(10, TimeUnit.MILLISECONDS);
                if (exchange != null) {
                    exchange.request()
                            .getAppendsList()
                            .forEach(header ->
                                    new ScriptedNode.ReceivedAppend(header, ByteString.EMPTY, exchange).acknowledge(0));
                }
            }

            assertThat(nodeA.appends.isEmpty()).as("the relay has no append").isFalse();
        }
    }

    @Test
    void keepsAConnectionOnWhichAResponseIsArriving() throws Exception {
        try (var proxy = new SilencingProxy(nodeC)) {
            openWriterAt(proxy.getAddress());
            proxy.setBytesPerSecond(150_000);
            ByteString data = ByteString.copyFrom(new byte[1 << 20]);

            var result = client.read(SEGMENT_ID, 0, data.size());
            nodeC.reads
                    .take()
                    .complete(ReadResponse.newBuilder()
                            .setEndOffset(data.size())
                            .setData(data)
                            .build());

            while (!result.isDone()) {
                assertThat(nodeC.reads.poll(100, TimeUnit.MILLISECONDS)).isNull();
            }
            assertThat(result.join().size()).isEqualTo(data.size());
        }
    }

    @Test
    void forwardsCallsToOwnerThatRefusesConnections() throws Exception {
        SegmentWriter writer = openWriterAt(nodeC.getAddress());
        nodeC.close();

        assertAppendArrives(writer, nodeA);
        assertReported(Cause.UNREACHABLE);
    }

    @Test
    void forwardsCallsToOwnerThatLacksTheCredentials() throws Exception {
        SegmentWriter writer = openWriterAt(nodeC.getAddress());
        nodeC.callStatus = Status.UNAUTHENTICATED;

        assertAppendArrives(writer, nodeA);
        assertReported(Cause.ACCESS_DENIED);

        var truncation = client.truncateSegment(SEGMENT_ID, 1);
        nodeA.truncations.take().fail(Status.PERMISSION_DENIED);
        assertRefused(truncation, ErrorReason.ACCESS_DENIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forwardsCallsThroughUnwatchedNode(boolean watchedNodesDeny) throws Exception {
        try (var firstWatched = new ScriptedNode("cluster");
                var secondWatched = new ScriptedNode("cluster")) {
            List<ScriptedNode> watchedNodes = List.of(firstWatched, secondWatched);
            nodes = List.of(firstWatched, secondWatched, nodeA, nodeC);
            watchedNodes.forEach(node -> nodes.forEach(node::addMember));
            publishRoute(nodeC.createRoute(0, 2, true));
            reconnectClient(new ClientConfig(List.of(firstWatched.getAddress(), secondWatched.getAddress())));
            SegmentWriter writer = openWriter(nodeC, SEGMENT_ID);

            nodeC.callStatus = Status.UNAUTHENTICATED;
            watchedNodes.forEach(node -> node.callStatus = watchedNodesDeny ? Status.UNAUTHENTICATED : Status.OK);

            assertAppendArrives(writer, nodeA);

            var completion =
                    client.subscribe(SEGMENT_ID, 0, (offset, data) -> {}).getCompletion();
            do {
                nodeA.subscribes.take().fail(Status.PERMISSION_DENIED);
                waitUntil(() -> completion.isDone() || !nodeA.subscribes.isEmpty());
            } while (!completion.isDone());
            assertRefused(completion, ErrorReason.ACCESS_DENIED);
        }
    }

    @Test
    void denialIsPermanentIfEveryNodeRefusesTheCredentials() throws Exception {
        openWriterAt(nodeC.getAddress());
        nodes.forEach(node -> node.callStatus = Status.UNAUTHENTICATED);

        assertRefused(client.truncateSegment(SEGMENT_ID, 1), ErrorReason.ACCESS_DENIED);
        assertThatThrownBy(() -> reconnectClient(createConfig())).isInstanceOf(RequestRefusedException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void denialWithoutAnyWatchIsPermanentOnlyIfAllOtherNodesDenyAccess(boolean othersDeny) {
        reconnectClient(createConfig().setRequestTimeout(Duration.ofSeconds(othersDeny ? 25 : 2)));
        nodeA.callStatus = Status.UNAUTHENTICATED;
        nodeC.callStatus = othersDeny ? Status.UNAUTHENTICATED : Status.UNAVAILABLE;
        for (ScriptedNode node : List.of(nodeA, nodeC)) {
            node.sendUpdate(RoutingUpdate.newBuilder()
                    .addNodeAddresses(nodeA.getAddress())
                    .addNodeAddresses(nodeC.getAddress())
                    .build());
            node.failWatches();
        }

        assertFailed(
                client.read(SEGMENT_ID, 0, 1), othersDeny ? RequestRefusedException.class : UnavailableException.class);
    }

    /** Node B, which owns container 1, is absent. */
    @ParameterizedTest
    @ValueSource(longs = {SEGMENT_ID, CONTAINER_1_SEGMENT_ID})
    void denialIsPermanentAlthoughAKnownNodeIsAbsent(long segmentId) {
        reconnectClient(createConfig().setRequestTimeout(Duration.ofSeconds(25)));
        for (ScriptedNode node : List.of(nodeA, nodeC)) {
            node.callStatus = Status.UNAUTHENTICATED;
            silentNodes.add(node);
            node.failWatches();
        }

        assertRefused(client.read(segmentId, 0, 1), ErrorReason.ACCESS_DENIED);
        assertRefused(client.subscribe(segmentId, 0, (offset, data) -> {}).getCompletion(), ErrorReason.ACCESS_DENIED);
    }

    @Test
    void denialIsPermanentIfTheOwnerAcceptsTheCredentials() throws Exception {
        var truncation = client.truncateSegment(SEGMENT_ID, 1);

        nodeA.truncations.take().fail(Status.PERMISSION_DENIED);

        assertRefused(truncation, ErrorReason.ACCESS_DENIED);
    }

    @Test
    void connectSkipsBootstrapNodeThatLacksTheCredentials() throws Exception {
        try (var otherNode = new ScriptedNode("cluster")) {
            otherNode.callStatus = Status.UNAUTHENTICATED;
            nodeC.callStatus = Status.UNAUTHENTICATED;

            reconnectClient(new ClientConfig(List.of(otherNode.getAddress(), nodeC.getAddress(), nodeA.getAddress())));

            assertThat(client.getContainerCount()).isEqualTo(ScriptedNode.CONTAINER_COUNT);
        }
    }

    @Test
    void connectWaitsForSilentBootstrapNodeAlthoughAnotherDeniesAccess() throws Exception {
        try (var proxy = new SilencingProxy(nodeA)) {
            proxy.setNewConnectionsSilent(true);
            nodeC.callStatus = Status.UNAUTHENTICATED;
            Duration connectTimeout = Duration.ofSeconds(4);
            var config =
                    new ClientConfig(List.of(nodeC.getAddress(), proxy.getAddress())).setConnectTimeout(connectTimeout);
            long startNanos = System.nanoTime();

            assertThatThrownBy(() -> reconnectClient(config)).isInstanceOf(RequestRefusedException.class);

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(connectTimeout);
        }
    }

    @Test
    void replacesStalledConnectionWithoutReport() throws Exception {
        try (var proxy = new SilencingProxy(nodeC)) {
            SegmentWriter writer = openWriterAt(proxy.getAddress());
            proxy.silenceOpenConnections();

            assertAppendArrives(writer, nodeC);
            assertThat(nodeA.reports).isEmpty();
        }
    }

    @Test
    void returnsToServingRouteIfNoNodeReachesTheHandoffTarget() throws Exception {
        try (var proxy = new SilencingProxy(nodeC)) {
            proxy.setNewConnectionsSilent(true);
            nodeA.reachablePeerIds.clear();
            var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);

            nodeA.takeAppend()
                    .redirect(nodeC.createRoute(0, 2, false).toBuilder()
                            .setAddress(proxy.getAddress())
                            .build());

            nodeA.takeAppend().acknowledge(5);
            assertThat(result.join().offset()).isEqualTo(5);
        }
    }

    /** The request timeout is below the 30 s after which gRPC's keepalive closes a silent connection. */
    private SegmentWriter openWriterAt(String ownerAddress) throws InterruptedException {
        publishRoute(nodeC.createRoute(0, 2, true).toBuilder()
                .setAddress(ownerAddress)
                .build());
        reconnectClient(createConfig().setRequestTimeout(Duration.ofSeconds(25)));
        return openWriter(nodeC, SEGMENT_ID);
    }

    private static void assertAppendArrives(SegmentWriter writer, ScriptedNode receiver) throws InterruptedException {
        var result = writer.append(PAYLOAD);
        receiver.takeAppend().acknowledge(5);
        assertThat(result.join().offset()).isEqualTo(5);
    }

    private void assertReported(Cause expectedCause) {
        assertThat(nodeA.reports).isNotEmpty().allSatisfy(report -> {
            assertThat(report.getNodeId()).isEqualTo(ownerId);
            assertThat(report.getCause()).isEqualTo(expectedCause);
        });
    }
}
