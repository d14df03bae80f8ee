package io.epochstore.harness.benchmark;

import static java.util.stream.Collectors.joining;

import com.sun.management.OperatingSystemMXBean;
import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.harness.benchmark.BenchmarkListener.Phase;
import io.epochstore.harness.history.History;
import io.epochstore.harness.load.LoadGenerator;
import io.epochstore.harness.report.ClusterResult;
import io.epochstore.harness.report.JsonFiles;
import io.epochstore.harness.report.Report;
import io.epochstore.harness.report.ReportMerger;
import io.epochstore.harness.store.BenchmarkStore;
import io.epochstore.harness.store.Emulators;
import io.epochstore.harness.store.HistoryBytes;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.ShardTrace;
import io.epochstore.harness.trace.ViolationKind;
import io.epochstore.harness.workload.FaultType;
import io.epochstore.harness.workload.Shard;
import io.epochstore.harness.workload.Workload;
import io.epochstore.harness.workload.WorkloadException;
import io.epochstore.localcluster.ClusterCredentials;
import io.epochstore.localcluster.ClusterEndpoint;
import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.StoreSpec;
import io.epochstore.objectstore.s3.StoreUri;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a workload from start to finish on a cluster of processes on this machine. */
public final class LocalBenchmark {
    private static final Logger LOG = LoggerFactory.getLogger(LocalBenchmark.class);
    /** Lets the threads of a phase start before its first scheduled request. */
    private static final long START_DELAY_MICROS = 200_000;
    /** Allows for the live log and for garbage. */
    private static final double STORED_PER_RETAINED_BYTE = 1.3;
    /** How long an expired byte stays in the store, until its whole chunk is truncated, marked and collected. */
    private static final double RECLAMATION_SECONDS = 60;

    private final Workload workload;
    private final Path directory;
    private final BenchmarkListener listener;
    private final BenchmarkOptions options;
    private final Optional<ClusterCredentials> credentials;

    /** Creates a benchmark whose processes keep their logs and ZooKeeper's data in {@code directory}. */
    public LocalBenchmark(Workload workload, BenchmarkOptions options, Path directory, BenchmarkListener listener)
            throws IOException {
        if (options.seriesFile().isPresent() && workload.historyChunksPerContainer() > 0) {
            throw new WorkloadException(
                    "each sample of a time series lists the store, so historyChunksPerContainer %d must be 0"
                            .formatted(workload.historyChunksPerContainer()));
        }
        this.workload = workload;
        this.options = options;
        this.directory = directory;
        this.listener = listener;
        credentials =
                options.tls() ? Optional.of(new ClusterCredentials(directory, workload.nodes())) : Optional.empty();
    }

    /** Runs on an emulator that holds its objects in memory. Sets this JVM's AWS credentials to the emulator's. */
    public Report runOnEmulator() throws IOException, InterruptedException, ExecutionException {
        return runOnCluster(configureEmulator(), this::verifyRun);
    }

    /** Runs the load and the settling without a report, and then lets one node exit normally. The others are killed. */
    public void runTraining() throws IOException, InterruptedException, ExecutionException {
        var _ = runOnCluster(configureEmulator(), (measurement, cluster, _, _) -> {
            cluster.getNodes().getFirst().stop();
            return measurement;
        });
    }

    private StoreSpec configureEmulator() {
        System.setProperty("aws.accessKeyId", LocalCluster.EMULATOR_CREDENTIAL);
        System.setProperty("aws.secretAccessKey", LocalCluster.EMULATOR_CREDENTIAL);
        credentials.ifPresent(tls -> {
            System.setProperty("aws.sessionToken", tls.getEmulatorToken());
            tls.getTrustProperties().forEach(System::setProperty);
        });
        return new StoreSpec.Emulated(
                LatencyProfile.NONE.toString(),
                false,
                estimateStoredMb(),
                /* servesHistory= */ true,
                workload.buckets(),
                workload.logBuckets());
    }

    /** Runs under a new, unique prefix in the buckets of {@code storeUri}, and deletes that prefix if the run passes. */
    public Report runOnStore(String storeUri) throws IOException, InterruptedException, ExecutionException {
        workload.checkEmulatorUnneeded();
        String runPrefix = "bench-" + UUID.randomUUID() + "/";
        List<StoreUri> buckets = StoreUri.parseList(storeUri);
        String runUri = formatRunUris(buckets, runPrefix + "chunks-", Math.max(buckets.size(), workload.buckets()));
        String logUri = formatRunUris(buckets, runPrefix + "log-", workload.logBuckets());
        boolean deleted = false;
        try (BenchmarkStore store = new BenchmarkStore(runUri)) {
            Report report = runOnCluster(new StoreSpec.External(runUri, logUri), this::verifyRun);
            deleted = report.violationCount() == 0 && store.deleteAllObjects() == 0;
            return report;
        } finally {
            if (!deleted) {
                LOG.warn("Any objects of this run remain in {}", runUri);
            }
        }
    }

