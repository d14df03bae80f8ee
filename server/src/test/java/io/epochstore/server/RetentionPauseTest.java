package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentWriter;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.SetRetentionPausedRequest;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's pause of retention survives the loss of ZooKeeper's data. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Execution(ExecutionMode.CONCURRENT)
class RetentionPauseTest {
    private static final String FIRST_KEY = RetentionPauseRecords.KEY_PREFIX + 1;

    private TestCluster cluster;

    @BeforeEach
    void startPausedCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1);
        cluster.getClient().getAdmin().setRetentionPaused(true).join();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void newNodeWithEmptyZooKeeperHasLatestSetting(boolean paused) {
        cluster.getClient().getAdmin().setRetentionPaused(paused).join();
        cluster.getNode("node-0").close();

        assertSettingAfterZooKeeperLoss(paused);
    }

    @Test
    void pauseThatOnlyZooKeeperHoldsIsStored() {
        cluster.getNode("node-0").close();
        cluster.getStore().delete(List.of(FIRST_KEY));
        cluster.startNode("upgraded");
        waitUntil("the pause is stored", () -> cluster.getStore().exists(FIRST_KEY));
        cluster.getNode("upgraded").close();

        assertSettingAfterZooKeeperLoss(true);
    }

    @Test
    void ownerThatCannotReachZooKeeperAppliesStoredPause() {
        var admin = cluster.getClient().getAdmin();
        String address = cluster.getNode("node-0").getAddress();
        UUID clusterId = UUID.fromString(admin.getTopology().join().getClusterId());
        admin.setRetentionPaused(false).join();
        waitForSetting(cluster.getClient(), address, false);
        cluster.getZooKeeper().stopServer(0);

        new RetentionPauseRecords(cluster.getStore(), clusterId).writeIfNewer(new RetentionPause(true, 3));

        waitForSetting(cluster.getClient(), address, true);
    }

    @Test
    void pauseSucceedsOnlyAfterPendingTruncationHasCommitted() throws StatusException {
        EpochstoreClient client = cluster.getClient();
        long segmentId = cluster.createSegment(0);
        // The client never removes a writer with an explicit id, so the next log chunk holds the truncation.
        try (SegmentWriter writer = client.openWriter(segmentId, new UUID(0, 1)).join()) {
            writer.append(new byte[4]).join();
        }
        client.setRetention(segmentId, RetentionPolicy.ofMaxAge(Duration.ofMillis(1)))
                .join();
        client.getAdmin().compactContainer(0).join();
        var held = new CompletableFuture<Void>();
        var release = new CompletableFuture<Void>();
        cluster.interceptCreates(key -> {
            // A hedge of the last committed chunk may still arrive.
            if (key.contains("/log/") && !cluster.getStore().exists(key)) {
                held.complete(null);
                release.join();
            }
        });
        client.getAdmin().setRetentionPaused(false).join();
        held.join();

        ManagedChannel channel = Grpc.newChannelBuilder(
                        cluster.getNode("node-0").getAddress(), InsecureChannelCredentials.create())
                .build();
        try {
            var admin = AdminServiceGrpc.newBlockingV2Stub(channel);
            SetRetentionPausedRequest.Builder request =
                    SetRetentionPausedRequest.newBuilder().setPaused(true);
            request.setExpectedVersion(
                    admin.setRetentionPaused(request.build()).getError().getCurrentVersion());
            assertThatThrownBy(() -> admin.setRetentionPaused(request.build()))
                    .hasMessageContaining("have not confirmed it: [0]");
        } finally {
            release.complete(null);
            channel.shutdownNow();
        }
        client.getAdmin().setRetentionPaused(true).join();
        assertThat(client.getSegmentInfo(segmentId).join().startOffset()).isEqualTo(4);
    }

    @Test
    void nodeThatCannotReadSettingDoesNotStart() {
        cluster.getCorruptKeys().add(FIRST_KEY);
        assertThatThrownBy(() -> cluster.startNode("node-1"))
                .isInstanceOf(CorruptObjectException.class)
                .hasMessageContaining(FIRST_KEY);

        cluster.rejectNextReads(FIRST_KEY, 100);
        assertThatThrownBy(() -> cluster.startNode("node-1")).isInstanceOf(ObjectStoreException.class);
    }

    private void assertSettingAfterZooKeeperLoss(boolean expectedPaused) {
        cluster.getZooKeeper().restartEmpty();
        cluster.startNode("new");
        String address = cluster.getNode("new").getAddress();
        try (EpochstoreClient client = EpochstoreClient.connect(address)) {
            waitForSetting(client, address, expectedPaused);
            assertThat(client.getAdmin().getTopology().join().getRetentionPaused())
                    .isEqualTo(expectedPaused);
        }
    }

    private static void waitForSetting(EpochstoreClient client, String address, boolean expectedPaused) {
        waitUntil(
                "every container has retentionPaused " + expectedPaused,
                () -> client.getAdmin().getNodeStatus(address).join().getContainersList().stream()
                                .filter(container -> container.getRetentionPaused() == expectedPaused)
                                .count()
                        == TestCluster.CONTAINER_COUNT);
    }
}
