package io.epochstore.core.longrun;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.RetentionPolicy;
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
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.recovery.RecoveredState;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.runtime.Environment;
import io.epochstore.simulator.Simulation;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One production container with ContainerConfig.DEFAULT, in virtual time. */
final class Fixture {
    static final int CONTAINER_ID = 0;
    static final long DAY_MILLIS = 86_400_000L;
    static final ClusterRecord CLUSTER = new ClusterRecord(new UUID(1, 2), 1, List.of("bucket"));
    static final RetentionPolicy TWO_YEARS = new RetentionPolicy(730 * DAY_MILLIS, 0);

    final Environment environment;
    final ModelStore store;
    final ContainerStore containerStore;
    ContainerConfig config = ContainerConfig.DEFAULT;
    Container container;
    private final Map<String, String> options;
    private int nodeCount;
    private long nextTableOffset;
    private final ByteBufAllocator allocator = new AbstractByteBufAllocator(true) {
        private final ByteBufAllocator pool = new PooledByteBufAllocator(true, 1, 1, 8192, 13, 0, 0, false);

        @Override
        protected ByteBuf newHeapBuffer(int initial, int max) {
            return Unpooled.buffer(initial, max);
        }

        @Override
        protected ByteBuf newDirectBuffer(int initial, int max) {
            return pool.directBuffer(initial, max);
        }

        @Override
        public boolean isDirectBufferPooled() {
            return true;
        }
    };

    private Fixture(Environment environment, Map<String, String> options) {
        this.options = options;
        this.environment = environment;
        store = new ModelStore(environment, allocator);
        containerStore = new ContainerStore(store, CLUSTER.clusterId(), CONTAINER_ID);
    }

    /** Returns whether {@code scenario} met its limits. */
    static boolean runScenario(Predicate<Fixture> scenario, Map<String, String> options) {
        var passed = new AtomicBoolean();
        new Simulation(1, Long.MAX_VALUE)
                .run(environment -> passed.set(scenario.test(new Fixture(environment, options))));
        return passed.get();
    }

    /** The system property {@code longRun.<name>} overrides the scenario's own value. */
    @Nullable
    String findOption(String name) {
        return System.getProperty("longRun." + name, options.get(name));
    }

    double getOption(String name, double defaultValue) {
        String value = findOption(name);
        return value == null ? defaultValue : Double.parseDouble(value);
    }

    long getLongOption(String name, int defaultValue) {
        return (long) getOption(name, defaultValue);
    }

    boolean isEnabled(String name) {
        return Boolean.parseBoolean(findOption(name));
    }

    /** Returns the bytes per second of the segment of {@code rank}, from 1, among 40,000 with Zipf 0.9 and 1.5 GB/s. */
    static double computeFleetRate(double rank) {
        return 1.5e9 / 19.4239 * Math.pow(rank, -0.9);
    }

    static long computeSegmentId(long index) {
        return (index + 1) * Format.MAX_CONTAINERS + CONTAINER_ID;
    }

    static double getCpuSeconds() {
        return ((com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
                        .getProcessCpuTime()
                / 1e9;
    }

    /** Returns the row of a segment chunk with 16 time samples, as checkpoints and compaction write it. */
    static ExtentRow createExtent(
            long segmentId, long epoch, long serial, long offset, int length, long endMillis, long spanMillis) {
        List<TimeIndex.Sample> samples = new ArrayList<>(16);
        for (int index = 1; index <= 16; index++) {
            samples.add(new TimeIndex.Sample(
                    offset + (long) length * index / 16, endMillis - spanMillis * (16 - index) / 16));
        }
        var key = new SegmentChunkKey(CONTAINER_ID, epoch, segmentId, offset, serial);
        return ExtentRow.of(ChunkExtent.ofSegmentChunk(key, length), new TimeIndex(samples));
    }

    /** Limits the block cache to this container's share of a node that has {@code containerCount} containers. */
    void shareBlockCache(double containerCount) {
        MemorySettings memory = config.memory();
        config = config.withMemory(new MemorySettings(
                memory.poolBytes(),
                memory.appendBytes(),
                memory.recoveryBytes(),
                memory.readBytes(),
                memory.compactionBytes(),
                (long) (memory.blockCacheBytes() / containerCount),
                memory.rowCacheBytes(),
                memory.tableWriteBytes()));
    }

    void openContainer(TakeoverHint hint) {
        container = new ContainerRuntime(environment, store, allocator, CLUSTER, "node-" + nodeCount++, config)
                .createContainer(CONTAINER_ID);
        await(container.open(hint));
    }

    void moveContainer() {
        openContainer(await(container.handOff()));
    }

    TableStore createTableStore(long cacheBytes) {
        return new TableStore(containerStore, environment.scheduler(), new BlockCache(cacheBytes), config.table());
    }

    TableKey allocateTableKey() {
        return new TableKey(CONTAINER_ID, 1, nextTableOffset++);
    }

    /** Writes epoch 1, whose tables are {@code chunks}. */
    void publishTables(List<TableChunkDescriptor> chunks) {
        List<JournalEdit> edits = new ArrayList<>();
        chunks.forEach(chunk -> edits.add(new JournalEdit.AddIntent(chunk.key())));
        edits.add(new JournalEdit.ReplaceTables(List.of(), chunks));
        RecoveredState state = new Takeover(containerStore, environment).claim("loader", TakeoverHint.NONE);
        await(new JournalWriter(containerStore, environment, state.journal()).submit(edits));
    }

    ContainerInspector.Version readVersion() {
        return new ContainerInspector(containerStore, environment, new BlockCache(64 << 20)).getVersion();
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
}
