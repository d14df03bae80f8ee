package io.epochstore.verifier.recorder;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.history.Payload;
import io.epochstore.verifier.history.Result;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/**
 * Runs concurrent clients against the given nodes until it is closed. It touches only segments under a new random name
 * prefix. The seed fixes each worker's choices, but not their interleaving.
 */
public final class Recorder implements AutoCloseable {
    /** The lowest segment count that exercises every kind of request. */
    public static final int ROLE_COUNT = SegmentRole.values().length;

    /** Longer than a restart and a checkpoint, so that a successor's early truncation is observed as early. */
    public static final Duration LONG_MAX_AGE = Duration.ofSeconds(40);

    /** Shorter than a failover, so that one client reports unknown outcomes. */
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(1500);

    private static final int PROTECTION_WORKER_COUNT = 6;

    private static final int MAX_READ_BYTES = 300_000 * Payload.WORD_BYTES;

    private final String prefix = "verify/" + UUID.randomUUID() + "/";
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final TaskGroup tasks = new TaskGroup((_, failure) -> failures.add(failure));
    private final AtomicBoolean running = new AtomicBoolean(true);
    private final HistoryFile history;
    private final SplittableRandom seeds;
    private final List<RecordingClient> clients;
    private final List<RawClient> nodes;
    private final PayloadGenerator payloads = new PayloadGenerator();
    private final Writers writers;
    private final RawWriters rawWriters;

    private enum SegmentRole {
        KEEP_ALL,
        TRUNCATED,
        SIZE_RETENTION,
        AGE_RETENTION,
        RECREATED,
        CONDITIONAL,
        LONG_AGE_RETENTION
    }

    private interface Iteration {
        void run(RandomGenerator random) throws InterruptedException;
    }

    /** One iteration of a worker, on a segment that it has just looked up. */
    private interface Step {
        void run(Result.Description segment, RandomGenerator random) throws InterruptedException;
    }

    private Recorder(List<String> addresses, HistoryFile history, long seed) {
        this.history = history;
        this.seeds = new SplittableRandom(seed);
        this.clients = List.of(
                new RecordingClient("default", new ClientConfig(addresses), history),
                new RecordingClient(
                        "short-timeout", new ClientConfig(addresses).setRequestTimeout(SHORT_TIMEOUT), history));
        this.nodes = addresses.stream()
                .map(address -> new RawClient(address, history))
                .toList();
        this.writers = new Writers(payloads, running::get);
        this.rawWriters = new RawWriters(nodes, history, payloads, tasks, running::get);
    }

    /** Records a workload on {@code segmentCount} segments for as long as {@code foreground} runs. */
    public static void recordDuring(
            List<String> addresses,
            HistoryFile history,
            long seed,
            int segmentCount,
            Features features,
            TaskGroup.Task foreground)
            throws InterruptedException, ExecutionException {
        checkArgument(segmentCount > 0, "segmentCount %s is not positive", segmentCount);
        try (var recorder = new Recorder(addresses, history, seed)) {
            if (features == Features.NONE) {
                recorder.startSegmentWorkers(segmentCount);
                foreground.run();
            } else {
                recorder.recordFeaturesDuring(segmentCount, features == Features.ALL, foreground);
            }
        }
    }

    private void startSegmentWorkers(int segmentCount) {
        for (int index = 0; index < segmentCount; index++) {
            startWorkers(prefix + index, SegmentRole.values()[index % SegmentRole.values().length]);
        }
    }

    private void recordFeaturesDuring(int segmentCount, boolean hasGracePeriod, TaskGroup.Task foreground)
            throws InterruptedException, ExecutionException {
        var follower = new PrefixFollower(clients.getFirst().getClient(), history, prefix);
        follower.startPosition();
        startSegmentWorkers(segmentCount);
        startLoop("prefix", 6000, random -> follower.followPrefix(Duration.ofMillis(random.nextInt(8000))));
        var protection = new ProtectionWorkload(clients, payloads, hasGracePeriod);
        for (int index = 0; index < PROTECTION_WORKER_COUNT; index++) {
            startLoop("protection", 500, random -> protection.runLifeCycle(prefix + UUID.randomUUID(), random));
        }
        foreground.run();
        running.set(false);
        tasks.awaitCompletion();
        follower.finishDelivery(hasGracePeriod);
    }

    /** Waits for the result of every call in progress. */
    @Override
    public void close() {
        running.set(false);
        try {
            tasks.awaitCompletion();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            failures.add(e);
        }
        clients.forEach(RecordingClient::close);
        nodes.forEach(RawClient::close);
        tasks.close();
        if (!failures.isEmpty()) {
            throw new IllegalStateException(failures.size() + " recorder tasks failed", failures.peek());
        }
    }

    private void startWorkers(String name, SegmentRole role) {
        clients.forEach(client -> startClientWorkers(client, name, role));
        startRawWorkers(name, role);
    }

