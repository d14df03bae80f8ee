package io.epochstore.core.format.chunk;

import static io.epochstore.core.format.chunk.ChunkExtent.BLOCK_BYTES;

import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.UnreadableRangeException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import java.util.zip.CRC32C;

/**
 * Encodes and verifies the block checksums of one extent. Immutable.
 *
 * <p>Each entry is masked with the identity of its block. A ranged read never sees the footer, so only the mask lets it
 * reject intact bytes of another cluster, key, segment or offset.
 */
final class BlockChecksums {
    private final ChunkExtent extent;
    private final int seed;

    BlockChecksums(UUID clusterId, ChunkExtent extent) {
        this(encodeChunkIdentity(clusterId, extent.chunk()), extent);
    }

    /** Takes the result of {@link #encodeChunkIdentity}, which the extents of one chunk share. */
    BlockChecksums(byte[] chunkIdentity, ChunkExtent extent) {
        this.extent = extent;
        seed = new BinaryWriter(chunkIdentity.length + 2 * Long.BYTES + Integer.BYTES)
                .writeRawBytes(chunkIdentity)
                .writeLong(extent.segmentId())
                .writeLong(extent.startOffset())
                .writeInt(extent.length())
                .computeChecksum();
    }

    static byte[] encodeChunkIdentity(UUID clusterId, ChunkKey chunk) {
        return new BinaryWriter()
                .writeUuid(clusterId)
                .writeString(chunk.format())
                .toByteArray();
    }

    /** Returns the CRC32C of each of the {@code blockCount} blocks in the concatenation of {@code slices}. */
    static int[] computeBlockCrc32cs(List<ByteBuf> slices, int blockCount) {
        int[] blockCrc32cs = new int[blockCount];
        var checksum = new CRC32C();
        int position = 0;
        for (ByteBuf slice : slices) {
            for (ByteBuffer bytes : slice.nioBuffers()) {
                int endIndex = bytes.limit();
                while (bytes.position() < endIndex) {
                    if (position % BLOCK_BYTES == 0) {
                        checksum.reset();
                    }
                    int length = Math.min(endIndex - bytes.position(), BLOCK_BYTES - position % BLOCK_BYTES);
                    checksum.update(bytes.limit(bytes.position() + length));
                    blockCrc32cs[position / BLOCK_BYTES] = (int) checksum.getValue();
                    position += length;
                }
            }
        }
        return blockCrc32cs;
    }

    /** Returns the index of a raw extent, given the plain CRC32C of each block by index. */
    byte[] encodeTable(IntUnaryOperator blockCrc32c) {
        var writer = new BinaryWriter(extent.getBlockCount() * Integer.BYTES);
        for (int blockIndex = 0; blockIndex < extent.getBlockCount(); blockIndex++) {
            writer.writeInt(applyMask(blockCrc32c.applyAsInt(blockIndex), blockIndex));
        }
        return writer.toByteArray();
    }

    /** Verifies {@code blocks} of a raw extent against {@code entries} of its index. Both start at {@code firstBlockIndex}. */
    void verifyBlocks(int firstBlockIndex, ByteBuf blocks, ByteBuf entries) {
        int blockCount = Math.ceilDiv(blocks.readableBytes(), BLOCK_BYTES);
        int[] blockCrc32cs = computeBlockCrc32cs(List.of(blocks), blockCount);
        for (int index = 0; index < blockCount; index++) {
            verifyBlock(
                    firstBlockIndex + index,
                    blockCrc32cs[index],
                    entries.getInt(entries.readerIndex() + index * Integer.BYTES));
        }
    }

    /** Verifies the plain {@code crc32c} of a block's logical bytes against the checksum in its entry. */
    void verifyBlock(int blockIndex, int crc32c, int storedChecksum) {
        int computed = applyMask(crc32c, blockIndex);
        if (computed != storedChecksum) {
            throw newDamage(
                    blockIndex,
                    new CorruptObjectException(
                            extent.chunk(),
                            "a block has stored checksum %08x, computed %08x".formatted(storedChecksum, computed)));
        }
    }

    /** Returns {@code cause} as the failure of one block. */
    UnreadableRangeException newDamage(int blockIndex, CorruptObjectException cause) {
        long offset = extent.startOffset() + (long) blockIndex * extent.getBlockBytes();
        return new UnreadableRangeException(
                cause, extent.segmentId(), offset, Math.min(offset + extent.getBlockBytes(), extent.getEndOffset()));
    }

    /** Returns the first index at which {@code blockCrc32cs} and {@code entries} differ, or -1. Both start at {@code firstBlockIndex}. */
    int findMismatch(int firstBlockIndex, int[] blockCrc32cs, ByteBuf entries) {
        for (int index = 0; index < blockCrc32cs.length; index++) {
            int stored = entries.getInt(entries.readerIndex() + index * Integer.BYTES);
            if (stored != applyMask(blockCrc32cs[index], firstBlockIndex + index)) {
                return index;
            }
        }
        return -1;
    }

    int applyMask(int crc32c, int blockIndex) {
        return crc32c ^ (seed + blockIndex);
    }
}
