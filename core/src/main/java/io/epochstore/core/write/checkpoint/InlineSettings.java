package io.epochstore.core.write.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Which extents a checkpoint stores {@linkplain io.epochstore.core.format.metadata.InlineExtents inline}, and how their packs are merged.
 *
 * @param maxExtentBytes the largest inline extent. Above it, a row costs less than the rewrite of the bytes by a merge
 * @param minExtentCount the fewest inline extents of one checkpoint
 * @param mergePackCount the number of packs with inline extents that starts a merge
 * @param mergeExtentCount about how many extents one output of a merge combines
 */
public record InlineSettings(int maxExtentBytes, int minExtentCount, int mergePackCount, int mergeExtentCount) {
    /** An hour has up to 240 checkpoints. Merges of 15 minimize the sum of its merged and unmerged packs. */
    public static final InlineSettings DEFAULT = new InlineSettings(8 << 10, 64, 15, 16_384);

    private static final int MAX_PACKS_FACTOR = 4;
    private static final int MERGE_PACK_COUNT_LIMIT = 64;

    public InlineSettings {
        checkArgument(
                maxExtentBytes >= 0 && minExtentCount > 0 && mergeExtentCount > 0,
                "maxExtentBytes %s is negative, or minExtentCount %s or mergeExtentCount %s is not positive",
                maxExtentBytes,
                minExtentCount,
                mergeExtentCount);
        checkArgument(
                2 <= mergePackCount && mergePackCount <= MERGE_PACK_COUNT_LIMIT,
                "mergePackCount %s is outside 2 to %s",
                mergePackCount,
                MERGE_PACK_COUNT_LIMIT);
    }

    /** Returns the number of unmerged packs from which checkpoints write rows, which bounds the cost of a lookup. */
    int getMaxPackCount() {
        return MAX_PACKS_FACTOR * mergePackCount;
    }
}
