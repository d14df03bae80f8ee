package io.epochstore.harness.admin;

import io.epochstore.client.AdminClient;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.workload.SegmentPlan;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/** Makes a cluster finish its deferred work, so that a measurement includes that work. All methods block. */
public final class Settler {
    private static final int MAX_PASSES = 10;
    private static final int CONCURRENT_REQUESTS = 1000;

    private final EpochstoreClient client;
    private final AdminClient admin;
    private final ClusterMonitor monitor;

    public Settler(EpochstoreClient client, ClusterMonitor monitor) {
        this.client = client;
        this.admin = client.getAdmin();
        this.monitor = monitor;
    }

    /** Moves every retained byte into segment chunks, and deletes all marked garbage. */
    public void compactAndCollect() throws InterruptedException, ExecutionException {
        runForEachContainer(this::compactAndCollectContainer);
    }

    /** Compacts, collects, and audits the epochs from {@code firstEpoch} on. */
    public void settleCluster(long firstEpoch) throws InterruptedException, ExecutionException {
        for (int pass = 0; pass < MAX_PASSES; pass++) {
            List<Long> epochs = monitor.getEpochs();
            runForEachContainer(containerId -> {
                compactAndCollectContainer(containerId);
                admin.auditContainer(containerId, firstEpoch).get();
                admin.collectContainer(containerId).get();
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
        admin.compactContainer(containerId).get();
        admin.collectContainer(containerId).get();
    }

    private void runForEachContainer(Tasks.Action<Integer> action) throws InterruptedException, ExecutionException {
        Tasks.runForEach(IntStream.range(0, client.getContainerCount()).boxed().toList(), CONCURRENT_REQUESTS, action);
    }
}
