package io.epochstore.core.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.chunk.ChunkBuilder;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.chunk.CompressionBuffers;
import io.epochstore.core.format.chunk.ExtentCodec;
import io.epochstore.core.format.chunk.ExtentContent;
import io.epochstore.core.format.chunk.SegmentChunkSettings;
import io.epochstore.core.format.chunk.ZstdEncoding;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.RowCodec;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.format.table.Row;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Reads a stored compressed chunk through its stored row. The writer's bytes are not compared with them, since another version
 * of zstd may produce other frames.
 */
class CompressedChunkFormatTest {
    static final SegmentChunkKey KEY = SampleObjects.GOLDEN.getSegmentChunkKey();
    static final int FIRST_VERSION = 6;
    static final String FILE = "compressed-chunk.txt";

    private static final int BLOCK_BYTES = 100;
    private static final String ROW_KEY = "row-key";
    private static final String ROW_VALUE = "row-value";

    @Test
    void storedChunkAndRowStayReadable() {
        new Simulation(0).run(environment -> {
            Map<String, byte[]> written = writeObjects(environment.scheduler());
            ObjectArchive.writeCandidate(FILE, written);
            for (Map<String, byte[]> archive : List.of(written, ObjectArchive.readObjects(FIRST_VERSION, FILE))) {
                var objects = new InMemoryObjectStore();
                objects.getObjects().putAll(archive);
                var reader = new ChunkReader(SampleObjects.openStore(objects), environment.scheduler());
                ChunkExtent extent = new RowCodec(SampleObjects.CONTAINER_ID)
                        .decodeExtent(new Row(archive.get(ROW_KEY), archive.get(ROW_VALUE)))
                        .getLocation();

                assertThat(((ZstdEncoding) extent.encoding()).seekPoints()).isNotEmpty();
                assertThat(reader.readFooter(KEY)).containsExactly(extent);
                byte[] expected = generateContent();
                for (int start = 0; start < expected.length; start += BLOCK_BYTES / 2) {
                    ByteBuf bytes = reader.readRange(extent, KEY.startOffset() + start, 20);
                    assertThat(ByteBufUtil.getBytes(bytes)).isEqualTo(Arrays.copyOfRange(expected, start, start + 20));
                    bytes.release();
                }
            }
        });
    }

    /** Returns three raw blocks, and then compressible ones, of which the last is short. */
    static byte[] generateContent() {
        byte[] bytes = "speed=87;".repeat(75).getBytes(UTF_8);
        byte[] random = new byte[3 * BLOCK_BYTES];
        new Random(1).nextBytes(random);
        System.arraycopy(random, 0, bytes, 0, random.length);
        return bytes;
    }

    private static Map<String, byte[]> writeObjects(Scheduler scheduler) {
        var objects = new InMemoryObjectStore();
        var allocator = UnpooledByteBufAllocator.DEFAULT;
        var codec = new ExtentCodec(SegmentChunkSettings.DEFAULT.compressor(), BLOCK_BYTES, allocator);
        MemoryBudget budget = MemoryBudget.createStandalone(1000);
        try (var builder = new ChunkBuilder(SampleObjects.openStore(objects), KEY, allocator);
                var buffers = new CompressionBuffers(codec, budget, budget, scheduler)) {
            buffers.reserveBytes(1000);
            ChunkExtent extent = builder.addExtent(buffers.compressExtent(ExtentContent.encodeBytes(
                    KEY.segmentId(), KEY.startOffset(), List.of(Unpooled.wrappedBuffer(generateContent())))));
            builder.uploadChunk();
            Row row = RowCodec.encodeExtent(
                    ExtentRow.of(extent, TimeIndex.of(extent.getEndOffset(), SampleObjects.TIME_MILLIS)));
            Map<String, byte[]> archive = new TreeMap<>(objects.getObjects());
            archive.put(ROW_KEY, row.getKey());
            archive.put(ROW_VALUE, row.getValue());
            return archive;
        }
    }
}
