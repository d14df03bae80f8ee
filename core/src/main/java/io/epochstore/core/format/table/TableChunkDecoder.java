package io.epochstore.core.format.table;

import com.google.common.collect.Streams;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.TableKey;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Decodes a table chunk without its descriptor, which the journal drops when it marks the chunk. */
public final class TableChunkDecoder {
    private TableChunkDecoder() {}

    /** Verifies the whole object {@code bytes}, and returns its rows and tombstones in key order. */
    public static List<Row> decodeRows(UUID clusterId, TableKey key, byte[] bytes) {
        return verifyChunk(clusterId, key, bytes).stream()
                .flatMap(block -> Streams.stream(block.iterateRows()))
                .toList();
    }

    /** Like {@link #decodeRows}, but accepts damage that the chunk's parity corrects. */
    public static List<Row> decodeCorrectedRows(UUID clusterId, TableKey key, byte[] bytes) {
        return decodeRows(clusterId, key, correctChunk(clusterId, key, bytes));
    }

    /** Returns {@code bytes} without the damage that the chunk's parity corrects. The caller must verify the result. */
    public static byte[] correctChunk(UUID clusterId, TableKey key, byte[] bytes) {
        return ChunkParity.correctChunk(clusterId, key, bytes);
    }

    /** Returns the blocks of {@code bytes}, unless any byte is damaged. */
    static List<Block> verifyChunk(UUID clusterId, TableKey key, byte[] bytes) {
        BlockIndex index = ChunkParity.findFooter(clusterId, key, bytes).index();
        List<Block> blocks = index.extractBlocks(0, index.getBlockCount(), bytes);
        if (!Arrays.equals(bytes, ChunkParity.correctChunk(clusterId, key, bytes))) {
            throw new CorruptObjectException(key, "its parity or a copy of its index is damaged; its rows are intact");
        }
        return blocks;
    }
}
