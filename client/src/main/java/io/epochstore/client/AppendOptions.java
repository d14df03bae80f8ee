package io.epochstore.client;

import io.epochstore.client.append.PendingAppend;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AppendAnnotation;
import io.epochstore.protocol.v1.AttributeChanges;
import io.epochstore.protocol.v1.ErrorReason;
import java.time.Instant;

/** The conditions and side effects of one append. Not thread-safe; an append takes a copy. */
public final class AppendOptions {
    private final AppendAnnotation.Builder annotation = AppendAnnotation.newBuilder();
    private long expectedOffset = PendingAppend.ANY_OFFSET;

    /** Applies the append only if the segment's length is {@code offset}, as {@link SegmentWriter#appendAt} does. */
    public AppendOptions setExpectedOffset(long offset) {
        if (offset < 0) {
            throw new RequestRefusedException(
                    ErrorReason.INVALID_ARGUMENT, "expectedOffset %s is negative".formatted(offset));
        }
        expectedOffset = offset;
        return this;
    }

    /** Indexes the append for {@link EpochstoreClient#findEventTimeRange}, at millisecond precision. Times may have any order. */
    public AppendOptions setEventTime(Instant time) {
        annotation.setEventTimeMillis(toEventTimeMillis(time));
        return this;
    }

    /**
     * Applies {@code update} together with the append, exactly once. If a condition does not hold, the append, and with it the
     * writer, fails with {@link ErrorReason#ATTRIBUTE_MISMATCH}.
     */
    public AppendOptions setAttributeUpdate(AttributeUpdate update) {
        AttributeChanges changes = update.toMessage();
        // A larger one would end the stream that all writers share.
        if (changes.getSerializedSize() > ProtocolLimits.MAX_SIMPLE_REQUEST_BYTES) {
            throw new RequestRefusedException(
                    ErrorReason.INVALID_ARGUMENT,
                    "the attribute update has %s bytes when encoded; the limit is %s"
                            .formatted(changes.getSerializedSize(), ProtocolLimits.MAX_SIMPLE_REQUEST_BYTES));
        }
        annotation.setAttributes(changes);
        return this;
    }

    long getExpectedOffset() {
        return expectedOffset;
    }

    AppendAnnotation toAnnotation() {
        return annotation.build();
    }

    private static long toEventTimeMillis(Instant time) {
        if (time.isBefore(Instant.EPOCH) || !time.isBefore(Instant.ofEpochMilli(Long.MAX_VALUE))) {
            throw new RequestRefusedException(
                    ErrorReason.INVALID_ARGUMENT,
                    "event time %s is outside the range 0 to 2^63 - 2 milliseconds since 1970".formatted(time));
        }
        return time.toEpochMilli();
    }
}
