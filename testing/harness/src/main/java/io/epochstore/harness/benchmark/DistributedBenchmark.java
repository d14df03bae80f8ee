package io.epochstore.harness.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.harness.benchmark.BenchmarkListener.Phase;
import io.epochstore.harness.history.History;
import io.epochstore.harness.load.LoadGenerator;
import io.epochstore.harness.report.ClusterResult;
import io.epochstore.harness.report.ShardResult;
import io.epochstore.harness.store.BenchmarkStore;
import io.epochstore.harness.store.Emulators;
import io.epochstore.harness.store.HistoryBytes;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.ShardTrace;
import io.epochstore.harness.workload.Shard;
import io.epochstore.harness.workload.Workload;
import io.epochstore.localcluster.ClusterEndpoint;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/**
 * The steps of a run against an existing cluster, each for a process of its own. The processes never communicate: they
 * follow one wall-clock {@link Schedule}, and exchange their results as files.
 */
public final class DistributedBenchmark {
    /** The time that the generators get to finish their last appends before settling starts. */
    private static final double DRAIN_SECONDS = 5;

    private final ClusterEndpoint endpoint;
    private final BenchmarkListener listener;

    public DistributedBenchmark(ClusterEndpoint endpoint, BenchmarkListener listener) {
        this.endpoint = endpoint;
        this.listener = listener;
    }

    /** Generates one shard of the load. The writers of hot segments connect through {@code writerProxies}, if any. */
    public ShardTrace generateLoad(
            Schedule schedule, Shard shard, Optional<History> history, List<InetSocketAddress> writerProxies)
            throws InterruptedException, ExecutionException {
        checkHistory(schedule.workload(), history);
        try (LoadGenerator generator =
                new LoadGenerator(schedule.workload(), shard, endpoint, HistoryBytes.of(history), writerProxies)) {
            listener.onPhase(Phase.PREPARE);
            generator.prepare();
            listener.onPhase(Phase.AWAIT_START);
            Schedule.Intervals intervals = schedule.awaitIntervals();
            try (var _ = new ProgressReporter(generator, intervals.window(), listener)) {
                listener.onPhase(Phase.WARMUP);
                generator.runWarmup(intervals.warmup().startMicros());
                listener.onPhase(Phase.LOAD);
                return generator.runMeasurement(intervals.window());
            }
        }
    }

    /** Injects moves and store faults, observes the cluster and settles it, while the generators run. */
    public ClusterResult controlCluster(Schedule schedule, List<URI> emulatorEndpoints)
            throws InterruptedException, ExecutionException {
        if (emulatorEndpoints.isEmpty()) {
            schedule.workload().checkEmulatorUnneeded();
        }
        try (Emulators emulators =
                new Emulators(emulatorEndpoints, schedule.workload().logBuckets())) {
            // Generators can read history before this process has seen every container serve.
            if (schedule.workload().historyChunksPerContainer() > 0) {
                emulators.loadVirtualObjects();
            }
            return observeCluster(schedule, emulators);
        }
    }

    private ClusterResult observeCluster(Schedule schedule, Emulators emulators)
            throws InterruptedException, ExecutionException {
        try (ClusterRun run = new ClusterRun(schedule.workload(), endpoint, emulators, Optional.empty(), listener)) {
            listener.onPhase(Phase.AWAIT_START);
            Schedule.Intervals intervals = schedule.awaitIntervals();
            listener.onPhase(Phase.WARMUP);
            awaitDrain(intervals.warmup());
            run.settleWarmup();
            Schedule.checkNotAfter(intervals.window().startMicros(), "leave a longer gap to settle the warmup");
            listener.onPhase(Phase.LOAD);
            return run.runMeasurement(intervals.window(), () -> awaitDrain(intervals.window()));
        }
    }

    /** Verifies one shard's trace against the settled cluster and its store. */
    public ShardResult checkShard(ShardTrace trace, ClusterResult cluster, String storeUri, Optional<History> history)
            throws InterruptedException, ExecutionException {
        checkHistory(cluster.workload(), history);
        checkArgument(
                trace.summary().window().equals(cluster.window()),
                "the trace and the cluster result belong to different runs");
        try (BenchmarkStore store = new BenchmarkStore(storeUri)) {
            ShardCheck check = new ShardCheck(trace, cluster, store, listener);
            check.readBack(endpoint, history);
            return check.computeResult();
        }
    }

    private static void awaitDrain(Interval load) throws InterruptedException {
        RunClock.sleepUntil(load.extendBy(DRAIN_SECONDS).endMicros());
    }

    private static void checkHistory(Workload workload, Optional<History> history) {
        long plannedChunks =
                history.map(each -> each.getPlan().chunksPerContainer()).orElse(0L);
        checkArgument(
                plannedChunks == workload.historyChunksPerContainer(),
                "historyChunksPerContainer is %s, but the history file describes %s; pass the file that 'bench preload' wrote",
                workload.historyChunksPerContainer(),
                plannedChunks);
    }
}
