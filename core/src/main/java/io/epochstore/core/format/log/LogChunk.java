package io.epochstore.core.format.log;

import io.netty.buffer.ByteBuf;

/**
 * A log chunk in memory. Closing it releases {@code bytes}.
 *
 * @param bytes the whole stored object, from index 0
 */
public record LogChunk(LogHeader header, ByteBuf bytes) implements AutoCloseable {
    /** Returns the payloads of {@code segment} as a slice that shares the reference count of {@code bytes}. */
    public ByteBuf slicePayload(SegmentOperations segment) {
        return bytes.slice(segment.payloadPosition(), segment.payloadLength());
    }

    @Override
    public void close() {
        bytes.release();
    }
}
