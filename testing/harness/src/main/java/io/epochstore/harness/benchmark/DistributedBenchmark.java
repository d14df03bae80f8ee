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
import io.epochstore.harness.trace.ShardTrace;
import io.epochstore.harness.workload.Shard;
import io.epochstore.harness.workload.Workload;
import io.epochstore.localcluster.ClusterEndpoint;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** The steps of a run against an existing cluster, each for a process of its own. The processes follow one {@link Timetable}. */
public final class DistributedBenchmark {
    private final ClusterEndpoint endpoint;
    private final BenchmarkListener listener;

    public DistributedBenchmark(ClusterEndpoint endpoint, BenchmarkListener listener) {
        this.endpoint = endpoint;
        this.listener = listener;
    }

    /** Generates one shard of the load. The writers of hot segments connect through {@code writerProxies}, if any. */
    public ShardTrace generateLoad(
            Timetable timetable, Shard shard, Optional<History> history, List<InetSocketAddress> writerProxies)
            throws InterruptedException, ExecutionException {
        checkHistory(timetable.workload(), history);
        try (LoadGenerator generator =
                new LoadGenerator(timetable.workload(), shard, endpoint, HistoryBytes.of(history), writerProxies)) {
            listener.onPhase(Phase.PREPARE);
            generator.prepare();
            listener.onPhase(Phase.AWAIT_START);
            Interval warmup = timetable.awaitWarmup();
            listener.onPhase(Phase.WARMUP);
            generator.runWarmup(warmup.startMicros());
            timetable.recordDrained(warmup);
            Interval window = timetable.awaitWindow();
            try (var _ = new ProgressReporter(generator, window, listener)) {
                listener.onPhase(Phase.LOAD);
                ShardTrace trace = generator.runMeasurement(window);
                timetable.recordDrained(window);
                return trace;
            }
        }
    }

    /** Injects moves and store faults, observes the cluster and settles it, while the generators run. */
    public ClusterResult controlCluster(Timetable timetable, List<URI> emulatorEndpoints)
            throws InterruptedException, ExecutionException {
        if (emulatorEndpoints.isEmpty()) {
            timetable.workload().checkEmulatorUnneeded();
        }
        try (Emulators emulators =
                new Emulators(emulatorEndpoints, timetable.workload().logBuckets())) {
            // Generators can read history before this process has seen every container serve.
            if (timetable.workload().historyChunksPerContainer() > 0) {
                emulators.loadVirtualObjects();
            }
            return observeCluster(timetable, emulators);
        }
    }

    private ClusterResult observeCluster(Timetable timetable, Emulators emulators)
            throws InterruptedException, ExecutionException {
        try (ClusterRun run = new ClusterRun(timetable.workload(), endpoint, emulators, Optional.empty(), listener)) {
            listener.onPhase(Phase.AWAIT_START);
            Interval warmup = timetable.awaitWarmup();
            listener.onPhase(Phase.WARMUP);
            timetable.awaitDrained(warmup);
            var settling = new FutureTask<>(() -> {
                run.settleWarmup();
                return true;
            });
            Thread.startVirtualThread(settling);
            Interval window;
            try {
                window = timetable.chooseWindow(settling);
            } finally {
                settling.cancel(true);
            }
            listener.onPhase(Phase.LOAD);
            return run.runMeasurement(window, () -> timetable.awaitDrained(window));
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
