package io.epochstore.repair;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.history.NewHistory;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.witness.SimulatedWitness;
import io.epochstore.core.witness.Witness;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.core.write.checkpoint.InlineSettings;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.TrackingAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A simulated store with one container, on which nodes and tools run as separate processes. Methods block. */
final class RepairCluster {
    static final int CONTAINER_ID = 3;
    static final ClusterRecord CLUSTER = new ClusterRecord(new UUID(1, 2), 4, List.of("bucket"));

    /** Small enough for a short history to fill several levels, with several blocks in a chunk. */
    static final TableSettings SMALL_TABLES = new TableSettings(128, 600, 3, 700, 2);

    private static final int PAGE_SIZE = 3;

    /** The buckets of a cluster. */
    record Layout(int formatBucketCount, int logBucketCount) {
        static final Layout DEFAULT = new Layout(
                Integer.getInteger("epochstore.repair.buckets", 1),
                Integer.getInteger("epochstore.repair.logBuckets", 0));
        static final Layout REPLICATED_LOG = new Layout(3, 3);
    }

    /** A node with its container. */
    record Node(SimulatedProcess process, Container container) {}

    /** A running repair. */
    record RepairProcess(SimulatedProcess process, CompletableFuture<List<RepairReport>> reports) {}

    final Simulation simulation;
    final SimulatedObjectStore store;
    final Environment environment;
    private ContainerConfig config;
    private final BiFunction<ObjectStore, Environment, BucketDirectory> openDirectory;
    private int processCount;

    /** Changes what a repair sees of the store. */
    UnaryOperator<ObjectStore> repairStoreDecorator = UnaryOperator.identity();

    /** See {@link RepairOptions}. */
    boolean assumesOneHistory;

    private @Nullable SimulatedWitness witness;

    private RepairCluster(Simulation simulation, Environment environment, TableSettings tables, Layout layout) {
        this.simulation = simulation;
        this.environment = environment;
        store = new SimulatedObjectStore(simulation);
        openDirectory = layout.formatBucketCount() + layout.logBucketCount() == 1
                ? (objects, _) -> BucketDirectory.ofSingleBucket(objects)
                : new SimulatedBuckets(simulation, environment, layout.formatBucketCount(), layout.logBucketCount())
                        ::openDirectory;
        config = ContainerConfig.DEFAULT
                .withTable(tables)
                .withCheckpoint(new CheckpointSettings(1 << 20, 8, Duration.ofSeconds(15), 300, 4));
    }

    static void runScenario(long seed, Consumer<RepairCluster> scenario) {
        runScenario(seed, Layout.DEFAULT, scenario);
    }

    static void runScenario(long seed, Layout layout, Consumer<RepairCluster> scenario) {
        var simulation = new Simulation(seed);
        simulation.run(environment -> scenario.accept(new RepairCluster(
                simulation, environment, seed % 3 == 0 ? TableSettings.DEFAULT : SMALL_TABLES, layout)));
    }

    static int getContainerOfName(String name) {
        return Math.floorMod(name.hashCode(), CLUSTER.containerCount());
    }

    /** Makes later nodes store most extents inline, and merge their packs soon. */
    void useInlineExtents() {
        config = config.withCheckpoint(config.checkpoint().withInline(new InlineSettings(1000, 1, 3, 4)));
    }

    void setTableSettings(TableSettings tables) {
        config = config.withTable(tables);
    }

    /** Gives all later nodes a grace period. */
    void setGracePeriod(Duration period) {
        config = config.withGc(config.gc().withGracePeriod(period));
    }

    /** Gives all later nodes a witness. Without one, a test shows what the store's own rules guarantee. */
    void useWitness() {
        witness = new SimulatedWitness();
    }

    /** Starts a node that has begun to open the container. */
    Node startNode() {
        return startNode(TakeoverHint.NONE);
    }

    Node startNode(TakeoverHint hint) {
        SimulatedProcess process = simulation.startProcess("node-" + processCount++);
        var allocator = new TrackingAllocator();
        Container container = new ContainerRuntime(
                        process.getEnvironment(),
                        openDirectory.apply(store.connect(process, allocator), process.getEnvironment()),
                        witness == null ? Witness.NONE : witness.startNode(process.getEnvironment()),
                        allocator,
                        CLUSTER,
                        process.getName(),
                        config)
                .createContainer(CONTAINER_ID);
        var _ = container.open(hint);
        return new Node(process, container);
    }

