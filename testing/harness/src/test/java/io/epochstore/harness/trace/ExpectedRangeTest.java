package io.epochstore.harness.trace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.epochstore.harness.history.History;
import io.epochstore.harness.history.HistoryPlan;
import io.epochstore.harness.store.HistoryBytes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two preloaded chunks of seconds 1 and 2 precede two appends of seconds 3 and 4, each longer than a comparison block. */
class ExpectedRangeTest {
    private static final String NAME = "truck";
    private static final long PRELOADED_LENGTH = 2L * History.CHUNK_BYTES;
    private static final int APPEND_BYTES = 100_000;

    private static final PreloadedBytes PRELOADED = HistoryBytes.of(
            Optional.of(new History(new HistoryPlan(1, new UUID(1, 1), 1, 2, 0, 2000, "s3://bucket", List.of(NAME)))));

    private final TracedSegment segment = new TracedSegment(NAME, 1 << 16, 42, PRELOADED_LENGTH, 0);
    private final Append first = new Append(1, 1, APPEND_BYTES, 3_000_000);
    private final Append second = new Append(1, 2, APPEND_BYTES, 4_000_000);
    private final List<AcknowledgedAppend> appends = List.of(
            new AcknowledgedAppend(first, PRELOADED_LENGTH, 0),
            new AcknowledgedAppend(second, PRELOADED_LENGTH + APPEND_BYTES, 0));

    @ParameterizedTest
    @ValueSource(ints = {0, 65_536, 99_999, 100_000, 165_536, 199_999, 200_000, 299_996})
    void findsTheOffsetOfOneWrongBit(int index) {
        long startOffset = PRELOADED_LENGTH - APPEND_BYTES;
        byte[] bytes = Bytes.concat(
                PRELOADED.readBytes(NAME, startOffset, APPEND_BYTES),
                segment.createPayload(first),
                segment.createPayload(second));
        ByteBuffer data = ByteBuffer.wrap(bytes, 0, bytes.length - 3);
        ExpectedRange range =
                new ExpectedRange(segment, PRELOADED, startOffset, startOffset + data.remaining(), appends);
        assertThat(range.findMismatch(data)).isEmpty();

        bytes[index] ^= 1;

        assertThat(range.findMismatch(data)).hasValue(startOffset + index);
    }

    @ParameterizedTest
    @CsvSource({
        "999999, 7",
        "1000000, 64000000",
        "1999999, 64000000",
        "2000000, 128000000",
        "3000000, 128100000",
        "4000000, 128200000"
    })
    void findsTheFirstOffsetWrittenAfterATime(long timeMicros, long expectedOffset) {
        ExpectedRange range = new ExpectedRange(segment, PRELOADED, 7, PRELOADED_LENGTH + 2 * APPEND_BYTES, appends);

        assertThat(range.findFirstOffsetAfter(timeMicros)).isEqualTo(expectedOffset);
    }
}
