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
        assertThat(computeEpochs(FIRST).findEnd(0, 10)).isEqualTo(new End(0, 10));
        assertThat(computeEpochs().getCurrentEpoch()).isZero();
    }

    /** The clock of the third id's first append is far behind. */
    @Test
    void eachLaterIdEndsTheEpochOfItsPredecessor() {
        PartitionEpochs epochs =
                computeEpochs(new PartitionOrigin(9, 20, 0), new PartitionOrigin(8, 5, MILLIS + 60_000), FIRST);
        int second = epochs.findEpoch(5);

        assertThat(epochs.findEpoch(4)).isZero();
        assertThat(epochs.findEpoch(20)).isEqualTo(epochs.getCurrentEpoch()).isGreaterThan(second);
        assertThat(epochs.findEnd(0, 30)).isEqualTo(new End(0, 5));
        assertThat(epochs.findEnd(second - 1, 30))
                .as("an epoch of a discarded history")
                .isEqualTo(new End(0, 5));
        assertThat(epochs.findEnd(second, 30)).isEqualTo(new End(second, 20));
    }

    private static PartitionEpochs computeEpochs(PartitionOrigin... origins) {
        return PartitionEpochs.ofOrigins(new PartitionOrigins(List.of(origins)));
    }
}
