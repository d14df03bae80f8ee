package io.epochstore.server;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Test;
import java.util.concurrent.CompletableFuture;
import io.epochstore.protocol.v1.Route;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import static io.epochstore.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

/** A cluster on three ZooKeeper servers. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EnsembleTest {
    @Test
    void leaderChangeAndLostQuorumMoveNothingAndTwoServersSufficeForFailover(@TempDir Path directory) throws IOException {
        try (var cluster = new TestCluster(directory, new TestCluster.Size(3, TestCluster.CONTAINER_COUNT, 3, 1))) {
            var traffic = new VerifiedTraffic(cluster);
            TestEnsemble ensemble = cluster.getZooKeeper();
            List<Route> routes = cluster.getTopology().getRoutesList();

            traffic.appendDuring(() -> ensemble.stopServer(2));
            traffic.appendDuring(() -> ensemble.stopServer(1));
            ensemble.startServer(2);
            traffic.appendDuring(() -> cluster.getClient().getAdmin().setRetentionPaused(true).join());
            assertThat(cluster.getTopology().getRoutesList()).isEqualTo(routes);

            // The stalled controller keeps its session and hears no member, so it must not fail them over.
            String controller = cluster.getTopology().getControllerNodeId();
            CompletableFuture<Boolean> stall = cluster.stallEventLoops(controller);
            traffic.appendDuring(() -> {});
            stall.complete(true);
            waitUntil("the controller is replaced", () -> !cluster.getTopology().getControllerNodeId().equals(controller));
            traffic.verifySegments();
        }
    }
}
