package io.epochstore.core.format.chunk;

import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts raw extents to compressed ones; {@link ChunkReader} converts them back. Thread-safe.
 *
 * <p>The result depends only on the logical bytes and on the arguments of the constructor, so an upload can be repeated.
 */
public final class ExtentCodec {
    private static final Logger LOG = LoggerFactory.getLogger(ExtentCodec.class);

    /** Compressing a sample of a random block costs a twentieth as much as compressing the block. */
    private static final int SAMPLE_PARTS = 4;

    private static final int SAMPLE_PART_BYTES = 1024;

    /** One block in this many is its own sample, since a small one misses repetitions at a long distance. */
    private static final int FULL_SAMPLE_INTERVAL = 32;

    private final BlockCompressor compressor;
    private final int blockBytes;
    private final ByteBufAllocator allocator;

    public ExtentCodec(BlockCompressor compressor, int blockBytes, ByteBufAllocator allocator) {
        this.compressor = compressor;
        this.blockBytes = blockBytes;
        this.allocator = allocator;
    }

    /** Returns whether a sample of any block of the concatenated {@code slices} shrinks. Allocates no buffer. */
    public boolean isCompressible(List<ByteBuf> slices) {
        var source = new SliceReader(slices);
        try (BlockWorkspace workspace = BlockWorkspace.borrowWorkspace()) {
            for (int blockIndex = 0; blockIndex < Math.ceilDiv(source.getLength(), blockBytes); blockIndex++) {
                if (isSampleCompressible(source, blockIndex, workspace)) {
                    return true;
                }
            }
            return false;
        }
    }

    /**
     * Returns {@code raw} in compressed form, or empty if that is no smaller or fails verification. It allocates at most the
     * logical length, and the caller releases the slices of the result.
     *
     * <p>The inputs are deleted once the result is published. Each block is therefore decompressed from the buffer that will be
     * uploaded, and the outcome compared with the checksum of {@code raw}.
     *
     * @param scheduler runs other tasks between blocks
     */
    Optional<ExtentContent> compressExtent(ExtentContent raw, Scheduler scheduler) {
        int length = raw.getLength();
        var source = new SliceReader(raw.getSlices());
        int[] logicalCrc32cs = new int[Math.ceilDiv(length, blockBytes)];
        int[] positions = new int[logicalCrc32cs.length + 1];
        var storedChecksum = new CRC32C();
        List<ByteBuf> blocks = new ArrayList<>(logicalCrc32cs.length);
        try {
            boolean isDecodable = true;
            boolean hasPreviousBlockShrunk = false;
            for (int index = 0; index < logicalCrc32cs.length; index++) {
                int blockLength = getBlockLength(source, index);
                try (BlockWorkspace workspace = BlockWorkspace.borrowWorkspace()) {
                    ByteBuf block = encodeBlock(source, index, hasPreviousBlockShrunk, workspace);
                    blocks.add(block);
                    storedChecksum.update(block.nioBuffer());
                    isDecodable &= workspace.tryDecodeBlock(block, 0, block.readableBytes(), blockLength);
                    logicalCrc32cs[index] = workspace.computeDecodedCrc32c();
                    positions[index + 1] = positions[index] + block.readableBytes();
                    hasPreviousBlockShrunk = block.readableBytes() < blockLength;
                }
                scheduler.yieldThread();
            }
            int decodedCrc32c = CombinedChecksum.combineBlockCrc32cs(logicalCrc32cs, blockBytes, length);
            if (!isDecodable || decodedCrc32c != raw.getDataCrc32c()) {
                LOG.warn("The compressed form of {} does not decompress to them, so they are stored raw", raw);
                return Optional.empty();
            }
            ExtentContent compressed = raw.withBlocks(
                    ZstdEncoding.fitPositions(length, blockBytes, positions), List.copyOf(blocks), logicalCrc32cs, (int)
                            storedChecksum.getValue());
            if (compressed.getStoredBytes() >= length) {
                return Optional.empty();
            }
            blocks.clear();
            return Optional.of(compressed);
        } finally {
            blocks.forEach(ByteBuf::release);
        }
    }

    private ByteBuf encodeBlock(SliceReader source, int blockIndex, boolean skipsSample, BlockWorkspace workspace) {
        boolean isPromising = skipsSample || isSampleCompressible(source, blockIndex, workspace);
        ByteBuffer input = workspace.clearInput();
        source.copyRange(blockIndex * blockBytes, getBlockLength(source, blockIndex), input);
        ByteBuffer stored = isPromising ? workspace.compressInput(compressor) : input.flip();
        return allocator.buffer(stored.remaining(), stored.remaining()).writeBytes(stored);
    }

    private boolean isSampleCompressible(SliceReader source, int blockIndex, BlockWorkspace workspace) {
        int blockLength = getBlockLength(source, blockIndex);
        ByteBuffer sample = workspace.clearInput();
        if (blockLength <= SAMPLE_PARTS * SAMPLE_PART_BYTES || (blockIndex + 1) % FULL_SAMPLE_INTERVAL == 0) {
            source.copyRange(blockIndex * blockBytes, blockLength, sample);
        } else {
            for (int part = 0; part < SAMPLE_PARTS; part++) {
                source.copyRange(
                        blockIndex * blockBytes + part * (blockLength / SAMPLE_PARTS), SAMPLE_PART_BYTES, sample);
            }
        }
        int sampleBytes = sample.position();
        return workspace.compressInput(compressor).remaining() < sampleBytes;
    }

    private int getBlockLength(SliceReader source, int blockIndex) {
        return Math.min(blockBytes, source.getLength() - blockIndex * blockBytes);
    }
}
