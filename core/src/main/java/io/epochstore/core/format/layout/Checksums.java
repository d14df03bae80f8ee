package io.epochstore.core.format.layout;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC32C of arrays and buffers. */
public final class Checksums {
    private Checksums() {}

    public static int computeCrc32c(byte[] bytes, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    /** Checksums {@code length} bytes from the absolute {@code index}, without copying or changing {@code buffer}. */
    public static int computeCrc32c(ByteBuf buffer, int index, int length) {
        var checksum = new CRC32C();
        for (ByteBuffer component : buffer.nioBuffers(index, length)) {
            checksum.update(component);
        }
        return (int) checksum.getValue();
    }
}
