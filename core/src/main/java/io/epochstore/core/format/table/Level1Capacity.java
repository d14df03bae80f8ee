package io.epochstore.core.format.table;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import java.util.List;
import java.util.function.Predicate;

/**
 * Sizes level 1 to twice what a merge of level 0 takes, so that the output of that merge fits. Thread-safe.
 *
 * <p>Each checkpoint rewrites the rows of all active segments and writers. If they fit in level 1, a merge replaces them there.
 * Otherwise every version of them would pass through the deeper levels.
 */
final class Level1Capacity {

    private final long unitBytes;
    private final long maxChunkBytes;
    private final int maxFactor;

    /** The multiple of {@link TableSettings#level1SizeBytes}; 0 until it is first needed. */
    @GuardedBy("this")
    private int factor;

    Level1Capacity(TableSettings settings) {
        unitBytes = settings.level1SizeBytes();
        maxChunkBytes = 2L * settings.chunkSizeBytes();
        // A merge of level 0 rewrites level 1, and must stay about as small as any other merge.
        maxFactor = Math.clamp(
                (long) settings.levelSizeRatio() * settings.chunkSizeBytes() / 2 / unitBytes, 1, Short.MAX_VALUE);
    }

    /** A new owner keeps a large level 1 as its predecessor left it in {@code chunks}, except for an oversized chunk of an old format. */
    synchronized int getFactor(List<TableChunkDescriptor> chunks) {
        if (factor == 0) {
            long units = sumSelectedBytes(chunks, chunk -> chunk.level() == 1 && chunk.sizeBytes() < maxChunkBytes)
                    / unitBytes;
            factor = units < 2 ? 1 : Math.clamp(units + 1, 1, maxFactor);
        }
        return factor;
    }

    /** The capacity falls gradually, so that a burst of small publications does not empty the level. */
    synchronized void recordMerge(MergePlan plan) {
        long level0Bytes = sumSelectedBytes(plan.inputs(), chunk -> chunk.level() == 0);
        if (level0Bytes > 0) {
            factor = Math.clamp(Math.max(factor * 3 / 4, 2 * level0Bytes / unitBytes), 1, maxFactor);
        }
    }

    private static long sumSelectedBytes(
            List<TableChunkDescriptor> chunks, Predicate<TableChunkDescriptor> isSelected) {
        return MergePolicy.sumSizeBytes(chunks.stream().filter(isSelected).toList());
    }
}
