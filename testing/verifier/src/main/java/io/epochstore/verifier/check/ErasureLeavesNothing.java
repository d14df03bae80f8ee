package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** An erased segment is not recoverable, and no object has its bytes. The same search finds those of a segment that was only deleted. */
final class ErasureLeavesNothing implements Guarantee {
    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        for (SegmentHistory segment : history.segments()) {
            checkSearchFindsRecoverableBytes(history, segment, violations);
            history.findCalls(new Request.Erase(segment.segmentId)).stream()
                    .filter(Call::hasSucceeded)
                    .forEach(erasure -> Stream.of(new Request.ListDeleted(), new Request.SearchObjects())
                            .flatMap(request -> history.findCalls(request).stream())
                            .filter(call -> call.startMicros() > erasure.endMicros() && findsSegment(call, segment))
                            .forEach(call -> violations.accept(
                                    "%s found the segment of %s".formatted(call.request(), erasure))));
        }
    }

    private static void checkSearchFindsRecoverableBytes(
            RecordedHistory history, SegmentHistory segment, Consumer<String> violations) {
        if (!segment.appliedAppends.isEmpty()
                && !history.findCalls(new Request.SetHold(segment.segmentId)).isEmpty()
                && history.findCalls(new Request.ListDeleted()).stream().anyMatch(call -> findsSegment(call, segment))
                && history.findCalls(new Request.SearchObjects()).stream()
                        .anyMatch(call -> !findsSegment(call, segment))) {
            violations.accept("the search missed the recoverable segment " + segment.segmentId);
        }
    }

    private static boolean findsSegment(Call call, SegmentHistory segment) {
        return switch (call.result()) {
            case Result.SegmentIds listing -> listing.segmentIds().contains(segment.segmentId);
            case Result.PayloadIds found ->
                found.payloadIds().stream()
                        .anyMatch(id -> segment.findFirstAttempt(id).isPresent());
            default -> false;
        };
    }
}
