package io.epochstore.core.format.chunk;

import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.PackKey;
import java.util.List;
import java.util.UUID;

/** Computes the size of a chunk without its data. A segment chunk has the layout of a pack with one extent. */
public final class PackFormat {
    private PackFormat() {}

    /** Returns the size of a chunk that holds only {@code extents}, whatever their positions. */
    public static int computeObjectSize(List<ChunkExtent> extents) {
        // The cluster id and the checksum have fixed widths, so their values do not affect the size.
        int sizeBytes = new ChunkFooter(extents, 0).encode(new UUID(0, 0)).length;
        for (ChunkExtent extent : extents) {
            sizeBytes += extent.getEndPosition() - extent.position();
        }
        return sizeBytes;
    }

    /** Returns what a raw extent takes in a chunk: its data, its index and its entry in the footer. */
    public static int computeExtentBytes(long segmentId, long startOffset, int length) {
        return length
                + Math.ceilDiv(length, ChunkExtent.BLOCK_BYTES) * RawEncoding.INSTANCE.getEntryBytes()
                + BinaryWriter.computeVarLongBytes(segmentId)
                + BinaryWriter.computeVarLongBytes(startOffset)
                + BinaryWriter.computeVarLongBytes(length);
    }

    /** Returns the size of the pack {@code key} with {@code extentCount} raw extents, whose {@link #computeExtentBytes} sum to {@code extentBytes}. */
    public static long computePackSize(PackKey key, int extentCount, long extentBytes) {
        return computeObjectSize(List.of(new ChunkExtent(0, 0, 1, key, 0)))
                - computeExtentBytes(0, 0, 1)
                - BinaryWriter.computeVarLongBytes(1)
                + BinaryWriter.computeVarLongBytes(extentCount)
                + extentBytes;
    }
}
