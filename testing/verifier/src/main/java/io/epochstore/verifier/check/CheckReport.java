package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The result of checking a history against every guarantee.
 *
 * @param callCounts the number of calls by request and result, which shows what the history exercised
 * @param violations the descriptions of the violations by guarantee; empty if the history is correct
 */
public record CheckReport(
        Map<String, Long> callCounts, Duration maxObservedLatency, Map<String, List<String>> violations) {
    public static CheckReport checkCalls(List<Call> calls, Duration maxLatency) {
        RecordedHistory history = RecordedHistory.of(calls);
        Map<String, List<String>> violations = new TreeMap<>();
        for (Guarantee guarantee : List.of(
                new AcknowledgedAppendsAreDurable(),
                new ReadsAreContiguous(),
                new FencedOwnersAnswerNothing(),
                new GarbageIsDeleted(),
                new RequestsCompleteInBoundedTime(maxLatency),
                new LengthsAreLinearizable(),
                new AppendsApplyExactlyOnce(),
                new OpeningFencesEarlierWriters(),
                new SealsAndDeletionsAreFinal(),
                new NamesResolveToLiveSegments(),
                new CreatesApplyAtMostOnce(),
                new TruncationIsExact(),
                new PausedRetentionRemovesNothing(),
                new TimeLookupsSkipNothing(),
                new AttributesMatchAppends(),
                new PrefixDeliversEachByteOnce(),
                new HoldsPreventRemovals(),
                new UndoRestoresRemovedBytes(),
                new ErasureLeavesNothing(),
                new ErrorsHaveCauses())) {
            String name = guarantee.getClass().getSimpleName();
            guarantee.checkHistory(
                    history,
                    message -> violations
                            .computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(message));
        }
        return new CheckReport(
                calls.stream()
                        .collect(Collectors.groupingBy(CheckReport::classifyCall, TreeMap::new, Collectors.counting())),
                calls.stream()
                        .map(RequestsCompleteInBoundedTime::getClientLatency)
                        .max(Comparator.naturalOrder())
                        .orElse(Duration.ZERO),
                violations);
    }

    private static String classifyCall(Call call) {
        String detail = call.result() instanceof Result.Refused refused
                ? refused.reason().name()
                : call.result().getClass().getSimpleName();
        return call.request().getClass().getSimpleName() + " "
                + (call.request() instanceof Request.InjectFault fault
                        ? fault.kind().name()
                        : detail);
    }
}
