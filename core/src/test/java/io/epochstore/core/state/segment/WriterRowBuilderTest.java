package io.epochstore.core.state.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.WriterRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriterRowBuilderTest {
    private static final WriterKey KEY = new WriterKey(1, new UUID(0, 1));

    @Test
    void checkpointAtAnyPositionGivesSameRowAsUninterruptedReplay() {
        for (int maxLag : List.of(1, 3, 50, 1_000_000_000)) {
            List<LogOperation.WriterOperation> operations = generateOperations(new SplittableRandom(maxLag), maxLag);
            for (int end : List.of(1, 2, 7, 60, operations.size())) {
                WriterRow expected = replayRange(operations, 0, end).build(KEY, Optional.empty());
                for (int checkpoint = 1; checkpoint < end; checkpoint++) {
                    WriterRow stored = replayRange(operations, 0, checkpoint).build(KEY, Optional.empty());
                    assertThat(replayRange(operations, checkpoint, end).build(KEY, Optional.of(stored)))
                            .isEqualTo(expected);
                }
            }
        }
    }

    @Test
    void reopenedWriterKeepsItsSequenceWhenFormat1HasDeletedItsRow() {
        assertThat(replayRange(List.of(new LogOperation.OpenWriter(1, KEY.writerId(), 9, 100, 0)), 0, 1)
                        .build(KEY, Optional.empty())
                        .lastSequence())
                .isEqualTo(100);
    }

    @Test
    void digestOmitsAppendsThatPrecedeTheStoredDigestOrARemoval() {
        var open = new LogOperation.OpenWriter(1, KEY.writerId(), 9, 100, 0);
        WriterRow stored = replayRange(List.of(open), 0, 1).build(KEY, Optional.empty());
        List<LogOperation.WriterOperation> operations = List.of(
                new LogOperation.AppendData(1, KEY.writerId(), 9, 101, 100, 0, 10, 7),
                new LogOperation.RemoveWriter(1, KEY.writerId()),
                new LogOperation.OpenWriter(1, KEY.writerId(), 10, 0, 0),
                new LogOperation.AppendData(1, KEY.writerId(), 10, 1, 0, 10, 20, 8));

        WriterRow beforeRemoval = replayRange(operations, 0, 1).build(KEY, Optional.of(stored));

        assertThat(beforeRemoval.digest()).isEqualTo(new AppendDigest(1, AppendDigest.computeTerm(101, 10, 7)));
        assertThat(List.of(
                        replayRange(operations, 0, 4).build(KEY, Optional.of(stored)),
                        replayRange(operations, 1, 4).build(KEY, Optional.of(beforeRemoval))))
                .map(WriterRow::digest)
                .containsOnly(new AppendDigest(1, AppendDigest.computeTerm(1, 20, 8)));
    }

    private static List<LogOperation.WriterOperation> generateOperations(SplittableRandom random, int maxLag) {
        List<LogOperation.WriterOperation> operations = new ArrayList<>();
        long generation = 0;
        long sequence = 0;
        while (sequence < Limits.MAX_UNACKNOWLEDGED_APPENDS + 100) {
            if (generation == 0 || random.nextInt(5) == 0) {
                operations.add(
                        new LogOperation.OpenWriter(1, KEY.writerId(), ++generation, sequence, random.nextLong(3)));
            } else {
                long acknowledged = Math.max(0, sequence - random.nextInt(maxLag));
                sequence++;
                operations.add(new LogOperation.AppendData(
                        1, KEY.writerId(), generation, sequence, acknowledged, sequence << 31, 10, random.nextInt()));
            }
        }
        return operations;
    }

    private static WriterRowBuilder replayRange(List<LogOperation.WriterOperation> operations, int start, int end) {
        var writer = new WriterRowBuilder();
        IntStream.range(start, end).forEach(index -> writer.replay(operations.get(index), index));
        return writer;
    }
}
