package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.protocol.v1.NodeDescription;
import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.TakeoverReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Execution(ExecutionMode.CONCURRENT)
class FailoverTest {
    private TestCluster cluster;
    private VerifiedTraffic traffic;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 3);
        traffic = new VerifiedTraffic(cluster);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void survivesCrashOfTwoSuccessiveControllers() {
        for (int crash = 0; crash < 2; crash++) {
            String controller = cluster.getTopology().getControllerNodeId();
            traffic.appendDuring(cluster.getNode(controller)::close);
            waitUntil(
                    "the controller is replaced",
                    () -> !cluster.getTopology().getControllerNodeId().equals(controller));
        }

        assertThat(cluster.getTopology().getNodesList())
                .singleElement()
                .returns(100, NodeDescription::getWeightPercent);
        assertThat(cluster.getTopology().getFailedNodesList())
                .hasSize(2)
                .allMatch(node -> node.getZone().equals("zone-of-" + node.getNodeId()));
        traffic.verifySegments();
    }

    @Test
    void drainAndJoinUseOnlyPlannedHandoffs() {
        traffic.appendDuring(cluster.getNode("node-0")::drainAndClose);
        traffic.appendDuring(() -> cluster.startNode("node-0"));
        waitUntil("node-0 takes load", () -> cluster.getNodeReport("node-0").getTakeoversCount() > 0);

        assertThat(Stream.of("node-0", "node-1", "node-2")
                        .flatMap(nodeId -> cluster.getNodeReport(nodeId).getTakeoversList().stream()))
                .filteredOn(takeover -> takeover.getEpoch() > 1)
                .hasSizeGreaterThan(1)
                .allMatch(TakeoverReport::getPlanned);
        traffic.verifySegments();
    }

    @Test
    void movesContainerAwayAndBack() {
        Route original = cluster.getTopology().getRoutes(0);
        String other = original.getNodeId().equals("node-0") ? "node-1" : "node-0";
        long expectedEpoch = original.getEpoch();
        for (String target : List.of(other, original.getNodeId())) {
            CompletableFuture<Route> move = cluster.getClient().getAdmin().moveContainer(0, target);
            traffic.appendDuring(move::join);
            assertThat(move.join().getNodeId()).isEqualTo(target);
            assertThat(move.join().getEpoch()).isEqualTo(++expectedEpoch);
        }
        traffic.verifySegments();
    }

    @Test
    void writersAndSubscriptionsOutlastFailedTakeovers() {
        Route route = cluster.getTopology().getRoutes(0);
        cluster.rejectNextReads(new EpochKey(0, route.getEpoch()).format(), 3);

        traffic.appendDuring(cluster.getNode(route.getNodeId())::close);
        traffic.verifySegments();
    }

    @Test
    void nodeWithoutStoreLosesItsContainers() {
        traffic.appendDuring(() -> cluster.isolateFromStore("node-1"));

        assertThat(cluster.getTopology().getRoutesList())
                .noneMatch(route -> route.getNodeId().equals("node-1"));
        traffic.verifySegments();
    }

    @Test
    void nodeWhoseCreatesFailLosesItsContainers() {
        traffic.appendDuring(() -> cluster.failCreates("node-1"));

        assertThat(cluster.getTopology().getRoutesList())
                .noneMatch(route -> route.getNodeId().equals("node-1"));
        traffic.verifySegments();
    }

    @Test
    void servesWithoutZooKeeperAndMovesNothingWhenItReturnsEmpty() {
        List<Route> routes = cluster.getTopology().getRoutesList();
        traffic.appendDuring(cluster.getZooKeeper()::close);
        cluster.getZooKeeper().restartEmpty();

        traffic.appendDuring(
                () -> cluster.getClient().getAdmin().setRetentionPaused(true).join());
        waitUntil(
                "every node has read the restored assignment",
                () -> routes.stream()
                        .allMatch(route -> cluster.getNodeReport(route.getNodeId())
                                .getContainers(0)
                                .getRetentionPaused()));

        assertThat(cluster.getTopology().getRoutesList()).isEqualTo(routes);
        traffic.appendDuring(cluster.getNode("node-2")::close);
        traffic.verifySegments();
    }
}
