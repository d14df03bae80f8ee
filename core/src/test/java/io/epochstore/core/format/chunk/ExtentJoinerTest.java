package io.epochstore.core.format.chunk;

import static io.epochstore.core.format.chunk.ChunkExtent.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.layout.Checksums;
import io.netty.buffer.Unpooled;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ExtentJoinerTest {
    @Property(tries = 100, seed = "1")
    void onePassYieldsTheBlockChecksumsOfInputsAndOutput(@ForAll long seed) {
        var random = new Random(seed);
        int[] lengths = generateLengths(random);
        byte[] bytes = new byte[IntStream.of(lengths).sum()];
        random.nextBytes(bytes);
        var joiner = new ExtentJoiner(1, 0, bytes.length);

        int position = 0;
        for (int length : lengths) {
            assertThat(joiner.addInput(Unpooled.wrappedBuffer(bytes, position, length)))
                    .isEqualTo(computeBlockCrc32cs(bytes, position, length));
            position += length;
        }

        assertBlockCrc32cs(joiner.finishExtent(), bytes);
    }

    @Property(tries = 200, seed = "1")
    void checksumsOfPartsYieldTheBlockChecksums(@ForAll long seed) {
        var random = new Random(seed);
        int[][] inputs = {generateLengths(random), generateLengths(random)};
        byte[] bytes = new byte[Stream.of(inputs).flatMapToInt(IntStream::of).sum()];
        random.nextBytes(bytes);
        var joiner = new ExtentJoiner(1, 0, bytes.length);

        int position = 0;
        for (int[] lengths : inputs) {
            int inputPosition = position;
            joiner.startKnownInput(Unpooled.wrappedBuffer(bytes)
                    .setIndex(position, position + IntStream.of(lengths).sum()));
            for (int length : lengths) {
                joiner.addKnownPart(position - inputPosition, length, Checksums.computeCrc32c(bytes, position, length));
                position += length;
            }
        }

        assertBlockCrc32cs(joiner.finishExtent(), bytes);
    }

    @Example
    void byteThatChangedAfterItsChecksumGetsNoValidOne() {
        byte[] original = new byte[2 * BLOCK_BYTES];
        int crc32c = Checksums.computeCrc32c(original, 0, original.length);
        for (int changedIndex : new int[] {0, BLOCK_BYTES}) {
            byte[] changed = original.clone();
            changed[changedIndex]++;
            var joiner = new ExtentJoiner(1, 0, changed.length);

            joiner.startKnownInput(Unpooled.wrappedBuffer(changed));
            joiner.addKnownPart(0, changed.length, crc32c);

            assertThat(joiner.finishExtent().getDataCrc32c()).isEqualTo(crc32c);
        }
    }

    private static int[] generateLengths(Random random) {
        return IntStream.range(0, 1 + random.nextInt(6))
                .map(_ -> random.nextBoolean()
                        ? BLOCK_BYTES - 1 + random.nextInt(3)
                        : 1 + random.nextInt(3 * BLOCK_BYTES))
                .toArray();
    }

    private static void assertBlockCrc32cs(ExtentContent extent, byte[] bytes) {
        int[] expected = computeBlockCrc32cs(bytes, 0, bytes.length);
        assertThat(IntStream.range(0, expected.length)
                        .map(extent::getBlockCrc32c)
                        .toArray())
                .isEqualTo(expected);
    }

    private static int[] computeBlockCrc32cs(byte[] bytes, int position, int length) {
        return IntStream.iterate(0, start -> start < length, start -> start + BLOCK_BYTES)
                .map(start -> Checksums.computeCrc32c(bytes, position + start, Math.min(BLOCK_BYTES, length - start)))
                .toArray();
    }
}
