package io.epochstore.server.simulation;

import com.google.common.collect.Comparators;
import io.epochstore.server.simulation.History.Call;
import io.epochstore.server.simulation.History.Fault;
import java.time.Duration;

/**
 * Under a single fault, no request takes over 10 s, unless its own client is isolated or paused. Under overlapping faults,
 * only the time after the last one counts.
 */
final class StallsAreBounded implements Invariant {
    private static final Duration MAX_STALL = Duration.ofSeconds(10);

    @Override
    public void checkHistory(History history) {
        history.findSingleFault()
                .ifPresentOrElse(fault -> checkSingleFault(history, fault), () -> checkRecovery(history));
    }

    private void checkSingleFault(History history, Fault fault) {
        for (Call<?> call : history.getRequests()) {
            require(
                    fault.faultyHosts().contains(call.clientHost)
                            || call.getDuration().compareTo(MAX_STALL) <= 0,
                    "%s stalled the %s",
                    fault,
                    call);
        }
    }

    private void checkRecovery(History history) {
        Duration healTime = history.getEvents(Fault.class).stream()
                .map(fault -> fault.startTime().plus(fault.duration()))
                .reduce(Duration.ZERO, Comparators::max);
        for (Call<?> call : history.getRequests()) {
            Duration stall = Comparators.min(call.getDuration(), call.endTime.minus(healTime));
            require(
                    stall.compareTo(MAX_STALL) <= 0,
                    "the faults ended at %s, but the %s waited %s longer",
                    healTime,
                    call,
                    stall);
        }
    }
}
