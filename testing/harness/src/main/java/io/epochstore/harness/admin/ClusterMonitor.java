package io.epochstore.harness.admin;

import io.epochstore.client.AdminClient;
import io.epochstore.client.ClusterStatus;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.trace.Violations;
import io.epochstore.protocol.v1.ContainerReport;
import io.epochstore.protocol.v1.NodeDescription;
import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.TakeoverReport;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accumulates the status reports of all nodes. Thread-safe.
 *
 * <p>Each node is polled directly and separately, so neither a paused node nor a ZooKeeper outage delays the others.
 * The owner of a container is the node that has reported its highest epoch.
 */
public final class ClusterMonitor implements AutoCloseable {
    private record ContainerEpoch(int containerId, long epoch) {}

    private record Ownership(String nodeId, ContainerReport report) {}

    private static final Logger LOG = LoggerFactory.getLogger(ClusterMonitor.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private final AdminClient admin;
    private final SortedMap<String, String> addressByNodeId = new TreeMap<>();
    private final Consumer<Takeover> takeoverListener;
    private final TaskGroup tasks;

    private final SortedMap<Integer, Ownership> owners = new TreeMap<>();
    private final Map<ContainerEpoch, Takeover> takeovers = new HashMap<>();
    private final Map<ContainerEpoch, Long> collectedCounts = new HashMap<>();

    /**
     * Blocks until {@code nodeCount} nodes have joined and every container is served, then starts polling.
     *
     * @param takeoverListener receives each takeover once
     */
    public ClusterMonitor(AdminClient admin, int nodeCount, Consumer<Takeover> takeoverListener, Violations violations)
            throws InterruptedException, ExecutionException {
        this.admin = admin;
        this.takeoverListener = takeoverListener;
        this.tasks = new TaskGroup(violations::addFailure);
        for (NodeDescription node : awaitServing(admin, nodeCount)) {
            addressByNodeId.put(node.getNodeId(), node.getAddress());
        }
        pollAllNodes();
        getNodeIds().forEach(nodeId -> tasks.startTask("status polling", () -> pollRepeatedly(nodeId)));
    }

    public List<String> getNodeIds() {
        return List.copyOf(addressByNodeId.keySet());
    }

    /** Requests a report from one node now. A node that does not respond keeps its previous report. */
    public void pollNode(String nodeId) throws InterruptedException {
        try {
            addReport(admin.getNodeStatus(Objects.requireNonNull(addressByNodeId.get(nodeId)))
                    .get());
        } catch (ExecutionException e) {
            LOG.debug("{} did not report its status", nodeId, e);
        }
    }

    public void pollAllNodes() throws InterruptedException, ExecutionException {
        Tasks.runForEach(getNodeIds(), addressByNodeId.size(), this::pollNode);
    }

    public synchronized List<Integer> getContainerIds(String nodeId) {
        return owners.values().stream()
                .filter(owner -> owner.nodeId().equals(nodeId))
                .map(owner -> owner.report().getContainerId())
                .toList();
    }

    /** Returns the latest report of each container, by container id. */
    public synchronized List<ContainerReport> getContainerReports() {
        return owners.values().stream().map(Ownership::report).toList();
    }

    /** Returns the latest epoch of each container, by container id. */
    public List<Long> getEpochs() {
        return getContainerReports().stream().map(ContainerReport::getEpoch).toList();
    }

    /** Returns the takeovers in order of completion. */
    public synchronized List<Takeover> getTakeovers() {
        return takeovers.values().stream()
                .sorted(Comparator.comparingLong(Takeover::servingMicros))
                .toList();
    }

    /** Returns the number of chunks that the nodes have reported as deleted, over all epochs. */
    public synchronized long countCollectedChunks() {
        return collectedCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public void close() {
        tasks.close();
    }

    private static List<NodeDescription> awaitServing(AdminClient admin, int nodeCount)
            throws InterruptedException, ExecutionException {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (true) {
            ClusterStatus status = admin.getClusterStatus().get();
            int containerCount = status.topology().getContainerCount();
            if (status.topology().getNodesCount() >= nodeCount && status.getServingContainerCount() == containerCount) {
                return status.topology().getNodesList();
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("after %d s, %d of %d nodes serve %d of %d containers"
                        .formatted(
                                START_TIMEOUT.toSeconds(),
                                status.topology().getNodesCount(),
                                nodeCount,
                                status.getServingContainerCount(),
                                containerCount));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void pollRepeatedly(String nodeId) throws InterruptedException {
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            pollNode(nodeId);
        }
    }

    private synchronized void addReport(NodeReport node) {
        for (ContainerReport report : node.getContainersList()) {
            owners.merge(
                    report.getContainerId(),
                    new Ownership(node.getNodeId(), report),
                    (known, reported) ->
                            reported.report().getEpoch() >= known.report().getEpoch() ? reported : known);
            collectedCounts.merge(
                    new ContainerEpoch(report.getContainerId(), report.getEpoch()),
                    report.getCollectedChunkCount(),
                    Math::max);
        }
        for (TakeoverReport report : node.getTakeoversList()) {
            Takeover takeover = Takeover.fromReport(node.getNodeId(), report);
            if (takeovers.putIfAbsent(new ContainerEpoch(takeover.containerId(), takeover.epoch()), takeover) == null) {
                takeoverListener.accept(takeover);
            }
        }
    }
}
