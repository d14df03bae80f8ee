package io.epochstore.core.longrun;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.container.MemorySettings;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBulkLoader;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.maintenance.compaction.CompactionSettings;
import io.epochstore.core.recovery.RecoveredState;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.core.write.commit.CommitPolicy;
import io.epochstore.runtime.Environment;
import io.epochstore.simulator.Simulation;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One production container on a {@link ModelStore}, in virtual time. Its settings are the defaults unless a scenario scales them. */
final class LongRunFixture {
    static final int CONTAINER_ID = 0;
    static final long MINUTE_MILLIS = 60_000;
    static final long HOUR_MILLIS = 60 * MINUTE_MILLIS;
    static final long DAY_MILLIS = 24 * HOUR_MILLIS;
    static final int RETENTION_DAYS = 730;
    static final RetentionPolicy TWO_YEARS = new RetentionPolicy(RETENTION_DAYS * DAY_MILLIS, 0);
    static final ClusterRecord CLUSTER = new ClusterRecord(new UUID(1, 2), 1, List.of("bucket"));

    private static final double FLEET_CONTAINERS_PER_NODE = 256 / 60.0;

    final Environment environment;
    final ModelStore store;

    /** Applies to the containers that are opened from now on. */
    ContainerConfig config = ContainerConfig.DEFAULT;

    private final ByteBufAllocator allocator = new DirectPoolingAllocator();
    private final ContainerStore containerStore;
    private final Map<String, String> options = new HashMap<>();
    private @Nullable Container container;
    private int nodeCount;
    private long nextTableOffset;

    private LongRunFixture(Environment environment, String optionText) {
        this.environment = environment;
        store = new ModelStore(environment, allocator);
        containerStore = new ContainerStore(store, CLUSTER.clusterId(), CONTAINER_ID);
        for (String option : Splitter.on(' ').split(optionText)) {
            options.putAll(Splitter.on(' ').withKeyValueSeparator('=').split(option));
        }
    }

    /** Runs {@code scenario} with the {@code name=value} pairs of {@code optionText}, of which the last of a name counts. */
    static void runScenario(Consumer<LongRunFixture> scenario, String optionText) {
        new Simulation(1, Long.MAX_VALUE)
                .run(environment -> scenario.accept(new LongRunFixture(environment, optionText)));
    }

    double getOption(String name) {
        return findOption(name).orElseThrow(() -> new IllegalArgumentException("option " + name + " is not set"));
    }

    /** The system property {@code longRun.<name>} overrides the scenario's own value. */
    Optional<Double> findOption(String name) {
        return Optional.ofNullable(System.getProperty("longRun." + name, options.get(name)))
                .map(Double::valueOf);
    }

    static long computeSegmentId(long index) {
        return (index + 1) * Format.MAX_CONTAINERS + CONTAINER_ID;
    }

    /** Returns the row of the chunk {@code key} with a full time index, as checkpoints and compaction write it. */
    static ExtentRow createExtent(SegmentChunkKey key, int length, long endMillis, long spanMillis) {
        int sampleCount = TimeIndex.MAX_SAMPLES;
        List<TimeIndex.Sample> samples = new ArrayList<>(sampleCount);
        for (int index = 1; index <= sampleCount; index++) {
            samples.add(new TimeIndex.Sample(
                    key.startOffset() + (long) length * index / sampleCount,
                    endMillis - spanMillis * (sampleCount - index) / sampleCount));
        }
        return ExtentRow.of(ChunkExtent.ofSegmentChunk(key, length), new TimeIndex(samples));
    }

    /** Limits the block cache to this container's share of a node with {@code containersPerNode} containers. */
    void shareBlockCache() {
        MemorySettings memory = config.memory();
        config = config.withMemory(new MemorySettings(
                memory.poolBytes(),
                memory.appendBytes(),
                memory.recoveryBytes(),
                memory.readBytes(),
                memory.compactionBytes(),
                (long) (memory.blockCacheBytes()
                        / findOption("containersPerNode").orElse(FLEET_CONTAINERS_PER_NODE)),
                memory.rowCacheBytes(),
                memory.tableWriteBytes()));
    }

    /** Divides the sizes of levels and table chunks, so that as many times fewer rows make a tree of the same shape. */
    void scaleTables(int divisor) {
        TableSettings table = config.table();
        config = config.withTable(new TableSettings(
                Math.max(2048, table.blockSizeBytes() / divisor),
                table.chunkSizeBytes() / divisor,
                table.level0MergeThreshold(),
                table.level1SizeBytes() / divisor,
                table.levelSizeRatio()));
    }

    /** Divides the size thresholds of user data, so that as many times fewer bytes make the same requests. */
    void scaleChunks(int divisor) {
        CheckpointSettings checkpoint = config.checkpoint();
        CommitPolicy policy = config.commit().policy();
        scaleCompaction(
                divisor,
                config.compaction().smallChunkBytes() / divisor,
                config.compaction().interval());
        config = config.withCheckpoint(new CheckpointSettings(
                        checkpoint.logBytes() / divisor,
                        checkpoint.logChunks(),
                        checkpoint.maxDelay(),
                        checkpoint.segmentChunkBytes() / divisor,
                        checkpoint.maxConcurrency()))
                .withCommit(config.commit()
                        .withPolicy(new CommitPolicy(
                                policy.minInterval(),
                                policy.baseInterval(),
                                policy.maxInterval(),
                                policy.bytesPerCommit() / divisor,
                                policy.nodeCommitsPerSecond())));
    }

