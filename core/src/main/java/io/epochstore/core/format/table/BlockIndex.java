package io.epochstore.core.format.table;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.runtime.BinarySearch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The footer of a table chunk: the position, last key and checksum of each block. Immutable.
 *
 * <p>The checksums are here and not in the blocks, so that a valid block of another chunk or position is rejected.
 */
final class BlockIndex {
    private static final int ENTRY_OVERHEAD_BYTES = 56;

    /** Describes one block. */
    @SuppressWarnings("ArrayRecordComponent") // Entries are never compared, and the key is never modified.
    record Entry(byte[] lastKey, int offset, int sizeBytes, int checksum) {
        int getEndOffset() {
            return offset + sizeBytes;
        }
    }

    private final String objectKey;
    private final List<Entry> entries;

    BlockIndex(TableKey key, List<Entry> entries) {
        this.objectKey = key.format();
        this.entries = List.copyOf(entries);
    }

    static BlockIndex decode(TableChunkDescriptor chunk, BinaryReader reader) {
        BlockIndex index =
                decode(chunk.key(), chunk.sizeBytes() - chunk.indexSizeBytes(), chunk.indexSizeBytes(), reader);
        // Before format 9, bounds among attributes were exact.
        reader.check(
                Arrays.equals(UserTextRange.widenUpperBound(index.getLastKey()), chunk.lastKey())
                        || Arrays.equals(index.getLastKey(), chunk.lastKey()),
                "the last key of the index does not match descriptor %s",
                chunk);
        return index;
    }

    /** Decodes a footer of {@code footerBytes} at {@code footerOffset}, which directly follows the blocks or their parity. */
    static BlockIndex decode(TableKey key, int footerOffset, int footerBytes, BinaryReader reader) {
        List<Entry> entries = new ArrayList<>();
        int offset = 0;
        while (reader.hasRemaining()) {
            var entry = new Entry(reader.readBytes(), offset, reader.readVarInt(), reader.readInt());
            reader.check(entry.sizeBytes() <= footerOffset - offset, "block at offset %s overlaps the index", offset);
            entries.add(entry);
            offset = entry.getEndOffset();
        }
        var index = new BlockIndex(key, entries);
        reader.check(
                offset > 0
                        && (offset == footerOffset
                                || ChunkParity.computeChunkSize(index, footerBytes) - footerBytes == footerOffset),
                "index of %s blocks and %s bytes does not match its offset %s",
                entries.size(),
                offset,
                footerOffset);
        return index;
    }

    byte[] encode() {
        var writer = new BinaryWriter();
        for (Entry entry : entries) {
            writer.writeBytes(entry.lastKey()).writeVarInt(entry.sizeBytes()).writeInt(entry.checksum());
        }
        return writer.toByteArray();
    }

    int getBlockCount() {
        return entries.size();
    }

    int getDataSizeBytes() {
        return entries.getLast().getEndOffset();
    }

    byte[] getLastKey() {
        return entries.getLast().lastKey();
    }

    Entry getEntry(int blockNumber) {
        return entries.get(blockNumber);
    }

    /** Returns the number of the first block with a key after {@code bound}, or of the last block if there is none. */
    int findBlock(KeyBound bound) {
        return BinarySearch.findPartitionPoint(
                entries.size() - 1, number -> bound.isAfter(entries.get(number).lastKey()));
    }

    /** Verifies and copies {@code blockCount} blocks out of {@code bytes}, which starts with block {@code firstNumber}. */
    List<Block> extractBlocks(int firstNumber, int blockCount, byte[] bytes) {
        List<Block> blocks = new ArrayList<>(blockCount);
        int position = 0;
        for (Entry entry : entries.subList(firstNumber, firstNumber + blockCount)) {
            int checksum = Checksums.computeCrc32c(bytes, position, entry.sizeBytes());
            if (checksum != entry.checksum()) {
                throw new CorruptObjectException(
                        objectKey,
                        "block at offset %d has CRC32C %08x, expected %08x"
                                .formatted(entry.offset(), checksum, entry.checksum()));
            }
            blocks.add(new Block(objectKey, Arrays.copyOfRange(bytes, position, position + entry.sizeBytes())));
            position += entry.sizeBytes();
        }
        return blocks;
    }

    int estimateHeapBytes() {
        return entries.stream()
                .mapToInt(entry -> ENTRY_OVERHEAD_BYTES + entry.lastKey().length)
                .sum();
    }
}
