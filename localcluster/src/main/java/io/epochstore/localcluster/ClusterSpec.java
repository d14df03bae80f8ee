package io.epochstore.localcluster;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.Optional;

/**
 * The configuration of a {@link LocalCluster}.
 *
 * @param directory receives {@code logs/}, {@code store/} and {@code zookeeper/}; the cluster never deletes it
 * @param containerCount used only if the store is not formatted yet
 * @param firstNodePort node {@code i} listens on this port plus {@code i}; 0 selects free ports
 * @param nodeCores the number of cores reserved for each node; 0 disables pinning
 * @param partitionable whether ZooKeeper and peer traffic passes through proxies, which isolation requires
 * @param credentials if present, every listener requires TLS and authentication
 */
public record ClusterSpec(
        Path directory,
        StoreSpec store,
        int nodeCount,
        int containerCount,
        int firstNodePort,
        int nodeCores,
        boolean partitionable,
        Optional<ClusterCredentials> credentials) {
    public ClusterSpec {
        checkArgument(nodeCount >= 1, "nodeCount must be at least 1, but is %s", nodeCount);
        checkArgument(containerCount >= 1, "containerCount must be at least 1, but is %s", containerCount);
        checkArgument(
                firstNodePort >= 0 && firstNodePort + nodeCount <= 65_536,
                "firstNodePort %s does not leave %s ports below 65536",
                firstNodePort,
                nodeCount);
        checkArgument(nodeCores >= 0, "nodeCores must not be negative, but is %s", nodeCores);
    }

    /** Creates the configuration of a cluster without TLS. */
    public ClusterSpec(
            Path directory,
            StoreSpec store,
            int nodeCount,
            int containerCount,
            int firstNodePort,
            int nodeCores,
            boolean partitionable) {
        this(directory, store, nodeCount, containerCount, firstNodePort, nodeCores, partitionable, Optional.empty());
    }

    /** Returns a configuration with free ports, no pinning and no proxies. */
    public static ClusterSpec of(Path directory, StoreSpec store, int nodeCount, int containerCount) {
        return new ClusterSpec(directory, store, nodeCount, containerCount, 0, 0, false);
    }

    public ClusterSpec withFirstNodePort(int port) {
        return new ClusterSpec(
                directory, store, nodeCount, containerCount, port, nodeCores, partitionable, credentials);
    }

    public ClusterSpec withCredentials(Optional<ClusterCredentials> value) {
        return new ClusterSpec(
                directory, store, nodeCount, containerCount, firstNodePort, nodeCores, partitionable, value);
    }
}
