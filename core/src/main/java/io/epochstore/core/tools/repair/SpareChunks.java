package io.epochstore.core.tools.repair;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds other copies of damaged bytes by listing. After a restore from backups of different ages, no metadata names the
 * input or output of a compaction between those backups. Thread-safe; methods block.
 */
final class SpareChunks {
    private final RepairContext context;
    private final Inventory inventory;
    private final ListMultimap<Long, ChunkExtent> packedExtents;

    /** Reads the footers of the packs in {@code inventory}, which must not change afterwards. */
    SpareChunks(RepairContext context, Inventory inventory) {
        this.context = context;
        this.inventory = inventory;
        packedExtents = Multimaps.index(
                Iterables.concat(context.mapInParallel(
                        inventory.streamKeys(PackKey.class).toList(), this::readFooter)),
                ChunkExtent::segmentId);
    }

    /** Returns the extents that overlap a range of a segment, except those in {@code excludedKeys}. */
    List<ChunkExtent> findExtents(long segmentId, long startOffset, long endOffset, Set<ChunkKey> excludedKeys) {
        List<SegmentChunkKey> keys = inventory.listSegmentChunks(segmentId).stream()
                .filter(key -> key.startOffset() < endOffset
                        && key.startOffset() > startOffset - ChunkExtent.MAX_END_POSITION
                        && !excludedKeys.contains(key))
                .toList();
        return Stream.concat(
                        context.mapInParallel(keys, this::readFooter).stream().flatMap(List::stream),
                        packedExtents.get(segmentId).stream().filter(extent -> !excludedKeys.contains(extent.chunk())))
                .filter(extent -> extent.startOffset() < endOffset && extent.getEndOffset() > startOffset)
                .toList();
    }

    private List<ChunkExtent> readFooter(ChunkKey key) {
        var reader =
                new ChunkReader(context.getStore(), context.getEnvironment().scheduler());
        try {
            return context.getStore().rereadOnFailure(() -> reader.readFooter(key));
        } catch (CorruptObjectException failure) {
            if (failure.isRefused()) {
                throw failure;
            }
            return List.of();
        }
    }
}
