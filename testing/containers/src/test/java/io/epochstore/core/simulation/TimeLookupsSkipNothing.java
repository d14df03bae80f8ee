package io.epochstore.core.simulation;

import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.OffsetFound;
import java.util.NavigableMap;

/** A lookup by time skips no retained append that committed at or after that time, whatever the clocks say. */
final class TimeLookupsSkipNothing implements Invariant {
    @Override
    public void checkHistory(History history) {
        for (History segment : history.splitBySegment()) {
            NavigableMap<Long, Acknowledged> appends = segment.indexAppendsByOffset();
            var commitTimes = new MinCommitTimes(history, segment);
            segment.getEvents(OffsetFound.class).forEach(lookup -> checkLookup(lookup, appends, commitTimes));
        }
    }

    private void checkLookup(OffsetFound lookup, NavigableMap<Long, Acknowledged> appends, MinCommitTimes commitTimes) {
        if (lookup.offset() > lookup.laterStartOffset()) {
            for (Acknowledged append : appends.headMap(lookup.offset()).values()) {
                require(commitTimes.findTimeMillis(append) < lookup.timeMillis(), "%s skips %s", lookup, append);
            }
        }
    }
}
