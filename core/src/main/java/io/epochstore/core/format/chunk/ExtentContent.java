package io.epochstore.core.format.chunk;

import io.epochstore.core.format.layout.ChunkKey;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The stored bytes of one extent, with the checksums of its blocks. Immutable.
 *
 * <p>It does not depend on a key, so an upload is repeated under another key without reading the bytes again. It borrows its
 * buffers, whose indexes must not change.
 */
public final class ExtentContent {
    private final long segmentId;
    private final long startOffset;
    private final int length;
    private final List<ByteBuf> slices;
    private final int[] blockCrc32cs;

    ExtentContent(long segmentId, long startOffset, int length, List<ByteBuf> slices, int[] blockCrc32cs) {
        this.segmentId = segmentId;
        this.startOffset = startOffset;
        this.length = length;
        this.slices = slices;
        this.blockCrc32cs = blockCrc32cs;
    }

    /** Encodes {@code slices}, the bytes of a segment from {@code startOffset} on, in one pass and without a copy. */
    public static ExtentContent encodeBytes(long segmentId, long startOffset, List<ByteBuf> slices) {
        int length = 0;
        for (ByteBuf slice : slices) {
            length = Math.addExact(length, slice.readableBytes());
        }
        int[] blockCrc32cs = BlockChecksums.computeBlockCrc32cs(slices, Math.ceilDiv(length, ChunkExtent.BLOCK_BYTES));
        return new ExtentContent(segmentId, startOffset, length, slices, blockCrc32cs);
    }

    ChunkExtent locateAt(ChunkKey chunk, int position) {
        return new ChunkExtent(segmentId, startOffset, length, chunk, position);
    }

    List<ByteBuf> getSlices() {
        return slices;
    }

    int getBlockCrc32c(int blockIndex) {
        return blockCrc32cs[blockIndex];
    }
}
