package io.epochstore.harness.trace;

import static io.epochstore.harness.trace.TraceFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each rule accepts a correct history, and reports a history that breaks only that rule. */
class SegmentTraceTest {
    private final TraceFixture fixture = new TraceFixture();
    private final SegmentTrace trace = fixture.trace;
    private final byte[] firstPayload = fixture.acknowledgeAppend(1, 1, 0);

    @Test
    void acceptsReorderedAcknowledgementsAndEveryReadRange() {
        byte[] third = fixture.acknowledgeAppend(1, 2, 200);
        assertThat(trace.getVerifiableLength()).isEqualTo(100);
        byte[] content = Bytes.concat(firstPayload, fixture.acknowledgeAppend(2, 1, 100), third);
        for (int start = 0; start < content.length; start++) {
            for (int end = start; end <= content.length; end++) {
                trace.checkBytes(start, ByteBuffer.wrap(content, start, end - start));
            }
        }
        reportState(0, 300, true, 3);

        assertThat(fixture.findViolations()).isEmpty();
        assertThat(trace.getVerifiedBytes()).isEqualTo(300 * 301 * 302 / 6);
    }

    @Test
    void payloadsAreIncompressible() {
        byte[] payload = fixture.segment.createPayload(new Append(1, 1, 100_000, 0));
        try (Deflater deflater = new Deflater(Deflater.BEST_COMPRESSION)) {
            deflater.setInput(payload);
            deflater.finish();

            assertThat(deflater.deflate(new byte[200_000])).isGreaterThan(payload.length);
        }
    }

    @Test
    void reportsOneInvertedBit() {
        firstPayload[99] ^= 1;
        trace.checkBytes(0, ByteBuffer.wrap(firstPayload));

        assertThat(fixture.findViolations()).containsExactly(ViolationKind.WRONG_BYTES);
        assertThat(trace.getVerifiedBytes()).isZero();
    }

    @Test
    void reportsThePayloadOfAnotherAppend() {
        trace.checkBytes(0, ByteBuffer.wrap(fixture.acknowledgeAppend(2, 1, 100)));

        assertThat(fixture.findViolations()).containsExactly(ViolationKind.WRONG_BYTES);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 99})
    void reportsAnOffsetThatWasAcknowledgedTwice(long offset) {
        fixture.acknowledgeAppend(2, 1, offset);

        assertThat(fixture.findViolations()).contains(ViolationKind.OVERLAP);
    }

    @Test
    void reportsAGapBetweenAppends() {
        fixture.acknowledgeAppend(1, 2, 101);

        assertThat(fixture.findViolations()).containsExactly(ViolationKind.STRAY_BYTES);
    }

    @Test
    void reportsARejectedAppendThatBecameVisible() {
        Append rejected = new Append(1, 2, 100, SECOND);
        trace.recordSend(rejected);
        trace.recordRejection(rejected);
        reportState(0, 200, false, 3);

        assertThat(fixture.findViolations()).containsExactly(ViolationKind.STRAY_BYTES);
    }

    @Test
    void reportsAnAppendBeyondTheSeal() {
        reportState(0, 100, true, 3);
        fixture.acknowledgeAppend(1, 2, 100);

        assertThat(fixture.findViolations()).containsExactly(ViolationKind.STRAY_BYTES);
    }

    @Test
    void reportsADuplicate() {
        fixture.acknowledgeAppend(1, 1, 100);

        assertThat(fixture.findViolations()).containsExactly(ViolationKind.DUPLICATE);
    }

    @Test
    void reportsAReorderedWriter() {
        fixture.acknowledgeAppend(1, 2, 200);
        fixture.acknowledgeAppend(1, 3, 100);

        assertThat(fixture.findViolations()).containsExactly(ViolationKind.WRITER_ORDER);
    }

    @Test
    void reportsAnAppendWithoutAResponse() {
        fixture.sendAppend(1, 2);

        assertThat(fixture.findViolations()).containsExactly(ViolationKind.REQUEST_FAILED);
    }

    @Test
    void acceptsALengthThatOmitsAConcurrentAppend() {
        SegmentState stateBeforeRequest = trace.getProvenState();
        fixture.acknowledgeAppend(1, 2, 100);
        trace.checkState(stateBeforeRequest, new SegmentState(0, 100, false), 3 * SECOND);

        assertThat(fixture.findViolations()).isEmpty();
    }

    @Test
    void reportsAStaleLength() {
        reportState(0, 99, false, 3);

        assertThat(fixture.findViolations()).containsExactly(ViolationKind.STALE_READ);
    }

    @Test
    void reportsAShortRead() {
        trace.checkReadEnd(100, 99);

        assertThat(fixture.findViolations()).containsExactly(ViolationKind.STALE_READ);
    }

    @Test
    void reportsALostTruncation() {
        trace.recordTruncation(50);
        reportState(0, 100, false, 3);

        assertThat(fixture.findViolations()).containsExactly(ViolationKind.STALE_READ);
    }

    @Test
    void acceptsTruncationOnRequestOrAfterTheAgeLimit() {
        trace.recordTruncationRequest(50);
        reportState(50, 100, false, 3);
        reportState(100, 100, false, 11);

        assertThat(fixture.findViolations()).isEmpty();
    }

    @Test
    void reportsTruncationBeforeTheAgeLimit() {
        trace.recordTruncationRequest(50);
        reportState(51, 100, false, 10.99);

        assertThat(fixture.findViolations()).containsExactly(ViolationKind.EARLY_TRUNCATION);
    }

    @Test
    void reportsATimeLookupThatSkipsLaterBytes() {
        trace.checkTimeLookup(SECOND, 100);
        assertThat(fixture.findViolations()).isEmpty();

        trace.checkTimeLookup(-1, 100);
        assertThat(fixture.findViolations()).containsExactly(ViolationKind.WRONG_TIME_OFFSET);
    }

    @Test
    void checksPreloadedBytesAndTheirTruncation() {
        SegmentTrace preloaded = new SegmentTrace(
                new TracedSegment("preloaded", 1, 1, 10, 0), new ConstantHistory(), fixture.violations);
        preloaded.checkBytes(8, ByteBuffer.wrap(new byte[] {7, 7}));
        assertThat(fixture.findViolations()).isEmpty();

        preloaded.checkBytes(8, ByteBuffer.wrap(new byte[] {7, 8}));
        preloaded.checkStartOffset(1, Long.MAX_VALUE);
        assertThat(fixture.findViolations()).containsExactly(ViolationKind.WRONG_BYTES, ViolationKind.EARLY_TRUNCATION);
    }

    private void reportState(long startOffset, long length, boolean sealed, double seconds) {
        trace.checkState(
                trace.getProvenState(), new SegmentState(startOffset, length, sealed), RunClock.toMicros(seconds));
    }

    private static final class ConstantHistory implements PreloadedBytes {
        @Override
        public OptionalLong findLength(String segmentName) {
            return OptionalLong.of(10);
        }

        @Override
        public byte[] readBytes(String segmentName, long offset, int length) {
            byte[] bytes = new byte[length];
            Arrays.fill(bytes, (byte) 7);
            return bytes;
        }

        @Override
        public long getCommitTimeMillis(String segmentName, long offset) {
            return 0;
        }

        @Override
        public long findOffset(String segmentName, long timeMillis) {
            return timeMillis <= getCommitTimeMillis(segmentName, 0)
                    ? 0
                    : findLength(segmentName).orElseThrow();
        }
    }
}
