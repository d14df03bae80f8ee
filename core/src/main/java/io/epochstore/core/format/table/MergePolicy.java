package io.epochstore.core.format.table;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Leveled merging of one version of the tree: the level that most exceeds its capacity moves one chunk into the next level.
 *
 * <p>That chunk is the one whose key range has waited longest for a merge, so every tombstone reaches the row that it
 * deletes. Choosing the cheapest merge instead starves tombstones, which are small and spread over many chunks.
 *
 * <p>The choice depends only on the live chunks and {@link Level1Capacity}, and each merge is small and published alone. A takeover therefore
 * loses at most one merge, and the successor continues without further state.
 */
final class MergePolicy {
    /** The limit on level-0 runs, as a multiple of {@link TableSettings#level0MergeThreshold}. */
    private static final int LEVEL0_LIMIT_FACTOR = 8;

    /** The limit on level-0 chunks, as a multiple of that on its runs. */
    private static final int MAX_CHUNKS_PER_RUN = 4;

    /** Leaves room below the limit for the publications during a merge. */
    private static final int MAX_THRESHOLD_FACTOR = 6;

    private final TableSettings settings;
    private final int level1Factor;
    private final NavigableMap<Integer, List<TableChunkDescriptor>> levels;

    MergePolicy(TableSettings settings, List<TableChunkDescriptor> chunks) {
        this(settings, /* level1Factor= */ 1, chunks);
    }

    /** Level 1 holds {@code level1Factor} times the capacity in {@code settings}, and so does each deeper level. */
    MergePolicy(TableSettings settings, int level1Factor, List<TableChunkDescriptor> chunks) {
        this.level1Factor = level1Factor;
        this.settings = settings;
        levels = chunks.stream()
                .collect(Collectors.groupingBy(TableChunkDescriptor::level, TreeMap::new, Collectors.toList()));
    }

    boolean isLevel0Full() {
        int maxRunCount = LEVEL0_LIMIT_FACTOR * settings.level0MergeThreshold();
        return getLevel(0).size() >= MAX_CHUNKS_PER_RUN * maxRunCount
                || SortedRun.groupChunks(getLevel(0)).size() >= maxRunCount;
    }

    /** Returns the possible merges of the levels that exceed their capacity, the most urgent first. */
    Stream<MergePlan> planMerges() {
        return levels.keySet().stream()
                .filter(level -> computeUtilization(level) >= 1)
                .sorted(Comparator.comparingDouble(level -> -computeUtilization(level)))
                .flatMap(this::planLevelMerges);
    }

    private double computeUtilization(int level) {
        return level == 0
                ? (double) getLevel(0).size() / computeLevel0Threshold()
                : (double) sumSizeBytes(getLevel(level)) / computeCapacityBytes(level);
    }

    /** Each merge of level 0 rewrites level 1, so a large level 1 waits for more chunks. */
    private int computeLevel0Threshold() {
        long factor = sumSizeBytes(getLevel(1)) / (2 * settings.level1SizeBytes());
        return Math.clamp(factor, 1, MAX_THRESHOLD_FACTOR) * settings.level0MergeThreshold();
    }

    /** A row in an upper level can supersede one in the deepest, so their relative sizes bound the share of dead rows. */
    private long computeCapacityBytes(int level) {
        long maxCapacityBytes = computeMaxCapacityBytes(level);
        int deepestLevel = levels.lastKey();
        if (level == 1 || level == deepestLevel) {
            return maxCapacityBytes;
        }
        long shareBytes = sumSizeBytes(getLevel(deepestLevel))
                / LongMath.saturatedPow(settings.levelSizeRatio(), deepestLevel - level);
        return Math.clamp(shareBytes, computeMaxCapacityBytes(level - 1), maxCapacityBytes);
    }

    private long computeMaxCapacityBytes(int level) {
        return LongMath.saturatedMultiply(level1Factor, settings.getLevelCapacityBytes(level));
    }

    private Stream<MergePlan> planLevelMerges(int level) {
        var target = new SortedRun(getLevel(level + 1));
        if (level == 0) {
            return Stream.of(planMove(getLevel(0), findOverlap(target, getLevel(0))));
        }
        return new SortedRun(getLevel(level))
                .listMergeUnits().stream()
                        .map(source -> new Candidate(source, findOverlap(target, source)))
                        .sorted(Comparator.comparing(Candidate::findOldestKey, SortedRun.WRITE_ORDER))
                        .map(candidate -> isTooWide(candidate)
                                ? planSplit(candidate)
                                : planMove(candidate.source(), candidate.overlap()));
    }

