package io.epochstore.core.api;

import io.netty.buffer.ByteBuf;
import java.util.UUID;

/**
 * One append request.
 *
 * @param acknowledgedSequence the highest sequence whose result the client has seen, or 0
 * @param expectedOffset the length that the segment must have, or {@link #ANY_OFFSET}
 * @param payload borrowed; the container changes neither its indexes nor its reference count
 */
public record Append(
        long segmentId,
        UUID writerId,
        long generation,
        long sequence,
        long acknowledgedSequence,
        long expectedOffset,
        int crc32c,
        ByteBuf payload) {
    public static final long ANY_OFFSET = -1;

    public Append withPayload(ByteBuf newPayload) {
        return new Append(
                segmentId, writerId, generation, sequence, acknowledgedSequence, expectedOffset, crc32c, newPayload);
    }
}
