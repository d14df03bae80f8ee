package io.epochstore.core.format.metadata;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.format.chunk.SegmentChunkFormat;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Marks chunks in the same batch that removes their last reference, so that a crash can leak none. */
public final class ChunkReferences {
    private ChunkReferences() {}

    /** Returns the rows of the packs that hold {@code extents}, read in parallel. Blocks. */
    public static List<PackRow> loadPacks(MetadataView rows, List<ExtentRow> extents) {
        List<PackKey> keys = extents.stream()
                .filter(ExtentRow::isPacked)
                .map(extent -> (PackKey) extent.chunk())
                .distinct()
                .toList();
        return rows.getPacks(keys).stream().flatMap(Optional::stream).toList();
    }

    /** Drops the references of {@code extents}, whose rows the caller has removed, and marks each chunk that has none left. */
    public static void releaseExtents(MetadataBatch rows, List<ExtentRow> extents, long timeMillis) {
        Map<PackKey, List<ExtentRow>> extentsByPack = new LinkedHashMap<>();
        for (ExtentRow extent : extents) {
            if (!extent.isLost() && extent.chunk() instanceof SegmentChunkKey key) {
                rows.addGarbage(key, SegmentChunkFormat.computeObjectSize(key, extent.length()), timeMillis);
            } else if (extent.isPacked()) {
                extentsByPack
                        .computeIfAbsent((PackKey) extent.chunk(), _ -> new ArrayList<>())
                        .add(extent);
            }
        }
        for (PackRow pack : loadPacks(rows, extents)) {
            List<ExtentRow> released = Objects.requireNonNull(extentsByPack.remove(pack.key()));
            PackRow remainder = pack.withoutExtents(released);
            checkState(
                    remainder.liveExtents().size() == pack.liveExtents().size() - released.size(),
                    "pack %s does not list all of %s",
                    pack.key(),
                    released);
            if (remainder.liveExtents().isEmpty()) {
                rows.deletePack(pack.key());
                rows.addGarbage(pack.key(), pack.sizeBytes(), timeMillis);
            } else {
                rows.putPack(remainder);
            }
        }
        checkState(extentsByPack.isEmpty(), "referenced packs %s have no row", extentsByPack.keySet());
        extents.stream()
                .filter(ExtentRow::isInLog)
                .map(extent -> (LogKey) extent.chunk())
                .distinct()
                .filter(key -> !rows.isReferenced(key))
                .forEach(key -> rows.addGarbage(key, /* sizeBytes= */ 0, timeMillis));
    }
}
