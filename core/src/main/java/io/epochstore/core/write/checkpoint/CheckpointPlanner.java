package io.epochstore.core.write.checkpoint;

import static io.epochstore.core.write.checkpoint.CheckpointSettings.MAX_CHUNK_BYTES;

import com.google.common.collect.Lists;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.chunk.ExtentFetch;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** Assigns the payloads of a checkpoint to packs and segment chunks. Thread-safe. */
record CheckpointPlanner(
        EpochContext context,
        VersionSet versions,
        InlineSettings inline,
        DirectChunkPolicy directChunks,
        Set<Long> directSegmentIds) {
    /**
     * The size of a pack for each millisecond in which the checkpoint's log was written. A PUT carries about 90 MB/s, so
     * the parallel uploads hold the log in memory for a ninth of that time.
     */
    private static final long PACK_BYTES_PER_LOG_MILLI = 10_000;

    /** Below this size, a PUT's fixed latency exceeds its transfer time. */
    private static final int MIN_TARGET_PACK_BYTES = 6 << 20;

    /**
     * Segments share a pack only if their age limits lie between the same two bounds. A pack of short-lived bytes then
     * expires as a whole, while one long-lived extent would keep all of it stored until its compaction.
     */
    private static final List<Duration> LIFETIME_BOUNDS =
            List.of(Duration.ofMinutes(4), Duration.ofMinutes(16), Duration.ofMinutes(64));

    /** Inline extents cost a pack of their own, so they must save at least one in this many rows. */
    private static final int MIN_INLINE_SHARE_DIVISOR = 4;

    record PlannedChunk(ChunkKey key, List<SegmentRun> runs, boolean isInline) {}

    /** Allocates the chunks for the consecutive chunks {@code log}. Blocks on table reads. */
    List<PlannedChunk> planChunks(List<LogHeader> log, LogContents contents) {
        long logMillis = log.getLast().commitTimeMillis() - log.getFirst().commitTimeMillis();
        int targetBytes = Math.clamp(logMillis * PACK_BYTES_PER_LOG_MILLI, MIN_TARGET_PACK_BYTES, MAX_CHUNK_BYTES);
        List<PlannedChunk> plan = new ArrayList<>();
        List<SegmentRun> packed = SegmentRun.groupBySegment(log, contents::getIntactSections);
        Function<SegmentRun, RetentionPolicy> getPolicy = awaitPolicies(List.copyOf(packed), log);
        List<SegmentRun> direct = directChunks.selectDirectRuns(packed, directSegmentIds);
        packed.removeAll(new HashSet<>(direct));
        List<PlannedChunk> directPlan = new ArrayList<>();
        for (SegmentRun run : direct) {
            for (SegmentRun part : run.splitEvenly(MAX_CHUNK_BYTES)) {
                if (contents.tryPrepareDirectRun(part, getPolicy.apply(part))) {
                    directPlan.add(new PlannedChunk(
                            versions.allocateSegmentChunkKey(part.getStart()), List.of(part), /* isInline= */ false));
                } else {
                    packed.add(part);
                }
            }
        }
        packed.sort(Comparator.comparingLong(SegmentRun::getSegmentId)
                .thenComparingLong(run -> run.getStart().offset()));
        Predicate<SegmentRun> isInline = selectInlineRuns(packed, getPolicy);
        planPacks(packed.stream().filter(isInline).toList(), targetBytes, /* isInline= */ true, plan);
        packed.removeIf(isInline);
        groupByLifetime(packed, getPolicy).forEach(runs -> planPacks(runs, targetBytes, /* isInline= */ false, plan));
        // The packs are uploaded while the segment chunks are compressed.
        plan.addAll(directPlan);
        return plan;
    }

    /** Short-lived extents keep their rows: they expire before a merge would pay, and retention looks up each several times. */
    private Predicate<SegmentRun> selectInlineRuns(
            List<SegmentRun> runs, Function<SegmentRun, RetentionPolicy> getPolicy) {
        Predicate<SegmentRun> isCandidate =
                run -> run.getLength() <= inline.maxExtentBytes() && classifyLifetime(getPolicy.apply(run)) == 0;
        long minCount = Math.max(inline.minExtentCount(), runs.size() / MIN_INLINE_SHARE_DIVISOR);
        return runs.stream().filter(isCandidate).count() >= minCount && acceptsInlinePack() ? isCandidate : _ -> false;
    }

    private boolean acceptsInlinePack() {
        try {
            return context.readLatest(
                                    versions::getCurrent,
                                    version -> version.metadata()
                                            .getInlineExtents()
                                            .listPacks())
                            .size()
                    < inline.getMaxPackCount();
        } catch (CorruptObjectException _) {
            return false;
        }
    }

    private void planPacks(List<SegmentRun> runs, int targetBytes, boolean isInline, List<PlannedChunk> plan) {
        List<SegmentRun> packRuns = new ArrayList<>();
        int sizeBytes = 0;
        for (SegmentRun run : runs) {
            for (SegmentRun part : run.splitEvenly(Math.min(targetBytes, ExtentFetch.MAX_REQUEST_BYTES))) {
                if (sizeBytes > 0 && sizeBytes + part.getLength() > targetBytes) {
                    plan.add(new PlannedChunk(versions.allocatePackKey(), packRuns, isInline));
                    packRuns = new ArrayList<>();
                    sizeBytes = 0;
                }
                packRuns.add(part);
                sizeBytes += part.getLength();
            }
        }
        if (!packRuns.isEmpty()) {
            plan.add(new PlannedChunk(versions.allocatePackKey(), packRuns, isInline));
        }
    }

    private static Collection<List<SegmentRun>> groupByLifetime(
            List<SegmentRun> runs, Function<SegmentRun, RetentionPolicy> getPolicy) {
        SortedMap<Integer, List<SegmentRun>> groups = new TreeMap<>();
        for (SegmentRun run : runs) {
            groups.computeIfAbsent(classifyLifetime(getPolicy.apply(run)), _ -> new ArrayList<>())
                    .add(run);
        }
        return groups.values();
    }

    /** Other readers may share the table reads, so they run in a task that outlives a cancelled attempt. */
    private Function<SegmentRun, RetentionPolicy> awaitPolicies(List<SegmentRun> runs, List<LogHeader> log) {
        Scheduler scheduler = context.getScheduler();
        return scheduler.await(scheduler.fork("checkpoint-policies", () -> loadPolicies(runs, log)));
    }

    /** Misses the changes in earlier checkpoints that are still unpublished, which costs only space. */
    private Function<SegmentRun, RetentionPolicy> loadPolicies(List<SegmentRun> runs, List<LogHeader> log) {
        List<Long> segmentIds = Lists.transform(runs, SegmentRun::getSegmentId);
        var policies = new SegmentPolicies(segmentIds);
        try {
            var _ = context.readLatest(versions::getCurrent, version -> {
                version.metadata()
                        .forEachSegment(segmentIds, row -> policies.putPolicy(row.segmentId(), row.retention()));
                return version;
            });
        } catch (CorruptObjectException _) {
            // The upload must go on, since it frees the memory of the log. The publication waits for the table.
        }
        for (LogHeader header : log) {
            for (LogOperation operation : header.getControlOperations()) {
                if (operation instanceof LogOperation.CreateSegment create) {
                    policies.putPolicy(create.segmentId(), create.retention());
                } else if (operation instanceof LogOperation.SetRetention change) {
                    policies.putPolicy(change.segmentId(), change.retention());
                }
            }
        }
        return run -> policies.getPolicy(run.getSegmentId());
    }

    /** Returns the number of {@link #LIFETIME_BOUNDS} within which {@code policy} truncates a byte. */
    private static int classifyLifetime(RetentionPolicy policy) {
        int boundCount = 0;
        for (Duration bound : LIFETIME_BOUNDS) {
            if (policy.maxAgeMillis() > 0 && policy.maxAgeMillis() <= bound.toMillis()) {
                boundCount++;
            }
        }
        return boundCount;
    }
}
