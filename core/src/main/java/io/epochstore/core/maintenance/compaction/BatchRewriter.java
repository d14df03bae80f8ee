package io.epochstore.core.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochstore.core.format.chunk.ChunkUploads;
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
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Executes one batch: reads and verifies its inputs, uploads its outputs, and resolves its intents. Confined to one task at a time. */
final class BatchRewriter {
    private final MaintenanceContext context;
    private final ByteBufAllocator allocator;
    private final CompactionBatch batch;
    private final Map<SegmentOffset, SegmentChunkKey> keysByStart = new HashMap<>();

    /** All intents of the batch, including those of repeated uploads. */
    private final List<ChunkKey> intents;

    private final List<Output> outputs = new ArrayList<>();

    private record Output(CompactionJob job, ExtentRow row) {}

    /** Takes over the durable intents {@code keys}, one for each job. */
    BatchRewriter(
            MaintenanceContext context, ByteBufAllocator allocator, CompactionBatch batch, List<SegmentChunkKey> keys) {
        this.context = context;
        this.allocator = allocator;
        this.batch = batch;
        intents = new ArrayList<>(keys);
        for (SegmentChunkKey key : keys) {
            keysByStart.put(getStart(key), key);
        }
    }

    /**
     * Blocks until the outputs exist.
     *
     * @param onCorruption told of each damaged or lost input; the jobs that do not need it continue
     */
    void uploadOutputs(Consumer<CorruptObjectException> onCorruption) {
        var uploads = new ChunkUploads(context.store(), context.getScheduler(), allocator, this::replaceKeys);
        List<CompactionJob> startedJobs = new ArrayList<>();
        Iterator<ChunkUploads.UploadedChunk> chunks;
        try (var inputs = new BatchInputs(context)) {
            inputs.readContents(
                    batch,
                    (job, content) -> {
                        uploads.startUpload(requireNonNull(keysByStart.get(job.getStart())), List.of(content));
                        startedJobs.add(job);
                    },
                    onCorruption);
            chunks = uploads.awaitChunks().iterator();
        }
        prefetchPacks(startedJobs);
        for (CompactionJob job : startedJobs) {
            outputs.add(new Output(
                    job, ExtentRow.of(chunks.next().extents().getFirst(), TimeIndex.concatenate(job.inputs()))));
        }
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
        ChunkReferences.releaseExtents(rows, replaced, context.getTimeMillis());
    }

    private List<ChunkKey> replaceKeys(List<ChunkKey> stalledKeys) {
        List<ChunkKey> keys = List.copyOf(context.host()
                .acquireSegmentIntents(Lists.transform(stalledKeys, key -> getStart((SegmentChunkKey) key))));
        intents.addAll(keys);
        return keys;
    }

    private static SegmentOffset getStart(SegmentChunkKey key) {
        return new SegmentOffset(key.segmentId(), key.startOffset());
    }

    /** Fills the block cache, because a table read in the publishing transaction would delay checkpoints. */
    private void prefetchPacks(List<CompactionJob> jobs) {
        List<ExtentRow> inputs = new ArrayList<>();
        jobs.forEach(job -> inputs.addAll(job.inputs()));
        var _ = context.host().readDurable(version -> {
            ChunkReferences.prefetchPacks(version.metadata(), inputs);
            return version;
        });
    }
}
