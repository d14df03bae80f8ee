package io.epochstore.core.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkUploads;
import io.epochstore.core.format.chunk.ChunkUploads.UploadedChunk;
import io.epochstore.core.format.chunk.ExtentContent;
import io.epochstore.core.format.chunk.ExtentFetch;
import io.epochstore.core.format.chunk.ExtentJoiner;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.ChunkReferences;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.write.checkpoint.SegmentOffset;
import io.epochstore.core.write.checkpoint.Transaction;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves the inline extents of a range of segments into one pack, in which each run of consecutive ones is a single extent with a
 * row. Confined to one task at a time.
 *
 * <p>An extent that it cannot move gets a row where it lies. A merge thus never waits for a damaged pack or a stalled upload, and
 * leaves it to compaction.
 */
final class PackMerge {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);

    private final MaintenanceContext context;
    private final List<PackKey> packs;
    private final long firstSegmentId;
    private final long lastSegmentId;

    /** All intents, including those of repeated uploads. */
    private final List<ChunkKey> intents = new ArrayList<>();

    private @Nullable UploadedChunk output;

    /** Creates the merge of {@code packs}, oldest first, for an inclusive range of segments. */
    PackMerge(MaintenanceContext context, List<PackKey> packs, long firstSegmentId, long lastSegmentId) {
        this.context = context;
        this.packs = packs;
        this.firstSegmentId = firstSegmentId;
        this.lastSegmentId = lastSegmentId;
    }

    /** Blocks until a pack holds the verified bytes of the readable {@code jobs}. */
    void uploadOutput(List<CompactionJob> jobs, ByteBufAllocator allocator, MemoryBudget budget) {
        Scheduler scheduler = context.getScheduler();
        var batch = new CompactionBatch(jobs);
        ChunkKey key = acquireIntent();
        List<ExtentFetch> fetches = new ArrayList<>();
        try (var _ = new BatchCharge(batch, budget, scheduler)) {
            Map<ChunkExtent, ExtentFetch> fetchesByExtent = new HashMap<>();
            for (List<ChunkExtent> request : batch.reads().requests()) {
                fetches.add(new ExtentFetch(context.store(), scheduler, request));
                request.forEach(extent -> fetchesByExtent.put(extent, fetches.getLast()));
            }
            var _ = scheduler.awaitCompletion(
                    CompletableFuture.allOf(
                            fetches.stream().map(ExtentFetch::whenAnswered).toArray(CompletableFuture<?>[]::new)),
                    READ_TIMEOUT);
            List<ExtentContent> contents = new ArrayList<>(jobs.size());
            jobs.forEach(job -> joinInputs(job, fetchesByExtent).ifPresent(contents::add));
            if (!contents.isEmpty()) {
                try (var uploads =
                        new ChunkUploads(context.store(), scheduler, allocator, _ -> List.of(acquireIntent()))) {
                    uploads.startUpload(key, contents);
                    output = Iterables.getFirst(
                            uploads.awaitChunks(
                                    () -> budget.hasWaiters() && context.host().isCompactionStalled(0)),
                            null);
                }
            }
        } finally {
            fetches.forEach(ExtentFetch::close);
        }
    }

    /** Leaves no inline extent in the range, and resolves the intents. It may run more than once. */
    void publishOutput(Transaction transaction) {
        MetadataBatch rows = transaction.rows();
        Map<SegmentOffset, ChunkExtent> locationsByStart = new HashMap<>();
        if (output != null) {
            output.extents()
                    .forEach(extent ->
                            locationsByStart.put(new SegmentOffset(extent.segmentId(), extent.startOffset()), extent));
        }
        List<ExtentRow> moved = new ArrayList<>();
        List<ExtentRow> unmoved = new ArrayList<>();
        List<PackRow.LiveExtent> published = new ArrayList<>();
        // Marking may have removed inputs. Those that remain have the same bytes as when they were read.
        for (CompactionJob job : CompactionJob.groupConsecutive(rows.getInlineExtents()
                .scanExtents(packs, firstSegmentId, lastSegmentId)
                .toList())) {
            ChunkExtent location = locationsByStart.get(job.getStart());
            if (location == null || location.length() != job.getLength()) {
                unmoved.addAll(job.inputs());
            } else {
                var merged = ExtentRow.of(location, TimeIndex.concatenate(job.inputs()));
                rows.putExtent(merged);
                published.add(PackRow.LiveExtent.of(merged));
                moved.addAll(job.inputs());
            }
        }
        Set<ChunkKey> unpublished = new LinkedHashSet<>(intents);
        if (output != null && !published.isEmpty()) {
            rows.putPack(new PackRow(
                    (PackKey) output.key(), output.sizeBytes(), findCreateTimeMillis(rows, moved), published));
            transaction.publishIntent(output.key());
            unpublished.remove(output.key());
        }
        unpublished.forEach(transaction::abandonIntent);
        ChunkReferences.promoteInlineExtents(rows, unmoved);
        ChunkReferences.releaseExtents(rows, context.store().buckets().getRecord(), moved, context.getTimeMillis());
    }

    /** The output is as old as its oldest input, so a merge does not prolong the time that a byte spends in packs. */
    private long findCreateTimeMillis(MetadataBatch rows, List<ExtentRow> inputs) {
        Map<ChunkKey, Long> segmentIdsByPack = new LinkedHashMap<>();
        inputs.forEach(input -> segmentIdsByPack.putIfAbsent(input.chunk(), input.segmentId()));
        return segmentIdsByPack.entrySet().stream()
                .mapToLong(entry -> rows.findPackPage((PackKey) entry.getKey(), entry.getValue())
                        .orElseThrow()
                        .createTimeMillis())
                .min()
                .orElseThrow();
    }

    private static Optional<ExtentContent> joinInputs(
            CompactionJob job, Map<ChunkExtent, ExtentFetch> fetchesByExtent) {
        var joiner = new ExtentJoiner(job.getSegmentId(), job.getStartOffset(), job.getLength());
        for (ExtentRow input : job.inputs()) {
            ChunkExtent location = input.getLocation();
            if (!requireNonNull(fetchesByExtent.get(location)).tryAddTo(joiner, location)) {
                return Optional.empty();
            }
        }
        return Optional.of(joiner.finishExtent());
    }

    private ChunkKey acquireIntent() {
        intents.add(context.host().acquirePackIntent());
        return intents.getLast();
    }
}
