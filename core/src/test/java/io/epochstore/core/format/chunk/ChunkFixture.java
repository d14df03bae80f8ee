package io.epochstore.core.format.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreRequest;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** A simulated store in which tests write and read single chunks. */
final class ChunkFixture {
    static final UUID CLUSTER_ID = new UUID(1, 2);

    final TrackingAllocator allocator = new TrackingAllocator();
    final Simulation simulation;
    final SimulatedObjectStore simulatedStore;
    final ContainerStore store;
    final ChunkReader reader;
    private final Scheduler scheduler;

    private ChunkFixture(Simulation simulation, Environment environment) {
        this.simulation = simulation;
        scheduler = environment.scheduler();
        simulatedStore = new SimulatedObjectStore(simulation);
        store = new ContainerStore(simulatedStore.connect("node", environment, allocator), CLUSTER_ID, 0);
        reader = new ChunkReader(store, environment.scheduler());
    }

    ChunkExtent writeSegmentChunk(SegmentChunkKey key, byte[] bytes) {
        ByteBuf source = allocator.buffer(bytes.length).writeBytes(bytes);
        try (var builder = new ChunkBuilder(store, key, allocator)) {
            ChunkExtent extent = builder.addExtent(key.segmentId(), key.startOffset(), sliceBuffer(source));
            source.release();
            builder.uploadChunk();
            return extent;
        }
    }

    ChunkExtent writeCompressedChunk(SegmentChunkKey key, byte[] bytes, BlockCompressor compressor, int blockBytes) {
        return writeCompressedExtents(key, key.segmentId(), key.startOffset(), List.of(bytes), compressor, blockBytes)
                .getFirst();
    }

    /** Writes {@code contents} as the extents of consecutive segments, each compressed if that makes it smaller. */
    List<ChunkExtent> writeCompressedExtents(
            ChunkKey key,
            long firstSegmentId,
            long startOffset,
            List<byte[]> contents,
            BlockCompressor compressor,
            int blockBytes) {
        MemoryBudget budget = MemoryBudget.createStandalone(Integer.MAX_VALUE);
        List<ChunkExtent> extents = new ArrayList<>();
        try (var builder = new ChunkBuilder(store, key, allocator);
                var buffers = new CompressionBuffers(
                        new ExtentCodec(compressor, blockBytes, allocator), budget, budget, scheduler)) {
            buffers.reserveBytes(Integer.MAX_VALUE);
            for (byte[] bytes : contents) {
                ExtentContent raw = ExtentContent.encodeBytes(
                        firstSegmentId + extents.size(), startOffset, sliceBuffer(Unpooled.wrappedBuffer(bytes)));
                extents.add(builder.addExtent(buffers.compressExtent(raw)));
            }
            builder.uploadChunk();
        }
        assertThat(budget.getUsedBytes()).isZero();
        return extents;
    }

    /** Returns slices that do not align with blocks. */
    private static List<ByteBuf> sliceBuffer(ByteBuf source) {
        List<ByteBuf> slices = new ArrayList<>();
        while (source.isReadable()) {
            slices.add(source.readSlice(Math.min(10_007, source.readableBytes())));
        }
        return slices;
    }

    byte[] readRange(ChunkExtent extent, long offset, int length) {
        return consumeBuffer(reader.readRange(extent, offset, length));
    }

    byte[] getObject(ChunkKey key) {
        return simulatedStore
                .getBackingStore()
                .readBytes(key.format(), ByteRange.all())
                .orElseThrow();
    }

    void replaceObject(ChunkKey key, byte[] content) {
        simulatedStore.getBackingStore().getObjects().put(key.format(), content);
    }

    long getReadCount() {
        return simulatedStore.getRequestCount(StoreRequest.Operation.READ);
    }

    static byte[] consumeBuffer(ByteBuf buffer) {
        byte[] bytes = ByteBufUtil.getBytes(buffer);
        buffer.release();
        return bytes;
    }

    static void runScenario(Consumer<ChunkFixture> scenario) {
        var simulation = new Simulation(0);
        simulation.run(environment -> {
            var fixture = new ChunkFixture(simulation, environment);
            scenario.accept(fixture);
            fixture.allocator.assertNoLeaks();
        });
    }
}
