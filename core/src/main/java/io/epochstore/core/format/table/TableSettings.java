package io.epochstore.core.format.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;

/**
 * The shape of the tree. Readers need none of these values, so they may differ between owners.
 *
 * @param blockSizeBytes the target size of a block, which is the unit of a point read
 * @param chunkSizeBytes the target size of a merge output; a merge reads about {@code levelSizeRatio + 2} chunks
 * @param level0MergeThreshold the number of level-0 chunks that starts a merge
 * @param level1SizeBytes the capacity of level 1
 * @param levelSizeRatio the capacity of each deeper level relative to the level above it
 * @param deletionBudgetBytes the size of the rows that one checkpoint reads for range deletions, besides a small amount for each range
 */
public record TableSettings(
        int blockSizeBytes,
        int chunkSizeBytes,
        int level0MergeThreshold,
        long level1SizeBytes,
        int levelSizeRatio,
        long deletionBudgetBytes) {
    public static final TableSettings DEFAULT = new TableSettings(32 << 10, 8 << 20, 4, 1 << 20, 8);

    public TableSettings {
        checkArgument(
                blockSizeBytes > 0 && blockSizeBytes <= chunkSizeBytes && chunkSizeBytes <= 256 << 20,
                "expected 0 < blockSizeBytes %s <= chunkSizeBytes %s <= 256 MiB",
                blockSizeBytes,
                chunkSizeBytes);
        checkArgument(level0MergeThreshold > 0, "level0MergeThreshold %s is not positive", level0MergeThreshold);
        checkArgument(level1SizeBytes > 0, "level1SizeBytes %s is not positive", level1SizeBytes);
        checkArgument(levelSizeRatio >= 2, "levelSizeRatio %s is below 2", levelSizeRatio);
        checkArgument(deletionBudgetBytes >= 0, "deletionBudgetBytes %s is negative", deletionBudgetBytes);
    }

    /** Creates settings whose {@code deletionBudgetBytes} is the size of 128 blocks. */
    public TableSettings(
            int blockSizeBytes,
            int chunkSizeBytes,
            int level0MergeThreshold,
            long level1SizeBytes,
            int levelSizeRatio) {
        this(
                blockSizeBytes,
                chunkSizeBytes,
                level0MergeThreshold,
                level1SizeBytes,
                levelSizeRatio,
                128L * blockSizeBytes);
    }

    public TableSettings withDeletionBudgetBytes(long newBudgetBytes) {
        return new TableSettings(
                blockSizeBytes, chunkSizeBytes, level0MergeThreshold, level1SizeBytes, levelSizeRatio, newBudgetBytes);
    }

    /** Returns the largest capacity of {@code level}, which is at least 1. */
    long getLevelCapacityBytes(int level) {
        return LongMath.saturatedMultiply(level1SizeBytes, LongMath.saturatedPow(levelSizeRatio, level - 1));
    }
}
