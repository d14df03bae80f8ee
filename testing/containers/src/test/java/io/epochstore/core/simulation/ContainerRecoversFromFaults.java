package io.epochstore.core.simulation;

import io.epochstore.core.simulation.History.Failed;
import io.epochstore.core.simulation.History.Stalled;
import java.util.List;

/** Transient faults never make an instance fail, and all work completes once they end. */
final class ContainerRecoversFromFaults implements Invariant {
    @Override
    public void checkHistory(History history) {
        history.getEvents(Failed.class).stream().findFirst().ifPresent(failed -> {
            throw new AssertionError(getClass().getSimpleName() + ": " + failed, failed.cause());
        });
        List<Stalled> stalls = history.getEvents(Stalled.class);
        require(stalls.isEmpty(), "steps timed out after the faults had ended: %s", stalls);
    }
}
