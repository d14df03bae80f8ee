package io.epochstore.emulator.storage;

import io.netty.buffer.ByteBuf;
import java.io.Closeable;
import java.io.IOException;

/** An open object, which stays readable until it is closed even if its key is deleted. Used by one thread. */
public interface ObjectReader extends Closeable {

    ObjectInfo getInfo();

    /** Appends to {@code target} the {@code length} bytes at {@code position}, which lie within the object. */
    void readBytes(long position, int length, ByteBuf target) throws IOException;
}
