package io.epochstore.core.format.chunk;

import java.nio.ByteBuffer;

/** Compresses one block. Thread-safe. Its output is not trusted: {@link ExtentCodec} verifies it. */
@FunctionalInterface
public interface BlockCompressor {
    /** Produces no frame, so every extent stays raw. */
    BlockCompressor NONE = (_, _) -> {};

    /**
     * Appends one zstd frame of the remaining bytes of {@code block} to {@code frame}, or nothing. Equal blocks must give equal frames,
     * because a repeated upload of a key must have the same content.
     *
     * @param block direct
     * @param frame direct, with room for zstd's longest output
     */
    void compressBlock(ByteBuffer block, ByteBuffer frame);
}