    private void startClientWorkers(RecordingClient client, String name, SegmentRole role) {
        if (role == SegmentRole.CONDITIONAL) {
            startWorker(client, name, 100, (segment, random) -> writers.appendConditionally(client, segment, random));
        } else {
            startWorker(
                    client,
                    name,
                    100,
                    (segment, random) -> writers.appendWithResends(client, segment.segmentId(), random));
            startWorker(
                    client,
                    name,
                    1500,
                    (segment, random) -> writers.appendWithSharedId(client, segment.segmentId(), random));
        }
        startWorker(
                client,
                name,
                400,
                (segment, random) -> client.readRange(segment.segmentId(), chooseOffset(segment, random), (int)
                        Payload.alignOffset(random.nextInt(MAX_READ_BYTES))));
        startWorker(
                client,
                name,
                1000,
                (segment, random) -> client.tailSegment(
                        segment.segmentId(), chooseOffset(segment, random), Duration.ofMillis(random.nextInt(2000))));
        startWorker(client, name, 3000, (segment, random) -> manageSegment(client, role, segment, random));
    }

    private void startRawWorkers(String name, SegmentRole role) {
        if (role != SegmentRole.CONDITIONAL) {
            startWorker(
                    clients.getFirst(),
                    name,
                    100,
                    (segment, random) -> rawWriters.appendToAllNodes(segment.segmentId(), random));
        }
        if (role == SegmentRole.KEEP_ALL || role == SegmentRole.LONG_AGE_RETENTION) {
            startWorker(
                    clients.getFirst(),
                    name,
                    100,
                    (segment, random) -> rawWriters.scheduleDelayedAppend(segment.segmentId(), random));
        }
        if (role == SegmentRole.TRUNCATED) {
            startWorker(
                    clients.getFirst(),
                    name,
                    100,
                    (segment, random) -> rawWriters.resendFullWindow(segment.segmentId(), random));
        }
        startWorker(clients.getFirst(), name, 400, (segment, _) -> queryAllNodes(segment));
    }

    private void startWorker(RecordingClient client, String name, int maxDelayMillis, Step step) {
        startLoop(name, maxDelayMillis, random -> {
            Optional<Result.Description> segment = client.findSegment(name).or(() -> client.createSegment(name));
            if (segment.isPresent()) {
                step.run(segment.get(), random);
            }
        });
    }

    private void startLoop(String name, int maxDelayMillis, Iteration iteration) {
        RandomGenerator random = seeds.split();
        tasks.startTask(name, () -> {
            while (running.get()) {
                iteration.run(random);
                Thread.sleep(random.nextInt(maxDelayMillis));
            }
        });
    }

    private void manageSegment(
            RecordingClient client, SegmentRole role, Result.Description segment, RandomGenerator random) {
        long segmentId = segment.segmentId();
        switch (role) {
            case KEEP_ALL -> client.findOffset(segmentId, history.getTimeMicros() - random.nextLong(30_000_000));
            case TRUNCATED -> client.truncateSegment(segmentId, random.nextLong(segment.length() + 1));
            case SIZE_RETENTION ->
                client.setRetention(
                        segmentId,
                        random.nextInt(3) == 0 ? RetentionPolicy.KEEP_ALL : RetentionPolicy.ofMaxSize(1_000_000));
            case AGE_RETENTION -> client.setRetention(segmentId, RetentionPolicy.ofMaxAge(Duration.ofSeconds(10)));
            case LONG_AGE_RETENTION -> client.setRetention(segmentId, RetentionPolicy.ofMaxAge(LONG_MAX_AGE));
            case CONDITIONAL -> client.listSegments(prefix);
            case RECREATED -> {
                int choice = random.nextInt(6);
                if (segment.sealed() || choice == 0) {
                    client.deleteSegment(segmentId);
                } else if (choice <= 2) {
                    client.sealSegment(segmentId);
                }
            }
        }
    }

    private void queryAllNodes(Result.Description segment) {
        for (RawClient node : nodes) {
            tasks.startTask("raw lookup", () -> node.findSegment(segment.name()));
            tasks.startTask("raw read", () -> node.readRange(segment.segmentId(), segment.length(), MAX_READ_BYTES));
        }
    }

    /** Returns a retained offset, or sometimes one that may be truncated or above the length. */
    private static long chooseOffset(Result.Description segment, RandomGenerator random) {
        return Payload.alignOffset(
                switch (random.nextInt(8)) {
                    case 0 -> random.nextLong(segment.length() + 1);
                    case 1 -> segment.length() + random.nextInt(10_000);
                    case 2, 3 -> random.nextLong(segment.startOffset(), segment.length() + 1);
                    default -> Math.max(segment.startOffset(), segment.length() - random.nextInt(100_000));
                });
    }
}
