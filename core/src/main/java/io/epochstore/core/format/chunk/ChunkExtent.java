package io.epochstore.core.format.chunk;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;

/**
 * The location of a contiguous range of a segment. In its chunk, the extent's data is followed by an index of its blocks.
 *
 * @param length the logical length, which exceeds the stored size of a compressed extent
 * @param chunk a {@link PackKey}, or the {@link SegmentChunkKey} of {@code segmentId} and {@code startOffset}
 * @param position the index of the extent's first byte in {@code chunk}
 */
public record ChunkExtent(
        long segmentId, long startOffset, int length, ChunkKey chunk, int position, ExtentEncoding encoding) {
    /** The unit of verification of a raw extent, counted from the start of the extent. The last block may be shorter. */
    public static final int BLOCK_BYTES = 64 << 10;

    /** The limit on {@code position + length}, which keeps every position in a chunk within an {@code int}. */
    public static final int MAX_END_POSITION = 1 << 30;

    public ChunkExtent {
        if (!isValid(segmentId, startOffset, length, chunk, position, encoding)) {
            throw new IllegalArgumentException(
                    "invalid extent: segmentId %s, startOffset %s, length %s, chunk %s, position %s, encoding %s"
                            .formatted(segmentId, startOffset, length, chunk, position, encoding));
        }
    }

    /** Creates a raw extent. */
    public ChunkExtent(long segmentId, long startOffset, int length, ChunkKey chunk, int position) {
        this(segmentId, startOffset, length, chunk, position, RawEncoding.INSTANCE);
    }

    /** Returns the only extent of the raw segment chunk {@code key}. */
    public static ChunkExtent ofSegmentChunk(SegmentChunkKey key, int length) {
        return new ChunkExtent(key.segmentId(), key.startOffset(), length, key, 0);
    }

    static boolean isValid(
            long segmentId, long startOffset, int length, ChunkKey chunk, int position, ExtentEncoding encoding) {
        boolean matchesKey = chunk instanceof SegmentChunkKey key
                ? key.segmentId() == segmentId && key.startOffset() == startOffset && position == 0
                : chunk instanceof PackKey;
        return matchesKey
                && segmentId >= 0
                && length > 0
                && startOffset >= 0
                && startOffset <= Long.MAX_VALUE - length
                && position >= 0
                && position <= MAX_END_POSITION - length
                && encoding.isValidFor(length);
    }

    public long getEndOffset() {
        return startOffset + length;
    }

    public boolean isCompressed() {
        return encoding instanceof ZstdEncoding;
    }

    /** Returns the logical size of a block, which is the unit of verification and of damage. */
    public int getBlockBytes() {
        return encoding.blockBytes();
    }

    int getBlockCount() {
        return Math.ceilDiv(length, getBlockBytes());
    }

    int getDataBytes() {
        return encoding.getDataBytes(length);
    }

    /** Returns the position in the chunk that follows this extent's data and index. */
    public int getEndPosition() {
        return getEntryPosition(getBlockCount());
    }

    int getMinBlockPosition(int blockIndex) {
        return position + encoding.getMinBlockPosition(length, blockIndex);
    }

    int getMaxBlockPosition(int blockIndex) {
        return position + encoding.getMaxBlockPosition(length, blockIndex);
    }

    int getEntryPosition(int blockIndex) {
        return position + getDataBytes() + blockIndex * encoding.getEntryBytes();
    }
}
