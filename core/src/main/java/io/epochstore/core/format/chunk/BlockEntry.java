package io.epochstore.core.format.chunk;

import io.epochstore.core.format.layout.BinaryWriter;
import io.netty.buffer.ByteBuf;

/**
 * An entry in the index of a compressed extent. It depends on no other entry, so its corruption loses one block.
 *
 * @param position the start of the block, counted from the start of the extent's data
 * @param storedBytes equals the block's logical length if, and only if, the block is raw
 * @param checksum the masked CRC32C of the block's logical bytes
 */
record BlockEntry(int position, int storedBytes, int checksum) {
    static final int BYTES = 3 * Integer.BYTES;

    /** Returns the unverified entry {@code entryIndex} of the readable bytes of {@code entries}. */
    static BlockEntry readFrom(ByteBuf entries, int entryIndex) {
        int index = entries.readerIndex() + entryIndex * BYTES;
        return new BlockEntry(
                entries.getInt(index),
                entries.getInt(index + Integer.BYTES),
                entries.getInt(index + 2 * Integer.BYTES));
    }

    void writeTo(BinaryWriter writer) {
        writer.writeInt(position).writeInt(storedBytes).writeInt(checksum);
    }
}
