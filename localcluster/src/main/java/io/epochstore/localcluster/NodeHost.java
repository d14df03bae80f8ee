package io.epochstore.localcluster;

import com.google.common.collect.ImmutableList;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The one node that this machine contributes to a cluster of several machines. Thread-safe. */
public final class NodeHost implements AutoCloseable {
    /**
     * How the node is started.
     *
     * @param nodeOptions the options of {@code epochstore node} other than its id, port and ZooKeeper address
     * @param usesEmulator whether the emulator's credentials replace those of the environment
     */
    public record Spec(
            Path logDirectory, int port, String zooKeeperAddress, List<String> nodeOptions, boolean usesEmulator) {}

    private final ProcessLauncher launcher;
    private final LocalNode node;

    /** Creates the node without starting it. */
    public NodeHost(String nodeId, Spec spec) {
        launcher = new ProcessLauncher(spec.logDirectory(), spec.usesEmulator(), Optional.empty());
        node = new LocalNode(
                nodeId,
                spec.port(),
                options -> launcher.launch(
                        nodeId,
                        JvmKind.NODE,
                        /* jvmOptions= */ List.of(),
                        /* cores= */ List.of(),
                        ImmutableList.<String>builder()
                                .add("node")
                                .addAll(options)
                                .addAll(LocalCluster.disableGracePeriod(spec.nodeOptions()))
                                .build()),
                spec::zooKeeperAddress,
                null);
    }

    public LocalNode getNode() {
        return node;
    }

    /** Describes each process of the node that exited without being stopped or killed through {@link #getNode}. */
    public List<String> describeUnexpectedExits() {
        return node.streamProcesses()
                .flatMap(process -> process.describeUnexpectedExit().stream())
                .toList();
    }

    /** Sends SIGKILL to the node. */
    @Override
    public void close() {
        launcher.close();
    }
}
