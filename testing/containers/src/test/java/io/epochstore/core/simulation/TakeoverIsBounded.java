package io.epochstore.core.simulation;

import io.epochstore.core.simulation.History.RequestUnanswered;
import io.epochstore.core.simulation.History.TakeoverCompleted;
import java.time.Duration;
import java.util.List;

/** A takeover never lists, takes bounded time on a healthy store, and leaves no request without an answer. */
final class TakeoverIsBounded implements Invariant {
    /** About 40 rounds of parallel requests at the simulated store's latency. */
    private static final Duration MAX_FAULT_FREE_DURATION = Duration.ofSeconds(3);

    @Override
    public void checkHistory(History history) {
        for (TakeoverCompleted takeover : history.getEvents(TakeoverCompleted.class)) {
            require(takeover.cost().listRequestCount() == 0, "%s listed the store", takeover);
            require(
                    !takeover.faultFree() || takeover.cost().duration().compareTo(MAX_FAULT_FREE_DURATION) <= 0,
                    "%s exceeds %s",
                    takeover,
                    MAX_FAULT_FREE_DURATION);
        }
        List<RequestUnanswered> unanswered = history.getEvents(RequestUnanswered.class);
        require(unanswered.isEmpty(), "running nodes dropped requests: %s", unanswered);
    }
}
