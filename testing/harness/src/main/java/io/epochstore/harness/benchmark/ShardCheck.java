package io.epochstore.harness.benchmark;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.harness.history.History;
import io.epochstore.harness.load.LoadGenerator;
import io.epochstore.harness.report.ClusterResult;
import io.epochstore.harness.report.ShardResult;
import io.epochstore.harness.report.StoredChunks;
import io.epochstore.harness.report.TraceAnalyzer;
import io.epochstore.harness.store.BenchmarkStore;
import io.epochstore.harness.trace.SegmentTrace;
import io.epochstore.harness.trace.ShardTrace;
import io.epochstore.harness.verify.ReadBack;
import io.epochstore.harness.verify.StoreCheck;
import io.epochstore.localcluster.ClusterEndpoint;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/** Verifies one shard's trace against a settled cluster: first its store, which needs no node, then its nodes. */
final class ShardCheck {
    private final ShardTrace trace;
    private final ClusterResult cluster;
    private final BenchmarkListener listener;
    private final StoreCheck storeCheck;
    private long readBackBytes;
    private StoredChunks storedChunks = StoredChunks.NONE;

    /** Lists the store. The first shard also compares it with the metadata. */
    ShardCheck(ShardTrace trace, ClusterResult cluster, BenchmarkStore store, BenchmarkListener listener)
            throws InterruptedException, ExecutionException {
        this.trace = trace;
        this.cluster = cluster;
        this.listener = listener;
        listener.onPhase(BenchmarkListener.Phase.CHECK_STORE);
        storeCheck = new StoreCheck(store, cluster.workload(), cluster.finalEpochs(), trace.violations());
        if (trace.summary().shard().index() == 0) {
            storeCheck.checkMetadata();
        }
    }

    /** Reads the shard's segments back, and compares their retained ranges with the listing. */
    void readBack(ClusterEndpoint endpoint, Optional<History> history) throws InterruptedException, ExecutionException {
        listener.onPhase(BenchmarkListener.Phase.READ_BACK);
        try (EpochstoreClient client =
                EpochstoreClient.connect(LoadGenerator.createClientConfig(cluster.workload(), endpoint))) {
            readBackBytes =
                    new ReadBack(client, trace.violations(), cluster.settledMicros()).checkSegments(trace.segments());
        }
        storedChunks = StoredChunks.priceChunks(storeCheck.checkListedChunks(trace.segments()));
        if (history.isPresent()) {
            storeCheck.checkPreloadedChunks(trace.segments(), history.get());
        }
    }

    ShardResult computeResult() {
        return new ShardResult(
                trace.summary(),
                TraceAnalyzer.analyzeTrace(trace, cluster),
                trace.segments().stream()
                        .mapToLong(SegmentTrace::getVerifiedBytes)
                        .sum(),
                readBackBytes,
                storedChunks,
                trace.violations().toSummary());
    }
}
