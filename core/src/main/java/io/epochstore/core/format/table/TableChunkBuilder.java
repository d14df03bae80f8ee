package io.epochstore.core.format.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.PeekingIterator;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/** Encodes rows, added in strictly increasing key order, as one table chunk. Not thread-safe. */
public final class TableChunkBuilder {
    /** A complete chunk that is not yet in the store. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared, and the bytes are never modified.
    record EncodedChunk(TableChunkDescriptor descriptor, BlockIndex index, byte[] bytes) {}

    private final int blockSizeBytes;
    private final List<byte[]> sections = new ArrayList<>();
    private final List<BlockIndex.Entry> entries = new ArrayList<>();
    private final byte[] firstKey;
    private byte[] lastKey;
    private BlockBuilder block;
    private int blockOffset;

    TableChunkBuilder(int blockSizeBytes, Row firstRow) {
        this.blockSizeBytes = blockSizeBytes;
        firstKey = firstRow.getKey();
        lastKey = firstKey;
        block = new BlockBuilder(blockSizeBytes);
        block.addRow(firstRow);
    }

    /** Returns a builder with the next of {@code rows}: at least one, and all for which it {@linkplain #hasRoomFor has room}. */
    static TableChunkBuilder fillFrom(PeekingIterator<Row> rows, int blockSizeBytes, int targetSizeBytes) {
        var builder = new TableChunkBuilder(blockSizeBytes, requireNonNull(rows.next()));
        while (rows.hasNext() && builder.hasRoomFor(requireNonNull(rows.peek()), targetSizeBytes)) {
            builder.addRow(requireNonNull(rows.next()));
        }
        return builder;
    }

    /** Returns the chunk. The builder is unusable afterwards. */
    EncodedChunk build(UUID clusterId, TableKey key, int level) {
        finishBlock();
        var index = new BlockIndex(key, entries);
        byte[] footer = Envelope.encode(clusterId, key, index.encode());
        byte[] bytes = new byte[ChunkParity.computeChunkSize(index, footer.length)];
        sections.forEach(ByteBuffer.wrap(bytes)::put);
        sections.clear();
        ChunkParity.writeTrailer(bytes, index, footer);
        return new EncodedChunk(
                new TableChunkDescriptor(
                        key,
                        level,
                        bytes.length,
                        footer.length,
                        UserTextRange.widenLowerBound(firstKey),
                        UserTextRange.widenUpperBound(lastKey)),
                index,
                bytes);
    }

    /**
     * Returns whether {@code row} belongs in this chunk of {@code targetSizeBytes}. It takes up to a quarter more to end between
     * the attributes of two segments, since a split among those of one makes the bounds of two chunks overlap.
     */
    public boolean hasRoomFor(Row row, int targetSizeBytes) {
        int excessBytes = blockOffset + block.getSizeBytes() - targetSizeBytes;
        return excessBytes < 0
                || (excessBytes < targetSizeBytes / 4 && UserTextRange.isSameAttributeRange(lastKey, row.getKey()));
    }

    public void addRow(Row row) {
        if (Row.compareKeys(lastKey, row.getKey()) >= 0) {
            throw new IllegalArgumentException("key %s is not above the previous key %s"
                    .formatted(
                            HexFormat.of().formatHex(row.getKey()),
                            HexFormat.of().formatHex(lastKey)));
        }
        if (block.getSizeBytes() >= blockSizeBytes) {
            finishBlock();
            block = new BlockBuilder(blockSizeBytes);
        }
        block.addRow(row);
        lastKey = row.getKey();
    }

    private void finishBlock() {
        byte[] bytes = block.build();
        sections.add(bytes);
        entries.add(new BlockIndex.Entry(
                lastKey, blockOffset, bytes.length, Checksums.computeCrc32c(bytes, 0, bytes.length)));
        blockOffset = Math.addExact(blockOffset, bytes.length);
    }
}
