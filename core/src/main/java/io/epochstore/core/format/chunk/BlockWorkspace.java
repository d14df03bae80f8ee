package io.epochstore.core.format.chunk;

import static io.epochstore.core.format.chunk.ZstdEncoding.MAX_BLOCK_BYTES;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.zip.CRC32C;

/**
 * The native memory in which one block is compressed or decompressed. Confined to its borrower until {@link #close}.
 *
 * <p>A borrower neither blocks nor yields, so there are at most as many instances as threads that run tasks.
 */
final class BlockWorkspace implements AutoCloseable {
    /** The first four bytes of a frame, in big-endian order. Other values would select zstd's decoders of obsolete formats. */
    private static final int FRAME_MAGIC = 0x28b52ffd;

    private static final Deque<BlockWorkspace> IDLE_WORKSPACES = new ConcurrentLinkedDeque<>();

    private final ByteBuffer logicalBytes = ByteBuffer.allocateDirect(MAX_BLOCK_BYTES);
    private final ByteBuffer frame = ByteBuffer.allocateDirect((int) Zstd.compressBound(MAX_BLOCK_BYTES));
    private final ZstdDecompressCtx context = new ZstdDecompressCtx();
    private final CRC32C checksum = new CRC32C();

    private BlockWorkspace() {}

    static BlockWorkspace borrowWorkspace() {
        BlockWorkspace idle = IDLE_WORKSPACES.pollFirst();
        return idle == null ? new BlockWorkspace() : idle;
    }

    /** Returns the empty buffer for the input of {@link #compressInput}, whose position marks the end of the input. */
    ByteBuffer clearInput() {
        return logicalBytes.clear();
    }

    /** Returns the frame of the input if it is shorter than the input, or else the input. It is valid until the next call. */
    ByteBuffer compressInput(BlockCompressor compressor) {
        compressor.compressBlock(logicalBytes.flip(), frame.clear());
        return frame.flip().hasRemaining() && frame.limit() < logicalBytes.limit() ? frame : logicalBytes.rewind();
    }

    /**
     * Restores a block of {@code length} logical bytes from its {@code storedBytes} at {@code index} in {@code source}. Returns
     * false unless they are the raw block, or one frame of exactly that length. No more than {@code length} bytes are written.
     */
    boolean tryDecodeBlock(ByteBuf source, int index, int storedBytes, int length) {
        if (storedBytes == length) {
            source.getBytes(index, logicalBytes.clear().limit(length));
            return true;
        }
        if (storedBytes < Integer.BYTES || storedBytes > length || source.getInt(index) != FRAME_MAGIC) {
            return false;
        }
        source.getBytes(index, frame.clear().limit(storedBytes));
        logicalBytes.clear().limit(length);
        try {
            return Zstd.findDirectByteBufferFrameCompressedSize(frame, 0, storedBytes) == storedBytes
                    && context.decompressDirectByteBuffer(logicalBytes, 0, length, frame, 0, storedBytes) == length;
        } catch (ZstdException _) {
            return false;
        }
    }

    /** Returns the CRC32C of the decoded block. */
    int computeDecodedCrc32c() {
        checksum.reset();
        checksum.update(logicalBytes.rewind());
        return (int) checksum.getValue();
    }

    /** Appends the part of the decoded block from {@code startIndex} to {@code endIndex} to {@code target}. */
    void copyDecodedBytes(int startIndex, int endIndex, ByteBuf target) {
        target.writeBytes(logicalBytes.slice(startIndex, endIndex - startIndex));
    }

    @Override
    public void close() {
        IDLE_WORKSPACES.addFirst(this);
    }
}
