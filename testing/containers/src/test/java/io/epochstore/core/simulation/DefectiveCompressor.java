package io.epochstore.core.simulation;

import io.epochstore.core.format.chunk.BlockCompressor;
import io.epochstore.core.format.chunk.SegmentChunkSettings;
import java.nio.ByteBuffer;

/** Gives a few blocks a truncated frame, or a valid frame of other bytes. The choice depends only on the block. */
record DefectiveCompressor() implements BlockCompressor {
    private static final int BLOCKS_PER_DEFECT = 61;

    @Override
    public void compressBlock(ByteBuffer block, ByteBuffer frame) {
        int selector = Math.floorMod(block.hashCode(), BLOCKS_PER_DEFECT);
        if (selector == 0) {
            block.put(0, (byte) ~block.get(0));
        }
        SegmentChunkSettings.DEFAULT.compressor().compressBlock(block, frame);
        if (selector == 1) {
            frame.position(frame.position() - 1);
        }
    }
}
