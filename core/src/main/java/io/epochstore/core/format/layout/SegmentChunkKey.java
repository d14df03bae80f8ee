package io.epochstore.core.format.layout;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.objectstore.BucketLayout;

/**
 * The key of a chunk of a user segment.
 *
 * @param startOffset the segment offset of the chunk's first byte
 * @param serial distinguishes chunks that one epoch writes for the same segment and offset
 */
public record SegmentChunkKey(int containerId, long epoch, long segmentId, long startOffset, long serial, int bucket)
        implements ChunkKey {
    public SegmentChunkKey {
        KeyCodec.checkFields(containerId, epoch, startOffset, bucket);
        checkArgument(segmentId >= 0 && serial >= 0, "negative segmentId %s or serial %s", segmentId, serial);
    }

    public SegmentChunkKey(int containerId, long epoch, long segmentId, long startOffset, long serial) {
        this(containerId, epoch, segmentId, startOffset, serial, HASHED);
    }

    @Override
    public SegmentChunkKey inBucket(int newBucket) {
        return new SegmentChunkKey(containerId, epoch, segmentId, startOffset, serial, newBucket);
    }

    @Override
    public ObjectKind kind() {
        return ObjectKind.SEGMENT;
    }

    /** Returns whether {@code chunkKey}, the text of any {@link ChunkKey}, names a segment chunk. It is faster than parsing. */
    public static boolean isSegmentChunk(String chunkKey) {
        return chunkKey.contains("/segment/");
    }

    @Override
    public String format() {
        return ChunkKey.formatKindPrefix(containerId, epoch, kind()) + segmentId + "/O" + startOffset + "-" + serial
                + BucketLayout.formatSuffix(bucket);
    }

    @Override
    public String toString() {
        return format();
    }
}
