package io.epochstore.core.format.chunk;

import static io.epochstore.core.format.chunk.ZstdEncoding.MAX_BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.UnreadableRangeException;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class CompressedExtentTest {
    private static final SegmentChunkKey KEY = new SegmentChunkKey(0, 1, 7, 0, 0);
    private static final BlockCompressor ZSTD = new ZstdCompressor(ZstdCompressor.DEFAULT_LEVEL);

    @Property(tries = 150, seed = "1")
    void everyRangeOfMixedContentReadsBack(
            @ForAll @IntRange(min = 64, max = 20_000) int blockBytes,
            @ForAll @IntRange(min = 1, max = 300_000) int length,
            @ForAll long seed) {
        ChunkFixture.runScenario(fixture -> {
            var random = new Random(seed);
            byte[] bytes = generateMixedBytes(length, 4 * blockBytes, random);
            var key = new SegmentChunkKey(0, 1, 7, (1L << 32) - 1000, 0);
            ChunkExtent extent = fixture.writeCompressedChunk(key, bytes, ZSTD, blockBytes);

            for (int readIndex = 0; readIndex < 20; readIndex++) {
                int start = random.nextInt(length);
                int end = start + 1 + random.nextInt(Math.min(length - start, 3 * blockBytes));
                assertThat(fixture.readRange(extent, key.startOffset() + start, end - start))
                        .isEqualTo(Arrays.copyOfRange(bytes, start, end));
            }
            assertThat(fixture.readRange(extent, key.startOffset(), length)).isEqualTo(bytes);
            assertThat(fixture.reader.readFooter(key)).containsExactly(extent);
            assertThat(fixture.getObject(key)).hasSize(PackFormat.computeObjectSize(List.of(extent)));
        });
    }

    @Example
    void randomReadOfUnevenContentTakesOneRoundTripAndFewBytes() {
        ChunkFixture.runScenario(fixture -> {
            var random = new Random(1);
            byte[] bytes = Bytes.concat(
                    generateText(8_000_000, random), generateRandomBytes(4_000_000, random), new byte[8_000_000]);
            ChunkExtent extent = fixture.writeCompressedChunk(KEY, bytes, ZSTD, MAX_BLOCK_BYTES);
            fixture.simulatedStore.setLatencyModel(_ -> Duration.ofMillis(100));

            assertThat(extent.getEndPosition()).isBetween(4_000_000, 7_000_000);
            assertThat(ChunkReader.estimateMinFetchBytes(extent)).isLessThanOrEqualTo(2 * MAX_BLOCK_BYTES);
            for (int offset = 0; offset < bytes.length; offset += 1_000_000) {
                Duration startTime = fixture.simulation.getElapsedTime();
                assertThat(fixture.readRange(extent, offset, 10))
                        .isEqualTo(Arrays.copyOfRange(bytes, offset, offset + 10));
                assertThat(fixture.simulation.getElapsedTime().minus(startTime)).isLessThan(Duration.ofMillis(150));
            }
        });
    }

    @Example
    void parametersOfOneLevelDoNotRemainInASharedContext() {
        // Four symbols give matches of every short length.
        byte[] block =
                Bytes.toArray(new Random(1).ints(MAX_BLOCK_BYTES, 0, 4).boxed().toList());
        byte[] defaultFrame = compressBytes(ZSTD, block);

        assertThat(compressBytes(new ZstdCompressor(2), block)).isEqualTo(Zstd.compress(block, 2));
        assertThat(compressBytes(ZSTD, block)).isEqualTo(defaultFrame);
    }

    @Example
    void randomBytesAreOnlySampled() {
        var compressedBytes = new AtomicLong();
        BlockCompressor counting = (block, frame) -> {
            compressedBytes.addAndGet(block.remaining());
            ZSTD.compressBlock(block, frame);
        };
        byte[] bytes = generateRandomBytes(20_000_000, new Random(1));

        assertThat(isCompressible(counting, bytes)).isFalse();
        assertThat(compressedBytes.get()).isBetween(1L, bytes.length / 20L);
    }

    @Example
    void samplingFindsOneCompressibleBlockAndDistantRepetitions() {
        var random = new Random(1);
        byte[] pattern = generateRandomBytes(10_007, random);
        byte[] repeated = new byte[10_000_000];
        for (int index = 0; index < repeated.length; index++) {
            repeated[index] = pattern[index % pattern.length];
        }
        byte[] mostlyRandom = Bytes.concat(generateRandomBytes(3_000_000, random), generateText(300_000, random));

        assertThat(isCompressible(ZSTD, repeated)).isTrue();
        assertThat(isCompressible(ZSTD, mostlyRandom)).isTrue();
        assertThat(isCompressible(BlockCompressor.NONE, repeated)).isFalse();
    }

    @Example
    void extentStaysRawIfAnyBlockFailsVerification() {
        BlockCompressor truncating = (block, frame) -> {
            ZSTD.compressBlock(block, frame);
            frame.position(frame.position() - 1);
        };
        BlockCompressor altering = (block, frame) -> ZSTD.compressBlock(block.put(0, (byte) '?'), frame);
        for (BlockCompressor defective : List.of(truncating, altering)) {
            ChunkFixture.runScenario(fixture -> {
                byte[] bytes = generateText(10_000, new Random(1));
                ChunkExtent extent = fixture.writeCompressedChunk(KEY, bytes, defective, 1000);

                assertThat(extent.isCompressed()).isFalse();
                assertThat(fixture.readRange(extent, 0, bytes.length)).isEqualTo(bytes);
            });
        }
    }

    @Example
    void flippedByteLosesAtMostOneBlock() {
        ChunkFixture.runScenario(fixture -> {
            var random = new Random(1);
            byte[] bytes = Bytes.concat(generateText(400, random), generateRandomBytes(200, random));
            ChunkExtent extent = fixture.writeCompressedChunk(KEY, bytes, ZSTD, 200);
            byte[] original = fixture.getObject(KEY);
            assertThat(extent.isCompressed()).isTrue();
            int detectedCount = 0;
            for (int position = 0; position < extent.getEndPosition(); position++) {
                byte[] flipped = original.clone();
                flipped[position] ^= (byte) (1 << (position % Byte.SIZE));
                fixture.replaceObject(KEY, flipped);
                List<Integer> failedOffsets = new ArrayList<>();
                for (int offset = 0; offset < bytes.length; offset += 200) {
                    try {
                        assertThat(fixture.readRange(extent, offset, 200))
                                .isEqualTo(Arrays.copyOfRange(bytes, offset, offset + 200));
                    } catch (UnreadableRangeException _) {
                        failedOffsets.add(offset);
                    }
                }
                assertThat(failedOffsets).hasSizeLessThanOrEqualTo(1);
                detectedCount += failedOffsets.size();
            }
            // A frame has a few bits that do not affect its content.
            assertThat(detectedCount).isGreaterThan(extent.getEndPosition() - 10);
        });
    }

    @Example
    void intactChunkUnderAnotherKeyIsRejected() {
        ChunkFixture.runScenario(fixture -> {
            var otherKey = new SegmentChunkKey(0, 1, 7, 0, 1);
            ChunkExtent extent = fixture.writeCompressedChunk(KEY, new byte[1000], ZSTD, 200);
            fixture.writeCompressedChunk(otherKey, new byte[1000], ZSTD, 200);
            fixture.replaceObject(KEY, fixture.getObject(otherKey));

            assertThatThrownBy(() -> fixture.readRange(extent, 0, 1)).isInstanceOf(CorruptObjectException.class);
        });
    }

    @Example
    void frameMustHaveExactlyTheStatedLength() {
        try (BlockWorkspace workspace = BlockWorkspace.borrowWorkspace()) {
            byte[] frame = compressZeros(1000);
            byte[] twoFrames = Bytes.concat(compressZeros(500), compressZeros(500));

            assertThat(tryDecode(workspace, frame, 1000)).isTrue();
            assertThat(tryDecode(workspace, frame, 999)).isFalse();
            assertThat(tryDecode(workspace, frame, 1001)).isFalse();
            assertThat(tryDecode(workspace, twoFrames, 1000)).isFalse();
            assertThat(tryDecode(workspace, compressZeros(50_000_000), MAX_BLOCK_BYTES))
                    .isFalse();
        }
    }

    @Example
    void packMayMixRawAndCompressedExtents() {
        ChunkFixture.runScenario(fixture -> {
            var key = new PackKey(0, 1, 0);
            var random = new Random(1);
            List<byte[]> contents =
                    List.of(generateText(5000, random), generateRandomBytes(5000, random), generateText(900, random));
            List<ChunkExtent> extents = fixture.writeCompressedExtents(key, 7, 0, contents, ZSTD, 1000);

            assertThat(extents).extracting(ChunkExtent::isCompressed).containsExactly(true, false, true);
            assertThat(fixture.reader.readFooter(key)).isEqualTo(extents);
            assertThat(fixture.reader.readExtents(extents).stream().map(ChunkFixture::consumeBuffer))
                    .containsExactlyElementsOf(contents);
        });
    }

    private static boolean isCompressible(BlockCompressor compressor, byte[] bytes) {
        return new ExtentCodec(compressor, MAX_BLOCK_BYTES, Unpooled.EMPTY_BUFFER.alloc())
                .isCompressible(List.of(Unpooled.wrappedBuffer(bytes)));
    }

    private static boolean tryDecode(BlockWorkspace workspace, byte[] frame, int length) {
        return workspace.tryDecodeBlock(Unpooled.wrappedBuffer(frame), 0, frame.length, length);
    }

    private static byte[] compressZeros(int length) {
        return compressBytes(ZSTD, new byte[length]);
    }

    private static byte[] compressBytes(BlockCompressor compressor, byte[] block) {
        ByteBuffer frame = ByteBuffer.allocateDirect(MAX_BLOCK_BYTES);
        compressor.compressBlock(
                ByteBuffer.allocateDirect(block.length).put(block).flip(), frame);
        byte[] bytes = new byte[frame.flip().remaining()];
        frame.get(bytes);
        return bytes;
    }

    private static byte[] generateMixedBytes(int length, int maxRunBytes, Random random) {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            int runBytes = 1 + random.nextInt(Math.min(maxRunBytes, bytes.remaining()));
            bytes.put(random.nextBoolean() ? generateText(runBytes, random) : generateRandomBytes(runBytes, random));
        }
        return bytes.array();
    }

    private static byte[] generateText(int length, Random random) {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) (index % 8 == 0 ? '0' + random.nextInt(10) : 'a' + index % 8);
        }
        return bytes;
    }

    private static byte[] generateRandomBytes(int length, Random random) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
