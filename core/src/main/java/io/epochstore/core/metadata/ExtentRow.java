package io.epochstore.core.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.chunk.ChunkExtent;
import io.epochstore.core.layout.ChunkKey;
import io.epochstore.core.layout.PackKey;
import io.epochstore.core.layout.SegmentChunkKey;

/**
 * A contiguous range of a segment that is stored in one chunk. It starts and ends at append boundaries, and the extents
 * of a segment never overlap.
 *
 * @param chunk a {@link PackKey} or a {@link SegmentChunkKey}
 * @param position where the extent starts in the chunk
 */
public record ExtentRow(
        long segmentId, long startOffset, int length, ChunkKey chunk, int position, TimeIndex timeIndex) {
    public ExtentRow {
        checkArgument(startOffset >= 0 && length > 0, "invalid startOffset %s or length %s", startOffset, length);
        checkArgument(position >= 0, "position %s is negative", position);
        checkArgument(chunk instanceof PackKey || chunk instanceof SegmentChunkKey, "chunk %s holds no extents", chunk);
        long sampledEndOffset = timeIndex.samples().getLast().endOffset();
        checkArgument(
                sampledEndOffset == startOffset + length,
                "timeIndex ends at %s, the extent at %s",
                sampledEndOffset,
                startOffset + length);
    }

    public static ExtentRow of(ChunkExtent location, TimeIndex timeIndex) {
        return new ExtentRow(
                location.segmentId(),
                location.startOffset(),
                location.length(),
                location.chunk(),
                location.position(),
                timeIndex);
    }

    public ChunkExtent getLocation() {
        return new ChunkExtent(segmentId, startOffset, length, chunk, position);
    }

    public long getEndOffset() {
        return startOffset + length;
    }

    public long getLastCommitTimeMillis() {
        return timeIndex.samples().getLast().timeMillis();
    }

    public boolean isPacked() {
        return chunk instanceof PackKey;
    }

    /** Returns the highest offset below which all bytes of this extent are known to have committed before {@code timeMillis}. */
    public long findOffsetByTime(long timeMillis) {
        return timeIndex.samples().stream()
                .filter(sample -> sample.timeMillis() < timeMillis)
                .mapToLong(TimeIndex.Sample::endOffset)
                .max()
                .orElse(startOffset);
    }
}
