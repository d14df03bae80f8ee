package io.epochstore.core.state.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyPageTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 1000})
    void eachKeyReceivesAllItsVisitsInOneBoundedPage(int maxSize) {
        List<Integer> keys =
                new SplittableRandom(maxSize).ints(1000, 0, 100).boxed().toList();
        var page = new KeyPage<Integer, AtomicLong>(
                maxSize, _ -> new AtomicLong(), size -> assertThat(size).isLessThanOrEqualTo(maxSize));
        Map<Integer, Long> visitCounts = new TreeMap<>();
        do {
            for (int key : keys) {
                AtomicLong count = page.visitKey(key);
                if (count != null) {
                    count.incrementAndGet();
                }
            }
            page.getValues()
                    .forEach((key, count) ->
                            assertThat(visitCounts.put(key, count.get())).isNull());
        } while (page.advance());

        assertThat(visitCounts)
                .isEqualTo(keys.stream().collect(Collectors.groupingBy(key -> key, Collectors.counting())));
    }
}
