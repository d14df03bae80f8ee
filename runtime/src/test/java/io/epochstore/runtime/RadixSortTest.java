package io.epochstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RadixSortTest {
    @Test
    void agreesWithAStableComparisonSort() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 500; trial++) {
            long mask = (random.nextLong() >>> random.nextInt(Long.SIZE)) << random.nextInt(Long.SIZE);
            long[] keys =
                    random.longs(random.nextInt(200)).map(key -> key & mask).toArray();

            assertThat(RadixSort.sortIndexes(keys))
                    .containsExactly(IntStream.range(0, keys.length)
                            .boxed()
                            .sorted((left, right) -> Long.compareUnsigned(keys[left], keys[right]))
                            .mapToInt(Integer::intValue)
                            .toArray());
        }
    }
}
