package io.epochstore.localcluster;

import com.google.common.base.Joiner;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;

/** Divides the cores available to this process between the nodes and all other processes, using {@code taskset}. */
final class CoreAllocation implements AutoCloseable {
    interface CommandRunner {
        String run(String... command);
    }

    static final int MAX_PIN_ATTEMPTS = 5;
    private static final String OWN_PROCESS_ID =
            Long.toString(ProcessHandle.current().pid());

    private final CommandRunner commandRunner;
    private final List<Integer> cores;
    private final int coresPerNode;
    private final int reservedCount;

    /**
     * Confines this process to the cores that no node uses. Does nothing if {@code coresPerNode} is 0.
     *
     * @param commandRunner behaves as {@link SystemCommand#run}
     */
    CoreAllocation(int nodeCount, int coresPerNode, CommandRunner commandRunner) {
        this.commandRunner = commandRunner;
        this.coresPerNode = coresPerNode;
        this.reservedCount = nodeCount * coresPerNode;
        this.cores = coresPerNode == 0 ? List.of() : readAvailableCores();
        if (coresPerNode > 0 && reservedCount >= cores.size()) {
            throw new ClusterException("%d nodes with nodeCores=%d need at least %d cores, but %d are available"
                    .formatted(nodeCount, coresPerNode, reservedCount + 1, cores.size()));
        }
        pinThisProcess(getSharedCores());
    }

    /** Returns the cores of one node; empty means unrestricted. */
    List<Integer> getNodeCores(int nodeIndex) {
        return cores.subList(nodeIndex * coresPerNode, (nodeIndex + 1) * coresPerNode);
    }

    /** Returns the cores of the processes that are not nodes; empty means unrestricted. */
    List<Integer> getSharedCores() {
        return cores.subList(reservedCount, cores.size());
    }

    /** Restores the affinity of this process. */
    @Override
    public void close() {
        pinThisProcess(cores);
    }

    /** Retries, because {@code taskset} fails if a thread ends between its listing and its update. */
    private void pinThisProcess(List<Integer> allowedCores) {
        if (allowedCores.isEmpty()) {
            return;
        }
        for (int attempt = 1; ; attempt++) {
            try {
                commandRunner.run("taskset", "-a", "-c", "-p", Joiner.on(',').join(allowedCores), OWN_PROCESS_ID);
                return;
            } catch (ClusterException failure) {
                if (attempt == MAX_PIN_ATTEMPTS) {
                    throw failure;
                }
            }
        }
    }

    private List<Integer> readAvailableCores() {
        String output = commandRunner.run("taskset", "-p", OWN_PROCESS_ID);
        BigInteger mask = new BigInteger(output.substring(output.lastIndexOf(' ') + 1), 16);
        return IntStream.range(0, mask.bitLength())
                .filter(mask::testBit)
                .boxed()
                .toList();
    }
}
