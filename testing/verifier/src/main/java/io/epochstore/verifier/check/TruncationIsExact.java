package io.epochstore.verifier.check;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The start offset is linearizable, and advances only as far as a truncation or a retention policy permits. A policy splits no
 * append, and has no effect once it is replaced.
 */
final class TruncationIsExact implements SegmentGuarantee {
    /** A request that may have advanced the start offset, but not beyond {@code maxOffset}. */
    private record Cause(Call call, long maxOffset) {}

    @Override
    public void checkSegment(SegmentHistory segment, Consumer<String> violations) {
        List<Cause> causes = findCauses(segment);
        var startOffset = new MonotonicValue("the start offset");
        for (Call call : segment.calls) {
            if (call.result() instanceof Result.Description description) {
                startOffset.addUpperBound(call, description.startOffset());
                checkAppendBoundary(segment, causes, description.startOffset(), violations);
            } else if (call.result() instanceof Result.Data data
                    && !data.fragments().isEmpty()) {
                startOffset.addUpperBound(call, data.offset());
            }
            long minimum = getMinimumStartOffset(call);
            startOffset.addLowerBound(call, minimum);
            if (minimum > 0
                    && causes.stream()
                            .takeWhile(cause -> cause.call().startMicros() <= call.endMicros())
                            .noneMatch(cause -> permitsTruncation(segment, cause, minimum, call.endMicros()))) {
                violations.accept("no request or policy permits the truncation that %s observed".formatted(call));
            }
        }
        startOffset.checkBounds(violations);
    }

    private static List<Cause> findCauses(SegmentHistory segment) {
        List<Cause> causes = new ArrayList<>();
        NavigableMap<Long, Long> startOffsetByReplacementMicros = new TreeMap<>();
        for (Call call : segment.calls.reversed()) {
            if (call.request() instanceof Request.Truncate(long offset) && call.mayHaveEffect()) {
                causes.add(new Cause(call, offset));
            } else if (call.request() instanceof Request.SetRetention && call.mayHaveEffect()) {
                Map.Entry<Long, Long> replacement = startOffsetByReplacementMicros.higherEntry(call.endMicros());
                causes.add(new Cause(call, replacement == null ? Long.MAX_VALUE : replacement.getValue()));
                if (call.result() instanceof Result.Description description) {
                    startOffsetByReplacementMicros.put(call.startMicros(), description.startOffset());
                }
            }
        }
        return causes.reversed();
    }

    private static void checkAppendBoundary(
            SegmentHistory segment, List<Cause> causes, long startOffset, Consumer<String> violations) {
        var request = new Request.Truncate(startOffset);
        segment.findAppendBelow(startOffset)
                .filter(append -> append.getEndOffset() > startOffset
                        && causes.stream()
                                .noneMatch(cause -> cause.call().request().equals(request)))
                .ifPresent(append ->
                        violations.accept("unrequested start offset %s splits %s".formatted(startOffset, append)));
    }

    private static long getMinimumStartOffset(Call call) {
        boolean truncated = call.wasRefusedWith(ErrorReason.OFFSET_TRUNCATED);
        long described = call.result() instanceof Result.Description description ? description.startOffset() : 0;
        return switch (call.request()) {
            case Request.Read read when truncated -> read.offset() + 1;
            case Request.Tail tail when truncated -> tail.offset() + 1;
            case Request.FollowPrefix range when truncated -> range.endOffset();
            case Request.Truncate truncate when call.hasSucceeded() -> Math.max(described, truncate.offset());
            default -> described;
        };
    }

    private static boolean permitsTruncation(SegmentHistory segment, Cause cause, long offset, long timeMicros) {
        if (offset > cause.maxOffset()) {
            return false;
        }
        if (cause.call().request() instanceof Request.SetRetention(long maxAgeMillis, long maxSizeBytes)) {
            return (maxSizeBytes > 0 && mayHaveLength(segment, offset + maxSizeBytes, timeMicros))
                    || (maxAgeMillis > 0 && mayHaveLength(segment, offset, timeMicros - maxAgeMillis * 1000));
        }
        return true;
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
