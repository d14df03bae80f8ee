package io.epochstore.objectstore;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/**
 * The result of a read. Closing it releases {@code bytes}.
 *
 * @param bytes the requested range
 * @param objectSize the size of the whole object
 */
public record ObjectContent(ByteBuf bytes, long objectSize) implements AutoCloseable {
    /** Returns a heap copy of {@code bytes}. */
    public byte[] toByteArray() {
        return ByteBufUtil.getBytes(bytes);
    }

    @Override
    public void close() {
        bytes.release();
    }
}
