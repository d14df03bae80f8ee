package io.epochstore.harness.admin;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import io.epochstore.client.AdminClient;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.workload.SegmentPlan;
import io.epochstore.protocol.v1.ContainerReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Makes a cluster finish its deferred work, so that a measurement includes that work. All methods block. */
public final class Settler {
    private static final int MAX_PASSES = 10;
    private static final int CONCURRENT_REQUESTS = 1000;
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    private final EpochstoreClient client;
    private final AdminClient admin;
    private final ClusterMonitor monitor;
    private final Duration timeout;
    private final Consumer<String> progressListener;

    /** What each unfinished container is doing. */
    private final Map<Integer, String> stepByContainer = new ConcurrentSkipListMap<>();

    /** Creates a settler that fails a pass over the containers after {@code timeout}. */
    public Settler(
            EpochstoreClient client, ClusterMonitor monitor, Duration timeout, Consumer<String> progressListener) {
        this.timeout = timeout;
        this.progressListener = progressListener;
        this.client = client;
        this.admin = client.getAdmin();
        this.monitor = monitor;
    }

    /** Moves every retained byte into segment chunks, and deletes all marked garbage. */
    public void compactAndCollect() throws InterruptedException, ExecutionException {
        runForEachContainer(this::compactAndCollectContainer);
    }

    /** Compacts, collects, and audits the epochs from {@code firstEpoch} on. */
    public void settleCluster(long firstEpoch, boolean hasLostLogBucket)
            throws InterruptedException, ExecutionException {
        for (int pass = 0; pass < MAX_PASSES; pass++) {
            List<Long> epochs = monitor.getEpochs();
            runForEachContainer(containerId -> {
                if (hasLostLogBucket) {
                    settleWithoutLogBucket(containerId, firstEpoch);
                    return;
                }
                compactAndCollectContainer(containerId);
                awaitStep(containerId, "auditing", admin.auditContainer(containerId, firstEpoch));
                awaitStep(containerId, "collecting", admin.collectContainer(containerId));
            });
            // A takeover during the pass, such as a rebalancing move, leaves new garbage.
            monitor.pollAllNodes();
            if (monitor.getEpochs().equals(epochs)) {
                return;
            }
        }
        throw new IllegalStateException("containers still move after " + MAX_PASSES + " settling passes");
    }

    /** Removes the retention limits of the workload's segments. Unlike a pause, this survives the loss of ZooKeeper. */
    public void removeRetentionLimits() throws InterruptedException, ExecutionException {
        List<SegmentInfo> limited = client.listSegments(SegmentPlan.NAME_PREFIX)
                .filter(segment -> !segment.retention().equals(RetentionPolicy.KEEP_ALL))
                .toList();
        Tasks.runForEach(
                limited,
                CONCURRENT_REQUESTS,
                segment -> client.setRetention(segment.segmentId(), RetentionPolicy.KEEP_ALL)
                        .get());
    }

    private void compactAndCollectContainer(int containerId) throws InterruptedException, ExecutionException {
        awaitStep(containerId, "compacting", admin.compactContainer(containerId));
        awaitStep(containerId, "collecting", admin.collectContainer(containerId));
    }

    /** A requested collection would wait for the lost bucket. An audit also collects, but only in the buckets that answer. */
    private void settleWithoutLogBucket(int containerId, long firstEpoch)
            throws InterruptedException, ExecutionException {
        awaitStep(containerId, "compacting", admin.compactContainer(containerId));
        stepByContainer.put(containerId, "marking");
        monitor.pollAllNodes();
        checkState(
                Tasks.waitUntil(
                        timeout,
                        () -> monitor.getContainerReports().stream()
                                .anyMatch(report ->
                                        report.getContainerId() == containerId && !report.getMarkingPending())),
                "container %s still has extents to mark",
                containerId);
        awaitStep(containerId, "auditing", admin.auditContainer(containerId, firstEpoch));
    }

    private void runForEachContainer(Tasks.Action<Integer> action) throws InterruptedException, ExecutionException {
        List<Integer> containerIds =
                IntStream.range(0, client.getContainerCount()).boxed().toList();
        var pass = new FutureTask<>(() -> {
            Tasks.runForEach(containerIds, CONCURRENT_REQUESTS, containerId -> {
                action.run(containerId);
                stepByContainer.remove(containerId);
            });
            return containerIds;
        });
        Thread thread = Thread.startVirtualThread(pass);
        try {
            for (Stopwatch elapsed = Stopwatch.createStarted(); !thread.join(PROGRESS_INTERVAL); ) {
                checkState(
                        elapsed.elapsed().compareTo(timeout) < 0,
                        "the cluster has not settled after %s s; unfinished containers: %s",
                        timeout.toSeconds(),
                        stepByContainer);
                progressListener.accept("containers %s, %d marked chunks"
                        .formatted(
                                stepByContainer.values().stream()
                                        .collect(Collectors.groupingBy(
                                                step -> step, TreeMap::new, Collectors.counting())),
                                monitor.getContainerReports().stream()
                                        .mapToLong(ContainerReport::getGarbageChunkCount)
                                        .sum()));
            }
            pass.get();
        } finally {
            pass.cancel(true);
        }
    }

    private void awaitStep(int containerId, String step, Future<?> completion)
            throws InterruptedException, ExecutionException {
        stepByContainer.put(containerId, step);
        completion.get();
    }
}
