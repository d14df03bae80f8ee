package io.epochstore.core.maintenance.gc;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeletionBatchTest {
    @Test
    void olderMarksOfOneBucketDoNotFillTheBatch() {
        GarbageRange refused = createLogRange(1, 0, 1_000_000);
        GarbageRange recent = createLogRange(2, 999_900, 100);
        GarbageRange backlog = createLogRange(3, 900_000, 100_000);

        List<ChunkKey> keys = DeletionBatch.selectJournalKeys(List.of(refused, recent, backlog), 1000, _ -> true);

        assertThat(keys)
                .hasSize(1000)
                .containsSequence(recent.streamKeys().toList())
                .containsSequence(backlog.streamKeys().limit(450).toList())
                .containsSequence(refused.streamKeys().limit(450).toList());
    }

    private static GarbageRange createLogRange(int bucket, long firstOffset, long count) {
        return new GarbageRange(new LogKey(0, 1, firstOffset, bucket), count, 0, 0);
    }
}
