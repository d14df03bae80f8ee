package io.epochstore.core.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ExtentContent;
import io.epochstore.core.format.chunk.ExtentFetch;
import io.epochstore.core.format.chunk.ExtentJoiner;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.read.range.ExtentReader;
import io.epochstore.core.write.checkpoint.SegmentOffset;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.TaskScope;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads and owns the input bytes of one batch. Confined to the batch's task. */
final class BatchInputs implements AutoCloseable {
    private static final Duration REACHABILITY_CHECK_INTERVAL = Duration.ofSeconds(5);

    private final MaintenanceContext context;
    private final InputReachability reachability;
    private final TaskScope rereadTasks;
    private final List<ExtentFetch> fetches = new ArrayList<>();
    private final Map<SegmentOffset, ExtentFetch> fetchesByStart = new HashMap<>();

    /** Null once closed: a cancelled batch does not wait for its tasks, so bytes that arrive later are released at once. */
    @GuardedBy("this")
    private @Nullable Map<SegmentOffset, ByteBuf> rereadsByStart = new HashMap<>();

    BatchInputs(MaintenanceContext context, InputReachability reachability) {
        this.context = context;
        this.reachability = reachability;
        rereadTasks = new TaskScope(context.getScheduler());
    }

    /**
     * Reads the inputs of {@code batch}, and passes the verified content of each job to {@code onContent}. Blocks. Omits the jobs
     * with an input that is damaged, truncated or unreachable.
     *
     * @param onCorruption told of each damaged or lost input, by any task
     */
    void readContents(
            CompactionBatch batch,
            BiConsumer<CompactionJob, ExtentContent> onContent,
            Consumer<CorruptObjectException> onCorruption) {
        if (!isReachable(batch) || !fetchExtents(batch)) {
            return;
        }
        List<CompactionJob> failedJobs = new ArrayList<>();
        for (CompactionJob job : batch.jobs()) {
            joinInputs(job).ifPresentOrElse(content -> onContent.accept(job, content), () -> failedJobs.add(job));
        }
        List<ExtentRow> failedInputs = failedJobs.stream()
                .flatMap(job -> job.inputs().stream())
                .filter(input -> joinInputs(new CompactionJob(List.of(input))).isEmpty())
                .toList();
        if (failedInputs.isEmpty() || rereadInputs(batch, failedInputs, onCorruption)) {
            failedJobs.forEach(job -> joinInputs(job).ifPresent(content -> onContent.accept(job, content)));
        }
    }

    @Override
    public void close() {
        rereadTasks.cancel();
        fetches.forEach(ExtentFetch::close);
        synchronized (this) {
            requireNonNull(rereadsByStart).values().forEach(ByteBuf::release);
            rereadsByStart = null;
        }
    }

    private boolean fetchExtents(CompactionBatch batch) {
        for (List<ChunkExtent> request : batch.reads().requests()) {
            fetches.add(new ExtentFetch(context.store(), context.getScheduler(), request));
            for (ChunkExtent extent : request) {
                fetchesByStart.put(new SegmentOffset(extent.segmentId(), extent.startOffset()), fetches.getLast());
            }
        }
        CompletableFuture<?> answered = CompletableFuture.allOf(
                fetches.stream().map(ExtentFetch::whenAnswered).toArray(CompletableFuture<?>[]::new));
        return awaitWhileReachable(answered, batch);
    }

    private boolean rereadInputs(
            CompactionBatch batch, List<ExtentRow> inputs, Consumer<CorruptObjectException> onCorruption) {
        CompletableFuture<?> rereads = rereadTasks.fork(
                "compaction-reread",
                () -> context.lookUpInParallel(
                        "compaction-reread",
                        inputs,
                        input -> rereadTasks.callBound(() -> rereadInput(input, onCorruption))));
        if (!awaitWhileReachable(rereads, batch)) {
            return false;
        }
        Futures.getCompleted(rereads);
        return true;
    }

    /** Returns false if an input becomes unreachable, since waiting for it would hold the node's compaction memory. */
    private boolean awaitWhileReachable(CompletableFuture<?> reads, CompactionBatch batch) {
        while (!context.getScheduler().awaitCompletion(reads, REACHABILITY_CHECK_INTERVAL)) {
            if (!isReachable(batch)) {
                return false;
            }
            batch.jobs().forEach(reachability::startProbes);
        }
        return true;
    }

    private boolean isReachable(CompactionBatch batch) {
        return batch.jobs().stream().allMatch(reachability::isReachable);
    }

    private Optional<ExtentContent> joinInputs(CompactionJob job) {
        var joiner = new ExtentJoiner(job.getSegmentId(), job.getStartOffset(), job.getLength());
        for (ExtentRow input : job.inputs()) {
            var start = new SegmentOffset(input.segmentId(), input.startOffset());
            ByteBuf reread = findReread(start);
            ExtentFetch fetch = fetchesByStart.get(start);
            if (reread != null) {
                joiner.addVerifiedInput(reread);
            } else if (fetch == null || !fetch.tryAddTo(joiner, input.getLocation())) {
                return Optional.empty();
            }
        }
        return Optional.of(joiner.finishExtent());
    }

    /** Reads an extent as a query does, which repeats a failed read and records damage. Returns whether it was readable. */
    private boolean rereadInput(ExtentRow input, Consumer<CorruptObjectException> onCorruption) {
        var reader = new ExtentReader(context.store(), rereadTasks);
        try {
            // An extent that was truncated after planning may have been collected.
            Optional<ByteBuf> bytes = context.host()
                    .readDurable(version -> version.metadata()
                            .findExtent(input.segmentId(), input.startOffset())
                            .filter(input::equals)
                            .map(extent -> reader.readRange(extent, extent.startOffset(), extent.length())));
            bytes.ifPresent(content -> putReread(new SegmentOffset(input.segmentId(), input.startOffset()), content));
            return bytes.isPresent();
        } catch (CorruptObjectException failure) {
            onCorruption.accept(failure);
            return false;
        }
    }

    private synchronized @Nullable ByteBuf findReread(SegmentOffset start) {
        return requireNonNull(rereadsByStart).get(start);
    }

    private synchronized void putReread(SegmentOffset start, ByteBuf content) {
        if (rereadsByStart == null) {
            content.release();
        } else {
            rereadsByStart.put(start, content);
        }
    }
}
