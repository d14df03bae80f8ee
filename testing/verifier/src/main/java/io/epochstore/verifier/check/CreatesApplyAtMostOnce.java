package io.epochstore.verifier.check;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Each segment has a create call of its own: one that returned it, one with an unknown outcome, or one that was refused after
 * the segment's deletion.
 */
final class CreatesApplyAtMostOnce implements Guarantee {
    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        // In the order in which they cease to be candidates, which makes the greedy matching below optimal.
        List<Call> unmatchedCreates = history.calls().stream()
                .filter(call -> call.request() instanceof Request.Create
                        && (call.result() instanceof Result.Unknown || call.wasRefusedWith(ErrorReason.SEGMENT_EXISTS)))
                .sorted(Comparator.comparingLong(CreatesApplyAtMostOnce::getLatestDeletionMicros))
                .collect(Collectors.toCollection(ArrayList::new));
        List<SegmentHistory> unreturnedSegments = history.segments().stream()
                .filter(segment -> segment.calls.stream().noneMatch(call -> call.request() instanceof Request.Create))
                .sorted(Comparator.comparingLong(
                        segment -> segment.findFirstDescription().endMicros()))
                .toList();
        for (SegmentHistory segment : unreturnedSegments) {
            var request = new Request.Create(segment.findName());
            Call description = segment.findFirstDescription();
            long deletionMicros = segment.findEarliestEffectMicros(Request.Delete.class);
            unmatchedCreates.stream()
                    .filter(create -> create.request().equals(request)
                            && create.startMicros() <= description.endMicros()
                            && deletionMicros <= getLatestDeletionMicros(create))
                    .findFirst()
                    .ifPresentOrElse(
                            unmatchedCreates::remove,
                            () -> violations.accept("no create call accounts for the segment in " + description));
        }
    }

    /** Returns the time by which a segment that {@code create} made must have been deleted. */
    private static long getLatestDeletionMicros(Call create) {
        return create.result() instanceof Result.Unknown ? Long.MAX_VALUE : create.endMicros();
    }
}
