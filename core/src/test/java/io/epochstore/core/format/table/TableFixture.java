package io.epochstore.core.format.table;

import com.google.common.collect.Iterators;
import com.google.common.collect.Range;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.TrackingAllocator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A tree on a simulated store. It plays the part of the journal and the collector. */
public final class TableFixture {
    public static final int CONTAINER_ID = 3;
    public static final TableSettings SMALL_SETTINGS = new TableSettings(64, 600, 2, 700, 2);

    private final SimulatedObjectStore objects;
    private final TrackingAllocator allocator = new TrackingAllocator();
    private final Environment environment;
    private final ContainerStore containerStore;
    private final TableSettings settings;
    private final List<TableChunkDescriptor> chunks = new ArrayList<>();
    private TableStore tables;
    private long nextOffset;

    private TableFixture(Simulation simulation, Environment environment, TableSettings settings) {
        this.environment = environment;
        this.settings = settings;
        objects = new SimulatedObjectStore(simulation);
        var retrying = StoreSession.openStandalone(
                objects.connect("node", environment, allocator), environment, RetryPolicy.UNLIMITED);
        containerStore = new ContainerStore(retrying, new UUID(1, 2), CONTAINER_ID);
        resetCache(64 << 20);
    }

    /** Runs {@code scenario} in a simulation, and checks that it leaks no buffer. */
    public static void runScenario(long seed, TableSettings settings, Consumer<TableFixture> scenario) {
        var simulation = new Simulation(seed);
        simulation.run(environment -> {
            var fixture = new TableFixture(simulation, environment, settings);
            scenario.accept(fixture);
            environment.scheduler().sleep(Duration.ofMinutes(1));
            fixture.allocator.assertNoLeaks();
        });
    }

    /** Returns the size of the blocks of the intact table {@code chunk}. */
    public static int computeDataSize(byte[] chunk) {
        return Bytes.indexOf(chunk, Ints.toByteArray(Envelope.MAGIC));
    }

    /** Returns the size of the blocks and the first index of the intact table {@code chunk}. */
    public static int computeSizeWithoutRedundancy(byte[] chunk) {
        int dataSize = computeDataSize(chunk);
        return dataSize + ByteBuffer.wrap(chunk).getInt(dataSize + Integer.BYTES);
    }

    /**
     * Damages the intact table {@code chunk} irrecoverably. An {@code offset} in a block flips a bit there, and the bit of the
     * parity that would restore it. A later one flips a bit in both copies of the index.
     */
    public static void corruptBeyondParity(byte[] chunk, int offset) {
        int dataSize = computeDataSize(chunk);
        int footerSize = computeSizeWithoutRedundancy(chunk) - dataSize;
        int paritySize = chunk.length - dataSize - 2 * footerSize;
        if (offset < dataSize) {
            chunk[offset] ^= 1;
            chunk[dataSize + footerSize + offset % paritySize] ^= 1;
        } else {
            int footerOffset = Math.floorMod(offset - chunk.length, footerSize);
            chunk[dataSize + footerOffset] ^= 1;
            chunk[chunk.length - footerSize + footerOffset] ^= 1;
        }
    }

    /** Returns the indexes of the rows that {@link #corruptBeyondParity} destroys in the intact table {@code chunk}. */
    public static Range<Integer> findAffectedRows(UUID clusterId, TableKey key, byte[] chunk, int offset) {
        BlockIndex index = ChunkParity.findFooter(clusterId, key, chunk).index();
        List<Block> blocks = index.extractBlocks(0, index.getBlockCount(), chunk);
        int rowIndex = 0;
        for (int number = 0; number < blocks.size(); number++) {
            int endIndex = rowIndex + Iterators.size(blocks.get(number).iterateRows());
            if (offset < index.getEntry(number).getEndOffset()) {
                return Range.closed(rowIndex, endIndex - 1);
            }
            rowIndex = endIndex;
        }
        return Range.closed(0, rowIndex - 1);
    }

    /** Replaces the cache with an empty one, as a takeover does. */
    @CanIgnoreReturnValue
    public BlockCache resetCache(long capacityBytes) {
        var cache = new BlockCache(capacityBytes);
        tables = new TableStore(containerStore, environment.scheduler(), cache, settings);
        return cache;
    }

    public TableKey allocateKey() {
        return new TableKey(CONTAINER_ID, 1, nextOffset++);
    }

    public TableView openView() {
        return tables.openView(chunks);
    }

    public void flushBatch(WriteBatch batch) {
        chunks.add(tables.flush(batch, allocateKey()));
    }

    /** Executes and publishes {@code plan}, deletes its inputs, and returns its outputs. */
    public List<TableChunkDescriptor> executeMerge(MergePlan plan) {
        List<TableChunkDescriptor> outputs = tables.merge(
                plan,
                Stream.generate(this::allocateKey).limit(plan.maxOutputCount()).toList());
        chunks.removeAll(plan.inputs());
        chunks.addAll(outputs);
        tables.evictChunks(plan.getInputKeys());
        plan.getInputKeys().forEach(key -> getStoredObjects().remove(key.format()));
        return outputs;
    }

    /** Runs {@code action} with a constant store latency, and returns the number of serial requests that it waited for. */
    public long countRoundTrips(Runnable action) {
        Duration latency = Duration.ofMillis(10);
        objects.setLatencyModel(_ -> latency);
        long startNanos = environment.clock().nanoTime();
        action.run();
        return Math.ceilDiv(environment.clock().nanoTime() - startNanos, latency.toNanos());
    }

    public Optional<MergePlan> planMerge() {
        return tables.planMerge(chunks);
    }

    /** Returns the mutable list of live chunks. */
    public List<TableChunkDescriptor> getChunks() {
        return chunks;
    }

    public TableStore getTables() {
        return tables;
    }

    public SimulatedObjectStore getObjectStore() {
        return objects;
    }

    public Map<String, byte[]> getStoredObjects() {
        return objects.getBackingStore().getObjects();
    }
}
