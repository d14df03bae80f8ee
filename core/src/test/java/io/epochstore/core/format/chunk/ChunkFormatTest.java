package io.epochstore.core.format.chunk;

import static io.epochstore.core.format.chunk.ChunkExtent.BLOCK_BYTES;
import static io.epochstore.core.format.chunk.ChunkFixture.CLUSTER_ID;
import static io.epochstore.core.format.chunk.ChunkFixture.consumeBuffer;
import static io.epochstore.core.format.chunk.ChunkFixture.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class ChunkFormatTest {
    private static final PackKey PACK = new PackKey(0, 1, 0);

    @Provide
    Arbitrary<Long> provideStartOffsets() {
        return Arbitraries.of(300_000L, 1L << 31, 1L << 32, 1L << 60)
                .flatMap(boundary -> Arbitraries.longs().between(boundary - 300_000, boundary + 1));
    }

    @Provide
    Arbitrary<Integer> provideLengths() {
        return Arbitraries.oneOf(
                Arbitraries.integers().between(1, 12 * BLOCK_BYTES),
                Arbitraries.of(BLOCK_BYTES - 1, BLOCK_BYTES, BLOCK_BYTES + 1));
    }

    @Property(tries = 150, seed = "1")
    void everyRangeReadsBack(
            @ForAll("provideStartOffsets") long startOffset, @ForAll("provideLengths") int length, @ForAll long seed) {
        runScenario(fixture -> {
            var key = new SegmentChunkKey(0, 1, 7, startOffset, 0);
            byte[] bytes = generateBytes(length, seed);
            ChunkExtent extent = fixture.writeSegmentChunk(key, bytes);
            var random = new Random(seed);
            int start = random.nextInt(length);
            int end = random.nextInt(start, length) + 1;

            assertThat(fixture.readRange(extent, startOffset + start, end - start))
                    .isEqualTo(Arrays.copyOfRange(bytes, start, end));
            assertThat(fixture.readRange(extent, startOffset, length)).isEqualTo(bytes);
            assertThat(fixture.reader.readFooter(key)).containsExactly(extent);
        });
    }

    @Property(tries = 50, seed = "2")
    void trailerFollowsFromBlockChecksums(
            @ForAll("provideStartOffsets") long startOffset, @ForAll("provideLengths") int length) {
        runScenario(fixture -> {
            var key = new SegmentChunkKey(0, 1, 7, startOffset, 0);
            byte[] bytes = generateBytes(length, 0);
            fixture.writeSegmentChunk(key, bytes);
            byte[] trailer = SegmentChunkFormat.encodeTrailer(
                    CLUSTER_ID,
                    key,
                    length,
                    index -> Checksums.computeCrc32c(
                            bytes, index * BLOCK_BYTES, Math.min(BLOCK_BYTES, length - index * BLOCK_BYTES)));

            assertThat(fixture.getObject(key))
                    .isEqualTo(Bytes.concat(bytes, trailer))
                    .hasSize(SegmentChunkFormat.computeObjectSize(key, length));
        });
    }

    @Property(tries = 20, seed = "3")
    void packFooterDescribesEveryExtent(
            @ForAll("provideStartOffsets") long startOffset, @ForAll @IntRange(min = 1, max = 4000) int extentCount) {
        runScenario(fixture -> {
            List<ChunkExtent> extents = new ArrayList<>();
            try (var builder = new ChunkBuilder(fixture.store, PACK, fixture.allocator)) {
                for (int segmentId = 0; segmentId < extentCount; segmentId++) {
                    extents.add(builder.addExtent(
                            segmentId,
                            startOffset,
                            List.of(Unpooled.wrappedBuffer(generateBytes(1 + segmentId % 200, segmentId)))));
                }
                assertThat(builder.uploadChunk()).isEqualTo(fixture.getObject(PACK).length);
            }
            List<ByteBuf> contents = fixture.reader.readExtents(extents);

            assertThat(fixture.getReadCount()).isEqualTo(1);
            for (int segmentId = 0; segmentId < extentCount; segmentId++) {
                assertThat(consumeBuffer(contents.get(segmentId)))
                        .isEqualTo(generateBytes(1 + segmentId % 200, segmentId));
            }
            assertThat(fixture.reader.readFooter(PACK)).isEqualTo(extents);
        });
    }

    @Example
    void rangeFarFromItsChecksumsTakesTwoParallelRequests() {
        runScenario(fixture -> {
            ChunkExtent extent = fixture.writeSegmentChunk(createKey(0), generateBytes(2_000_000, 0));
            fixture.simulatedStore.setLatencyModel(_ -> Duration.ofMillis(100));
            Duration startTime = fixture.simulation.getElapsedTime();

            fixture.readRange(extent, 10, 10);

            assertThat(fixture.getReadCount()).isEqualTo(2);
            assertThat(fixture.simulation.getElapsedTime().minus(startTime)).isLessThan(Duration.ofMillis(150));
        });
    }

    @Example
    void everyFlippedByteAndEveryTruncationIsDetected() {
        runScenario(fixture -> {
            SegmentChunkKey key = createKey(0);
            ChunkExtent extent = fixture.writeSegmentChunk(key, generateBytes(100, 0));
            byte[] original = fixture.getObject(key);
            for (int position = 0; position < original.length; position++) {
                byte[] flipped = original.clone();
                flipped[position] ^= 0x10;
                Runnable read = position < extent.getEndPosition()
                        ? () -> fixture.readRange(extent, 50, 1)
                        : () -> fixture.reader.readFooter(key);
                for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, Math.max(1, position)))) {
                    fixture.replaceObject(key, damaged);
                    assertThatThrownBy(read::run)
                            .isInstanceOf(CorruptObjectException.class)
                            .hasMessageContaining(key.format());
                }
            }
        });
    }

    @Example
    void intactChunkUnderAnotherKeyIsRejected() {
        runScenario(fixture -> {
            ChunkExtent extent = fixture.writeSegmentChunk(createKey(0), generateBytes(100, 0));
            fixture.writeSegmentChunk(createKey(1), generateBytes(100, 1));
            fixture.replaceObject(createKey(0), fixture.getObject(createKey(1)));

            assertThatThrownBy(() -> fixture.readRange(extent, 0, 1)).isInstanceOf(CorruptObjectException.class);
        });
    }

    @Example
    void repeatedUploadAcceptsOnlyTheSameContent() {
        runScenario(fixture -> {
            fixture.writeSegmentChunk(createKey(0), generateBytes(100, 0));
            fixture.writeSegmentChunk(createKey(0), generateBytes(100, 0));

            assertThatThrownBy(() -> fixture.writeSegmentChunk(createKey(0), generateBytes(100, 1)))
                    .isInstanceOf(CorruptObjectException.class);
        });
    }

    private static SegmentChunkKey createKey(long serial) {
        return new SegmentChunkKey(0, 1, 7, 0, serial);
    }

    private static byte[] generateBytes(int length, long seed) {
        byte[] bytes = new byte[length];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }
}
