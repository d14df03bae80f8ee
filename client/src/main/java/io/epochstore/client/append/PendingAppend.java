package io.epochstore.client.append;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.AppendAnnotation;

/** An append from its submission to its result. Confined to the event loop once it is submitted. */
public final class PendingAppend {
    public static final long ANY_OFFSET = -1;

    final WriterSession writer;
    final long sequence;
    final long expectedOffset;

    /** Empty unless the append has an event time or attributes. */
    final AppendAnnotation annotation;

    /** The size of the payload and the annotation. */
    final int sizeBytes;

    final int crc32c;
    final AppendFuture<?> result;

    /** Empty once the append is resolved, so that a queue that still holds it retains no payload. */
    ByteString payload;

    /** When the append entered its container's queue, on the clock of the event loop. */
    long enqueueNanos;

    /** The number of attempts that were sent and not definitely refused. */
    int ambiguousAttemptCount;

    /** When the event loop accepted the append. Its one timeout covers every later wait and attempt. */
    long timeoutStartNanos;

    public PendingAppend(
            WriterSession writer,
            long sequence,
            long expectedOffset,
            AppendAnnotation annotation,
            ByteString payload,
            int crc32c,
            AppendFuture<?> result) {
        this.writer = writer;
        this.sequence = sequence;
        this.expectedOffset = expectedOffset;
        this.payload = payload;
        this.annotation = annotation;
        this.sizeBytes = payload.size() + annotation.getSerializedSize();
        this.crc32c = crc32c;
        this.result = result;
    }

    /** Returns a copy that takes over this append. A queue that holds the original treats that one as resolved. */
    PendingAppend withdrawFromQueue() {
        var copy = new PendingAppend(writer, sequence, expectedOffset, annotation, payload, crc32c, result);
        copy.ambiguousAttemptCount = ambiguousAttemptCount;
        copy.timeoutStartNanos = timeoutStartNanos;
        payload = ByteString.EMPTY;
        return copy;
    }

    boolean hasTimedOut(long timeoutNanos, long nowNanos) {
        return nowNanos - timeoutStartNanos > timeoutNanos;
    }

    boolean isResolved() {
        return payload.isEmpty();
    }
}
