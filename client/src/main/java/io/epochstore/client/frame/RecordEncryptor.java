package io.epochstore.client.frame;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
/**
 * Encrypts a frame into one buffer of TLS records. {@link SslHandler} would copy each record twice more, and give it a buffer, a
 * promise and a queue entry. It still performs the handshake and decrypts. Confined to the socket's event loop.
 */
final class RecordEncryptor {
    private static final int MAX_RECORD_PLAINTEXT_BYTES = 16 << 10;

    /** The header, nonce, padding and tag of a record with an AEAD cipher. The output grows if that is too little. */
    private static final int RECORD_OVERHEAD_BYTES = 64;

    private final SSLEngine engine;

    /** Stays in the processor's cache. The JDK's cipher is fast only on arrays, and BoringSSL copies those. */
    private final ByteBuffer record;

    RecordEncryptor(SSLEngine engine) {
        this.engine = engine;
        int recordBytes = engine.getSession().getPacketBufferSize();
        this.record = engine instanceof ReferenceCountedOpenSslEngine
                ? ByteBuffer.allocateDirect(recordBytes)
                : ByteBuffer.allocate(recordBytes);
    }

    /** Releases {@code plaintext}. The caller must write the result before the engine is used again. */
    ByteBuf encrypt(ByteBuf plaintext, ByteBufAllocator allocator) throws SSLException {
        int recordCount = plaintext.readableBytes() / MAX_RECORD_PLAINTEXT_BYTES + 1;
        ByteBuf output = allocator.ioBuffer(plaintext.readableBytes() + recordCount * RECORD_OVERHEAD_BYTES);
        try {
            ByteBuffer input = plaintext.nioBuffer();
            for (int end = input.limit(); input.position() < end; ) {
                input.limit(Math.min(end, input.position() + MAX_RECORD_PLAINTEXT_BYTES));
                SSLEngineResult result = engine.wrap(input, record.clear());
                if (result.bytesProduced() == 0) {
                    throw new SSLException("TLS accepts no application data: " + result);
                }
                output.writeBytes(record.flip());
            }
            return output.retain();
        } finally {
            output.release();
            plaintext.release();
        }
    }
}
