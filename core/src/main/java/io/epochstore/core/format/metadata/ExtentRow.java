package io.epochstore.core.format.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ExtentEncoding;
import io.epochstore.core.format.chunk.RawEncoding;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;

/**
 * A contiguous range of a segment that is stored in one chunk. It starts and ends at append boundaries, apart from {@link TimeIndex#endsWithinAppend}, and the extents
 * of a segment never overlap.
 *
 * <p>A <em>damaged</em> extent has no verified copy of its bytes. It keeps their log chunk, and is readable whenever that
 * chunk is intact, unless a repair has declared it <em>lost</em>.
 *
 * @param length the logical length
 * @param chunk a {@link PackKey} or a {@link SegmentChunkKey}; the {@link LogKey} of a damaged extent; or, without
 *     referencing it, the object whose damage lost the extent
 * @param position where the extent starts in a pack or segment chunk
 */
public record ExtentRow(
        long segmentId,
        long startOffset,
        int length,
        ChunkKey chunk,
        int position,
        TimeIndex timeIndex,
        ExtentEncoding encoding) {
    /** The stored position of a lost extent, which no chunk reaches. */
    private static final int LOST_POSITION = Integer.MAX_VALUE;

    public ExtentRow {
        checkArgument(startOffset >= 0 && length > 0, "invalid startOffset %s or length %s", startOffset, length);
        checkArgument(position >= 0, "position %s is negative", position);
        checkArgument(
                position == LOST_POSITION
                        || chunk instanceof PackKey
                        || chunk instanceof SegmentChunkKey
                        || chunk instanceof LogKey,
                "chunk %s holds no extents",
                chunk);
        long sampledEndOffset = timeIndex.samples().getLast().endOffset();
        checkArgument(
                sampledEndOffset == startOffset + length,
                "timeIndex ends at %s, the extent at %s",
                sampledEndOffset,
                startOffset + length);
    }

    /** Creates the row of an extent that is not compressed. */
    public ExtentRow(long segmentId, long startOffset, int length, ChunkKey chunk, int position, TimeIndex timeIndex) {
        this(segmentId, startOffset, length, chunk, position, timeIndex, RawEncoding.INSTANCE);
    }

    public static ExtentRow of(ChunkExtent location, TimeIndex timeIndex) {
        return new ExtentRow(
                location.segmentId(),
                location.startOffset(),
                location.length(),
                location.chunk(),
                location.position(),
                timeIndex,
                location.encoding());
    }

    /** Returns the extent of appends that a checkpoint could not read from {@code chunk}. */
    public static ExtentRow ofDamagedRange(
            long segmentId, long startOffset, int length, LogKey chunk, TimeIndex timeIndex) {
        return new ExtentRow(segmentId, startOffset, length, chunk, 0, timeIndex);
    }

    /** Returns the extent of bytes that are permanently unreadable because {@code cause} was damaged. */
    public static ExtentRow ofLostRange(
            long segmentId, long startOffset, int length, ChunkKey cause, TimeIndex timeIndex) {
        return new ExtentRow(segmentId, startOffset, length, cause, LOST_POSITION, timeIndex);
    }

    public ExtentRow withTimeIndex(TimeIndex newTimeIndex) {
        return new ExtentRow(segmentId, startOffset, length, chunk, position, newTimeIndex, encoding);
    }

    /** Returns whether this extent is damaged, which includes being lost. */
    public boolean isDamaged() {
        return isLost() || chunk instanceof LogKey;
    }

    public boolean isLost() {
        return position == LOST_POSITION;
    }

    public ExtentRow withChunk(ChunkKey newChunk) {
        return new ExtentRow(segmentId, startOffset, length, newChunk, position, timeIndex, encoding);
    }

    /** Returns whether this extent references a log chunk. */
    public boolean isInLog() {
        return !isLost() && chunk instanceof LogKey;
    }

    /** Returns the location of an extent that is not damaged. */
    public ChunkExtent getLocation() {
        return new ChunkExtent(segmentId, startOffset, length, chunk, position, encoding);
    }

    public long getEndOffset() {
        return startOffset + length;
    }

    public long getLastCommitTimeMillis() {
        return timeIndex.samples().getLast().timeMillis();
    }

    public boolean isPacked() {
        return !isLost() && chunk instanceof PackKey;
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
