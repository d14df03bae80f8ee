package io.epochstore.server.simulation;

import io.epochstore.server.simulation.History.Call;
import java.time.Duration;

/** Under a single fault, no append, open, read or query takes over 10 s, unless its client is isolated. */
final class StallsAreBounded implements Invariant {
    private static final Duration MAX_DURATION = Duration.ofSeconds(10);

    @Override
    public void checkHistory(History history) {
        history.findSingleFault().ifPresent(fault -> {
            for (Call<?> call : history.getCalls()) {
                if ((call.kind == Call.Kind.REQUEST || call.kind == Call.Kind.CONTENDED_REQUEST)
                        && !fault.faultyHosts().contains(call.clientHost)) {
                    require(call.getDuration().compareTo(MAX_DURATION) <= 0, "%s stalled the %s", fault, call);
                }
            }
        });
    }
}
