package io.epochstore.harness.benchmark;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.harness.admin.ClusterMonitor;
import io.epochstore.harness.admin.GarbageMeter;
import io.epochstore.harness.admin.GarbageSummary;
import io.epochstore.harness.admin.Settler;
import io.epochstore.harness.admin.Takeover;
import io.epochstore.harness.fault.FaultContext;
import io.epochstore.harness.fault.FaultDriver;
import io.epochstore.harness.fault.FaultEvent;
import io.epochstore.harness.load.LoadGenerator;
import io.epochstore.harness.report.ClusterResult;
import io.epochstore.harness.store.BenchmarkStore;
import io.epochstore.harness.store.EmulatorLoad;
import io.epochstore.harness.store.Emulators;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.trace.Violations;
import io.epochstore.harness.workload.FaultType;
import io.epochstore.harness.workload.SegmentPlan;
import io.epochstore.harness.workload.Workload;
import io.epochstore.localcluster.ClusterEndpoint;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.protocol.v1.ContainerReport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/** The part of a run that exists once, however many shards generate load: faults, observation and settling. */
final class ClusterRun implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MICROS = 250_000;
    private static final Duration MIN_SETTLING_TIMEOUT = Duration.ofMinutes(10);
    private static final int SETTLING_PER_LOAD_SECOND = 5;

    private final Workload workload;
    private final Emulators emulators;
    private final Optional<LocalCluster> cluster;
    private final BenchmarkListener listener;
    private final Violations violations = new Violations();
    private final EpochstoreClient client;
    private final ClusterMonitor monitor;
    private final Settler settler;
    private volatile boolean isWarmupSettled;
    private volatile long windowStartMicros = Long.MAX_VALUE;

    /** Blocks until the cluster serves every container. {@code cluster} is empty if it runs on other machines. */
    ClusterRun(
            Workload workload,
            ClusterEndpoint endpoint,
            Emulators emulators,
            Optional<LocalCluster> cluster,
            BenchmarkListener listener)
            throws InterruptedException, ExecutionException {
        this.workload = workload;
        this.emulators = emulators;
        this.cluster = cluster;
        this.listener = listener;
        emulators.setProfiles(
                LatencyProfile.parse(workload.storeProfile()), LatencyProfile.parse(workload.logStoreProfile()));
        client = EpochstoreClient.connect(LoadGenerator.createClientConfig(workload, endpoint));
        workload.checkContainerCount(client.getContainerCount());
        monitor = new ClusterMonitor(client.getAdmin(), workload.nodes(), this::onTakeover, violations);
        settler = new Settler(
                client,
                monitor,
                MIN_SETTLING_TIMEOUT.plusSeconds((long) (SETTLING_PER_LOAD_SECOND * workload.durationSeconds())),
                listener::onSettlingProgress);
    }

    /** Finishes the work that the warmup deferred, so that the measurement does not include it. */
    void settleWarmup() throws InterruptedException, ExecutionException {
        settler.compactAndCollect();
        isWarmupSettled = true;
    }

    /**
     * Injects the faults of {@code window}, settles the cluster, and returns what it observed.
     *
     * @param awaitLoad blocks until no append is in progress
     */
    ClusterResult runMeasurement(Interval window, TaskGroup.Task awaitLoad)
            throws InterruptedException, ExecutionException {
        windowStartMicros = window.startMicros();
        RunClock.sleepUntil(window.startMicros());
        CostMeter costMeter = new CostMeter(cluster, emulators);
        GarbageSummary garbage;
        EmulatorLoad emulatorLoad;
        List<FaultEvent> faults;
        FaultContext context = new FaultContext(workload, window, client.getAdmin(), monitor, emulators);
        try (FaultDriver driver = new FaultDriver(context, cluster, listener::onFault, violations)) {
            garbage = observeGarbage(window);
            emulatorLoad = costMeter.measureEmulatorLoad();
            faults = driver.awaitCompletion();
        }
        client.getAdmin().setRetentionPaused(true).get();
        awaitLoad.run();

        listener.onPhase(BenchmarkListener.Phase.SETTLE);

        settleCluster();
        ClusterResult.Cost cost = costMeter.measureCost();
        long settledMicros = RunClock.readMicros();
        List<Takeover> takeovers =
                monitor.getTakeovers().stream().filter(this::isMeasured).toList();

        prepareVerification();
        return new ClusterResult(
                workload,
                window,
                isWarmupSettled,
                settledMicros,
                faults,
                takeovers,
                monitor.getEpochs(),
                garbage,
                emulatorLoad,
                cost,
                violations.toSummary());
    }

    long measureRetainedBytes() {
        return client.listSegments(SegmentPlan.NAME_PREFIX)
                .mapToLong(segment -> segment.length() - segment.startOffset())
                .sum();
    }

    List<ContainerReport> pollContainerReports() throws InterruptedException, ExecutionException {
        monitor.pollAllNodes();
        return monitor.getContainerReports();
    }

    @Override
    public void close() {
        monitor.close();
        client.abort();
    }

    private GarbageSummary observeGarbage(Interval window) throws InterruptedException {
        GarbageMeter meter = new GarbageMeter(workload.findFaults(FaultType.MASS_TRUNCATE).stream()
                .map(fault -> window.resolveTime(fault.atSeconds()))
                .toList());
        for (long micros = window.startMicros(); micros <= window.endMicros(); micros += SAMPLE_INTERVAL_MICROS) {
            // Polling many emulators can take longer than the interval. A backlog of samples would delay settling.
            if (RunClock.readMicros() > micros + SAMPLE_INTERVAL_MICROS) {
                continue;
            }
            RunClock.sleepUntil(micros);
            long deletedCount = emulators.isEmpty() ? monitor.countCollectedChunks() : emulators.countDeletedObjects();
            meter.addSample(RunClock.readMicros(), monitor.getContainerReports(), deletedCount);
        }
        return meter.toSummary();
    }

    /** The pause of retention is lost with ZooKeeper's data, so the limits themselves are removed, unmeasured. */
    private void prepareVerification() throws InterruptedException, ExecutionException {
        emulators.setProfiles(LatencyProfile.NONE, LatencyProfile.NONE);
        settler.removeRetentionLimits();
        client.getAdmin().setRetentionPaused(false).get();
        settleCluster();
    }

    private void settleCluster() throws InterruptedException, ExecutionException {
        settler.settleCluster(
                BenchmarkStore.getFirstRunEpoch(workload),
                /* hasLostLogBucket= */ !workload.findFaults(FaultType.LOG_BUCKET_LOSS)
                        .isEmpty());
    }

    private void onTakeover(Takeover takeover) {
        if (isMeasured(takeover)) {
            listener.onTakeover(takeover);
        }
    }

    private boolean isMeasured(Takeover takeover) {
        return takeover.servingMicros() >= windowStartMicros;
    }
}
