package io.epochstore.core.format.chunk;

import static io.epochstore.core.format.chunk.ChunkExtent.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.layout.Checksums;
import io.netty.buffer.Unpooled;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ExtentJoinerTest {
    @Property(tries = 100, seed = "1")
    void onePassYieldsTheBlockChecksumsOfInputsAndOutput(@ForAll long seed) {
        var random = new Random(seed);
        int[] lengths = IntStream.range(0, 1 + random.nextInt(6))
                .map(_ -> random.nextBoolean()
                        ? BLOCK_BYTES - 1 + random.nextInt(3)
                        : 1 + random.nextInt(3 * BLOCK_BYTES))
                .toArray();
        byte[] bytes = new byte[IntStream.of(lengths).sum()];
        random.nextBytes(bytes);
        var joiner = new ExtentJoiner(1, 0, bytes.length);

        int position = 0;
        for (int length : lengths) {
            assertThat(joiner.addInput(Unpooled.wrappedBuffer(bytes, position, length)))
                    .isEqualTo(computeBlockCrc32cs(bytes, position, length));
            position += length;
        }

        int[] expected = computeBlockCrc32cs(bytes, 0, bytes.length);
        assertThat(IntStream.range(0, expected.length)
                        .map(joiner.finishExtent()::getBlockCrc32c)
                        .toArray())
                .isEqualTo(expected);
    }

    private static int[] computeBlockCrc32cs(byte[] bytes, int position, int length) {
        return IntStream.iterate(0, start -> start < length, start -> start + BLOCK_BYTES)
                .map(start -> Checksums.computeCrc32c(bytes, position + start, Math.min(BLOCK_BYTES, length - start)))
                .toArray();
    }
}
