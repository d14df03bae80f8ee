package io.epochstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.protocol.v1.GetClusterStatusResponse;
import io.epochstore.protocol.v1.Route;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.runtime.eventloop.TenantQueues;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SaturatedNodeTest {
    private static final int TASK_COUNT = 40_000;

    /** Each task represents the processor time of one read. The event loop is never blocked for longer than that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeWithABacklogOfShortTasksKeepsItsContainers(boolean hasTenant, @TempDir Path directory) throws IOException {
        var size = new TestCluster.Size(
                /* nodeCount= */ 3, TestCluster.CONTAINER_COUNT, /* zooKeeperCount= */ 1, /* eventLoopCount= */ 1);
        try (var cluster = new TestCluster(directory, size)) {
            GetClusterStatusResponse topology = cluster.getTopology();
            Route route = topology.getRoutesList().stream()
                    .filter(candidate ->
                            candidate.getServing() && !candidate.getNodeId().equals(topology.getControllerNodeId()))
                    .findFirst()
                    .orElseThrow();
            String nextEpochKey = new EpochKey(route.getContainerId(), route.getEpoch() + 1).format();
            BooleanSupplier isTakenOver = () -> cluster.getStore().exists(nextEpochKey);
            EventLoopPool eventLoops = cluster.getEventLoops(route.getNodeId());

            var finished = new CountDownLatch(TASK_COUNT);
            Runnable task = () -> {
                if (!isTakenOver.getAsBoolean()) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
                }
                finished.countDown();
            };
            for (int index = 0; index < TASK_COUNT; index++) {
                eventLoops.execute(hasTenant ? () -> TenantQueues.executeInTurn("reader", task) : task);
            }
            Uninterruptibles.awaitUninterruptibly(finished);

            assertThat(isTakenOver.getAsBoolean()).isFalse();
        }
    }
}
