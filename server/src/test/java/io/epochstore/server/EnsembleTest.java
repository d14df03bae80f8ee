package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.Route;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster on three ZooKeeper servers. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EnsembleTest {
    @Test
    void leaderChangeAndLostQuorumMoveNothingAndTwoServersSufficeForFailover(@TempDir Path directory)
            throws IOException {
        try (var cluster = new TestCluster(directory, new TestCluster.Size(3, TestCluster.CONTAINER_COUNT, 3, 1))) {
            var traffic = new VerifiedTraffic(cluster);
            TestEnsemble ensemble = cluster.getZooKeeper();
            List<Route> routes = cluster.getTopology().getRoutesList();

            traffic.appendDuring(() -> ensemble.stopServer(2));
            traffic.appendDuring(() -> ensemble.stopServer(1));
            ensemble.startServer(2);
            traffic.appendDuring(() ->
                    cluster.getClient().getAdmin().setRetentionPaused(true).join());
            assertThat(cluster.getTopology().getRoutesList()).isEqualTo(routes);

            // The stalled controller keeps its session and hears no member, so it must not fail them over.
            String controller = cluster.getTopology().getControllerNodeId();
            CompletableFuture<Boolean> stall = cluster.stallEventLoops(controller);
            traffic.appendDuring(() -> {});
            stall.complete(true);
            waitUntil(
                    "the controller is replaced",
                    () -> !cluster.getTopology().getControllerNodeId().equals(controller));
            traffic.verifySegments();
        }
    }
}
