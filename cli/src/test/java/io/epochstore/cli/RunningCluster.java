package io.epochstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.ClusterStatus;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.LocalNode;
import io.epochstore.localcluster.StoreSpec;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.NodeDescription;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** A local cluster of real processes in which every container serves, and a client of it. */
public record RunningCluster(LocalCluster processes, EpochstoreClient client) implements AutoCloseable {
    public static final int CONTAINER_COUNT = 4;

    public static RunningCluster start(Path directory, int nodeCount) throws InterruptedException {
        LocalCluster processes = LocalCluster.start(
                ClusterSpec.of(directory, new StoreSpec.Emulated("none", false), nodeCount, CONTAINER_COUNT));
        var cluster = new RunningCluster(
                processes,
                EpochstoreClient.connect(
                        new ClientConfig(processes.getNodeAddresses()).setRequestTimeout(Duration.ofSeconds(45))));
        cluster.waitUntilHealthy();
        return cluster;
    }

    static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }

    static byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }

    public S3Stores openStores() {
        return S3Stores.open(
                StoreUri.parseList(processes.getStoreUri()),
                SystemEnvironment.create(),
                ByteBufAllocator.DEFAULT,
                "test");
    }

    void waitUntilHealthy() throws InterruptedException {
        waitUntil(() -> {
            ClusterStatus status = client.getAdmin().getClusterStatus().join();
            return status.getServingContainerCount() == CONTAINER_COUNT
                    && status.nodeReports().size() == processes.getNodes().size()
                    && status.topology().getNodesList().stream().noneMatch(NodeDescription::getDraining);
        });
    }

    LocalNode getOwner(long segmentId) {
        String ownerId = client.getAdmin().getTopology().join().getRoutesList().stream()
                .filter(route -> route.getContainerId() == Routing.getContainerOfSegment(segmentId))
                .findFirst()
                .orElseThrow()
                .getNodeId();
        return processes.getNodes().stream()
                .filter(node -> node.getId().equals(ownerId))
                .findFirst()
                .orElseThrow();
    }

    LocalNode getNonOwner(long segmentId) {
        LocalNode owner = getOwner(segmentId);
        return processes.getNodes().stream()
                .filter(node -> node.isAlive() && !node.equals(owner))
                .findFirst()
                .orElseThrow();
    }

    void moveSegment(long segmentId) {
        client.getAdmin()
                .moveContainer(
                        Routing.getContainerOfSegment(segmentId),
                        getNonOwner(segmentId).getId())
                .join();
    }

    @Override
    public void close() {
        client.abort();
        closeProcesses(processes);
    }

    /** Closes {@code processes}, and asserts that none has exited unexpectedly. */
    public static void closeProcesses(LocalCluster processes) {
        List<String> unexpectedExits = processes.describeUnexpectedExits();
        processes.close();
        assertThat(unexpectedExits).isEmpty();
    }
}
