package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.FaultKind;
import io.epochstore.verifier.history.Request;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** All calls in the order of their start times, and their partitions by segment id and by request. */
record RecordedHistory(List<Call> calls, List<SegmentHistory> segments, Map<Request, List<Call>> callsByRequest) {
    static RecordedHistory of(List<Call> unorderedCalls) {
        List<Call> calls = unorderedCalls.stream()
                .sorted(Comparator.comparingLong(Call::startMicros))
                .toList();
        Map<Long, List<Call>> callsBySegment = calls.stream()
                .filter(call -> call.segmentId() != Call.NO_SEGMENT)
                .collect(Collectors.groupingBy(Call::segmentId));
        return new RecordedHistory(
                calls,
                callsBySegment.values().stream().map(SegmentHistory::new).toList(),
                calls.stream().collect(Collectors.groupingBy(Call::request)));
    }

    List<Call> findCalls(Request request) {
        return callsByRequest.getOrDefault(request, List.of());
    }

    List<Call> findFaults(FaultKind... kinds) {
        return calls.stream()
                .filter(call -> call.request() instanceof Request.InjectFault fault
                        && List.of(kinds).contains(fault.kind()))
                .toList();
    }
}
