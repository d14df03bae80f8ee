package io.epochstore.simulator.scheduler;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.SchedulerSettings;
import io.epochstore.objectstore.scheduler.StoreScheduler;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.TaskScope;
import io.epochstore.simulator.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Nodes whose containers make the store requests of a steady load of appends, and optionally of readers. */
final class ModelCluster {
    private static final int NODE_COUNT = 4;
    private static final int CONTAINERS_PER_NODE = 8;
    private static final long TICK_MILLIS = 100;
    private static final long APPEND_INTERVAL_MILLIS = 10;
    private static final ByteBuf ZEROS = Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(new byte[8 << 20]));
    private static final List<String> KEYS = IntStream.range(0, ObjectStore.MAX_DELETE_KEYS)
            .mapToObj(Integer::toString)
            .toList();

    /** The figures of one period. Counts are per second. */
    record Measurement(
            long p50Millis,
            long p99Millis,
            long maxMillis,
            long commits,
            long checkpointPuts,
            long deletedKeys,
            long reads,
            double throttledFraction) {}

    final ModelBucket bucket;
    long bytesPerMilliPerContainer = 5000;

    private final Simulation simulation;
    private final Environment environment;
    private final TaskScope tasks;
    private final List<ModelContainer> containers = new ArrayList<>();
    private final List<Long> latenciesMillis = new ArrayList<>();
    private long commitCount;
    private long checkpointPutCount;
    private long deletedKeyCount;
    private long readCount;

    private ModelCluster(Simulation simulation, Environment environment) {
        this.simulation = simulation;
        this.environment = environment;
        this.tasks = new TaskScope(environment.scheduler());
        this.bucket = new ModelBucket(simulation, environment.scheduler());
        for (int node = 0; node < NODE_COUNT; node++) {
            var scheduler = new StoreScheduler(bucket, environment, SchedulerSettings.DEFAULT::maxConnections, null);
            for (int index = 0; index < CONTAINERS_PER_NODE; index++) {
                long phaseMillis = node * TICK_MILLIS / NODE_COUNT;
                containers.add(new ModelContainer(scheduler.openSession(RetryPolicy.UNLIMITED), phaseMillis));
            }
        }
    }

    static void runScenario(long seed, Consumer<ModelCluster> scenario) {
        var simulation = new Simulation(seed);
        simulation.run(environment -> {
            var cluster = new ModelCluster(simulation, environment);
            cluster.containers.forEach(ModelContainer::startTasks);
            scenario.accept(cluster);
            cluster.tasks.cancel();
        });
    }

    /** Starts readers in every container, each of which has one GET of {@code sizeBytes} outstanding. */
    void startReaders(int readersPerContainer, int sizeBytes) {
        for (ModelContainer container : containers) {
            for (int index = 0; index < readersPerContainer; index++) {
                startLoop(RequestClass.BULK_READ, () -> {
                    var _ = container.session.read("chunk", ByteRange.of(0, sizeBytes));
                    readCount++;
                });
            }
        }
    }

    void addGarbage(long keysPerContainer) {
        containers.forEach(container -> container.garbageCount += keysPerContainer);
    }

    Measurement measureSeconds(int seconds) {
        latenciesMillis.clear();
        commitCount = checkpointPutCount = deletedKeyCount = readCount = 0;
        bucket.attemptCount = bucket.throttledCount = 0;
        tasks.sleep(Duration.ofSeconds(seconds));
        latenciesMillis.sort(null);
        return new Measurement(
                latenciesMillis.get(latenciesMillis.size() / 2),
                latenciesMillis.get(latenciesMillis.size() * 99 / 100),
                latenciesMillis.getLast(),
                commitCount / seconds,
                checkpointPutCount / seconds,
                deletedKeyCount / seconds,
                readCount / seconds,
                (double) bucket.throttledCount / bucket.attemptCount);
    }

    private void startLoop(RequestClass requestClass, Runnable iteration) {
        tasks.start(requestClass.name(), () -> {
            while (!tasks.isCancelled()) {
                requestClass.run(iteration);
            }
        });
    }

    private void sleepUpToMillis(long maxMillis) {
        tasks.sleep(Duration.ofMillis(environment.random().nextLong(maxMillis)));
    }

    private final class ModelContainer {
        final StoreSession session;
        final long phaseMillis;
        long garbageCount;
        long chunkStartMillis = simulation.getTimeMillis();
        CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(null);

        ModelContainer(StoreSession session, long phaseMillis) {
            this.session = session;
            this.phaseMillis = phaseMillis;
        }

        void startTasks() {
            startLoop(RequestClass.APPEND, this::writeLogChunk);
            startLoop(RequestClass.CHECKPOINT, this::writeCheckpoint);
            startLoop(RequestClass.MAINTENANCE, this::collectGarbage);
        }

        private void writeLogChunk() {
            tasks.sleep(Duration.ofMillis(TICK_MILLIS - (simulation.getTimeMillis() + phaseMillis) % TICK_MILLIS));
            tasks.await(session.acquireCreatePermit("log"));
            long startMillis = chunkStartMillis;
            long endMillis = simulation.getTimeMillis();
            chunkStartMillis = endMillis;
            int sizeBytes = Math.clamp((endMillis - startMillis) * bytesPerMilliPerContainer, 1, ZEROS.capacity());
            lastCommit = session.createAsync("log", ZEROS.slice(0, sizeBytes), tasks)
                    .runAfterBoth(lastCommit, () -> {
                        commitCount++;
                        garbageCount++;
                        for (long millis = startMillis; millis < endMillis; millis += APPEND_INTERVAL_MILLIS) {
                            latenciesMillis.add(simulation.getTimeMillis() - millis);
                        }
                    });
        }

        private void writeCheckpoint() {
            sleepUpToMillis(2000);
            session.create("pack", ZEROS.slice(0, 1 << 16));
            checkpointPutCount++;
        }

        private void collectGarbage() {
            if (garbageCount < KEYS.size()) {
                sleepUpToMillis(10_000);
            }
            List<String> keys = KEYS.subList(0, (int) Math.min(garbageCount, KEYS.size()));
            int keyCount = session.delete(keys).deletedKeys().size();
            garbageCount -= keyCount;
            deletedKeyCount += keyCount;
        }
    }
}
