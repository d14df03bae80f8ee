package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.UnixOperatingSystemMXBean;
import io.epochstore.client.AppendResult;
import io.epochstore.client.SegmentWriter;
import io.epochstore.protocol.v1.NodeDescription;
import io.epochstore.protocol.v1.Route;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.MBeanServer;
import javax.management.ObjectName;
import org.apache.zookeeper.server.ServerMetrics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs hundreds of nearly idle nodes, ZooKeeper and a client in one JVM, on loopback sockets and an in-memory store, and
 * prints what each cluster event costs. It runs only when it is named; see {@code docs/performance.md}.
 */
class ClusterScaleSimulation {
    private static final int NODE_COUNT = Integer.getInteger("simulation.nodeCount", 600);
    private static final int CONTAINER_COUNT = Integer.getInteger("simulation.containerCount", 4096);
    private static final int RESTARTED_NODE_COUNT =
            Math.min(Integer.getInteger("simulation.restartCount", 10), NODE_COUNT);

    private final UnixOperatingSystemMXBean process =
            (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private final List<SegmentWriter> writers = new ArrayList<>();
    private final long[] segmentLengths = new long[CONTAINER_COUNT];
    private TestCluster cluster;

    @Test
    void reportCostOfClusterEvents(@TempDir Path directory) throws IOException, JMException {
        try (var started = new TestCluster(directory, new TestCluster.Size(NODE_COUNT, CONTAINER_COUNT, 1, 1))) {
            cluster = started;
            writers.addAll(IntStream.range(0, CONTAINER_COUNT)
                    .parallel()
                    .mapToObj(containerId -> cluster.getClient().openWriter(cluster.createSegment(containerId)))
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .toList());
            measureEvent("settling", () -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(22)));
            assertThat(measureEvent("idle", () -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5))))
                    .isZero();
            checkConnectionCounts();

            measureEvent("rolling restart of " + RESTARTED_NODE_COUNT + " nodes", this::restartNodes);
            measureFailure("crash of a node", selectNodes(1), this::closeNodes);
            measureFailure("crash of the controller", selectController(), this::closeNodes);
            measureFailure("silence of a node", selectNodes(1), this::stallNodes);
            measureFailure("silence of the controller", selectController(), this::stallNodes);
            measureEvent("join", () -> startNodeAndAwaitLoad("joiner"));
            measureFailure("crash of a third of the nodes", selectNodes(NODE_COUNT / 3), this::closeNodes);
            appendToContainers(IntStream.range(0, CONTAINER_COUNT).toArray());
        }
    }

    private void checkConnectionCounts() throws JMException {
        long watchCount = readZooKeeperAttribute("name0=*,name1=InMemoryDataTree", "WatchCount");
        long sessionCount = readZooKeeperAttribute("name0=*", "NumAliveConnections");
        long descriptorCount = process.getOpenFileDescriptorCount();
        System.out.printf(
                "RESULT %d ZooKeeper connections, %d watches, %d file descriptors%n",
                sessionCount, watchCount, descriptorCount);
        assertThat(sessionCount).isEqualTo(NODE_COUNT);
        assertThat(watchCount).isLessThanOrEqualTo(3L * NODE_COUNT);
        assertThat(descriptorCount).isLessThan(500 + 25L * NODE_COUNT);
    }

    /** Measures the time until every container of {@code nodeIds} has acknowledged an append on its new owner. */
    private void measureFailure(String name, Set<String> nodeIds, Consumer<Set<String>> fault) {
        int[] containerIds = cluster.getTopology().getRoutesList().stream()
                .filter(route -> nodeIds.contains(route.getNodeId()))
                .mapToInt(Route::getContainerId)
                .toArray();
        long takeoverCount = measureEvent(name + " with " + containerIds.length + " containers", () -> {
            fault.accept(nodeIds);
            appendToContainers(containerIds);
        });
        assertThat(takeoverCount).isBetween((long) containerIds.length, 2L * containerIds.length);
    }

    /** Prints the cost of {@code event} and of the second after it, and returns the number of takeovers. */
    private long measureEvent(String name, Runnable event) {
        long earlierEpochSum = sumEpochs();
        long earlierBytes = ServerMetrics.getMetrics().RESPONSE_BYTES.get();
        long earlierCpuNanos = process.getProcessCpuTime();
        Stopwatch stopwatch = Stopwatch.createStarted();
        event.run();
        stopwatch.stop();
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
        long takeoverCount = sumEpochs() - earlierEpochSum;
        System.out.printf(
                "RESULT %s: %d ms, %d takeovers, %d KB from ZooKeeper, %d ms of CPU%n",
                name,
                stopwatch.elapsed().toMillis(),
                takeoverCount,
                (ServerMetrics.getMetrics().RESPONSE_BYTES.get() - earlierBytes) / 1000,
                (process.getProcessCpuTime() - earlierCpuNanos) / 1_000_000);
        return takeoverCount;
    }

    private void restartNodes() {
        for (int index = 0; index < RESTARTED_NODE_COUNT; index++) {
            cluster.getNode("node-" + index).drainAndClose();
            startNodeAndAwaitLoad("node-" + index);
        }
    }

    private void startNodeAndAwaitLoad(String nodeId) {
        cluster.startNode(nodeId);
        waitUntil(
                nodeId + " serves a container",
                () -> cluster.getNodeReport(nodeId).getContainersCount() > 0);
    }

    private void closeNodes(Set<String> nodeIds) {
        // Closing takes 200 ms. Without the store, the nodes acknowledge nothing in that time.
        nodeIds.forEach(cluster::isolateFromStore);
        nodeIds.forEach(nodeId -> Thread.ofPlatform().start(cluster.getNode(nodeId)::close));
    }

    private void stallNodes(Set<String> nodeIds) {
        for (String nodeId : nodeIds) {
            // Closing the cluster ends the stall.
            var _ = cluster.stallEventLoops(nodeId);
        }
    }

    private void appendToContainers(int[] containerIds) {
        List<CompletableFuture<AppendResult>> results = IntStream.of(containerIds)
                .mapToObj(containerId -> writers.get(containerId).append(new byte[1]))
                .toList();
        for (int index = 0; index < containerIds.length; index++) {
            assertThat(results.get(index).join().offset()).isEqualTo(segmentLengths[containerIds[index]]++);
        }
    }

    private Set<String> selectNodes(int nodeCount) {
        List<NodeDescription> nodes = new ArrayList<>(cluster.getTopology().getNodesList());
        Collections.shuffle(nodes, new Random(1));
        return nodes.stream().limit(nodeCount).map(NodeDescription::getNodeId).collect(Collectors.toSet());
    }

    private Set<String> selectController() {
        return Set.of(cluster.getTopology().getControllerNodeId());
    }

    private long sumEpochs() {
        return cluster.getTopology().getRoutesList().stream()
                .mapToLong(Route::getEpoch)
                .sum();
    }

    private static long readZooKeeperAttribute(String properties, String attribute) throws JMException {
        MBeanServer server = ManagementFactory.getPlatformMBeanServer();
        ObjectName name = Iterables.getOnlyElement(
                server.queryNames(new ObjectName("org.apache.ZooKeeperService:" + properties), null));
        return ((Number) server.getAttribute(name, attribute)).longValue();
    }
}
