package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Each segment has a create call of its own: one that returned it, or an earlier one with an unknown outcome. */
final class CreatesApplyAtMostOnce implements Guarantee {
    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        Map<Request, Queue<Call>> unmatchedCreates = history.calls().stream()
                .filter(call -> call.request() instanceof Request.Create && call.result() instanceof Result.Unknown)
                .collect(Collectors.groupingBy(Call::request, Collectors.toCollection(ArrayDeque::new)));
        history.segments().stream()
                .filter(segment -> segment.calls.stream().noneMatch(call -> call.request() instanceof Request.Create))
                .sorted(Comparator.comparingLong(segment -> segment.findFirstDescription().endMicros()))
                .forEachOrdered(segment -> {
                    Call description = segment.findFirstDescription();
                    Call create = unmatchedCreates.getOrDefault(new Request.Create(segment.findName()), new ArrayDeque<>()).poll();
                    if (create == null || create.startMicros() > description.endMicros()) {
                        violations.accept("no create call accounts for the segment in " + description);
                    }
                });
    }
}
