package io.epochstore.backup.copy;

import io.epochstore.core.format.chunk.PackFormat;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.PackRow;
import java.util.List;
import java.util.Optional;

/** A chunk that a version needs. {@code sizeBytes} is its size, or for a log chunk that of the referenced bytes. */
public record ChunkReference(ChunkKey key, int sizeBytes) {
    public static ChunkReference of(TableChunkDescriptor table) {
        return new ChunkReference(table.key(), table.sizeBytes());
    }

    static ChunkReference of(PackRow pack) {
        return new ChunkReference(pack.key(), pack.sizeBytes());
    }

    /** Returns empty for a lost extent, and for one in a pack, which has a row of its own. */
    public static Optional<ChunkReference> of(ExtentRow extent) {
        if (extent.isLost() || extent.isPacked()) {
            return Optional.empty();
        }
        return Optional.of(new ChunkReference(
                extent.chunk(),
                extent.isInLog() ? extent.length() : PackFormat.computeObjectSize(List.of(extent.getLocation()))));
    }
}
