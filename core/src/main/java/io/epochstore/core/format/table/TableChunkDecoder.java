package io.epochstore.core.format.table;

import com.google.common.collect.Streams;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.TableKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Decodes a table chunk without its descriptor, which the journal drops when it marks the chunk. */
public final class TableChunkDecoder {
    private TableChunkDecoder() {}

    /** Verifies the whole object {@code bytes}, and returns its rows and tombstones in key order. */
    public static List<Row> decodeRows(UUID clusterId, TableKey key, byte[] bytes) {
        BlockIndex index = decodeIndex(clusterId, key, bytes);
        return index.extractBlocks(0, index.getBlockCount(), bytes).stream()
                .flatMap(block -> Streams.stream(block.iterateRows()))
                .toList();
    }

    static BlockIndex decodeIndex(UUID clusterId, TableKey key, byte[] bytes) {
        int footerPosition = findFooter(key, bytes);
        byte[] footer = Arrays.copyOfRange(bytes, footerPosition, bytes.length);
        return BlockIndex.decode(key, footerPosition, Envelope.decode(clusterId, key, footer));
    }

    /** The footer has no length suffix, so this searches backward for an envelope that ends with the object. */
    private static int findFooter(TableKey key, byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        for (int position = bytes.length - Envelope.PREFIX_BYTES; position >= 0; position--) {
            if (buffer.getInt(position) == Envelope.MAGIC
                    && buffer.getInt(position + Integer.BYTES) == bytes.length - position) {
                return position;
            }
        }
        throw new CorruptObjectException(key, "no footer ends at its size of " + bytes.length + " bytes");
    }
}
