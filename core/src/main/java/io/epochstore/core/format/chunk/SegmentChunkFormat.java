package io.epochstore.core.format.chunk;

import com.google.common.primitives.Bytes;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.SegmentChunkKey;
import java.util.List;
import java.util.UUID;
import java.util.function.IntUnaryOperator;

/** Computes parts of a raw segment chunk without its data, for generators of synthetic history. */
public final class SegmentChunkFormat {
    private SegmentChunkFormat() {}

    /** Returns the size of the object {@code key} if it holds {@code length} bytes of its segment. */
    public static int computeObjectSize(SegmentChunkKey key, int length) {
        return PackFormat.computeObjectSize(List.of(ChunkExtent.ofSegmentChunk(key, length)));
    }

    /**
     * Returns all bytes of the object that follow its {@code length} raw bytes: the checksum table and the footer.
     *
     * @param blockCrc32c returns the plain CRC32C of a block of {@link ChunkExtent#BLOCK_BYTES}, given its index
     */
    public static byte[] encodeTrailer(UUID clusterId, SegmentChunkKey key, int length, IntUnaryOperator blockCrc32c) {
        ChunkExtent extent = ChunkExtent.ofSegmentChunk(key, length);
        byte[] table = new BlockChecksums(clusterId, extent).encodeTable(blockCrc32c);
        var footer = new ChunkFooter(List.of(extent), Checksums.computeCrc32c(table, 0, table.length));
        return Bytes.concat(table, footer.encode(clusterId));
    }
}
