package io.epochstore.server.simulation;

import io.epochstore.client.SegmentInfo;
import io.epochstore.server.simulation.History.Flush;
import java.util.List;

/** When {@code flush} or {@code close} returns normally, the writer's appends are already part of the segment. */
final class FlushMeansDurable implements Invariant {
    @Override
    public void checkHistory(History history) {
        for (Flush flush : history.getEvents(Flush.class)) {
            Payload payload = flush.lastPayload();
            List<Long> offsets = history.getFinalContent(payload.segmentId()).getOffsets(payload.id());
            require(!offsets.isEmpty(), "%s was flushed, but is not stored", payload);
            SegmentInfo info = flush.nextInfo().result;
            require(
                    info == null || info.length() >= offsets.getFirst() + payload.length(),
                    "%s at offset %d was flushed, but %s returned %s",
                    payload,
                    offsets.getFirst(),
                    flush.nextInfo(),
                    info);
        }
    }
}