    void scaleCompaction(int chunkDivisor, int smallChunkBytes, Duration interval) {
        CompactionSettings compaction = config.compaction();
        config = config.withCompaction(new CompactionSettings(
                interval,
                compaction.targetChunkBytes() / chunkDivisor,
                smallChunkBytes,
                compaction.maxChunkTimeSpan(),
                compaction.maxPackAge(),
                compaction.minSparsePackAge(),
                compaction.retentionHorizon()));
    }

    Container getContainer() {
        return requireNonNull(container, "no container is open");
    }

    /** Opens the container on a new node, whose caches are empty. */
    void openContainer(TakeoverHint hint) {
        openContainer(createNode(1), hint);
    }

    void openContainer(ContainerRuntime node, TakeoverHint hint) {
        container = node.createContainer(CONTAINER_ID);
        await(container.open(hint));
    }

    ContainerRuntime createNode(int containerCount) {
        var cluster = new ClusterRecord(CLUSTER.clusterId(), containerCount, List.of("bucket"));
        return new ContainerRuntime(environment, store, allocator, cluster, "node-" + nodeCount++, config);
    }

    void moveContainer() {
        openContainer(await(getContainer().handOff()));
    }

    void failOverContainer() {
        getContainer().close();
        openContainer(TakeoverHint.NONE);
    }

    /** Creates {@code segmentCount} segments, and returns their ids. */
    List<Long> createSegments(int segmentCount, IntFunction<String> formatName, RetentionPolicy policy) {
        List<String> names =
                IntStream.range(0, segmentCount).mapToObj(formatName).toList();
        return callForEach(
                names, (owner, name) -> owner.createSegment(name, policy, 0).thenApply(SegmentInfo::segmentId));
    }

    /** Calls the container for all {@code arguments} at once, and returns the results. */
    <A, R> List<R> callForEach(List<A> arguments, BiFunction<Container, A, CompletableFuture<R>> call) {
        var calls = arguments.stream()
                .map(argument -> call.apply(getContainer(), argument))
                .toList();
        return calls.stream().map(this::await).toList();
    }

    TableStore createTableStore(long cacheBytes) {
        return new TableStore(containerStore, environment.scheduler(), new BlockCache(cacheBytes), config.table());
    }

    TableKey allocateTableKey() {
        return new TableKey(CONTAINER_ID, Format.FIRST_EPOCH, nextTableOffset++);
    }

    /** Writes a first epoch with these rows and, as in stored formats 1 and 2, without a retention queue. */
    void preloadRows(List<SegmentRow> segments, Stream<ExtentRow> extents) {
        long nextSerial = segments.getLast().segmentId() / Format.MAX_CONTAINERS + 1;
        publishTables(MetadataBulkLoader.loadTables(
                createTableStore(0), segments, extents.iterator(), nextSerial, this::allocateTableKey));
    }

    /** Writes a first epoch whose tables are {@code chunks}. */
    void publishTables(List<TableChunkDescriptor> chunks) {
        List<JournalEdit> edits = new ArrayList<>();
        chunks.forEach(chunk -> edits.add(new JournalEdit.AddIntent(chunk.key())));
        edits.add(new JournalEdit.ReplaceTables(List.of(), chunks));
        RecoveredState state = new Takeover(containerStore, environment).claim("loader", TakeoverHint.NONE);
        await(new JournalWriter(containerStore, environment, state.journal()).submit(edits));
    }

    /** Reads the durable state. Its tables stay readable only if no container is open. */
    ContainerInspector.Version readVersion() {
        return new ContainerInspector(containerStore, environment, new BlockCache(ContainerInspector.BLOCK_CACHE_BYTES))
                .getVersion();
    }

    <T> T await(CompletableFuture<T> future) {
        return environment.scheduler().await(future);
    }

    void sleepMillis(long millis) {
        environment.scheduler().sleep(Duration.ofMillis(millis));
    }

    long getTimeMillis() {
        return environment.clock().currentTimeMillis();
    }

    long measureMillis(Runnable action) {
        long startMillis = getTimeMillis();
        action.run();
        return getTimeMillis() - startMillis;
    }

    /** Returns the table GETs per second of the next five minutes. */
    double measureTableGetRate() {
        store.resetCounters();
        sleepMillis(5 * MINUTE_MILLIS);
        return store.getTraffic("GET table").requestCount() / 300.0;
    }

    /** Pools only the direct buffers, which hold the payloads. */
    private static final class DirectPoolingAllocator extends AbstractByteBufAllocator {
        private final ByteBufAllocator pool = new PooledByteBufAllocator(true, 1, 1, 8192, 13, 0, 0, false);

        DirectPoolingAllocator() {
            super(true);
        }

        @Override
        protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
            return Unpooled.buffer(initialCapacity, maxCapacity);
        }

        @Override
        protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
            return pool.directBuffer(initialCapacity, maxCapacity);
        }

        @Override
        public boolean isDirectBufferPooled() {
            return true;
        }
    }
}
