package io.epochstore.core.format.chunk;

import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.objectstore.StorageClass;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The stored data of one extent, with the checksums of its blocks. Immutable.
 *
 * <p>It does not depend on a key, so an upload is repeated under another key without reading the bytes again. It borrows its
 * buffers, whose indexes must not change.
 */
public final class ExtentContent {
    private final long segmentId;
    private final long startOffset;
    private final int length;
    private final ExtentEncoding encoding;

    /** If the extent is compressed, one for each block. */
    private final List<ByteBuf> slices;

    /** Of the logical bytes. */
    private final int[] blockCrc32cs;

    private final int dataCrc32c;
    private final StorageClass storageClass;

    /** Creates a raw extent. */
    ExtentContent(long segmentId, long startOffset, int length, List<ByteBuf> slices, int[] blockCrc32cs) {
        this(
                segmentId,
                startOffset,
                length,
                RawEncoding.INSTANCE,
                slices,
                blockCrc32cs,
                CombinedChecksum.combineBlockCrc32cs(blockCrc32cs, ChunkExtent.BLOCK_BYTES, length),
                StorageClass.STANDARD);
    }

    private ExtentContent(
            long segmentId,
            long startOffset,
            int length,
            ExtentEncoding encoding,
            List<ByteBuf> slices,
            int[] blockCrc32cs,
            int dataCrc32c,
            StorageClass storageClass) {
        this.segmentId = segmentId;
        this.startOffset = startOffset;
        this.length = length;
        this.encoding = encoding;
        this.slices = slices;
        this.blockCrc32cs = blockCrc32cs;
        this.dataCrc32c = dataCrc32c;
        this.storageClass = storageClass;
    }

    /** Encodes {@code slices}, the bytes of a segment from {@code startOffset} on, as a raw extent, in one pass and without a copy. */
    public static ExtentContent encodeBytes(long segmentId, long startOffset, List<ByteBuf> slices) {
        int length = 0;
        for (ByteBuf slice : slices) {
            length = Math.addExact(length, slice.readableBytes());
        }
        int[] blockCrc32cs = BlockChecksums.computeBlockCrc32cs(slices, Math.ceilDiv(length, ChunkExtent.BLOCK_BYTES));
        return new ExtentContent(segmentId, startOffset, length, slices, blockCrc32cs);
    }

    /** Returns the same range of the segment as the compressed {@code blocks}. */
    ExtentContent withBlocks(ZstdEncoding newEncoding, List<ByteBuf> blocks, int[] logicalCrc32cs, int storedCrc32c) {
        return new ExtentContent(
                segmentId, startOffset, length, newEncoding, blocks, logicalCrc32cs, storedCrc32c, storageClass);
    }

    /** Returns this extent for a segment chunk in {@code newClass}. */
    ExtentContent withStorageClass(StorageClass newClass) {
        return new ExtentContent(segmentId, startOffset, length, encoding, slices, blockCrc32cs, dataCrc32c, newClass);
    }

    StorageClass getStorageClass() {
        return storageClass;
    }

    ChunkExtent locateAt(ChunkKey chunk, int position) {
        return new ChunkExtent(segmentId, startOffset, length, chunk, position, encoding);
    }

    /** Returns the logical length. */
    public int getLength() {
        return length;
    }

    public boolean isCompressed() {
        return encoding instanceof ZstdEncoding;
    }

    /** Returns the size of the data and the index. */
    public int getStoredBytes() {
        return encoding.getDataBytes(length) + blockCrc32cs.length * encoding.getEntryBytes();
    }

    List<ByteBuf> getSlices() {
        return slices;
    }

    int getBlockCrc32c(int blockIndex) {
        return blockCrc32cs[blockIndex];
    }

    /** Returns the CRC32C of the concatenated slices. */
    int getDataCrc32c() {
        return dataCrc32c;
    }

    /** Returns the index, whose checksums {@code checksums} masks with the extent's location. */
    byte[] encodeIndex(BlockChecksums checksums) {
        if (!isCompressed()) {
            return checksums.encodeTable(this::getBlockCrc32c);
        }
        var writer = new BinaryWriter(blockCrc32cs.length * BlockEntry.BYTES);
        int position = 0;
        for (int blockIndex = 0; blockIndex < blockCrc32cs.length; blockIndex++) {
            int storedBytes = slices.get(blockIndex).readableBytes();
            new BlockEntry(position, storedBytes, checksums.applyMask(blockCrc32cs[blockIndex], blockIndex))
                    .writeTo(writer);
            position += storedBytes;
        }
        return writer.toByteArray();
    }

    @Override
    public String toString() {
        return "bytes [%d, %d) of segment %d".formatted(startOffset, startOffset + length, segmentId);
    }
}
