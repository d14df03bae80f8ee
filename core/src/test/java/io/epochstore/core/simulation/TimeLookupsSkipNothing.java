package io.epochstore.core.simulation;

import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.OffsetFound;
import java.util.NavigableMap;

/** A lookup by time skips no retained append that was created at or after that time, whatever the clocks say. */
final class TimeLookupsSkipNothing implements Invariant {
    @Override
    public void checkHistory(History history) {
        for (History segment : history.splitBySegment()) {
            NavigableMap<Long, Acknowledged> appends = segment.indexAppendsByOffset();
            segment.getEvents(OffsetFound.class).forEach(lookup -> checkLookup(lookup, appends));
        }
    }

    private void checkLookup(OffsetFound lookup, NavigableMap<Long, Acknowledged> appends) {
        if (lookup.offset() > lookup.laterStartOffset()) {
            for (Acknowledged append : appends.headMap(lookup.offset()).values()) {
                require(append.payload().createMillis() < lookup.timeMillis(), "%s skips %s", lookup, append);
            }
        }
    }
}
