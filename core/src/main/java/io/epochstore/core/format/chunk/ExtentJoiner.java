package io.epochstore.core.format.chunk;

import static com.google.common.base.Preconditions.checkState;
import static io.epochstore.core.format.chunk.ChunkExtent.BLOCK_BYTES;

import io.epochstore.core.format.layout.Checksums;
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

    /** Borrows the next input. Calls of {@link #addKnownPart} must cover it before another input is added. */
    public void startKnownInput(ByteBuf bytes) {
        slices.add(bytes);
    }

    /**
     * Adds the next {@code partLength} bytes, which start {@code partPosition} bytes into the latest input and have the checksum
     * {@code crc32c}. Only bytes before the last block boundary within them are read.
     */
    public void addKnownPart(int partPosition, int partLength, int crc32c) {
        ByteBuf input = slices.getLast();
        int endPosition = position + partLength;
        int readCrc32c = 0;
        for (int index = input.readerIndex() + partPosition;
                position / BLOCK_BYTES < (endPosition - 1) / BLOCK_BYTES; ) {
            int pieceLength = BLOCK_BYTES - position % BLOCK_BYTES;
            int pieceCrc32c = Checksums.computeCrc32c(input, index, pieceLength);
            readCrc32c = CombinedChecksum.combineCrc32cs(readCrc32c, pieceCrc32c, pieceLength);
            addPiece(pieceCrc32c, pieceLength);
            index += pieceLength;
        }
        // Addition is its own inverse, so this removes the bytes that were read from the checksum of the whole part.
        addPiece(CombinedChecksum.combineCrc32cs(readCrc32c, crc32c, endPosition - position), endPosition - position);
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
                extendBlock(inputCrc32cs, inputPosition, (int) checksum.getValue(), pieceLength);
                addPiece((int) checksum.getValue(), pieceLength);
                inputPosition += pieceLength;
            }
        }
        slices.add(input);
        return inputCrc32cs;
    }

    private void addPiece(int pieceCrc32c, int pieceLength) {
        extendBlock(blockCrc32cs, position, pieceCrc32c, pieceLength);
        position += pieceLength;
    }

    private static void extendBlock(int[] crc32cs, int piecePosition, int pieceCrc32c, int pieceLength) {
        int blockIndex = piecePosition / BLOCK_BYTES;
        crc32cs[blockIndex] = CombinedChecksum.combineCrc32cs(crc32cs[blockIndex], pieceCrc32c, pieceLength);
    }
}
