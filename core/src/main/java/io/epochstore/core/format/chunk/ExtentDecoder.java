package io.epochstore.core.format.chunk;

import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.UnreadableRangeException;
import io.netty.buffer.ByteBuf;
import java.util.UUID;

/** Converts the stored bytes of one extent to verified logical bytes. Immutable. */
final class ExtentDecoder {
    private final ChunkExtent extent;
    private final BlockChecksums checksums;

    ExtentDecoder(UUID clusterId, ChunkExtent extent) {
        this.extent = extent;
        this.checksums = new BlockChecksums(clusterId, extent);
    }

    /** Like {@link #decodeRange} for the whole extent, whose data and index are the readable bytes of {@code stored}. */
    ByteBuf decodeExtent(ByteBuf stored) {
        int dataBytes = extent.getDataBytes();
        return decodeRange(
                0,
                extent.length(),
                stored.slice(stored.readerIndex(), dataBytes),
                stored.slice(stored.readerIndex() + dataBytes, stored.readableBytes() - dataBytes));
    }

    /**
     * Returns {@code length} bytes from {@code start}, which counts from the start of the extent. The caller releases them.
     *
     * @param data from the least position of the range's first block to the greatest end of its last block
     * @param entries the index entries of those blocks
     * @throws UnreadableRangeException for the first block that fails verification
     */
    ByteBuf decodeRange(int start, int length, ByteBuf data, ByteBuf entries) {
        int blockBytes = extent.getBlockBytes();
        int firstBlockIndex = start / blockBytes;
        if (!extent.isCompressed()) {
            checksums.verifyBlocks(firstBlockIndex, data, entries);
            return data.retainedSlice(data.readerIndex() + start % blockBytes, length);
        }
        int dataPosition = extent.getMinBlockPosition(firstBlockIndex) - extent.position();
        ByteBuf bytes = data.alloc().buffer(length, length);
        try (BlockWorkspace workspace = BlockWorkspace.borrowWorkspace()) {
            for (int blockIndex = firstBlockIndex; bytes.isWritable(); blockIndex++) {
                BlockEntry entry = BlockEntry.readFrom(entries, blockIndex - firstBlockIndex);
                int blockStart = blockIndex * blockBytes;
                int blockLength = Math.min(blockBytes, extent.length() - blockStart);
                long index = (long) entry.position() - dataPosition;
                if (index < 0
                        || index + entry.storedBytes() > data.readableBytes()
                        || !workspace.tryDecodeBlock(
                                data, data.readerIndex() + (int) index, entry.storedBytes(), blockLength)) {
                    throw checksums.newDamage(
                            blockIndex,
                            new CorruptObjectException(
                                    extent.chunk(),
                                    "%d bytes at position %d are not a block of %d logical bytes"
                                            .formatted(entry.storedBytes(), entry.position(), blockLength)));
                }
                checksums.verifyBlock(blockIndex, workspace.computeDecodedCrc32c(), entry.checksum());
                workspace.copyDecodedBytes(
                        Math.max(start - blockStart, 0), Math.min(start + length - blockStart, blockLength), bytes);
            }
            return bytes.retain();
        } finally {
            bytes.release();
        }
    }
}
