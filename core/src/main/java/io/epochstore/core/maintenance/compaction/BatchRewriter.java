package io.epochstore.core.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.chunk.ChunkUploads;
import io.epochstore.core.format.chunk.ChunkUploads.UploadedChunk;
import io.epochstore.core.format.chunk.ExtentContent;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.ChunkReferences;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.write.checkpoint.SegmentOffset;
import io.epochstore.core.write.checkpoint.Transaction;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Executes one batch: reads and verifies its inputs, uploads its outputs, and resolves its intents. Confined to one task at a time. */
final class BatchRewriter {
    private final MaintenanceContext context;
    private final InputReachability reachability;
    private final ByteBufAllocator allocator;
    private final MemoryBudget budget;
    private final Consumer<CorruptObjectException> onCorruption;
    private final Map<SegmentOffset, SegmentChunkKey> keysByStart = new HashMap<>();

    /** All intents of the batch, including those of repeated uploads. */
    private final List<ChunkKey> intents;

    /** The jobs whose upload has started and not succeeded. */
    private final Map<SegmentOffset, CompactionJob> startedJobs = new LinkedHashMap<>();

    private List<Output> outputs = List.of();
    private int evictionCount;

    private record Output(CompactionJob job, ExtentRow row) {}

    /**
     * Takes over the durable intents {@code keys}, one for each job.
     *
     * @param onCorruption told of each damaged or lost input; the jobs that do not need it continue
     */
    BatchRewriter(
            MaintenanceContext context,
            InputReachability reachability,
            ByteBufAllocator allocator,
            MemoryBudget budget,
            List<SegmentChunkKey> keys,
            Consumer<CorruptObjectException> onCorruption) {
        this.context = context;
        this.reachability = reachability;
        this.allocator = allocator;
        this.budget = budget;
        this.onCorruption = onCorruption;
        intents = new ArrayList<>(keys);
        keys.forEach(key -> keysByStart.put(getStart(key), key));
    }

    /**
     * Blocks until the outputs of {@code batch} exist, and closes {@code charge}. Memory limits the rate of compaction, so
     * the inputs are released as they are compressed or sent, and the few jobs whose upload then fails read theirs again.
     *
     * @param retryPermit has one unit, so that the evicted batches of a round hold the memory of only one
     */
    void uploadOutputs(CompactionBatch batch, BatchCharge charge, MemoryBudget retryPermit) {
        List<Output> uploaded = new ArrayList<>();
        try (charge;
                var encoder = new BatchEncoder(context, batch, budget)) {
            ChunkUploads uploads = createUploads();
            try (var inputs = new BatchInputs(context, reachability)) {
                inputs.readContents(
                        batch,
                        (job, raw) -> {
                            ExtentContent content = encoder.encodeOutput(job, raw);
                            uploads.startConsumingUpload(
                                    startJob(job), content, content.isCompressed() ? _ -> {} : charge::recordSentBytes);
                        },
                        onCorruption);
            }
            charge.recordSentBytes(encoder.getCompressedInputBytes());
            uploads.awaitChunks(this::pollEviction).forEach(chunk -> uploaded.add(finishJob(chunk)));
        }
        if (evictionCount == 0 && !startedJobs.isEmpty()) {
            repeatUploads(uploaded);
        }
        if (evictionCount > 0) {
            repeatEvictedUploads(uploaded, retryPermit);
        }
        prefetchPacks(uploaded);
        outputs = uploaded;
    }

    /** Publishes each output whose inputs are unchanged, and abandons all other intents. It may run more than once. */
    void resolveIntents(Transaction transaction) {
        MetadataBatch rows = transaction.rows();
        Set<ChunkKey> unpublished = new LinkedHashSet<>(intents);
        List<ExtentRow> replaced = new ArrayList<>();
        for (Output output : outputs) {
            if (output.job.isCurrent(rows)) {
                rows.replaceExtents(output.job.inputs(), output.row);
                replaced.addAll(output.job.inputs());
                transaction.publishIntent(output.row.chunk());
                unpublished.remove(output.row.chunk());
            }
        }
        unpublished.forEach(transaction::abandonIntent);
        ChunkReferences.releaseExtents(rows, context.store().buckets().getRecord(), replaced, context.getTimeMillis());
    }

    /** Keeps the inputs until the end. Each key gets the same content as before, in case its first upload took effect. */
    private void repeatUploads(List<Output> uploaded) {
        var batch = new CompactionBatch(List.copyOf(startedJobs.values()));
        startedJobs.clear();
        try (var _ = new BatchCharge(batch, budget, context.getScheduler());
                var encoder = new BatchEncoder(context, batch, budget);
                var inputs = new BatchInputs(context, reachability)) {
            ChunkUploads uploads = createUploads();
            inputs.readContents(
                    batch,
                    (job, raw) -> uploads.startUpload(startJob(job), List.of(encoder.encodeOutput(job, raw))),
                    onCorruption);
            uploads.awaitChunks(this::pollEviction).forEach(chunk -> uploaded.add(finishJob(chunk)));
        }
    }

    private void repeatEvictedUploads(List<Output> uploaded, MemoryBudget retryPermit) {
        retryPermit.acquireBlocking(1, context.getScheduler());
        try {
            while (!startedJobs.isEmpty()) {
                repeatUploads(uploaded);
            }
        } finally {
            retryPermit.release(1);
        }
    }

    private ChunkUploads createUploads() {
        return new ChunkUploads(context.store(), context.getScheduler(), allocator, this::replaceKeys);
    }

    /** Returns whether the batch gives its memory to one that waits, and counts that. */
    private boolean pollEviction() {
        boolean isEvicted = budget.hasWaiters() && context.host().isCompactionStalled(evictionCount);
        evictionCount += isEvicted ? 1 : 0;
        return isEvicted;
    }

    private SegmentChunkKey startJob(CompactionJob job) {
        startedJobs.put(job.getStart(), job);
        return requireNonNull(keysByStart.get(job.getStart()));
    }

    private Output finishJob(UploadedChunk chunk) {
        CompactionJob job = requireNonNull(startedJobs.remove(getStart(chunk.key())));
        return new Output(job, ExtentRow.of(chunk.extents().getFirst(), TimeIndex.concatenate(job.inputs())));
    }

    private List<ChunkKey> replaceKeys(List<ChunkKey> stalledKeys) {
        List<ChunkKey> keys = List.copyOf(
                context.host().acquireSegmentIntents(Lists.transform(stalledKeys, BatchRewriter::getStart)));
        intents.addAll(keys);
        return keys;
    }

    private static SegmentOffset getStart(ChunkKey outputKey) {
        var key = (SegmentChunkKey) outputKey;
        return new SegmentOffset(key.segmentId(), key.startOffset());
    }

    /** Fills the block cache, because a table read in the publishing transaction would delay checkpoints. */
    private void prefetchPacks(List<Output> uploaded) {
        List<ExtentRow> inputs = new ArrayList<>();
        uploaded.forEach(output -> inputs.addAll(output.job.inputs()));
        var _ = context.host().readDurable(version -> {
            ChunkReferences.prefetchPacks(version.metadata(), inputs);
            return version;
        });
    }
}
