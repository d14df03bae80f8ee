package io.epochstore.kafka.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.kafka.partition.PartitionEpochs.End;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionEpochsTest {
    private static final long MILLIS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    private static final PartitionOrigin FIRST = new PartitionOrigin(7, 0, MILLIS);

    @Test
    void partitionWithOneIdHasOnlyTheInitialEpoch() {
        assertThat(computeEpochs(7, 10, true, FIRST).findEnd(0, 10)).isEqualTo(new End(0, 10));
        assertThat(computeEpochs(7, 0, true).getCurrentEpoch()).isZero();
    }

    /** The clock of the third id's first append is far behind. */
    @Test
    void eachLaterIdEndsTheEpochOfItsPredecessor() {
        PartitionEpochs epochs = computeEpochs(
                9, 30, true, new PartitionOrigin(9, 20, 0), new PartitionOrigin(8, 5, MILLIS + 60_000), FIRST);
        int second = epochs.findEpoch(5);

        assertThat(epochs.findEpoch(4)).isZero();
        assertThat(epochs.findEpoch(20)).isEqualTo(epochs.getCurrentEpoch()).isGreaterThan(second);
        assertThat(epochs.findEnd(0, 30)).isEqualTo(new End(0, 5));
        assertThat(epochs.findEnd(second - 1, 30))
                .as("an epoch of a discarded history")
                .isEqualTo(new End(0, 5));
        assertThat(epochs.findEnd(second, 30)).isEqualTo(new End(second, 20));
    }

    @Test
    void idWithoutAnAppendStartsAnEpochOnceItsEndIsProved() {
        PartitionEpochs epochs = computeEpochs(8, 5, true, FIRST);

        assertThat(epochs.getCurrentEpoch()).isPositive();
        assertThat(epochs.findEnd(0, 5)).isEqualTo(new End(0, 5));
        assertThat(computeEpochs(8, 5, false, FIRST).getCurrentEpoch()).isZero();
    }

    private static PartitionEpochs computeEpochs(
            long segmentId, long endOffset, boolean endProved, PartitionOrigin... origins) {
        var tail = new PartitionTail(endOffset, 100 * endOffset, 0, 0, TimeIndex.createEmpty(0));
        return PartitionEpochs.ofState(
                new Partition.State(segmentId, 0, tail, new PartitionOrigins(List.of(origins)), endProved), MILLIS);
    }
}
