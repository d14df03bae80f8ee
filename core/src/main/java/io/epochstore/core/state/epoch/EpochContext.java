package io.epochstore.core.state.epoch;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.format.chunk.SegmentChunkEncoder;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.runtime.TaskScope;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What all parts of one served epoch share. Thread-safe.
 *
 * @param environment its scheduler is cancelled when the epoch stops
 * @param uncancellableScheduler for waiting on subtasks that borrow buffers from the waiting task
 * @param executor confines the mutable state; an exception in an action goes to {@code failureHandler}
 * @param failureHandler stops the epoch; callable from any thread, and ignored once the epoch has stopped
 */
public record EpochContext(
        Environment environment,
        Scheduler uncancellableScheduler,
        ContainerStore store,
        DamageRegistry damage,
        AbsenceVerifier absences,
        StallDetector stalls,
        JournalWriter journal,
        SerialExecutor executor,
        ByteBufAllocator allocator,
        SegmentChunkEncoder chunkEncoder,
        Consumer<Throwable> failureHandler) {
    /** How often work that waits for a damaged object looks at {@link #damage}. */
    public static final Duration DAMAGE_POLL_INTERVAL = Duration.ofMillis(500);

    private static final Logger LOG = LoggerFactory.getLogger(EpochContext.class);

    public long epoch() {
        return journal.getFirstVersion().epoch();
    }

    /** Returns the copies of a log slot that has been live in this epoch. */
    public List<LogKey> listLogCopies(LogKey slot) {
        return journal.getFirstVersion().listLogCopies(slot);
    }

    public Scheduler getScheduler() {
        return environment.scheduler();
    }

    /** Returns this context for work that also stops when {@code tasks} is cancelled. */
    public EpochContext withTasks(TaskScope tasks) {
        return new EpochContext(
                environment.withScheduler(tasks),
                uncancellableScheduler,
                store,
                damage,
                absences,
                stalls,
                journal,
                executor,
                allocator,
                chunkEncoder,
                failureHandler);
    }

    /** Returns whether a majority of the log's buckets may be lost, so that memory may hold the last copy of the live log. */
    public boolean mayBeLogLost() {
        BucketDirectory buckets = store.buckets();
        EpochPlacement placement = journal.getState().placement();
        return placement.isLogMajorityInactive(buckets)
                || EpochPlacement.isMajorityLost(placement.logBuckets(), bucket -> !buckets.isReachable(bucket));
    }

    /** Starts a task whose failure stops the epoch. */
    public void startTask(String name, Runnable task) {
        Futures.addCallback(getScheduler().forkAction(name, task), _ -> {}, failureHandler);
    }

    /** Starts a task whose failure stops the epoch, and passes its result to {@code onResult} on the executor. */
    public <T> void startTask(String name, Supplier<T> task, Consumer<T> onResult) {
        executeAfter(getScheduler().fork(name, task), onResult);
    }

    /** Passes the value of {@code future} to {@code onResult} on the executor. Its failure stops the epoch. */
    public <T> void executeAfter(CompletableFuture<T> future, Consumer<T> onResult) {
        Futures.addCallback(future, result -> executor.execute(() -> onResult.accept(result)), failureHandler);
    }

    /** Blocks until a GET of {@code key} gets an answer, and returns whether the key exists. */
    public boolean probeKey(ChunkKey key) {
        return retryUntilReadable(() -> store.objects().exists(key.format()), _ -> {});
    }

    /** Blocks until its GETs get answers, and throws {@link FencedException} if the next epoch exists. */
    public void throwIfSuperseded() {
        retryUntilReadable(
                () -> {
                    store.throwIfSuperseded(epoch());
                    return epoch();
                },
                _ -> {});
    }

    /**
     * Runs the blocking {@code query} on the latest version, and again on a later one if an object of the first has been
     * collected. An object that the latest version still needs was collected by a successor, or else is lost.
     */
    public <V, T> T readLatest(Supplier<V> latestVersion, Function<V, T> query) {
        return rereadOnFailure(() -> query.apply(latestVersion.get()));
    }

    /** See {@link ContainerStore#rereadAsOwner}. A failure is recorded in {@link #damage}. An absence is retryable until {@link #absences} confirms it. */
    public <T> T rereadOnFailure(Supplier<T> read) {
        try {
            return store.rereadAsOwner(epoch(), read);
        } catch (CorruptObjectException failure) {
            throw absences.verifyFailure(failure);
        }
    }

    /**
     * Repeats the blocking {@code read} until it succeeds, for work without which the epoch cannot continue. Ending the epoch
     * would not help, since the next one needs the same object.
     *
     * @param onBlocked receives each failure whose object is then awaited
     */
    public <T> T retryUntilReadable(Supplier<T> read, Consumer<CorruptObjectException> onBlocked) {
        while (true) {
            try {
                return rereadOnFailure(read);
            } catch (CorruptObjectException failure) {
                onBlocked.accept(failure);
                do {
                    getScheduler().sleep(DAMAGE_POLL_INTERVAL);
                } while (damage.containsObject(failure.getKey()));
            }
        }
    }

    /** Returns {@code future} with its failure passed through {@link #translateFailure}. */
    public <T> CompletableFuture<T> translateFailures(CompletableFuture<T> future) {
        var translated = new CompletableFuture<T>();
        Futures.addCallback(
                future, translated::complete, cause -> translated.completeExceptionally(translateFailure(cause)));
        return translated;
    }

    /** Returns the error for a query that failed with {@code cause}, which stops the epoch only if it proves fencing. */
    public ContainerException translateFailure(Throwable cause) {
        if (cause instanceof ContainerException rejection) {
            return rejection;
        }
        if (cause instanceof CorruptObjectException failure) {
            return DamageRegistry.toQueryError(failure);
        }
        if (cause instanceof FencedException) {
            failureHandler.accept(cause);
        } else if (!(cause instanceof CancellationException)) {
            // A query reads only immutable snapshots, so it cannot have left the epoch's state inconsistent.
            LOG.error("A request to container {} failed", store.containerId(), cause);
            return new ContainerException(
                    cause instanceof OutOfMemoryError ? ErrorCode.OVERLOADED : ErrorCode.INTERNAL, cause.toString());
        }
        return new ContainerException(
                ErrorCode.NOT_OWNER,
                "epoch " + epoch() + " of container " + store.containerId() + " has stopped: " + cause);
    }
}
