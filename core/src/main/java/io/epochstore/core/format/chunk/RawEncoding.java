package io.epochstore.core.format.chunk;

/** The data is the segment's bytes, and an entry of the index is a block's checksum. */
public enum RawEncoding implements ExtentEncoding {
    INSTANCE;

    @Override
    public int blockBytes() {
        return ChunkExtent.BLOCK_BYTES;
    }

    @Override
    public int getEntryBytes() {
        return Integer.BYTES;
    }

    @Override
    public int getDataBytes(int length) {
        return length;
    }

    @Override
    public int getMinBlockPosition(int length, int blockIndex) {
        return Math.min(blockIndex * blockBytes(), length);
    }

    @Override
    public int getMaxBlockPosition(int length, int blockIndex) {
        return getMinBlockPosition(length, blockIndex);
    }

    @Override
    public boolean isValidFor(int length) {
        return true;
    }
}