    /** Returns the merge that moves {@code source}, a merge unit or all of level 0, into the next level, or that must split it first. */
    MergePlan planDescent(List<TableChunkDescriptor> source) {
        int level = source.getFirst().level();
        var candidate = new Candidate(source, findOverlap(new SortedRun(getLevel(level + 1)), source));
        return level > 0 && isTooWide(candidate) ? planSplit(candidate) : planMove(source, candidate.overlap());
    }

    /** Returns the merge that drops the tombstones of {@code unit}, which is in the deepest level. */
    MergePlan planRewrite(List<TableChunkDescriptor> unit) {
        return new MergePlan(unit, unit.getFirst().level(), countOutputs(unit), List.of(), List.of());
    }

    /** Returns a small merge whose inputs include {@code chunk}. */
    MergePlan planReplacement(TableChunkDescriptor chunk) {
        int level = chunk.level();
        if (level == 0) {
            return planDescent(getLevel(0));
        }
        List<TableChunkDescriptor> unit = new SortedRun(getLevel(level))
                .listMergeUnits().stream()
                        .filter(candidate -> candidate.contains(chunk))
                        .findFirst()
                        .orElseThrow();
        return new MergePlan(unit, level, countOutputs(unit), List.of(), findDeeperChunks(level));
    }

    private boolean isTooWide(Candidate candidate) {
        return candidate.listOverlapUnits().size() > 1
                && sumSizeBytes(candidate.overlap()) > (long) settings.levelSizeRatio() * settings.chunkSizeBytes();
    }

    private MergePlan planMove(List<TableChunkDescriptor> sources, List<TableChunkDescriptor> overlap) {
        List<TableChunkDescriptor> inputs = new ArrayList<>(overlap);
        inputs.addAll(sources);
        int outputLevel = sources.getFirst().level() + 1;
        return new MergePlan(inputs, outputLevel, countOutputs(inputs), List.of(), findDeeperChunks(outputLevel));
    }

    private int countOutputs(List<TableChunkDescriptor> inputs) {
        return Math.toIntExact(Math.ceilDiv(sumSizeBytes(inputs), settings.chunkSizeBytes()));
    }

    /** Splits a chunk within its level. That bounds the merges of its parts, which also skip the chunks between them. */
    private MergePlan planSplit(Candidate candidate) {
        List<List<TableChunkDescriptor>> overlap = candidate.listOverlapUnits();
        List<byte[]> splitKeys =
                Lists.partition(overlap, Math.ceilDiv(overlap.size(), settings.levelSizeRatio())).stream()
                        .skip(1)
                        .map(part -> UserTextRange.widenLowerBound(
                                part.getFirst().getFirst().firstKey()))
                        .toList();
        int level = candidate.source().getFirst().level();
        return new MergePlan(
                candidate.source(),
                level,
                splitKeys.size() + countOutputs(candidate.source()),
                splitKeys,
                findDeeperChunks(level));
    }

    /** Returns the chunks of {@code target} within the smallest key range that covers {@code sources}. */
    private static List<TableChunkDescriptor> findOverlap(SortedRun target, List<TableChunkDescriptor> sources) {
        return target.findOverlappingUnits(
                Collections.min(Lists.transform(sources, TableChunkDescriptor::firstKey), Row.KEY_ORDER),
                Collections.max(Lists.transform(sources, TableChunkDescriptor::lastKey), Row.KEY_ORDER));
    }

    private List<TableChunkDescriptor> findDeeperChunks(int level) {
        return levels.tailMap(level + 1).values().stream().flatMap(List::stream).toList();
    }

    private List<TableChunkDescriptor> getLevel(int level) {
        return levels.getOrDefault(level, List.of());
    }

    static long sumSizeBytes(List<TableChunkDescriptor> chunks) {
        return chunks.stream().mapToLong(TableChunkDescriptor::sizeBytes).sum();
    }

    /** A merge unit, and the chunks of the next level in its key range. */
    private record Candidate(List<TableChunkDescriptor> source, List<TableChunkDescriptor> overlap) {
        List<List<TableChunkDescriptor>> listOverlapUnits() {
            return new SortedRun(overlap).listMergeUnits();
        }

        /** The source's own age is not enough: merges from above can renew it indefinitely. */
        TableKey findOldestKey() {
            return Stream.concat(source.stream(), overlap.stream())
                    .map(TableChunkDescriptor::key)
                    .min(SortedRun.WRITE_ORDER)
                    .orElseThrow();
        }
    }
}
