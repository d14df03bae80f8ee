package io.epochstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.epochstore.client.AppendResult;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentOutputStream;
import io.epochstore.client.SegmentWriter;
import io.epochstore.client.Subscription;
import io.epochstore.localcluster.LocalNode;
import io.epochstore.protocol.Routing;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A pipelined writer, a subscription and a range read continue exactly through each kind of takeover. */
@Timeout(90)
class FailoverEndToEndTest {
    /** Exceeds all buffers between a node and a reader, so that the range read is still in progress at the takeover. */
    private static final byte[] HISTORY = RunningCluster.createRandomBytes(48 << 20);

    private static RunningCluster cluster;
    private static EpochstoreClient client;

    private long segmentId;

    @BeforeAll
    @Timeout(90)
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        cluster = RunningCluster.start(directory, 3);
        client = cluster.client();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createSegment() throws Exception {
        cluster.processes().getNodes().stream().filter(node -> !node.isAlive()).forEach(LocalNode::start);
        cluster.waitUntilHealthy();
        segmentId = client.createSegment(UUID.randomUUID().toString()).join().segmentId();
        try (var output = new SegmentOutputStream(client.openWriter(segmentId).join())) {
            output.write(HISTORY);
        }
    }

    @Test
    void continuesThroughPlannedMove() throws Exception {
        verifyTrafficThrough(() -> cluster.moveSegment(segmentId));
    }

    @Test
    void continuesThroughKill() throws Exception {
        verifyTrafficThrough(cluster.getOwner(segmentId)::kill);
    }

    @Test
    void continuesWhileOwnerIsPaused() throws Exception {
        LocalNode owner = cluster.getOwner(segmentId);
        try {
            verifyTrafficThrough(owner::pause);
        } finally {
            owner.resume();
        }
    }

    @Test
    void continuesWhileControllerIsPaused() throws Exception {
        String controllerId = client.getAdmin().getTopology().join().getControllerNodeId();
        client.getAdmin()
                .moveContainer(Routing.getContainerOfSegment(segmentId), controllerId)
                .join();
        LocalNode controller = cluster.processes().getNodes().stream()
                .filter(node -> node.getId().equals(controllerId))
                .findFirst()
                .orElseThrow();
        try {
            verifyTrafficThrough(controller::pause);
        } finally {
            controller.resume();
        }

        cluster.waitUntilHealthy();
        RunningCluster.waitUntil(() ->
                !client.getAdmin().getTopology().join().getControllerNodeId().equals(controllerId));
    }

    @Test
    void continuesThroughDrain() throws Exception {
        LocalNode owner = cluster.getOwner(segmentId);
        verifyTrafficThrough(() -> client.getAdmin().drainNode(owner.getId()).join());

        assertThat(client.getAdmin().getNodeStatus(owner.getAddress()).join().getContainersList())
                .isEmpty();
        owner.stop();
    }

    @Test
    void continuesThroughLossOfAllNodesAndZooKeeperData() throws Exception {
        verifyTrafficThrough(() -> {
            cluster.processes().killNodes();
            cluster.processes().getZooKeeper().restartEmpty();
            cluster.processes().startNodes();
        });
    }

    private void verifyTrafficThrough(Runnable fault) throws Exception {
        var expected = new ByteArrayOutputStream();
        var tailed = new ByteArrayOutputStream();
        Subscription subscription =
                client.subscribe(segmentId, HISTORY.length, (offset, data) -> tailed.writeBytes(data.toByteArray()));
        List<CompletableFuture<AppendResult>> results = new ArrayList<>();

        try (SegmentWriter writer = client.openWriter(segmentId).join();
                InputStream history = client.openInputStream(segmentId, 0, Long.MAX_VALUE)) {
            byte[] firstByte = history.readNBytes(1);
            var faultDone =
                    CompletableFuture.runAsync(fault, CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS));
            int appendsAfterFault = 0;
            while (appendsAfterFault < 100) {
                byte[] payload = Longs.toByteArray(results.size());
                expected.writeBytes(payload);
                results.add(writer.append(payload));
                appendsAfterFault += faultDone.isDone() ? 1 : 0;
                Thread.sleep(1);
            }
            faultDone.join();
            assertThat(Arrays.mismatch(Bytes.concat(firstByte, history.readAllBytes()), HISTORY))
                    .isEqualTo(-1);
        }

        for (int index = 0; index < results.size(); index++) {
            assertThat(results.get(index).join().offset()).isEqualTo(HISTORY.length + (long) index * Long.BYTES);
        }
        long length = client.sealSegment(segmentId).join().length();
        assertThat(subscription.getCompletion().get()).isEqualTo(length);
        assertThat(tailed.toByteArray()).isEqualTo(expected.toByteArray());
        assertThat(client.read(segmentId, HISTORY.length, Integer.MAX_VALUE)
                        .join()
                        .toByteArray())
                .isEqualTo(expected.toByteArray());
    }
}
