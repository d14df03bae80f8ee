package io.epochstore.core.maintenance.compaction;

import com.google.common.collect.Lists;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.maintenance.compaction.CompactionPlanner.Mode;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.write.checkpoint.DurableVersion;
import io.epochstore.core.write.checkpoint.Urgency;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compacts a list of segments as a pipeline. One task plans a page of segments at a time, and starts a task for each batch as
 * soon as the node's budget grants its memory, which is the only limit on concurrency. Single use.
 */
final class CompactionRound {
    // At most two pages are in progress, so these bound the heap of planned jobs and the rows of a publication.
    private static final int MAX_PAGE_SEGMENTS = 256;
    private static final int MAX_PAGE_EXTENTS = 4 * CompactionJob.MAX_INPUTS;

    private static final long MAX_DEFERRED_CHUNKS = 4;

    private final MaintenanceContext context;
    private final InputReachability reachability;
    private final ByteBufAllocator allocator;
    private final MemoryBudget budget;
    private final CompactionPacer pacer;
    private final CompactionSettings settings;
    private final Mode mode;
    private final List<CompletableFuture<Void>> batchTasks = new ArrayList<>();
    private final Set<Long> skippedSegmentIds = ConcurrentHashMap.newKeySet();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    private final MemoryBudget retryPermit = MemoryBudget.createStandalone(1);
    private final Urgency urgency;
    private boolean hasStartedBatches;
    private boolean hasLogExtents;

    /** Creates a round whose batches are published with {@code urgency}. */
    CompactionRound(
            MaintenanceContext context,
            InputReachability reachability,
            ByteBufAllocator allocator,
            CompactionMemory memory,
            CompactionSettings settings,
            Mode mode,
            Urgency urgency) {
        this.context = context;
        this.reachability = reachability;
        this.allocator = allocator;
        this.budget = memory.getCompactionBudget();
        this.pacer = memory.getPacer();
        this.settings = settings;
        this.mode = mode;
        this.urgency = urgency;
    }

    /** Returns whether a takeover would lose little if the publication of {@code segments} waited for the next checkpoint. */
    static boolean isSmall(List<PackedSegment> segments, CompactionSettings settings) {
        return partitionIntoPages(segments).size() == 1
                && segments.stream().mapToLong(PackedSegment::getPackedBytes).sum()
                        <= MAX_DEFERRED_CHUNKS * settings.targetChunkBytes();
    }

    /** Blocks until all batches are published, or await the next checkpoint. A failure of the store or its objects is only recorded. */
    void compactSegments(List<PackedSegment> segments) {
        // A failure is expected, and its record in the damage registry is how a new owner learns of these extents.
        List<CompactionJob> logExtentJobs = runPlanner(planner -> planner.planLogExtentJobs(mode));
        hasLogExtents = !logExtentJobs.isEmpty();
        startJobs(logExtentJobs, mode == Mode.ALL ? failure::set : _ -> {});
        for (List<PackedSegment> page : partitionIntoPages(segments)) {
            int earlierTaskCount = batchTasks.size();
            startJobs(planJobs(page), failure::set);
            awaitBatches(earlierTaskCount);
        }
        awaitBatches(batchTasks.size());
    }

    /** Returns whether the round found extents in log chunks, of which one round covers a limited number. */
    boolean hasLogExtents() {
        return hasLogExtents;
    }

    boolean hasStartedBatches() {
        return hasStartedBatches;
    }

    /** Returns a thread-safe view of the segments that stay packed because their bytes are about to expire, or because of a failure. */
    Set<Long> getSkippedSegmentIds() {
        return skippedSegmentIds;
    }

    void throwIfFailed() {
        RuntimeException lastFailure = failure.get();
        if (lastFailure != null) {
            throw lastFailure;
        }
    }

    private void awaitBatches(int taskCount) {
        List<CompletableFuture<Void>> oldestTasks = batchTasks.subList(0, taskCount);
        context.getScheduler().await(CompletableFuture.allOf(oldestTasks.toArray(CompletableFuture<?>[]::new)));
        oldestTasks.clear();
    }

