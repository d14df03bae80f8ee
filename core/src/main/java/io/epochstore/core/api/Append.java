package io.epochstore.core.api;

import io.netty.buffer.ByteBuf;
import java.util.UUID;

/**
 * One append request.
 *
 * @param acknowledgedSequence the highest sequence whose result the client has seen, or 0
 * @param expectedOffset the length that the segment must have, or {@link #ANY_OFFSET}
 * @param buffer borrowed, and usually shared by a batch; the container changes neither its indexes nor its reference count
 * @param payloadIndex the index of the payload in {@code buffer}
 */
public record Append(
        WriterKey writer,
        long generation,
        long sequence,
        long acknowledgedSequence,
        long expectedOffset,
        int crc32c,
        ByteBuf buffer,
        int payloadIndex,
        int payloadLength) {
    public static final long ANY_OFFSET = -1;

    /** Creates an append of the readable bytes of {@code payload}. */
    public Append(
            long segmentId,
            UUID writerId,
            long generation,
            long sequence,
            long acknowledgedSequence,
            long expectedOffset,
            int crc32c,
            ByteBuf payload) {
        this(
                new WriterKey(segmentId, writerId),
                generation,
                sequence,
                acknowledgedSequence,
                expectedOffset,
                crc32c,
                payload,
                payload.readerIndex(),
                payload.readableBytes());
    }
}
