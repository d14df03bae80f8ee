package io.epochstore.harness.history;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Generates the checksum blocks of history chunks. Each block is a window into one random array, chosen by a hash of the
 * block's identity. The windows' checksums are precomputed, so a chunk's checksum table costs a lookup per block and not
 * a pass over 64 MB. Two blocks are equal with probability 1 / {@link #WINDOW_COUNT}. Immutable.
 */
final class BlockContent {
    private static final int WINDOW_COUNT = 1 << 14;
    private static final int FULL_BLOCK_COUNT = History.CHUNK_BYTES / ChunkExtent.BLOCK_BYTES;
    private static final int LAST_BLOCK_BYTES = History.CHUNK_BYTES % ChunkExtent.BLOCK_BYTES;

    private final byte[] randomBytes = new byte[WINDOW_COUNT + ChunkExtent.BLOCK_BYTES];
    private final int[] fullBlockChecksums = new int[WINDOW_COUNT];
    private final int[] lastBlockChecksums = new int[WINDOW_COUNT];

    BlockContent(long seed) {
        new Random(seed).nextBytes(randomBytes);
        Arrays.setAll(
                fullBlockChecksums, window -> Checksums.computeCrc32c(randomBytes, window, ChunkExtent.BLOCK_BYTES));
        Arrays.setAll(lastBlockChecksums, window -> Checksums.computeCrc32c(randomBytes, window, LAST_BLOCK_BYTES));
    }

    /** Appends to {@code target} the {@code length} bytes of a segment at {@code offset}. */
    void writeBytes(long segmentId, long offset, int length, ByteBuf target) {
        long endOffset = offset + length;
        long nextOffset = offset;
        while (nextOffset < endOffset) {
            int chunkPosition = (int) (nextOffset % History.CHUNK_BYTES);
            int blockPosition = chunkPosition % ChunkExtent.BLOCK_BYTES;
            int blockRemainder = Math.min(ChunkExtent.BLOCK_BYTES - blockPosition, History.CHUNK_BYTES - chunkPosition);
            int copyBytes = (int) Math.min(blockRemainder, endOffset - nextOffset);
            target.writeBytes(
                    randomBytes, selectWindow(segmentId, nextOffset - blockPosition) + blockPosition, copyBytes);
            nextOffset += copyBytes;
        }
    }

    int getBlockChecksum(SegmentChunkKey key, int blockIndex) {
        int window = selectWindow(key.segmentId(), key.startOffset() + (long) blockIndex * ChunkExtent.BLOCK_BYTES);
        return blockIndex < FULL_BLOCK_COUNT ? fullBlockChecksums[window] : lastBlockChecksums[window];
    }

    private static int selectWindow(long segmentId, long blockOffset) {
        return new SplittableRandom(new SplittableRandom(segmentId).nextLong() + blockOffset).nextInt(WINDOW_COUNT);
    }
}
