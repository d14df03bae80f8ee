package io.epochstore.verifier.check;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.List;
import java.util.function.Consumer;

/** The start offset is linearizable, and advances only as far as a truncation or a retention policy permits. */
final class TruncationIsExact implements SegmentGuarantee {
    @Override
    public void checkSegment(SegmentHistory segment, Consumer<String> violations) {
        List<Call> causes = segment.calls.stream()
                .filter(Call::mayHaveEffect)
                .filter(call ->
                        call.request() instanceof Request.Truncate || call.request() instanceof Request.SetRetention)
                .toList();
        var startOffset = new MonotonicValue("the start offset");
        for (Call call : segment.calls) {
            if (call.result() instanceof Result.Description description) {
                startOffset.addUpperBound(call, description.startOffset());
            } else if (call.result() instanceof Result.Data data
                    && !data.fragments().isEmpty()) {
                startOffset.addUpperBound(call, data.offset());
            }
            long minimum = getMinimumStartOffset(call);
            startOffset.addLowerBound(call, minimum);
            if (minimum > 0
                    && causes.stream()
                            .takeWhile(cause -> cause.startMicros() <= call.endMicros())
                            .noneMatch(
                                    cause -> permitsTruncation(segment, cause.request(), minimum, call.endMicros()))) {
                violations.accept("no request or policy permits the truncation that %s observed".formatted(call));
            }
        }
        startOffset.checkBounds(violations);
    }

    private static long getMinimumStartOffset(Call call) {
        boolean truncated = call.wasRefusedWith(ErrorReason.OFFSET_TRUNCATED);
        long described = call.result() instanceof Result.Description description ? description.startOffset() : 0;
        return switch (call.request()) {
            case Request.Read read when truncated -> read.offset() + 1;
            case Request.Tail tail when truncated -> tail.offset() + 1;
            case Request.Truncate truncate when call.hasSucceeded() -> Math.max(described, truncate.offset());
            default -> described;
        };
    }

    private static boolean permitsTruncation(SegmentHistory segment, Request cause, long offset, long timeMicros) {
        if (cause instanceof Request.SetRetention(long maxAgeMillis, long maxSizeBytes)) {
            return (maxSizeBytes > 0 && mayHaveLength(segment, offset + maxSizeBytes, timeMicros))
                    || (maxAgeMillis > 0
                            && mayHaveLength(
                                    segment,
                                    offset,
                                    timeMicros - maxAgeMillis * 1000 + SegmentHistory.CLOCK_TOLERANCE_MICROS));
        }
        return cause instanceof Request.Truncate truncate && truncate.offset() >= offset;
    }

    private static boolean mayHaveLength(SegmentHistory segment, long length, long timeMicros) {
        return segment.findAppendBelow(length)
                .map(append -> append.firstAttempt().startMicros() <= timeMicros
                        && (append.getEndOffset() >= length || wasLengthObserved(segment, length)))
                .orElseGet(() -> wasLengthObserved(segment, length));
    }

    private static boolean wasLengthObserved(SegmentHistory segment, long length) {
        return segment.calls.stream()
                .anyMatch(call ->
                        call.result() instanceof Result.Description description && description.length() >= length);
    }
}
