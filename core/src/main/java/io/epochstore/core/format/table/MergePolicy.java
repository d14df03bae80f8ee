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
                : (double) sumSizeBytes(members) / settings.getLevelCapacityBytes(level);
    }

    private MergePlan planLevelMerge(List<TableChunkDescriptor> chunks, int level) {
        int outputLevel = level + 1;
        var target = new SortedRun(selectLevel(chunks, outputLevel));
        List<TableChunkDescriptor> sources = selectLevel(chunks, level);
        if (level > 0) {
            // The smallest overlap per byte moved is at most about the size ratio, which bounds the merge.
            sources = List.of(Collections.min(
                    sources,
                    Comparator.comparingDouble(
                            chunk -> (double) sumSizeBytes(findOverlap(target, List.of(chunk))) / chunk.sizeBytes())));
        }
        List<TableChunkDescriptor> inputs = new ArrayList<>(findOverlap(target, sources));
        inputs.addAll(sources);
        int maxOutputCount = Math.toIntExact(Math.ceilDiv(sumSizeBytes(inputs), settings.chunkSizeBytes()));
        return new MergePlan(
                inputs,
                outputLevel,
                maxOutputCount,
                chunks.stream().filter(chunk -> chunk.level() > outputLevel).toList());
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
