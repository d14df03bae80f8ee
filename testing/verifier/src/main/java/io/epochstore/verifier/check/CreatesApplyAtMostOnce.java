package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Each segment has a create call of its own: one that returned it, or one with an unknown outcome. */
final class CreatesApplyAtMostOnce implements Guarantee {
    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        List<Call> unmatchedCreates = history.calls().stream()
                .filter(call -> call.request() instanceof Request.Create && call.result() instanceof Result.Unknown)
                .collect(Collectors.toCollection(ArrayList::new));
        List<SegmentHistory> unreturnedSegments = history.segments().stream()
                .filter(segment -> segment.calls.stream().noneMatch(call -> call.request() instanceof Request.Create))
                .sorted(Comparator.comparingLong(
                        segment -> segment.findFirstDescription().endMicros()))
                .toList();
        for (SegmentHistory segment : unreturnedSegments) {
            var request = new Request.Create(segment.findName());
            Call description = segment.findFirstDescription();
            unmatchedCreates.stream()
                    .filter(create ->
                            create.request().equals(request) && create.startMicros() <= description.endMicros())
                    .findFirst()
                    .ifPresentOrElse(
                            unmatchedCreates::remove,
                            () -> violations.accept("no create call accounts for the segment in " + description));
        }
    }
}
