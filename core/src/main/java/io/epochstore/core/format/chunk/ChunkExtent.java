package io.epochstore.core.format.chunk;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;

/**
 * The location of a contiguous range of a segment. In its chunk, the raw bytes are followed by one checksum per block.
 *
 * @param chunk a {@link PackKey}, or the {@link SegmentChunkKey} of {@code segmentId} and {@code startOffset}
 * @param position the index of the extent's first byte in {@code chunk}
 */
public record ChunkExtent(long segmentId, long startOffset, int length, ChunkKey chunk, int position) {
    /** The unit of verification, counted from the start of the extent. The last block may be shorter. */
    public static final int BLOCK_BYTES = 64 << 10;

    /** The limit on {@code position + length}, which keeps every position in a chunk within an {@code int}. */
    public static final int MAX_END_POSITION = 1 << 30;

    public ChunkExtent {
        checkArgument(
                isValid(segmentId, startOffset, length, chunk, position),
                "invalid extent: segmentId %s, startOffset %s, length %s, chunk %s, position %s",
                segmentId,
                startOffset,
                length,
                chunk,
                position);
    }

    /** Returns the only extent of the segment chunk {@code key}. */
    public static ChunkExtent ofSegmentChunk(SegmentChunkKey key, int length) {
        return new ChunkExtent(key.segmentId(), key.startOffset(), length, key, 0);
    }

    static boolean isValid(long segmentId, long startOffset, int length, ChunkKey chunk, int position) {
        boolean matchesKey = chunk instanceof SegmentChunkKey key
                ? key.segmentId() == segmentId && key.startOffset() == startOffset && position == 0
                : chunk instanceof PackKey;
        return matchesKey
                && segmentId >= 0
                && length > 0
                && startOffset >= 0
                && startOffset <= Long.MAX_VALUE - length
                && position >= 0
                && position <= MAX_END_POSITION - length;
    }

    public long getEndOffset() {
        return startOffset + length;
    }

    int getBlockCount() {
        return Math.ceilDiv(length, BLOCK_BYTES);
    }

    /** Returns the index in the chunk that follows this extent's bytes and checksums. */
    public int getEndPosition() {
        return getChecksumPosition(getBlockCount());
    }

    int getBlockPosition(int blockIndex) {
        return position + Math.min(blockIndex * BLOCK_BYTES, length);
    }

    int getChecksumPosition(int blockIndex) {
        return position + length + blockIndex * Integer.BYTES;
    }
}
