package io.epochstore.verifier.check;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Fragment;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.Comparator;
import java.util.stream.Stream;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** An erased segment is not recoverable, and no object has its bytes. */
final class ErasureLeavesNothing implements Guarantee {
    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        for (SegmentHistory segment : history.segments()) {
            history.findCalls(new Request.Erase(segment.segmentId)).stream()
                    .filter(Call::hasSucceeded)
                    .forEach(erasure -> Stream.of(new Request.ListDeleted(), new Request.SearchObjects())
                            .flatMap(request -> history.findCalls(request).stream())
                            .filter(call -> call.startMicros() > erasure.endMicros() && findsSegment(call, segment))
                            .forEach(call -> violations.accept("%s found the segment of %s".formatted(call.request(), erasure))));
        }
    }

    private static boolean findsSegment(Call call, SegmentHistory segment) {
        return switch (call.result()) {
            case Result.SegmentIds listing -> listing.segmentIds().contains(segment.segmentId);
            case Result.PayloadIds found -> found.payloadIds().stream().anyMatch(id -> segment.findFirstAttempt(id).isPresent());
            default -> false;
        };
    }
}