    private static List<List<PackedSegment>> partitionIntoPages(List<PackedSegment> segments) {
        List<List<PackedSegment>> pages = new ArrayList<>();
        long extentCount = 0;
        for (PackedSegment segment : segments) {
            extentCount += segment.getExtentCount();
            if (pages.isEmpty() || pages.getLast().size() == MAX_PAGE_SEGMENTS || extentCount > MAX_PAGE_EXTENTS) {
                pages.add(new ArrayList<>());
                extentCount = segment.getExtentCount();
            }
            pages.getLast().add(segment);
        }
        return pages;
    }

    private List<CompactionJob> planJobs(List<PackedSegment> segments) {
        List<CompactionJob> jobs = new ArrayList<>();
        context.lookUpInParallel("compaction-plan", segments, this::planSegment).forEach(jobs::addAll);
        return jobs;
    }

    private List<CompactionJob> planSegment(PackedSegment segment) {
        List<CompactionJob> jobs = runPlanner(planner -> planner.planJobs(segment, mode));
        if (jobs.isEmpty()) {
            skippedSegmentIds.add(segment.getSegmentId());
        }
        return jobs;
    }

    /** Returns the jobs of {@code plan} whose inputs are reachable, or none if it needs a damaged table. */
    private List<CompactionJob> runPlanner(Function<CompactionPlanner, List<CompactionJob>> plan) {
        List<CompactionJob> jobs = new ArrayList<>();
        try {
            jobs.addAll(context.host().readDurable(version -> plan.apply(createPlanner(version))));
        } catch (ObjectStoreException | CorruptObjectException planningFailure) {
            failure.set(planningFailure);
        }
        if (jobs.removeIf(job -> !reachability.isReachable(job)) && mode == Mode.ALL) {
            failure.set(new ContainerException(
                    ErrorCode.OVERLOADED, "an input of the compaction is in an unreachable bucket"));
        }
        return jobs;
    }

    private CompactionPlanner createPlanner(DurableVersion version) {
        return new CompactionPlanner(version.metadata(), context.damage(), settings, context.getTimeMillis());
    }

    /** Intents are recorded first, so that many batches share a journal record and none holds memory meanwhile. */
    private void startJobs(List<CompactionJob> jobs, Consumer<CorruptObjectException> onCorruption) {
        for (List<CompactionJob> part : Lists.partition(jobs, MAX_PAGE_SEGMENTS)) {
            List<CompactionBatch> batches = CompactionBatch.groupJobs(part, settings.targetChunkBytes());
            List<SegmentChunkKey> keys = context.host()
                    .acquireSegmentIntents(batches.stream()
                            .flatMap(batch -> batch.jobs().stream())
                            .map(CompactionJob::getStart)
                            .toList());
            int firstIndex = 0;
            for (CompactionBatch batch : batches) {
                int endIndex = firstIndex + batch.jobs().size();
                startBatch(batch, keys.subList(firstIndex, endIndex), onCorruption);
                firstIndex = endIndex;
            }
        }
    }

    private void startBatch(
            CompactionBatch batch, List<SegmentChunkKey> keys, Consumer<CorruptObjectException> onCorruption) {
        Scheduler scheduler = context.getScheduler();
        var rewriter = new BatchRewriter(context, reachability, allocator, budget, keys, onCorruption);
        hasStartedBatches = true;
        var charge = new BatchCharge(batch, budget, scheduler);
        batchTasks.add(scheduler.forkAction("compaction-batch", () -> {
            try {
                rewriter.uploadOutputs(batch, charge, retryPermit);
                pacer.recordProgress(batch.jobs().stream()
                        .mapToLong(CompactionJob::getLength)
                        .sum());
            } catch (ObjectStoreException | CorruptObjectException uploadFailure) {
                failure.set(uploadFailure);
                batch.jobs().forEach(job -> skippedSegmentIds.add(job.getSegmentId()));
            }
            CompletableFuture<?> durable = context.submitTransaction(urgency, rewriter::resolveIntents);
            if (urgency == Urgency.IMMEDIATE) {
                scheduler.await(durable);
            }
        }));
    }
}
