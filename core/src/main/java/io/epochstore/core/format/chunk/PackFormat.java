package io.epochstore.core.format.chunk;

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
}
