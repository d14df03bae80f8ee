package io.epochstore.server.assignment;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import org.apache.curator.framework.imps.GzipCompressionProvider;

/** Encodes the data of a znode as gzip (RFC 1952), which nodes of all versions expect. */
final class ZnodeGzip {
    /** Less data hardly shrinks, and a deflater clears 64 KiB for each use. */
    private static final int MAX_STORED_BYTES = 128;

    /** A member's header without options, and that of a final, uncompressed block. */
    private static final byte[] HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0, 0, 1};

    private static final GzipCompressionProvider COMPRESSOR = new GzipCompressionProvider();

    private ZnodeGzip() {}

    static byte[] encode(byte[] data) {
        if (data.length > MAX_STORED_BYTES) {
            return COMPRESSOR.compress("", data);
        }
        var checksum = new CRC32();
        checksum.update(data);
        return ByteBuffer.allocate(HEADER.length + 2 * Short.BYTES + data.length + 2 * Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(HEADER)
                .putShort((short) data.length)
                .putShort((short) ~data.length)
                .put(data)
                .putInt((int) checksum.getValue())
                .putInt(data.length)
                .array();
    }
}
