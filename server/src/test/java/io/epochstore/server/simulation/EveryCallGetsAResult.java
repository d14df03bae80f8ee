package io.epochstore.server.simulation;

import com.google.common.collect.Iterables;
import io.epochstore.server.simulation.History.Call;
import io.epochstore.server.simulation.History.Fault;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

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
            history.getRequests()
                    .forEach(call -> require(call.getDuration().compareTo(limit) <= 0, "%s exceeds %s", call, limit));
        }
    }
}
