package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.maintenance.compaction.CompactionPlanner.Mode;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.maintenance.job.MaintenanceLoop;
import io.epochstore.core.write.checkpoint.DurableVersion;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Parallel;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs the compaction of one epoch. Thread-safe.
 *
 * <p>A round scans the packs, then plans, rewrites and publishes small batches of segments independently. It keeps no
 * state of its own, so a takeover loses only the batches in progress.
 */
public final class Compactor {
    private static final int MAX_CONCURRENT_BATCHES = 4;
    private static final int MAX_BATCH_SIZE = 256;
    private static final int MAX_CONCURRENT_PLANS = 32;
    private static final int MAX_BATCH_EXTENTS = 2 * CompactionJob.MAX_INPUTS;
    private static final int MAX_ROUND_SEGMENTS = 1024;

    private final MaintenanceContext context;
    private final CompactionSettings settings;
    private final BatchRewriter rewriter;
    private final MaintenanceLoop loop;
    private volatile CompactionBacklog backlog = new CompactionBacklog(0, 0, 0);

    /** Creates a compactor whose buffers are charged to {@code memoryBudget}, which all compactors of a node share. */
    public Compactor(
            MaintenanceContext context,
            ByteBufAllocator allocator,
            MemoryBudget memoryBudget,
            CompactionSettings settings) {
        this.context = context;
        this.settings = settings;
        this.rewriter = new BatchRewriter(context, allocator, memoryBudget);
        this.loop = new MaintenanceLoop("compaction", RequestClass.COMPACTION, context);
    }

    /** Starts the periodic rounds, which end with the environment's scheduler. */
    public void start() {
        loop.start(this::compactDueSegments);
    }

    /**
     * Blocks until every retained byte that was committed before this call is in a segment chunk.
     *
     * @throws CorruptObjectException if an input is damaged or lost
     */
    public void compactNow() {
        context.host().checkpointNow();
        loop.runExclusively(() -> {
            rewriteLogExtents(Mode.ALL);
            List<PackedSegment> segments = scanPacks(Mode.ALL);
            // Fixed end offsets keep concurrent appends from prolonging the loop.
            Map<Long, Long> endOffsets = segments.stream()
                    .collect(Collectors.toMap(PackedSegment::getSegmentId, PackedSegment::getEndOffset));
            while (runRound(segments, Mode.ALL)) {
                segments = scanPacks(Mode.ALL).stream()
                        .filter(segment ->
                                segment.getStartOffset() < endOffsets.getOrDefault(segment.getSegmentId(), 0L))
                        .toList();
            }
        });
    }

    public CompactionBacklog getBacklog() {
        return backlog;
    }

    private Duration compactDueSegments() {
        rewriteLogExtents(Mode.DUE);
        // The oldest are chosen, then ordered by id as in a pack, so that the GETs of one batch coalesce.
        List<PackedSegment> segments = scanPacks(Mode.DUE).stream()
                .filter(segment -> segment.needsCompaction())
                .sorted(Comparator.comparingLong(PackedSegment::getAgeMillis).reversed())
                .limit(MAX_ROUND_SEGMENTS)
                .sorted(Comparator.comparingLong(PackedSegment::getSegmentId))
                .toList();
        boolean plannedJobs = runRound(segments, Mode.DUE);
        return plannedJobs && segments.size() == MAX_ROUND_SEGMENTS ? Duration.ZERO : settings.interval();
    }

    private List<PackedSegment> scanPacks(Mode mode) {
        BiPredicate<PackKey, PackRow.LiveExtent> isExcluded = (pack, extent) -> mode == Mode.DUE
                && context.damage()
                        .overlapsDamage(
                                pack, extent.segmentId(), extent.startOffset(), extent.startOffset() + extent.length());
        PackSummary summary = context.host()
                .readDurable(version -> PackSummary.summarizePacks(
                        version.metadata().scanPacks(), isExcluded, settings, context.getTimeMillis()));
        backlog = summary.backlog();
        return summary.segments();
    }

    /** Returns whether any job was planned. Corruption is thrown last, so that it does not stop unaffected segments. */
    private boolean runRound(List<PackedSegment> segments, Mode mode) {
        AtomicReference<@Nullable CorruptObjectException> corruption = new AtomicReference<>();
        List<List<PackedSegment>> groups =
                partitionIntoBatches(segments, PackedSegment::getPackedBytes, PackedSegment::getExtentCount);
        List<Boolean> results =
                Parallel.map(context.getScheduler(), "compaction-batch", MAX_CONCURRENT_BATCHES, groups, group -> {
                    List<CompactionJob> jobs = planJobs(group, mode);
                    rewriteJobs(jobs, corruption::set);
                    return !jobs.isEmpty();
                });
        CorruptObjectException failure = corruption.get();
        if (failure != null) {
            throw failure;
        }
        return results.contains(true);
    }

    /** A failure is expected, and its record in the damage registry is how a new owner learns of these extents. */
    private void rewriteLogExtents(Mode mode) {
        rewriteJobs(context.host().readDurable(version -> createPlanner(version).planLogExtentJobs(mode)), _ -> {});
    }

    private void rewriteJobs(List<CompactionJob> jobs, Consumer<CorruptObjectException> onCorruption) {
        partitionIntoBatches(jobs, CompactionJob::getLength, job -> job.inputs().size())
                .forEach(batch -> rewriter.rewriteBatch(batch, onCorruption));
    }

    private CompactionPlanner createPlanner(DurableVersion version) {
        return new CompactionPlanner(version.metadata(), context.damage(), settings, context.getTimeMillis());
    }

    private List<CompactionJob> planJobs(List<PackedSegment> segments, Mode mode) {
        return context.host().readDurable(version -> {
            CompactionPlanner planner = createPlanner(version);
            return Parallel.map(
                            context.getScheduler(),
                            "compaction-plan",
                            MAX_CONCURRENT_PLANS,
                            segments,
                            segment -> planner.planJobs(segment, mode))
                    .stream()
                    .flatMap(List::stream)
                    .toList();
        });
    }

    /** An element that exceeds a limit by itself gets its own batch. */
    private <T> List<List<T>> partitionIntoBatches(
            List<T> elements, ToLongFunction<T> getBytes, ToLongFunction<T> getExtentCount) {
        List<List<T>> batches = new ArrayList<>();
        long batchBytes = 0;
        long extentCount = 0;
        for (T element : elements) {
            batchBytes += getBytes.applyAsLong(element);
            extentCount += getExtentCount.applyAsLong(element);
            if (batches.isEmpty()
                    || batches.getLast().size() == MAX_BATCH_SIZE
                    || batchBytes > settings.targetChunkBytes()
                    || extentCount > MAX_BATCH_EXTENTS) {
                batches.add(new ArrayList<>());
                batchBytes = getBytes.applyAsLong(element);
                extentCount = getExtentCount.applyAsLong(element);
            }
            batches.getLast().add(element);
        }
        return batches;
    }
}
