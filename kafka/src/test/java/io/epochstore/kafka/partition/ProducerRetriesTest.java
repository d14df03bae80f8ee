package io.epochstore.kafka.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.server.memory.EvictingBudget;
import java.time.Duration;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducerRetriesTest {
    private static final ProducerRetries.Key KEY = new ProducerRetries.Key("trucks", 0, 1, (short) 0);

    private final OutOfOrderSequenceException gap = new OutOfOrderSequenceException("gap");
    private final TimeoutException timeout = new TimeoutException("timeout");

    private final EvictingBudget.Account heap = new EvictingBudget(
                    "calls", MemoryBudget.createStandalone(1 << 30), Duration.ZERO, () -> 0)
            .openAccount("tenant", MemoryBudget.Urgency.CONTROL, () -> {});
    private final ProducerRetries retries = new ProducerRetries(heap);

    @Test
    void gapIsFatalOnlyForAResentOldestBatch() {
        assertThat(failBatch(9, gap)).isInstanceOf(UnprovedSequenceException.class);
        assertThat(failBatch(9, gap)).isSameAs(gap);
        assertThat(heap.getChargedBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5, 9", "2147483645, 1"})
    void gapBehindAFailedBatchStaysRetriable(int failedSequence, int nextSequence) {
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(failBatch(failedSequence, timeout)).isSameAs(timeout);
            assertThat(failBatch(nextSequence, gap)).isInstanceOf(UnprovedSequenceException.class);
        }
        retries.recordSuccess(KEY, failedSequence);
        assertThat(heap.getChargedBytes()).isZero();
    }

    @Test
    void gapIsRetriableWithoutMemoryForAnEntry() {
        assertThat(heap.tryCharge(800 << 20)).isTrue();
        assertThat(heap.tryChargeSpare(1)).isFalse();

        failBatch(5, timeout);

        assertThat(failBatch(9, gap)).isInstanceOf(UnprovedSequenceException.class);
    }

    /** A refusal by the append budget is immediate, so it precedes the commit of the previous batch. */
    @Test
    void lateSuccessOfAnEarlierBatchKeepsTheGapRetriable() {
        failBatch(5, timeout);
        retries.recordSuccess(KEY, 0);

        assertThat(failBatch(9, gap)).isInstanceOf(UnprovedSequenceException.class);
        assertThat(retries.recordArrival(KEY, 5)).isTrue();
    }

    /** The failed batch has succeeded on another node. The partition then returns, and its topic is created again. */
    @ParameterizedTest
    @CsvSource({"5, 100", "2147483645, 100"})
    void batchThatIsNeverResentDoesNotBlockLaterOnes(int failedSequence, int laterSequence) {
        var unproved = new UnprovedSequenceException("unproved");
        failBatch(failedSequence, new NotLeaderOrFollowerException("moved"));

        for (int attempt = 0; attempt < 2; attempt++) {
            failBatch(laterSequence, unproved);
            failBatch(laterSequence + 1, unproved);
        }

        assertThat(retries.recordArrival(KEY, laterSequence)).isTrue();
        assertThat(retries.recordArrival(KEY, laterSequence + 1)).isFalse();
    }

    @CanIgnoreReturnValue
    private Throwable failBatch(int sequence, Throwable failure) {
        return retries.recordFailure(KEY, sequence, retries.recordArrival(KEY, sequence), failure);
    }
}
