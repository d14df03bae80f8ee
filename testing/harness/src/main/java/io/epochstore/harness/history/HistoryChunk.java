package io.epochstore.harness.history;

import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.protocol.Routing;

/** The chunk at {@code index} of a history segment. */
record HistoryChunk(HistorySegment segment, int index) {

    long getStartOffset() {
        return (long) index * History.CHUNK_BYTES;
    }

    long getCommitTimeMillis() {
        return segment.getCommitTimeMillis(getStartOffset());
    }

    SegmentChunkKey getKey() {
        return new SegmentChunkKey(
                Routing.getContainerOfSegment(segment.id()), History.EPOCH, segment.id(), getStartOffset(), 0);
    }
}
