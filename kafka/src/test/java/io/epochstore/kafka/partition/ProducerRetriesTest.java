package io.epochstore.kafka.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.server.memory.EvictingBudget;
import java.time.Duration;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class ProducerRetriesTest {
    private static final ProducerRetries.Key KEY = new ProducerRetries.Key("trucks", 0, 1, (short) 0);

    @Test
    void gapIsRetriableOnlyBehindAFailedBatch() {
        EvictingBudget.Account heap = new EvictingBudget(
                        "calls", MemoryBudget.createStandalone(1 << 30), Duration.ZERO, () -> 0)
                .openAccount("tenant", MemoryBudget.Urgency.CONTROL, () -> {});
        var retries = new ProducerRetries(heap);
        var gap = new OutOfOrderSequenceException("gap");
        assertThat(retries.recordFailure(KEY, 9, gap)).isSameAs(gap);

        retries.recordFailure(KEY, 5, new TimeoutException("timeout"));

        assertThat(retries.recordFailure(KEY, 9, gap)).isInstanceOf(UnprovedSequenceException.class);
        assertThat(retries.recordFailure(KEY, 5, gap)).isSameAs(gap);
        retries.recordSuccess(KEY);
        assertThat(retries.recordFailure(KEY, 9, gap)).isSameAs(gap);
        assertThat(heap.getChargedBytes()).isZero();
    }
}
