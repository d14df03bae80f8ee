package io.epochstore.verifier.scenario;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentWriter;
import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.Traffic;
import io.epochstore.harness.task.Tasks;
import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.verifier.history.Payload;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Measures nodes with default settings during a store outage or an overload. The load is open-loop, and an append that
 * finds its client's buffer full is dropped. The run fails if a node exits or an accepted append is not stored once.
 */
public final class BackpressureScenario implements AutoCloseable {
    private static final int CLIENT_COUNT = 6;
    private static final int WRITERS_PER_CLIENT = 16;
    private static final int CONTAINER_COUNT = 8;
    private static final double NOMINAL_NODE_BYTES_PER_SECOND = 25e6;
    private static final double SATURATING_BYTES_PER_SECOND = 4e9;
    private static final Duration BASELINE_DURATION = Duration.ofSeconds(15);
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);
    private static final ByteString PAYLOAD = new Payload(1, 2048 * Payload.WORD_BYTES).encodeBytes();

    private final LocalCluster cluster;
    private final EmulatorClient emulator;
    private final Consumer<String> progress;
    private final List<EpochstoreClient> clients = new ArrayList<>();
    private final List<SegmentWriter> writers = new ArrayList<>();
    private final LongAdder acknowledgedBytes = new LongAdder();
    private long acceptedBytes;

    private BackpressureScenario(Path directory, int nodeCount, int nodeCores, Consumer<String> progress) {
        this.cluster = LocalCluster.start(
                new ClusterSpec(directory, ScenarioCluster.EMULATOR, nodeCount, CONTAINER_COUNT, 0, nodeCores, false));
        this.emulator = new EmulatorClient(
                URI.create("http://" + cluster.getEmulatorAddress().orElseThrow()));
        this.progress = progress;
    }

    /** Runs two nodes on a store that answers 503 for half of {@code duration}, and then nothing for the other half. */
    public static void measureOutage(Path directory, Duration duration, Consumer<String> progress)
            throws InterruptedException {
        try (var scenario = new BackpressureScenario(directory, 2, 0, progress)) {
            double rate = 2 * NOMINAL_NODE_BYTES_PER_SECOND;
            scenario.openWriters(duration);
            scenario.offerLoad("baseline", rate, BASELINE_DURATION);
            long errorFaultId = scenario.emulator.addFault(FaultRule.of(new FaultAction.Fail(503)));
            scenario.offerLoad("outage with status 503", rate, duration.dividedBy(2));
            scenario.emulator.addFault(FaultRule.of(new FaultAction.Drop()));
            scenario.emulator.removeFault(errorFaultId);
            scenario.offerLoad("outage without responses", rate, duration.dividedBy(2));
            scenario.emulator.clearFaults();
            scenario.drainBacklog();
            scenario.offerLoad("recovered", rate, BASELINE_DURATION);
            scenario.drainBacklog();
        }
    }

    /** Measures the capacity of one node on one core, and then offers three times that for {@code duration}. */
    public static void measureOverload(Path directory, Duration duration, Consumer<String> progress)
            throws InterruptedException {
        try (var scenario = new BackpressureScenario(directory, 1, 1, progress)) {
            scenario.openWriters(duration);
            // The JIT compiler shares the core, so a calibration without a warm-up underestimates the capacity.
            scenario.offerLoad("warm-up", SATURATING_BYTES_PER_SECOND, BASELINE_DURATION.multipliedBy(2));
            double capacity = scenario.offerLoad("calibration", SATURATING_BYTES_PER_SECOND, BASELINE_DURATION);
            scenario.offerLoad("overload", 3 * capacity, duration);
            scenario.drainBacklog();
            scenario.offerLoad("recovered", NOMINAL_NODE_BYTES_PER_SECOND, BASELINE_DURATION);
            scenario.drainBacklog();
        }
    }

    @Override
    public void close() {
        clients.forEach(EpochstoreClient::abort);
        emulator.close();
        cluster.close();
    }

    private void openWriters(Duration faultDuration) {
        // Retention bounds the emulator's memory.
        RetentionPolicy retention = RetentionPolicy.ofMaxSize(4_000_000);
        for (int count = 0; count < CLIENT_COUNT; count++) {
            EpochstoreClient client = EpochstoreClient.connect(
                    new ClientConfig(cluster.getNodeAddresses()).setRequestTimeout(faultDuration.plus(DRAIN_TIMEOUT)));
            clients.add(client);
            List<CompletableFuture<SegmentWriter>> opened = Stream.generate(
                            () -> client.createSegment(UUID.randomUUID().toString(), retention)
                                    .thenCompose(segment -> client.openWriter(segment.segmentId())))
                    .limit(WRITERS_PER_CLIENT)
                    .toList();
            opened.forEach(writer -> writers.add(writer.join()));
        }
    }

    /** Reports one phase, and returns its acknowledged bytes per second. */
    @SuppressWarnings("FutureReturnValueIgnored") // drainBacklog detects a failed append.
    private double offerLoad(String phase, double bytesPerSecond, Duration duration) throws InterruptedException {
        long initialRequestCount = countStoreRequests();
        long initialBytes = acknowledgedBytes.sum();
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (long index = 0; stopwatch.elapsed().compareTo(duration) < 0; index++) {
            Thread.sleep(Duration.ofNanos((long) (1e9 * index * PAYLOAD.size() / bytesPerSecond))
                    .minus(stopwatch.elapsed()));
            writers.get((int) (index % writers.size())).tryAppend(PAYLOAD).ifPresent(result -> {
                acceptedBytes += PAYLOAD.size();
                result.thenRun(() -> acknowledgedBytes.add(PAYLOAD.size()));
            });
        }
        double seconds = stopwatch.elapsed().toNanos() / 1e9;
        double acknowledgedRate = (acknowledgedBytes.sum() - initialBytes) / seconds;
        progress.accept(String.format(
                Locale.ROOT,
                "%s: %.0f s, offered %.0f MB/s, acknowledged %.0f MB/s, backlog %.0f MB, %.0f store requests/s, peak RSS %.0f MB",
                phase,
                seconds,
                bytesPerSecond / 1e6,
                acknowledgedRate / 1e6,
                (acceptedBytes - acknowledgedBytes.sum()) / 1e6,
                (countStoreRequests() - initialRequestCount) / seconds,
                cluster.sampleNodeUsage().peakRssBytes() / 1e6));
        checkProcesses();
        return acknowledgedRate;
    }

    private void drainBacklog() throws InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        boolean drained = Tasks.waitUntil(DRAIN_TIMEOUT, () -> acknowledgedBytes.sum() == acceptedBytes);
        checkProcesses();
        checkState(drained, "only %s of %s accepted bytes were acknowledged", acknowledgedBytes, acceptedBytes);
        progress.accept("backlog drained in " + stopwatch);
        long storedBytes = clients.getFirst()
                .listSegments("")
                .mapToLong(SegmentInfo::length)
                .sum();
        checkState(
                storedBytes == acceptedBytes,
                "segments have %s bytes, but %s were acknowledged",
                storedBytes,
                acceptedBytes);
    }

    private void checkProcesses() {
        List<String> exits = cluster.describeUnexpectedExits();
        checkState(exits.isEmpty(), "unexpected process exits: %s", exits);
    }

    private long countStoreRequests() {
        return emulator.getStatistics().traffic().stream()
                .mapToLong(Traffic::requestCount)
                .sum();
    }
}
