package io.epochstore.core.format.chunk;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.objectstore.StorageClass;

/**
 * How new segment chunks are stored. Readers need none of it.
 *
 * @param blockBytes the logical size of a compressed block
 * @param storageClass the class of the chunks that are large, final and long-lived
 */
public record SegmentChunkSettings(BlockCompressor compressor, int blockBytes, StorageClass storageClass) {
    public static final SegmentChunkSettings DEFAULT = new SegmentChunkSettings(
            new ZstdCompressor(ZstdCompressor.DEFAULT_LEVEL), ZstdEncoding.MAX_BLOCK_BYTES, StorageClass.STANDARD);

    public SegmentChunkSettings {
        checkArgument(
                ZstdEncoding.MIN_BLOCK_BYTES <= blockBytes && blockBytes <= ZstdEncoding.MAX_BLOCK_BYTES,
                "blockBytes %s is outside %s to %s",
                blockBytes,
                ZstdEncoding.MIN_BLOCK_BYTES,
                ZstdEncoding.MAX_BLOCK_BYTES);
    }

    /** Returns these settings with zstd's {@code level}, or without compression if it is 0. */
    public SegmentChunkSettings withCompressionLevel(int level) {
        return new SegmentChunkSettings(
                level == 0 ? BlockCompressor.NONE : new ZstdCompressor(level), blockBytes, storageClass);
    }

    public SegmentChunkSettings withStorageClass(StorageClass newClass) {
        return new SegmentChunkSettings(compressor, blockBytes, newClass);
    }
}
