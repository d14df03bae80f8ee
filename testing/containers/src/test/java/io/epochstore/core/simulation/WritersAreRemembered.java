package io.epochstore.core.simulation;

import io.epochstore.core.simulation.History.AlteredResendAcknowledged;
import io.epochstore.core.simulation.History.WriterStateLost;

/** Until a writer asks for its removal, its generation, open token, sequence, digest and unacknowledged appends stay known. */
final class WritersAreRemembered implements Invariant {
    @Override
    public void checkHistory(History history) {
        var losses = history.getEvents(WriterStateLost.class);
        require(losses.isEmpty(), "%s", losses);
        var alteredResends = history.getEvents(AlteredResendAcknowledged.class);
        require(alteredResends.isEmpty(), "%s", alteredResends);
    }
}
