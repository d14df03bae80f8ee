package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.OpenWriterReply;
import io.epochstore.protocol.v1.OpenWriterResponse;
import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.RoutingUpdate;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Three scripted nodes and a client. Node A owns container 0 and node B owns container 1, both at epoch 1. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ScriptedClusterFixture {
    static final long SEGMENT_ID = 1L << 16;
    static final long CONTAINER_1_SEGMENT_ID = SEGMENT_ID | 1;
    static final ByteString PAYLOAD = ByteString.copyFromUtf8("123456789");

    /** Nodes that send no routing heartbeat. */
    final Set<ScriptedNode> silentNodes = ConcurrentHashMap.newKeySet();

    /** Nodes whose routing heartbeats have the stale flag. */
    final Set<ScriptedNode> staleNodes = ConcurrentHashMap.newKeySet();

    private final ScheduledExecutorService heartbeatExecutor = Executors.newSingleThreadScheduledExecutor();
    private Future<?> heartbeats;

    ScriptedNode nodeA;
    ScriptedNode nodeB;
    ScriptedNode nodeC;
    volatile List<ScriptedNode> nodes;
    EpochstoreClient client;

    @BeforeEach
    final void startCluster() throws IOException {
        nodeA = new ScriptedNode("cluster");
        nodeB = new ScriptedNode("cluster");
        nodeC = new ScriptedNode("cluster");
        nodes = List.of(nodeA, nodeB, nodeC);
        nodes.forEach(node -> nodes.forEach(node::addMember));
        publishRoute(nodeA.createRoute(0, 1, true));
        publishRoute(nodeB.createRoute(1, 1, true));
        heartbeats = heartbeatExecutor.scheduleWithFixedDelay(this::sendHeartbeats, 0, 100, TimeUnit.MILLISECONDS);
        client = EpochstoreClient.connect(createConfig());
    }

    @AfterEach
    final void stopCluster() {
        client.abort();
        heartbeats.cancel(false);
        heartbeatExecutor.shutdown();
        nodes.forEach(ScriptedNode::close);
    }

    final ClientConfig createConfig() {
        return new ClientConfig(List.of(nodeA.getAddress()));
    }

    final void reconnectClient(ClientConfig config) {
        client.abort();
        client = EpochstoreClient.connect(config);
    }

    final void publishRoute(Route route) {
        nodes.forEach(node -> node.publishRoute(route));
    }

    final SegmentWriter openWriter(ScriptedNode owner, long segmentId) throws InterruptedException {
        CompletableFuture<SegmentWriter> writer = client.openWriter(segmentId);
        acceptOpen(owner, 0);
        return writer.join();
    }

    /** Accepts one OpenWriter request with generation 7, and returns its item count. */
    static int acceptOpen(ScriptedNode owner, long lastSequence) throws InterruptedException {
        var open = owner.opens.take();
        OpenWriterReply reply = OpenWriterReply.newBuilder()
                .setGeneration(7)
                .setLastSequence(lastSequence)
                .build();
        open.complete(OpenWriterResponse.newBuilder()
                .addAllReplies(Collections.nCopies(open.request().getWritersCount(), reply))
                .build());
        return open.request().getWritersCount();
    }

    static List<CompletableFuture<AppendResult>> submitAppends(SegmentWriter writer, int count) {
        return Stream.generate(() -> writer.append(PAYLOAD)).limit(count).toList();
    }

    static void assertRefused(CompletableFuture<?> future, ErrorReason expectedReason) {
        assertThatThrownBy(future::join)
                .cause()
                .isInstanceOfSatisfying(
                        RequestRefusedException.class,
                        refusal -> assertThat(refusal.getReason()).isEqualTo(expectedReason));
    }

    static void assertFailed(CompletableFuture<?> future, Class<? extends Throwable> expectedType) {
        assertThatThrownBy(future::join).hasCauseInstanceOf(expectedType);
    }

    static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }

    private void sendHeartbeats() {
        nodes.stream()
                .filter(node -> !silentNodes.contains(node))
                .forEach(node -> node.sendUpdate(RoutingUpdate.newBuilder()
                        .setStale(staleNodes.contains(node))
                        .build()));
    }

    static String findNameInFirstContainer() {
        return IntStream.range(0, 100)
                .mapToObj(index -> "truck-" + index)
                .filter(candidate -> Routing.getContainerOfName(candidate, ScriptedNode.CONTAINER_COUNT) == 0)
                .findFirst()
                .orElseThrow();
    }
}
