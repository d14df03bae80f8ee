package io.epochstore.server.simulation;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import io.epochstore.server.simulation.History.Append;
import io.epochstore.server.simulation.History.Call;
import io.epochstore.server.simulation.History.Fault;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A request ends within its timeout whatever fails. Every other call and every blocked task ends after the faults do. */
final class EveryCallGetsAResult implements Invariant {
    @Override
    public void checkHistory(History history) {
        List<Call<?>> pendingCalls = history.getCalls().stream()
                .filter(call -> call.endTime == null)
                .sorted(Comparator.comparing(call -> call.kind))
                .toList();
        require(
                pendingCalls.isEmpty(),
                "%d calls have no result: %s",
                pendingCalls.size(),
                Iterables.limit(pendingCalls, 3));
        // The client checks the age of its appends ten times in a timeout.
        Duration limit =
                history.getRequestTimeout().multipliedBy(11).dividedBy(10).plusMillis(100);
        if (history.getEvents(Fault.class).stream().noneMatch(fault -> fault.kind() == FaultKind.CLIENT_PAUSE)) {
            Map<Call<?>, Duration> timeoutStarts = findTimeoutStartsOfAppends(history, limit);
            for (Call<?> call : history.getRequests()) {
                Duration timeoutStart = timeoutStarts.getOrDefault(call, call.startTime);
                require(
                        call.endTime.minus(timeoutStart).compareTo(limit) <= 0,
                        "%s exceeds %s from %s",
                        call,
                        limit,
                        timeoutStart);
            }
        }
    }

    /** The acknowledgement of an earlier append of the same writer restarts a timeout. */
    private static Map<Call<?>, Duration> findTimeoutStartsOfAppends(History history, Duration limit) {
        Map<Call<?>, Duration> timeoutStarts = new HashMap<>();
        Map<Submission, Progress> progressBySubmission = new HashMap<>();
        for (Append append : history.getEvents(Append.class)) {
            Progress progress = progressBySubmission.getOrDefault(
                    new Submission(append.payload().predecessorId(), append.resent()), new Progress(Duration.ZERO, 0));
            Call<?> call = append.call();
            if (call == null) {
                progress = new Progress(progress.time(), progress.hiddenCount() + 1);
            } else {
                Duration start = Comparators.max(call.startTime, progress.time())
                        .plus(limit.multipliedBy(progress.hiddenCount()));
                timeoutStarts.put(call, start);
                progress = append.isAcknowledged() ? new Progress(call.endTime, 0) : progress;
            }
            progressBySubmission.put(new Submission(append.payload().id(), append.resent()), progress);
        }
        return timeoutStarts;
    }

    private record Submission(long payloadId, boolean resent) {}

    /** A writer's last visible acknowledgement, and its later appends whose cancelled futures may each hide another. */
    private record Progress(Duration time, int hiddenCount) {}
}
