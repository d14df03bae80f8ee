package io.epochstore.core.simulation;

import io.epochstore.core.simulation.History.Observed;
import io.epochstore.core.simulation.History.RetentionPaused;
import io.epochstore.core.simulation.History.TruncateRequested;
import java.util.List;

/** Between a confirmed pause of retention and its end, only a client's request changes a start offset. */
final class PausedRetentionRemovesNothing implements Invariant {
    @Override
    public void checkHistory(History history) {
        List<RetentionPaused> pauses = history.getEvents(RetentionPaused.class);
        history.splitBySegment().forEach(segment -> pauses.forEach(pause -> checkSegment(segment, pause)));
    }

    private void checkSegment(History segment, RetentionPaused pause) {
        List<Observed> reads = segment.getEvents(Observed.class).stream()
                .filter(read -> SimulatedCluster.getContainerId(read.segmentId()) == pause.containerId()
                        && read.span().startTick() > pause.startTick()
                        && read.span().endTick() < pause.endTick())
                .toList();
        reads.stream()
                .mapToLong(read -> read.info().startOffset())
                .sorted()
                .distinct()
                .skip(1)
                .forEach(offset -> require(
                        segment.getEvents(TruncateRequested.class).stream()
                                .anyMatch(request -> request.offset() == offset),
                        "segment %s was truncated at offset %s during %s",
                        reads.getFirst().segmentId(),
                        offset,
                        pause));
    }
}
