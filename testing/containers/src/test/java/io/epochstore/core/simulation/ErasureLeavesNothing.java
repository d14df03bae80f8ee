package io.epochstore.core.simulation;

import java.util.List;

/** After an erasure, no object holds a byte, the name or an attribute of the segment. */
final class ErasureLeavesNothing implements Invariant {
    @Override
    public void checkHistory(History history) {
        List<History.ErasedSegmentFound> remnants = history.getEvents(History.ErasedSegmentFound.class);
        require(remnants.isEmpty(), "objects hold erased segments: %s", remnants);
    }
}
