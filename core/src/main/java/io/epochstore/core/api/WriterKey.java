package io.epochstore.core.api;

import java.util.UUID;

/** Identifies a writer of one segment. It holds the writer id inline, which saves a cache miss in every append's lookup. */
public record WriterKey(long segmentId, long writerIdHigh, long writerIdLow) {
    public WriterKey(long segmentId, UUID writerId) {
        this(segmentId, writerId.getMostSignificantBits(), writerId.getLeastSignificantBits());
    }

    public UUID writerId() {
        return new UUID(writerIdHigh, writerIdLow);
    }
}
