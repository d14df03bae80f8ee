package io.epochstore.core.format.chunk;

import static com.google.common.base.Preconditions.checkState;
import static io.epochstore.core.format.chunk.ChunkExtent.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Concatenates consecutive extents of a segment without copying them. Not thread-safe.
 *
 * <p>One pass both verifies the inputs and yields the output's checksums: it cuts the bytes at the block boundaries of both, and
 * combines the checksums of the pieces in two ways. A byte that changes in memory after its verification therefore never
 * gets a valid checksum.
 */
public final class ExtentJoiner {
    private final long segmentId;
    private final long startOffset;
    private final int length;
    private final List<ByteBuf> slices = new ArrayList<>();
    private final int[] blockCrc32cs;
    private final CRC32C checksum = new CRC32C();
    private int position;

    /** Starts an extent of {@code length} bytes. */
    public ExtentJoiner(long segmentId, long startOffset, int length) {
        this.segmentId = segmentId;
        this.startOffset = startOffset;
        this.length = length;
        blockCrc32cs = new int[Math.ceilDiv(length, BLOCK_BYTES)];
    }

    /** Borrows the next input, which the caller has verified. */
    public void addVerifiedInput(ByteBuf bytes) {
        var _ = addInput(bytes);
    }

    /** Returns the extent, once the inputs cover it. */
    public ExtentContent finishExtent() {
        checkState(position == length, "the inputs have %s bytes, expected %s", position, length);
        return new ExtentContent(segmentId, startOffset, length, slices, blockCrc32cs);
    }

    /** Borrows the next input, and returns the CRC32C of each of its own blocks. */
    int[] addInput(ByteBuf input) {
        int[] inputCrc32cs = new int[Math.ceilDiv(input.readableBytes(), BLOCK_BYTES)];
        int inputPosition = 0;
        for (ByteBuffer bytes : input.nioBuffers()) {
            int endIndex = bytes.limit();
            while (bytes.position() < endIndex) {
                int pieceLength = Math.min(
                        endIndex - bytes.position(),
                        BLOCK_BYTES - Math.max(inputPosition % BLOCK_BYTES, position % BLOCK_BYTES));
                checksum.reset();
                checksum.update(bytes.limit(bytes.position() + pieceLength));
                extendBlock(inputCrc32cs, inputPosition / BLOCK_BYTES, pieceLength);
                extendBlock(blockCrc32cs, position / BLOCK_BYTES, pieceLength);
                inputPosition += pieceLength;
                position += pieceLength;
            }
        }
        slices.add(input);
        return inputCrc32cs;
    }

    private void extendBlock(int[] crc32cs, int blockIndex, int pieceLength) {
        crc32cs[blockIndex] =
                CombinedChecksum.combineCrc32cs(crc32cs[blockIndex], (int) checksum.getValue(), pieceLength);
    }
}
