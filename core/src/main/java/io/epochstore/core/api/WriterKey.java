package io.epochstore.core.api;

import java.util.UUID;

/** Identifies a writer of one segment. It holds the writer id inline, which saves a cache miss in every append's lookup. */
public record WriterKey(long segmentId, long writerIdHigh, long writerIdLow) implements Comparable<WriterKey> {
    public WriterKey(long segmentId, UUID writerId) {
        this(segmentId, writerId.getMostSignificantBits(), writerId.getLeastSignificantBits());
    }

    public WriterKey withSegmentId(long newId) {
        return new WriterKey(newId, writerIdHigh, writerIdLow);
    }

    public UUID writerId() {
        return new UUID(writerIdHigh, writerIdLow);
    }

    /** Orders keys as the tables do, in which writer ids are unsigned. */
    @Override
    public int compareTo(WriterKey other) {
        if (segmentId != other.segmentId) {
            return Long.compare(segmentId, other.segmentId);
        }
        return writerIdHigh != other.writerIdHigh
                ? Long.compareUnsigned(writerIdHigh, other.writerIdHigh)
                : Long.compareUnsigned(writerIdLow, other.writerIdLow);
    }
}
