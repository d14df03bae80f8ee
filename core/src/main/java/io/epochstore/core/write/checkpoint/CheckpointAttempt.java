package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.TaskScope;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * One attempt to upload a checkpoint. It holds memory only until it ends or is cancelled, and a later attempt uses new keys,
 * since it may group the bytes differently. Thread-safe.
 */
final class CheckpointAttempt {
    private final List<LiveChunk> log;
    private final int segmentCount;
    private final VersionSet versions;
    private final TaskScope tasks;
    private final EpochContext context;
    private final Queue<CompletableFuture<List<ChunkKey>>> intents = new ConcurrentLinkedQueue<>();

    /** The consecutive chunks {@code log} have {@code segmentCount} segments. */
    CheckpointAttempt(EpochContext epoch, VersionSet versions, List<LiveChunk> log, int segmentCount) {
        this.log = log;
        this.segmentCount = segmentCount;
        this.versions = versions;
        tasks = new TaskScope(epoch.getScheduler());
        context = epoch.withTasks(tasks);
    }

    List<LiveChunk> getLog() {
        return log;
    }

    int getSegmentCount() {
        return segmentCount;
    }

    /** Returns a context whose waits end with {@link #cancel}. */
    EpochContext getContext() {
        return context;
    }

    TaskScope getTasks() {
        return tasks;
    }

    /** Blocks until the intents of {@code keys} are durable. */
    void commitIntents(List<ChunkKey> keys) {
        var _ = awaitIntents(() -> {
            versions.commitIntents(keys);
            return keys;
        });
    }

    /** See {@link VersionSet#acquireReplacementIntents}. */
    List<ChunkKey> acquireReplacementIntents(List<ChunkKey> stalledKeys) {
        return awaitIntents(() -> versions.acquireReplacementIntents(stalledKeys));
    }

    /** Ends the waits of the attempt's task, which then releases its memory. */
    void cancel() {
        tasks.cancel();
    }

    boolean isCancelled() {
        return tasks.isCancelled();
    }

    /** Returns the keys of all intents once they are durable. Call it after the attempt's task has ended. */
    CompletableFuture<List<ChunkKey>> collectIntents() {
        return CompletableFuture.allOf(intents.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> intents.stream()
                        .flatMap(keys -> Futures.getCompleted(keys).stream())
                        .toList());
    }

    /** A journal record cannot be withdrawn, so its task outlives a cancellation. */
    private List<ChunkKey> awaitIntents(Supplier<List<ChunkKey>> commit) {
        CompletableFuture<List<ChunkKey>> keys = tasks.fork("checkpoint-intents", commit);
        intents.add(keys);
        return tasks.await(keys);
    }
}
