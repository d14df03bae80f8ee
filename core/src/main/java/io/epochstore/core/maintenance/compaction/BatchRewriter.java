package io.epochstore.core.maintenance.compaction;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.chunk.ChunkBuilder;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.ChunkReferences;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.write.checkpoint.SegmentOffset;
import io.epochstore.core.write.checkpoint.Transaction;
import io.epochstore.core.write.checkpoint.Urgency;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Executes a batch of jobs: reads and verifies the inputs, records intents, uploads the outputs and publishes them. Thread-safe. */
final class BatchRewriter {
    private static final int MAX_CONCURRENT_REQUESTS = 32;

    private final MaintenanceContext context;
    private final Scheduler scheduler;
    private final ByteBufAllocator allocator;
    private final MemoryBudget memoryBudget;

    private record Output(CompactionJob job, SegmentChunkKey key) {
        ExtentRow toRow() {
            return new ExtentRow(
                    job.getSegmentId(),
                    job.getStartOffset(),
                    job.getLength(),
                    key,
                    0,
                    TimeIndex.concatenate(job.inputs()));
        }
    }

    BatchRewriter(MaintenanceContext context, ByteBufAllocator allocator, MemoryBudget memoryBudget) {
        this.context = context;
        this.scheduler = context.getScheduler();
        this.allocator = allocator;
        this.memoryBudget = memoryBudget;
    }

    /**
     * Blocks until each of {@code jobs} is published or discarded. The publication is immediate, since a takeover
     * discards whatever is unpublished.
     *
     * @param onCorruption told of each damaged or lost input; the jobs that do not need it continue
     */
    void rewriteBatch(List<CompactionJob> jobs, Consumer<CorruptObjectException> onCorruption) {
        ReadPlan plan = ReadPlan.coalesceExtents(listInputs(jobs).stream()
                .filter(input -> !input.isInLog())
                .map(ExtentRow::getLocation)
                .toList());
        List<ExtentRow> logInputs =
                listInputs(jobs).stream().filter(ExtentRow::isInLog).toList();
        long sizeBytes = plan.sizeBytes()
                + logInputs.stream().mapToLong(ExtentRow::length).sum();
        List<Output> outputs;
        memoryBudget.acquireBlocking(sizeBytes, scheduler);
        try (var buffers = new InputBuffers()) {
            var reader = new InputReader(context, buffers, onCorruption);
            Parallel.forEach(
                    scheduler, "compaction-read", MAX_CONCURRENT_REQUESTS, plan.requests(), reader::readCoalesced);
            Parallel.forEach(
                    scheduler,
                    "compaction-read",
                    MAX_CONCURRENT_REQUESTS,
                    logInputs,
                    input -> reader.readExtent(input.chunk(), input.segmentId(), input.startOffset()));
            outputs =
                    uploadOutputs(jobs.stream().filter(buffers::containsInputs).toList(), buffers);
        } finally {
            memoryBudget.release(sizeBytes);
        }
        if (!outputs.isEmpty()) {
            commitImmediately(transaction -> publishOutputs(transaction, outputs));
        }
    }

    private static List<ExtentRow> listInputs(List<CompactionJob> jobs) {
        return jobs.stream().flatMap(job -> job.inputs().stream()).toList();
    }

    /** Abandons its intents if it fails. After it has returned, nothing may fail before the caller resolves them. */
    private List<Output> uploadOutputs(List<CompactionJob> jobs, InputBuffers buffers) {
        if (jobs.isEmpty()) {
            return List.of();
        }
        List<SegmentChunkKey> keys = context.host()
                .acquireSegmentIntents(jobs.stream()
                        .map(job -> new SegmentOffset(job.getSegmentId(), job.getStartOffset()))
                        .toList());
        List<Output> outputs = IntStream.range(0, jobs.size())
                .mapToObj(index -> new Output(jobs.get(index), keys.get(index)))
                .toList();
        try {
            Parallel.forEach(
                    scheduler,
                    "compaction-upload",
                    MAX_CONCURRENT_REQUESTS,
                    outputs,
                    output -> uploadOutput(output, buffers));
            // Fills the block cache, because a table read in the publishing transaction would delay checkpoints.
            context.host().readDurable(version -> {
                ChunkReferences.prefetchPacks(version.metadata(), listInputs(jobs));
                return true;
            });
        } catch (ObjectStoreException | CorruptObjectException failure) {
            commitImmediately(transaction -> keys.forEach(transaction::abandonIntent));
            throw failure;
        }
        return outputs;
    }

    private void uploadOutput(Output output, InputBuffers buffers) {
        List<ByteBuf> slices = buffers.takeInputs(output.job());
        try (var builder = new ChunkBuilder(context.store(), output.key(), allocator)) {
            ChunkExtent extent =
                    builder.addExtent(output.job().getSegmentId(), output.job().getStartOffset(), slices);
            checkState(
                    extent.length() == output.job().getLength(),
                    "%s does not cover the %s bytes of its inputs",
                    extent,
                    output.job().getLength());
            builder.uploadChunk();
        } finally {
            slices.forEach(ByteBuf::release);
        }
    }

    private void publishOutputs(Transaction transaction, List<Output> outputs) {
        MetadataBatch rows = transaction.rows();
        List<ExtentRow> replaced = new ArrayList<>();
        for (Output output : outputs) {
            if (output.job().isCurrent(rows)) {
                rows.replaceExtents(output.job().inputs(), output.toRow());
                replaced.addAll(output.job().inputs());
                transaction.publishIntent(output.key());
            } else {
                transaction.abandonIntent(output.key());
            }
        }
        ChunkReferences.releaseExtents(rows, replaced, context.getTimeMillis());
    }

    private void commitImmediately(Consumer<Transaction> body) {
        scheduler.await(context.submitTransaction(Urgency.IMMEDIATE, body));
    }
}