    Node startServingNode() {
        Node node = startNode();
        waitForState(node, ContainerStatus.State.SERVING);
        return node;
    }

    void waitForState(Node node, ContainerStatus.State state) {
        for (int poll = 0; poll < 1000 && node.container().getStatus().state() != state; poll++) {
            sleepMillis(100);
        }
        assertThat(node.container().getStatus().state())
                .as("%s", node.container().getStatus())
                .isEqualTo(state);
    }

    RepairOptions createOptions(List<ChunkKey> reportedKeys, boolean dryRun) {
        return new RepairOptions(
                FsckOptions.FULL, reportedKeys, dryRun, assumesOneHistory, Optional.empty(), config.table(), PAGE_SIZE);
    }

    RepairProcess startRepair() {
        return startRepair(createOptions(List.of(), /* dryRun= */ false));
    }

    RepairProcess startRepair(RepairOptions options) {
        SimulatedProcess process = simulation.startProcess("repair-" + processCount++);
        ObjectStore objects = repairStoreDecorator.apply(store.connect(process, new TrackingAllocator()));
        return new RepairProcess(process, process.getEnvironment().scheduler().fork("repair", () -> {
            List<RepairReport> reports = new ArrayList<>();
            new Repair(
                            objects,
                            openDirectory.apply(objects, process.getEnvironment()),
                            CLUSTER,
                            process.getEnvironment(),
                            options,
                            RepairCluster::getContainerOfName)
                    .repairContainers(List.of(CONTAINER_ID), reports::add);
            return reports;
        }));
    }

    List<RepairReport> runRepair() {
        return await(startRepair().reports());
    }

    List<RepairReport> runRepair(List<ChunkKey> reportedKeys) {
        return await(
                startRepair(createOptions(reportedKeys, /* dryRun= */ false)).reports());
    }

    List<RepairReport> commitDecision(Decision decision) {
        return await(startRepair(createOptions(List.of(), /* dryRun= */ false).withDecision(decision))
                .reports());
    }

    /** Leaves the import of a copy unfinished, as a node does that finds it inconsistent. */
    NewHistory beginImport() {
        return NewHistory.beginImport(openStore(), environment, "import", 0, /* importId= */ 1);
    }

    FsckReport runFsck() {
        return new Fsck(store.getBackingStore(), CLUSTER, environment, FsckOptions.FULL).run();
    }

    ContainerInspector.Version recoverVersion() {
        return new ContainerInspector(
                        new ContainerStore(store.getBackingStore(), CLUSTER.clusterId(), CONTAINER_ID),
                        environment,
                        new BlockCache(0))
                .getVersion();
    }

    /** Returns the container's store as a tool sees it. */
    ContainerStore openStore() {
        ObjectStore objects = store.getBackingStore();
        BucketDirectory buckets = openDirectory.apply(objects, environment);
        // The directory loads the bucket record in another task.
        sleepMillis(1000);
        return new ContainerStore(objects, buckets, CLUSTER.clusterId(), CONTAINER_ID, Rereader.NONE);
    }

    /** Returns the live, mutable content of the store. */
    NavigableMap<String, byte[]> getObjects() {
        return store.getBackingStore().getObjects();
    }

    static CompletableFuture<Long> startAppend(Container container, Append append) {
        return container
                .append(List.of(append), () -> {})
                .thenApply(outcomes -> outcomes.getFirst().getOrThrow());
    }

    OpenedWriter openWriter(Container container, WriterKey key) {
        return await(container.openWriters(List.of(key))).getFirst().getOrThrow();
    }

    String readText(Container container, long segmentId, long startOffset, long endOffset) {
        var text = new StringBuilder();
        try (RangeRead read = await(container.openRead(segmentId, startOffset, endOffset - startOffset))) {
            for (var next = await(read.readNext()); next.isPresent(); next = await(read.readNext())) {
                text.append(next.get().toString(UTF_8));
                next.get().release();
            }
        }
        return text.toString();
    }

    <T> T await(CompletableFuture<T> future) {
        assertThat(environment.scheduler().awaitCompletion(future, Duration.ofMinutes(20)))
                .as("completion before the timeout")
                .isTrue();
        return Futures.getCompleted(future);
    }

    void sleepMillis(long millis) {
        environment.scheduler().sleep(Duration.ofMillis(millis));
    }
}
