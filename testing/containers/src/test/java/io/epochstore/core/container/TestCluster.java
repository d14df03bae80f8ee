package io.epochstore.core.container;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.IngestPacer;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.Termination;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.bucket.MonitoredBuckets;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBulkLoader;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.history.NewHistory;
import io.epochstore.core.recovery.RecoveredState;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.ObjectDecoder;
import io.epochstore.core.tools.inspect.StoredContainer;
import io.epochstore.core.tools.inspect.StoredSegment;
import io.epochstore.core.witness.SimulatedWitness;
import io.epochstore.core.witness.Witness;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.repair.Decision;
import io.epochstore.repair.Repair;
import io.epochstore.repair.RepairOptions;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A simulated store and nodes for one container, with blocking helpers. Fails a scenario that leaks memory. */
final class TestCluster {
    static final int CONTAINER_ID = 3;
    static final StoreFault TRANSIENT_FAILURE = new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT);
    static final StoreFault REJECTION = new StoreFault.Fail(ObjectStoreException.Kind.REJECTED);
    static final ClusterRecord CLUSTER = new ClusterRecord(new UUID(1, 2), 8, List.of("bucket"));
    private static final int SEED_COUNT = 5;

    final Simulation simulation;
    final SimulatedObjectStore store;
    final Environment environment;
    int containerCount = CLUSTER.containerCount();
    private final ContainerConfig config;
    final TrackingAllocator allocator = new TrackingAllocator();
    private final Map<String, ContainerRuntime> nodes = new LinkedHashMap<>();
    private final List<Container> containers = new ArrayList<>();
    private final SkewedClock nodeClock;
    private BiFunction<ObjectStore, Environment, BucketDirectory> openDirectory =
            (objects, _) -> BucketDirectory.ofSingleBucket(objects);
    private @Nullable SimulatedWitness witness;

    private TestCluster(Simulation simulation, Environment environment, ContainerConfig config) {
        this.simulation = simulation;
        this.store = new SimulatedObjectStore(simulation);
        this.nodeClock = new SkewedClock(environment.clock());
        this.environment = new Environment(nodeClock, environment.random(), environment.scheduler());
        this.config = config;
    }

    /** An open writer, which builds its appends. */
    record Writer(long segmentId, UUID writerId, long generation) {
        Append newAppend(long sequence, String text) {
            return newAppend(sequence, 0, Append.ANY_OFFSET, text);
        }

        Append newAppend(long sequence, long acknowledgedSequence, long expectedOffset, String text) {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            return new Append(
                    segmentId,
                    writerId,
                    generation,
                    sequence,
                    acknowledgedSequence,
                    expectedOffset,
                    Checksums.computeCrc32c(bytes, 0, bytes.length),
                    Unpooled.wrappedBuffer(bytes));
        }
    }

    static void runScenario(Consumer<TestCluster> scenario) {
        runScenario(ContainerConfig.DEFAULT, scenario);
    }

    static void runScenario(ContainerConfig config, Consumer<TestCluster> scenario) {
        runScenario(config, SEED_COUNT, scenario);
    }

    static void runScenario(ContainerConfig config, int seedCount, Consumer<TestCluster> scenario) {
        for (int seed = 0; seed < seedCount; seed++) {
            var simulation = new Simulation(seed);
            simulation.run(environment -> {
                var cluster = new TestCluster(simulation, environment, config);
                scenario.accept(cluster);
                cluster.closeAndCheckLeaks();
            });
        }
    }

    /** Gives later nodes several buckets. The log buckets follow the format buckets. */
    SimulatedBuckets useBuckets(int formatBucketCount, int logBucketCount) {
        var buckets = new SimulatedBuckets(simulation, environment, formatBucketCount, logBucketCount);
        openDirectory = buckets::openDirectory;
        return buckets;
    }

    /** Makes nodes that start later access the only bucket through {@code decorator}. */
    void decorateBucket(UnaryOperator<ObjectStore> decorator) {
        openDirectory = (objects, _) -> BucketDirectory.ofSingleBucket(decorator.apply(objects));
    }

    /** Writes a first epoch whose tables hold {@code segment} and {@code extents}, but none of their chunks. */
    void preloadSegment(SegmentRow segment, Iterable<ExtentRow> extents) {
        var objects = new ContainerStore(store.getBackingStore(), CLUSTER.clusterId(), CONTAINER_ID);
        var tables = new TableStore(objects, environment.scheduler(), new BlockCache(0), config.table());
        var nextOffset = new AtomicLong();
        List<TableChunkDescriptor> chunks = MetadataBulkLoader.loadTables(
                tables,
                List.of(segment),
                extents.iterator(),
                segment.segmentId() / Format.MAX_CONTAINERS + 1,
                () -> new TableKey(CONTAINER_ID, Format.FIRST_EPOCH, nextOffset.getAndIncrement()));
        List<JournalEdit> edits = new ArrayList<>();
        chunks.forEach(chunk -> edits.add(new JournalEdit.AddIntent(chunk.key())));
        edits.add(new JournalEdit.ReplaceTables(List.of(), chunks));
        RecoveredState state = new Takeover(objects, environment).claim("loader", TakeoverHint.NONE);
        await(new JournalWriter(objects, environment, state.journal()).submit(edits));
    }

    /** Checks the whole store, without latency or faults. */
    FsckReport runFsck() {
        return new Fsck(store.getBackingStore(), CLUSTER, environment, FsckOptions.FULL).run();
    }

    void repairContainer(SimulatedBuckets buckets) {
        runRepair(buckets, RepairOptions.DEFAULT);
    }

    /** Leaves what a repair has written if it stops after its terminal record. */
    void interruptRepair(SimulatedBuckets buckets) {
        MonitoredBuckets directory =
                buckets.openDirectory(store.connect("interrupted", environment, allocator), environment);
        sleepMillis(1000);
        var _ = NewHistory.begin(
                new ContainerStore(
                        directory.openRetryingStore(),
                        directory,
                        CLUSTER.clusterId(),
                        CONTAINER_ID,
                        Rereader.withBackoff(environment)),
                environment,
                "repair",
                0);
    }

    /** Makes suspended segments of the bytes in lost+found. */
    void adoptLostAndFound(SimulatedBuckets buckets) {
        runRepair(buckets, RepairOptions.DEFAULT.withDecision(new Decision.Adopt(_ -> true)));
    }

    void releaseRepairPin(SimulatedBuckets buckets) {
        runRepair(buckets, RepairOptions.DEFAULT.withDecision(new Decision.Release(/* discardsLostAndFound= */ false)));
    }

    void reopenSuspendedSegments(SimulatedBuckets buckets) {
        runRepair(
                buckets,
                RepairOptions.DEFAULT.withDecision(
                        new Decision.Resolve(_ -> true, Decision.Action.REOPEN, /* keepsRetention= */ false)));
    }

    private void runRepair(SimulatedBuckets buckets, RepairOptions options) {
        ObjectStore objects = store.connect("repair", environment, allocator);
        MonitoredBuckets directory = buckets.openDirectory(objects, environment);
        sleepMillis(1000);
        new Repair(directory.openRetryingStore(), directory, CLUSTER, environment, options, _ -> CONTAINER_ID)
                .repairContainers(List.of(CONTAINER_ID), _ -> {});
    }

    /** Opens {@code name} from the store alone, as the client {@code export}. */
    StoredSegment openStoredSegment(String name) {
        return new StoredContainer(
                        new ContainerStore(
                                store.connect("export", environment, allocator), CLUSTER.clusterId(), CONTAINER_ID),
                        environment)
                .openSegment(name);
    }

    ContainerInspector createInspector() {
        return new ContainerInspector(
                new ContainerStore(store.getBackingStore(), CLUSTER.clusterId(), CONTAINER_ID),
                environment,
                new BlockCache(0));
    }

    ObjectDecoder createDecoder() {
        return new ObjectDecoder(store.getBackingStore(), CLUSTER, environment.scheduler());
    }

    /** Gives all later nodes a witness. Without one, a test shows what the store's own rules guarantee. */
    SimulatedWitness useWitness() {
        witness = new SimulatedWitness();
        return witness;
    }

    Container createContainer(String nodeId, int containerId) {
        return createContainer(nodeId, environment, containerId);
    }

    private Container createContainer(String nodeId, Environment nodeEnvironment, int containerId) {
        Container container = nodes.computeIfAbsent(
                        nodeId,
                        _ -> new ContainerRuntime(
                                nodeEnvironment,
                                openDirectory.apply(store.connect(nodeId, nodeEnvironment, allocator), nodeEnvironment),
                                witness == null ? Witness.NONE : witness.startNode(nodeEnvironment),
                                allocator,
                                new ClusterRecord(CLUSTER.clusterId(), containerCount, List.of("bucket")),
                                nodeId,
                                config))
                .createContainer(containerId);
        containers.add(container);
        return container;
    }

    Container openContainer(String nodeId) {
        return openContainer(nodeId, environment);
    }

    /** Opens the container on a node with its own process, and therefore its own clocks. */
    Container openContainer(SimulatedProcess node) {
        return openContainer(node.getName(), node.getEnvironment());
    }

    private Container openContainer(String nodeId, Environment nodeEnvironment) {
        Container container = createContainer(nodeId, nodeEnvironment, CONTAINER_ID);
        await(container.open(TakeoverHint.NONE));
        return container;
    }

    Writer createSegment(Container container, String name) {
        return openWriter(
                container,
                await(container.createSegment(name, RetentionPolicy.KEEP_ALL, 0))
                        .segmentId(),
                new UUID(0, 1));
    }

    Writer createSegment(Container container, RetentionPolicy retention) {
        Writer writer = createSegment(container, "truck");
        await(container.setRetention(writer.segmentId(), retention));
        return writer;
    }

    long getStartOffset(Container container, Writer writer) {
        return await(container.getSegmentInfo(writer.segmentId())).startOffset();
    }

    Writer openWriter(Container container, long segmentId, UUID writerId) {
        return new Writer(
                segmentId,
                writerId,
                await(container.openWriters(List.of(new WriterKey(segmentId, writerId))))
                        .getFirst()
                        .getOrThrow()
                        .generation());
    }

    CompletableFuture<Long> startAppend(Container container, Append append) {
        ByteBuf request = allocator.buffer(1);
        return container
                .append(List.of(append), request::release)
                .thenApply(outcomes -> outcomes.getFirst().getOrThrow());
    }

    long append(Container container, Append append) {
        return await(startAppend(container, append));
    }

    /** Appends {@code text} for all {@code writers} at once. */
    void appendToAll(Container container, List<Writer> writers, long sequence, String text) {
        writers.stream()
                .map(writer -> startAppend(container, writer.newAppend(sequence, text)))
                .toList()
                .forEach(this::await);
    }

    String readText(Container container, long segmentId, long offset, long maxLength) {
        try (RangeRead read = await(container.openRead(segmentId, offset, maxLength))) {
            return readRemaining(read);
        }
    }

    String readAll(Container container, Writer writer) {
        return readText(container, writer.segmentId(), 0, Long.MAX_VALUE);
    }

    String readRemaining(RangeRead read) {
        var text = new StringBuilder();
        for (var next = await(read.readNext()); next.isPresent(); next = await(read.readNext())) {
            text.append(next.get().toString(StandardCharsets.UTF_8));
            next.get().release();
        }
        return text.toString();
    }

    /** Holds each PUT of {@code nodeId} whose key contains {@code keyPart}, until the returned future is completed. */
    CompletableFuture<Void> holdCreates(String nodeId, String keyPart) {
        var release = new CompletableFuture<Void>();
        store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.CREATE
                        && request.clientName().equals(nodeId)
                        && request.key().contains(keyPart)
                ? new StoreFault.Hold(release)
                : new StoreFault.None());
        return release;
    }

    /** Replaces the fault injector with one that applies {@code fault} to the requests that match. */
    void injectFault(Predicate<StoreRequest> matcher, StoreFault fault) {
        store.setFaultInjector(request -> matcher.test(request) ? fault : new StoreFault.None());
    }

    ContainerRuntime getRuntime(String nodeId) {
        return Objects.requireNonNull(nodes.get(nodeId));
    }

    MemoryBudget getAppendBudget(String nodeId) {
        return getRuntime(nodeId).getAppendBudget();
    }

    IngestPacer getIngestPacer(String nodeId) {
        return getRuntime(nodeId).getIngestPacer();
    }

    void setBusyNanos(LongSupplier busyNanos) {
        nodeClock.busyNanos = busyNanos;
    }

    void clearFaults() {
        store.setFaultInjector(_ -> new StoreFault.None());
    }

    /** Returns the live, mutable content of the store. */
    NavigableMap<String, byte[]> getObjects() {
        return store.getBackingStore().getObjects();
    }

    List<String> findKeys(String keyPart) {
        return getObjects().keySet().stream()
                .filter(key -> key.contains(keyPart))
                .toList();
    }

    <T> T await(CompletableFuture<T> future) {
        assertThat(environment.scheduler().awaitCompletion(future, Duration.ofMinutes(10)))
                .as("completion before the timeout")
                .isTrue();
        return Futures.getCompleted(future);
    }

    ContainerException assertFailure(ErrorCode expectedCode, CompletableFuture<?> future) {
        Throwable failure = await(future.handle((_, thrown) -> Futures.unwrap(
                Objects.requireNonNullElseGet(thrown, () -> new AssertionError("the request succeeded")))));
        assertThat(failure)
                .isInstanceOfSatisfying(
                        ContainerException.class,
                        rejection -> assertThat(rejection.getCode())
                                .as(rejection.toString())
                                .isEqualTo(expectedCode));
        return (ContainerException) failure;
    }

    void assertFailedWith(Container container, Class<? extends Throwable> expectedCause) {
        Termination termination = await(container.getTermination());
        assertThat(termination.reason()).isEqualTo(Termination.Reason.FAILED);
        assertThat(termination.cause()).isInstanceOf(expectedCause);
        containers.remove(container);
    }

    /** Makes the wall clock of all nodes differ from the simulation's time by {@code skew}. */
    void setNodeClockSkew(Duration skew) {
        nodeClock.skew = skew;
    }

    void sleepMillis(long millis) {
        environment.scheduler().sleep(Duration.ofMillis(millis));
    }

    private void closeAndCheckLeaks() {
        containers.forEach(Container::close);
        sleepMillis(60_000);
        for (Container container : containers) {
            Termination termination = await(container.getTermination());
            if (termination.reason() == Termination.Reason.FAILED) {
                throw new AssertionError("a container failed", termination.cause());
            }
        }
        allocator.assertNoLeaks();
        nodes.values()
                .forEach(node -> assertThat(node.getTakeoverUsage().usedBytes()).isZero());
        nodes.values()
                .forEach(node ->
                        assertThat(node.getAppendBudget().getUsedBytes()).isZero());
    }

    private static final class SkewedClock implements Clock {
        private final Clock delegate;
        private Duration skew = Duration.ZERO;
        private LongSupplier busyNanos = () -> 0;

        SkewedClock(Clock delegate) {
            this.delegate = delegate;
        }

        @Override
        public long nanoTime() {
            return delegate.nanoTime();
        }

        @Override
        public long currentTimeMillis() {
            return delegate.currentTimeMillis() + skew.toMillis();
        }

        @Override
        public long getBusyNanos() {
            return busyNanos.getAsLong();
        }
    }
}
