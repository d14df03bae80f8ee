package io.epochstore.harness.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.LoadSummary;
import io.epochstore.harness.trace.PreloadedBytes;
import io.epochstore.harness.trace.ReadSample;
import io.epochstore.harness.trace.SegmentTrace;
import io.epochstore.harness.trace.ShardTrace;
import io.epochstore.harness.trace.TailTrace;
import io.epochstore.harness.trace.Violations;
import io.epochstore.harness.workload.SegmentPlan;
import io.epochstore.harness.workload.Shard;
import io.epochstore.harness.workload.Workload;
import io.epochstore.localcluster.ClusterEndpoint;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;

/**
 * Drives one shard of a workload through the public client, and records the trace.
 *
 * <p>One thread calls {@link #prepare}, {@link #runWarmup} and {@link #runMeasurement}, once each and in this order.
 * Any thread may call {@link #sampleProgress}.
 */
public final class LoadGenerator implements AutoCloseable {
    /** How long appends and subscriptions may take to finish after the last append was sent. */
    static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

    private final LoadContext context;
    private final Workload workload;
    private final ClusterEndpoint endpoint;
    private final AppendSenders senders;
    private final WriterClients writerClients;
    private final TailReaders tailReaders;
    private final SegmentSet segments;
    private final RandomReaders randomReaders;
    private final TaskGroup catchUpTasks;
    private final Queue<ReadSample> catchUpSamples = new ConcurrentLinkedQueue<>();
    private long warmupStartMicros;

    /** Connects to the cluster that has a node at any of {@code endpoint}. */
    public LoadGenerator(
            Workload workload,
            Shard shard,
            ClusterEndpoint endpoint,
            PreloadedBytes preloadedBytes,
            List<InetSocketAddress> writerProxies) {
        checkArgument(
                shard.count() <= workload.segments(),
                "%s shards exceed %s segments",
                shard.count(),
                workload.segments());
        checkArgument(
                workload.prefixConsumers() == 0 || workload.prefixGroups() % shard.count() == 0,
                "prefixGroups is %s, but must be a multiple of the %s shards",
                workload.prefixGroups(),
                shard.count());
        Violations violations = new Violations();
        this.endpoint = endpoint;
        this.workload = workload;
        context = new LoadContext(
                workload,
                new SegmentPlan(workload),
                shard,
                preloadedBytes,
                violations,
                new ProgressMeter(),
                new LongAccumulator(Math::max, 0));
        senders = new AppendSenders(context, createClientConfig(workload, endpoint));
        writerClients = new WriterClients(context, senders, createClientConfig(workload, endpoint), writerProxies);
        tailReaders = new TailReaders(violations);
        segments = new SegmentSet(context, senders::getClient, writerClients, tailReaders);
        randomReaders = new RandomReaders(context, segments);
        catchUpTasks = new TaskGroup(violations::addFailure);
    }

    /** Returns the default client settings, with a request timeout that outlasts every fault of the workload. */
    public static ClientConfig createClientConfig(Workload workload, ClusterEndpoint endpoint) {
        long faultSeconds = workload.faults().stream()
                .mapToLong(fault -> (long) fault.durationSeconds())
                .max()
                .orElse(0);
        return endpoint.createClientConfig().setRequestTimeout(DRAIN_TIMEOUT.plusSeconds(faultSeconds));
    }

    /** Creates the shard's segments, and opens their writers and subscriptions. */
    public void prepare() throws InterruptedException, ExecutionException {
        for (int count = 0; count < workload.prefixConsumers(); count++) {
            tailReaders.addPrefixConsumer(
                    EpochstoreClient.connect(createClientConfig(workload, endpoint)),
                    context.plan().listPrefixes(context.shard()));
        }
        segments.openSegments();
    }

    /** Runs the warmup from {@code startMicros}, and blocks until its appends are acknowledged and delivered. */
    public void runWarmup(long startMicros) throws InterruptedException, ExecutionException {
        warmupStartMicros = startMicros;
        IntStream.range(0, workload.catchUpReaders())
                .filter(context.shard()::contains)
                .mapToObj(index -> new CatchUpReader(context, segments, index, catchUpSamples::add))
                .forEach(reader -> catchUpTasks.startTask("catch-up read", () -> reader.run(startMicros)));
        Interval warmup = Interval.ofSeconds(startMicros, workload.warmupSeconds());
        try (TaskGroup tasks = new TaskGroup(context.violations()::addFailure)) {
            randomReaders.startTasks(tasks, warmup);
            senders.sendAppends(segments, warmup, -workload.warmupSeconds());
            awaitDrain(tasks);
        }
    }

    /** Runs the measured load in {@code window}, and returns the trace once every request has finished. */
    public ShardTrace runMeasurement(Interval window) throws InterruptedException, ExecutionException {
        LoadSummary summary;
        try (TaskGroup tasks = new TaskGroup(context.violations()::addFailure);
                ExpiryReader expiryReader = new ExpiryReader(context, segments, window)) {
            expiryReader.start(senders.getClient(context.shard().index()).getAdmin(), warmupStartMicros);
            randomReaders.startTasks(tasks, window);
            new Churn(context, segments).startTasks(tasks, window);
            new ClientFaults(context, segments, tailReaders, tasks, window).startTasks();
            Duration cpuTimeBefore = readCpuTime();
            AppendSenders.Result sent = senders.sendAppends(segments, window, 0);
            double cpuSeconds = readCpuTime().minus(cpuTimeBefore).toMillis() / 1000.0;
            catchUpTasks.close();
            awaitDrain(tasks);
            summary = new LoadSummary(
                    context.shard(),
                    window,
                    sent.sizeBytes(),
                    sent.sendLagP99Micros(),
                    cpuSeconds,
                    expiryReader.getExpiredUnreadBytes(),
                    context.maxRemovalMicros().get(),
                    tailReaders.getMaxCatchUpMicros());
        }
        tailReaders.close();
        tailReaders.getTraces().forEach(TailTrace::checkCompleteness);
        return new ShardTrace(
                summary,
                segments.getTraces(),
                tailReaders.getTraces(),
                randomReaders.getSamples(),
                List.copyOf(catchUpSamples),
                randomReaders.getLookupSamples(),
                context.violations());
    }

    public LoadProgress sampleProgress() {
        return context.meter().takeSnapshot(context.violations().toSummary().countAll());
    }

    @Override
    public void close() {
        catchUpTasks.close();
        tailReaders.close();
        senders.close();
        writerClients.close();
    }

    /** Waits for all requests. The completeness checks report whatever is still missing after the timeout. */
    private void awaitDrain(TaskGroup tasks) throws InterruptedException {
        tasks.awaitCompletion();
        List<SegmentTrace> traces = segments.getTraces();
        Tasks.waitUntil(
                DRAIN_TIMEOUT,
                () -> traces.stream().noneMatch(SegmentTrace::hasUnresolvedAppends) && tailReaders.isCaughtUp());
    }

    private static Duration readCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