    /** Returns {@code count} locations with distinct prefixes, in each of {@code buckets} in turn. */
    private static String formatRunUris(List<StoreUri> buckets, String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> buckets.get(index % buckets.size())
                        .appendPrefix(prefix + index + "/")
                        .toString())
                .collect(joining(","));
    }

    /** Page faults on new memory would delay the emulator's responses, so it allocates for the load in advance. */
    private long estimateStoredMb() {
        double runSeconds = workload.warmupSeconds() + workload.durationSeconds();
        double retainedSeconds = workload.retentionSeconds() == 0
                ? runSeconds
                : Math.min(runSeconds, workload.retentionSeconds() + RECLAMATION_SECONDS);
        double freeMb =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getFreeMemorySize()
                        / Workload.BYTES_PER_MB;
        return (long) Math.min(workload.rateMBps() * retainedSeconds * STORED_PER_RETAINED_BYTE, freeMb / 2);
    }

    private <T> T runOnCluster(StoreSpec storeSpec, FinalStep<T> finalStep)
            throws IOException, InterruptedException, ExecutionException {
        listener.onPhase(Phase.START_CLUSTER);
        boolean partitionable =
                !workload.findFaults(FaultType.ISOLATE_FROM_PEERS).isEmpty()
                        || !workload.findFaults(FaultType.ZONE_OUTAGE).isEmpty();
        ClusterSpec spec = new ClusterSpec(
                directory, storeSpec, workload.nodes(), workload.containers(), 0, workload.nodeCores(), partitionable);
        try (LocalCluster cluster = LocalCluster.startWithoutNodes(spec.withCredentials(credentials));
                Emulators emulators = new Emulators(cluster.getEmulatorEndpoints(), workload.logBuckets());
                BenchmarkStore store = new BenchmarkStore(cluster.getStoreUri())) {
            Optional<History> history = preloadHistory(cluster, store, emulators);
            cluster.setNodeOptions(LocalCluster.disableGracePeriod(options.nodeOptions()));
            for (int index = 0; workload.zones() > 1 && index < workload.nodes(); index++) {
                cluster.getNodes().get(index).setZone("zone-" + workload.getZone(index));
            }
            cluster.startNodes();
            Measurement measurement = runLoad(cluster, store, emulators, history);
            JsonFiles.writeValue(directory.resolve("cluster-result.json"), measurement.cluster());
            return finalStep.run(measurement, cluster, store, history);
        }
    }

    private Optional<History> preloadHistory(LocalCluster cluster, BenchmarkStore store, Emulators emulators)
            throws IOException {
        if (workload.historyChunksPerContainer() == 0) {
            return Optional.empty();
        }
        listener.onPhase(Phase.PRELOAD);
        History history = store.preloadHistory(workload);
        history.getPlan().save(cluster.getHistoryFile());
        emulators.loadVirtualObjects();
        // A later emulator in the same directory must not load this plan.
        Files.delete(cluster.getHistoryFile());
        return Optional.of(history);
    }

    private Measurement runLoad(
            LocalCluster cluster, BenchmarkStore store, Emulators emulators, Optional<History> history)
            throws InterruptedException, ExecutionException {
        ClusterEndpoint endpoint = cluster.getEndpoint();
        try (ClusterRun clusterRun = new ClusterRun(workload, endpoint, emulators, Optional.of(cluster), listener);
                LoadGenerator generator =
                        new LoadGenerator(workload, Shard.ALL, endpoint, HistoryBytes.of(history), List.of())) {
            listener.onPhase(Phase.PREPARE);
            generator.prepare();
            listener.onPhase(Phase.WARMUP);
            generator.runWarmup(RunClock.readMicros() + START_DELAY_MICROS);
            clusterRun.settleWarmup();

            listener.onPhase(Phase.LOAD);
            Interval window =
                    Interval.ofSeconds(RunClock.readMicros() + START_DELAY_MICROS, workload.durationSeconds());
            FutureTask<ShardTrace> load = new FutureTask<>(() -> generator.runMeasurement(window));
            Thread.startVirtualThread(load);
            try (var _ = new ProgressReporter(generator, window, listener);
                    var series = new SeriesRecorder(cluster, clusterRun, store)) {
                options.seriesFile().ifPresent(file -> series.startRecording(window, file));
                return new Measurement(clusterRun.runMeasurement(window, load::get), load.get());
            } finally {
                load.cancel(true);
            }
        }
    }

    /** Discards all state outside the store, so that the read-back proves durability. */
    private Report verifyRun(
            Measurement measurement, LocalCluster cluster, BenchmarkStore store, Optional<History> history)
            throws InterruptedException, ExecutionException {
        cluster.killNodes();
        ShardCheck check = new ShardCheck(measurement.trace(), measurement.cluster(), store, listener);
        cluster.getZooKeeper().restartEmpty();
        cluster.startNodes();
        check.readBack(cluster.getEndpoint(), history);
        for (String exit : cluster.describeUnexpectedExits()) {
            measurement.trace().violations().add(ViolationKind.UNEXPECTED_EXIT, "%s", exit);
        }
        Report report = ReportMerger.mergeResults(measurement.cluster(), List.of(check.computeResult()), List.of());
        return report.withNodeOptions(options.nodeOptions());
    }

    /** What follows the settling, while the cluster still runs. */
    private interface FinalStep<T> {
        T run(Measurement measurement, LocalCluster cluster, BenchmarkStore store, Optional<History> history)
                throws InterruptedException, ExecutionException;
    }

    private record Measurement(ClusterResult cluster, ShardTrace trace) {}
}
