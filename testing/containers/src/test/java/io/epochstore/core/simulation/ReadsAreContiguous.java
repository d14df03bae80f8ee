package io.epochstore.core.simulation;

import io.epochstore.core.api.WriterKey;
import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.DeleteRequested;
import io.epochstore.core.simulation.History.Observed;
import io.epochstore.core.simulation.History.Payload;
import io.epochstore.core.simulation.History.PositionReported;
import io.epochstore.core.simulation.History.Stalled;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;

/** A segment consists of whole appends, each exactly once and in its writer's order, and readers skip none of them. */
final class ReadsAreContiguous implements Invariant {
    @Override
    public void checkHistory(History history) {
        for (PositionReported position : history.getEvents(PositionReported.class)) {
            require(
                    position.reportedOffset() == position.expectedOffset(),
                    "a reader skipped or repeated bytes: %s",
                    position);
        }
        for (History segment : history.splitBySegment()) {
            NavigableMap<Long, Acknowledged> appends = segment.indexAppendsByOffset();
            for (Acknowledged append : segment.getEvents(Acknowledged.class)) {
                Acknowledged first = appends.get(append.offset());
                require(first.payload().equals(append.payload()), "%s has the offset of %s", append, first);
            }
            // Writers retry until they know the outcome, unless the segment is deleted or the run stalls.
            boolean complete = segment.getEvents(DeleteRequested.class).isEmpty()
                    && history.getEvents(Stalled.class).isEmpty();
            long endOffset = checkOrder(appends.values(), complete);
            for (Observed observed : segment.getEvents(Observed.class)) {
                long length = observed.info().length();
                Map.Entry<Long, Acknowledged> last = appends.lowerEntry(length);
                require(
                        last == null || last.getValue().getEndOffset() <= length,
                        "%s shows only part of %s",
                        observed,
                        last);
                require(!complete || length <= endOffset, "%s has stray bytes after offset %s", observed, endOffset);
            }
        }
    }

    /** Returns the end of the last append. */
    private long checkOrder(Collection<Acknowledged> appends, boolean complete) {
        Map<WriterKey, Long> lastSequences = new HashMap<>();
        long endOffset = 0;
        for (Acknowledged append : appends) {
            require(
                    append.offset() == endOffset || (append.offset() > endOffset && !complete),
                    "%s does not start at offset %s",
                    append,
                    endOffset);
            Payload payload = append.payload();
            Long previous = lastSequences.put(payload.writer(), payload.sequence());
            require(previous == null || previous < payload.sequence(), "%s follows sequence %s", append, previous);
            endOffset = append.getEndOffset();
        }
        return endOffset;
    }
}
