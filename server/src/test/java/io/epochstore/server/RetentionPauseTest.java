package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.objectstore.ObjectStoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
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
