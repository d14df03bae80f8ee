package io.epochstore.core.state.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeValue;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventTimeStateTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5, 30, 1000})
    void deletionsRemoveExactlyTheEntriesAboveEachTime(int maxDelayMillis) {
        var random = new Random(maxDelayMillis);
        NavigableSet<Long> entries = new TreeSet<>();
        EventTimeState state = EventTimeState.INITIAL;
        for (int clockMillis = 0; clockMillis < 20_000; clockMillis++) {
            long timeMillis =
                    Math.max(0, clockMillis - random.nextInt(random.nextInt(4) == 0 ? maxDelayMillis + 1 : 2));
            List<AttributeRange> deletions = state.planDeletions(0, timeMillis);
            assertThat(deletions.size()).isLessThanOrEqualTo(8);
            for (AttributeRange range : deletions) {
                assertThat(range.firstIndex()).isGreaterThan(timeMillis);
                entries.subSet(range.firstIndex(), true, range.lastIndex(), true)
                        .clear();
            }
            assertThat(entries.higher(timeMillis)).isNull();
            entries.add(timeMillis);
            if (timeMillis != state.getLatestTimeMillis()) {
                AttributeValue value = AttributeValue.ofLongs(Math.max(state.maxTimeMillis(), timeMillis), timeMillis);
                state = state.advance(new Attribute(EventTimeIndex.STATE_KEY, value, Attribute.NEVER_EXPIRES));
            }
            state = random.nextInt(200) == 0 ? state.withoutEarlierEntries() : state;
        }
    }
}
