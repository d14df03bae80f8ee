package io.epochstore.objectstore;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/**
 * The result of a read. Closing it releases {@code bytes}.
 *
 * @param bytes the requested range
 * @param objectSize the size of the whole object
 * @param creationTimeMillis the store's time when it created the object, rounded down by up to a second; 0 if unknown
 */
public record ObjectContent(ByteBuf bytes, long objectSize, long creationTimeMillis) implements AutoCloseable {
    /** Returns a heap copy of {@code bytes}. */
    public byte[] toByteArray() {
        return ByteBufUtil.getBytes(bytes);
    }

    @Override
    public void close() {
        bytes.release();
    }
}
