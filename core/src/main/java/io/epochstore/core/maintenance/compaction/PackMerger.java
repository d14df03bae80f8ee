package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.InlineExtents;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.maintenance.job.MaintenanceLoop;
import io.epochstore.core.write.checkpoint.InlineSettings;
import io.epochstore.core.write.checkpoint.Urgency;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * Keeps the packs with {@linkplain InlineExtents inline extents} few. Confined to compaction's task.
 *
 * <p>It sweeps the segments in the order of their ids, which is the order within each pack, and merges one range of them at a
 * time from all these packs. The oldest pack's remaining pages are its only cursor, so any later owner continues the sweep.
 */
final class PackMerger {
    /** A round does this many merges for each excess pack, which spreads a sweep over several checkpoints and still keeps up. */
    private static final int MERGES_PER_EXCESS_PACK = 4;

    private static final int MAX_MERGES_PER_ROUND = 64;

    /** Bounds the direct memory of one merge. */
    private static final int MAX_MERGE_BYTES = 16 << 20;

    private final MaintenanceContext context;
    private final MaintenanceLoop loop;
    private final ByteBufAllocator allocator;
    private final MemoryBudget budget;
    private final InlineSettings settings;

    PackMerger(
            MaintenanceContext context,
            MaintenanceLoop loop,
            ByteBufAllocator allocator,
            MemoryBudget budget,
            InlineSettings settings) {
        this.context = context;
        this.loop = loop;
        this.allocator = allocator;
        this.budget = budget;
        this.settings = settings;
    }

    /** Blocks until one round of merges is durable, if any is due. */
    void mergeDuePacks() {
        List<PackKey> packs = context.host()
                .readDurable(version -> version.metadata().getInlineExtents().listPacks());
        if (packs.size() < settings.mergePackCount()) {
            return;
        }
        List<PackKey> excessPacks = packs.subList(0, packs.size() - settings.mergePackCount() + 1);
        try {
            mergeSegments(packs, excessPacks);
        } finally {
            // The next round must see the results of this one, even after a failure.
            loop.commitTransaction(
                    Urgency.NEXT_CHECKPOINT,
                    transaction -> packs.forEach(transaction.rows()::unlistPackWithoutInlineExtents));
        }
    }

    private void mergeSegments(List<PackKey> packs, List<PackKey> excessPacks) {
        int maxMerges = Math.min(MAX_MERGES_PER_ROUND, MERGES_PER_EXCESS_PACK * excessPacks.size());
        long nextSegmentId = 0;
        for (int mergeCount = 0; mergeCount < maxMerges; mergeCount++) {
            long firstSegmentId = nextSegmentId;
            List<CompactionJob> jobs = context.host()
                    .readDurable(version ->
                            planJobs(version.metadata().getInlineExtents(), packs, excessPacks, firstSegmentId));
            if (jobs.isEmpty()) {
                return;
            }
            var merge = new PackMerge(
                    context,
                    packs,
                    jobs.getFirst().getSegmentId(),
                    jobs.getLast().getSegmentId());
            try {
                merge.uploadOutput(jobs, allocator, budget);
            } finally {
                var _ = context.submitTransaction(Urgency.NEXT_CHECKPOINT, merge::publishOutput);
            }
            nextSegmentId = jobs.getLast().getSegmentId() + 1;
        }
    }

    /** Returns the runs of consecutive extents of whole segments, from the first at or after {@code minSegmentId} in an excess pack. */
    private List<CompactionJob> planJobs(
            InlineExtents inline, List<PackKey> packs, List<PackKey> excessPacks, long minSegmentId) {
        Optional<ExtentRow> first =
                inline.scanExtents(excessPacks, minSegmentId, Long.MAX_VALUE).findFirst();
        if (first.isEmpty()) {
            return List.of();
        }
        List<ExtentRow> extents = new ArrayList<>();
        long sizeBytes = 0;
        for (Iterator<ExtentRow> candidates = inline.scanExtents(
                                packs, first.get().segmentId(), Long.MAX_VALUE)
                        .iterator();
                candidates.hasNext(); ) {
            ExtentRow extent = candidates.next();
            boolean isFull = extents.size() >= settings.mergeExtentCount() || sizeBytes >= MAX_MERGE_BYTES;
            if (isFull && extent.segmentId() != extents.getLast().segmentId()) {
                break;
            }
            extents.add(extent);
            sizeBytes += extent.length();
        }
        return CompactionJob.groupConsecutive(extents);
    }
}
