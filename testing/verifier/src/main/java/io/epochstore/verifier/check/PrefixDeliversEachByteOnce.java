package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A prefix consumer that restarts from its position gets each acknowledged byte once and in order, or an error for it. The other guarantees check
 * the bytes, and the causes of the errors.
 */
final class PrefixDeliversEachByteOnce implements Guarantee {
    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        if (history.calls().stream().noneMatch(call -> call.request() instanceof Request.FollowPrefix)) {
            return;
        }
        for (SegmentHistory segment : history.segments()) {
            List<Request.FollowPrefix> ranges = segment.calls.stream()
                    .flatMap(call ->
                            call.request() instanceof Request.FollowPrefix range ? Stream.of(range) : Stream.empty())
                    .sorted(Comparator.comparingLong(Request.FollowPrefix::offset)
                            .thenComparingLong(Request.FollowPrefix::endOffset))
                    .toList();
            if (!ranges.isEmpty() || !mayBeCollected(history, segment)) {
                checkRanges(segment, ranges, violations);
            }
        }
    }

    private static void checkRanges(
            SegmentHistory segment, List<Request.FollowPrefix> ranges, Consumer<String> violations) {
        long endOffset = 0;
        for (Request.FollowPrefix range : ranges) {
            if (range.offset() != endOffset) {
                violations.accept("segment %s: %s follows offset %s".formatted(segment.segmentId, range, endOffset));
            }
            endOffset = range.endOffset();
        }
        for (Call call : segment.calls) {
            if (call.request() instanceof Request.Append append
                    && call.result() instanceof Result.Offset(long offset)
                    && offset + append.payload().length() > endOffset) {
                violations.accept("the delivery ended at offset %s without %s".formatted(endOffset, call));
                return;
            }
        }
    }

    private static boolean mayBeCollected(RecordedHistory history, SegmentHistory segment) {
        return segment.findEarliestEffectMicros(Request.Delete.class) != Long.MAX_VALUE
                && history.findCalls(new Request.ListDeleted()).stream()
                        .noneMatch(listing -> listing.result() instanceof Result.SegmentIds(List<Long> segmentIds)
                                && segmentIds.contains(segment.segmentId));
    }
}
