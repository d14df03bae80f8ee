package io.epochstore.core.format.table;

import io.epochstore.core.format.layout.TableChunkDescriptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Leveled merging: the level that most exceeds its capacity moves one chunk into the next level.
 *
 * <p>The choice depends only on the live chunks, and each merge is small and published alone. A takeover therefore
 * loses at most one merge, and the successor continues without further state.
 */
final class MergePolicy {
    /** The limit on level-0 chunks, as a multiple of {@link TableSettings#level0MergeThreshold}. */
    private static final int LEVEL0_LIMIT_FACTOR = 8;

    private final TableSettings settings;

    MergePolicy(TableSettings settings) {
        this.settings = settings;
    }

    boolean isLevel0Full(List<TableChunkDescriptor> chunks) {
        return computeUtilization(chunks, 0) >= LEVEL0_LIMIT_FACTOR;
    }

    /** Returns a merge for each level that exceeds its capacity, the most urgent first. */
    Stream<MergePlan> planMerges(List<TableChunkDescriptor> chunks) {
        return chunks.stream()
                .map(TableChunkDescriptor::level)
                .distinct()
                .filter(level -> computeUtilization(chunks, level) >= 1)
                .sorted(Comparator.comparingDouble(level -> -computeUtilization(chunks, level)))
                .map(level -> planLevelMerge(chunks, level));
    }

    private double computeUtilization(List<TableChunkDescriptor> chunks, int level) {
        List<TableChunkDescriptor> members = selectLevel(chunks, level);
        return level == 0
                ? (double) members.size() / settings.level0MergeThreshold()
                : (double) sumSizeBytes(members) / computeCapacityBytes(chunks, level);
    }

    private double computeCapacityBytes(List<TableChunkDescriptor> chunks, int level) {
        int deepestLevel = chunks.stream().mapToInt(TableChunkDescriptor::level).max().orElseThrow();
        double capacityBytes = settings.getLevelCapacityBytes(level);
        if (level == deepestLevel || !Boolean.getBoolean("experiment.relativeCapacity")) {
            return capacityBytes;
        }
        double shareBytes = sumSizeBytes(selectLevel(chunks, deepestLevel)) / Math.pow(settings.levelSizeRatio(), deepestLevel - level);
        return Math.clamp(shareBytes, settings.getLevelCapacityBytes(Math.max(1, level - 1)), capacityBytes);
    }

    private MergePlan planLevelMerge(List<TableChunkDescriptor> chunks, int level) {
        int outputLevel = level + 1;
        var target = new SortedRun(selectLevel(chunks, outputLevel));
        List<TableChunkDescriptor> sources = selectLevel(chunks, level);
        if (level > 0 && !Boolean.getBoolean("experiment.oldestFirst")) {
            sources = List.of(Collections.min(
                    sources,
                    Comparator.comparingDouble(
                            chunk -> (double) sumSizeBytes(findOverlap(target, List.of(chunk))) / chunk.sizeBytes())));
        } else if (level > 0) {
            // The oldest chunk moves first, so that every tombstone reaches the deepest level.
            sources = List.of(Collections.min(
                    sources,
                    Comparator.comparingLong((TableChunkDescriptor chunk) -> chunk.key().epoch())
                            .thenComparingLong(chunk -> chunk.key().offset())));
        }
        List<TableChunkDescriptor> inputs = new ArrayList<>(findOverlap(target, sources));
        inputs.addAll(sources);
        int maxOutputCount = Math.toIntExact(Math.ceilDiv(sumSizeBytes(inputs), settings.chunkSizeBytes()));
        return new MergePlan(
                inputs,
                outputLevel,
                maxOutputCount + findSplitKeys(inputs, chunks, outputLevel).size(),
                chunks.stream().filter(chunk -> chunk.level() > outputLevel).toList());
    }

    /** Returns the keys at which a new output starts, so that each overlaps a bounded part of the level below it. */
    List<byte[]> findSplitKeys(List<TableChunkDescriptor> inputs, List<TableChunkDescriptor> chunks, int outputLevel) {
        if (!Boolean.getBoolean("experiment.split")) {
            return List.of();
        }
        long maxOverlapBytes = (long) settings.levelSizeRatio() * settings.chunkSizeBytes();
        List<byte[]> splitKeys = new ArrayList<>();
        long overlapBytes = 0;
        for (TableChunkDescriptor chunk : findOverlap(new SortedRun(selectLevel(chunks, outputLevel + 1)), inputs)) {
            if (overlapBytes >= maxOverlapBytes && !UserTextRange.contains(chunk.firstKey())) {
                splitKeys.add(chunk.firstKey());
                overlapBytes = 0;
            }
            overlapBytes += chunk.sizeBytes();
        }
        return splitKeys;
    }

    /** Returns the chunks of {@code target} within the smallest key range that covers {@code sources}. */
    private static List<TableChunkDescriptor> findOverlap(SortedRun target, List<TableChunkDescriptor> sources) {
        return target.findOverlappingChunks(
                sources.stream()
                        .map(TableChunkDescriptor::firstKey)
                        .min(Row.KEY_ORDER)
                        .orElseThrow(),
                sources.stream()
                        .map(TableChunkDescriptor::lastKey)
                        .max(Row.KEY_ORDER)
                        .orElseThrow());
    }

    private static List<TableChunkDescriptor> selectLevel(List<TableChunkDescriptor> chunks, int level) {
        return chunks.stream().filter(chunk -> chunk.level() == level).toList();
    }

    static long sumSizeBytes(List<TableChunkDescriptor> chunks) {
        return chunks.stream().mapToLong(TableChunkDescriptor::sizeBytes).sum();
    }
}
