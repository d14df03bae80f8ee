package io.epochstore.core.gc;

import com.google.common.collect.Lists;
import io.epochstore.core.checkpoint.MaintenanceContext;
import io.epochstore.core.checkpoint.MaintenanceLoop;
import io.epochstore.core.checkpoint.Urgency;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Backoff;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Deletes durably marked chunks, and then removes their marks. No other code deletes a chunk. Thread-safe.
 *
 * <p>It has one DELETE request in flight. At the first failure it records the confirmed deletions and backs off, which
 * leaves a throttling store's capacity to appends.
 */
final class Collector {
    /** Ends {@link #collectAll} on a container whose appends keep producing garbage. */
    private static final int MAX_FOLLOW_UP_BATCHES = 8;

    private static final int MAX_ATTEMPTS_WITHOUT_PROGRESS = 10;
    private static final Duration INITIAL_RETRY_DELAY = Duration.ofMillis(100);

    /** Constant, because an exponential backoff would let one failed key in every request stall the collector. */
    private static final Duration PARTIAL_FAILURE_DELAY = Duration.ofSeconds(2);

    private final MaintenanceContext context;
    private final GcSettings settings;
    private final MaintenanceLoop loop;
    private final AtomicLong collectedCount = new AtomicLong();
    private volatile GarbageBacklog backlog = GarbageBacklog.EMPTY;

    /** Confined to the loop. Passes over rows whose deletion failed, so that they cannot block the queue. */
    private long nextSequence;

    private enum BatchResult {
        EMPTY,
        PARTIAL,
        /** The batch did not cover all marks. */
        FULL
    }

    Collector(MaintenanceContext context, GcSettings settings) {
        this.context = context;
        this.settings = settings;
        this.loop = new MaintenanceLoop("collection", context);
    }

    void start() {
        loop.start(this::runPass);
    }

    /**
     * Blocks until the marked chunks are deleted, together with the garbage that recording their deletion produces.
     *
     * @throws ObjectStoreException if the store rejects a deletion or keeps failing
     */
    void collectAll() {
        loop.runExclusively(() -> {
            long endCount = collectedCount.get() + updateBacklog().chunkCount();
            int followUpCount = 0;
            while (followUpCount < MAX_FOLLOW_UP_BATCHES && collectBatchWithRetries() != BatchResult.EMPTY) {
                if (collectedCount.get() >= endCount) {
                    followUpCount++;
                }
            }
        });
    }

    GarbageBacklog getBacklog() {
        return backlog;
    }

    long getCollectedCount() {
        return collectedCount.get();
    }

    private Duration runPass() {
        long previousCount = collectedCount.get();
        try {
            return collectBatch() == BatchResult.FULL ? Duration.ZERO : settings.interval();
        } catch (ObjectStoreException failure) {
            if (!failure.isRetryable() || collectedCount.get() == previousCount) {
                throw failure;
            }
            return PARTIAL_FAILURE_DELAY;
        }
    }

    private BatchResult collectBatchWithRetries() {
        var backoff = new Backoff(
                INITIAL_RETRY_DELAY, settings.interval(), context.environment().random());
        int failedAttempts = 0;
        while (true) {
            long previousCount = collectedCount.get();
            try {
                return collectBatch();
            } catch (ObjectStoreException failure) {
                failedAttempts = collectedCount.get() > previousCount ? 0 : failedAttempts + 1;
                if (!failure.isRetryable() || failedAttempts == MAX_ATTEMPTS_WITHOUT_PROGRESS) {
                    throw failure;
                }
                context.getScheduler().sleep(backoff.nextDelay());
            }
        }
    }

    private BatchResult collectBatch() {
        if (updateBacklog().chunkCount() == 0) {
            nextSequence = 0;
            return BatchResult.EMPTY;
        }
        // Recording a batch itself adds journal records and table chunks, which a small limit would never catch up
        // with.
        int maxJournalKeys = Math.max(settings.batchSize(), ObjectStore.MAX_DELETE_KEYS);
        DeletionBatch batch = context.host()
                .readDurable(version ->
                        DeletionBatch.readMarks(version, maxJournalKeys, nextSequence, settings.batchSize()));
        boolean hasMoreRows = batch.rows().size() == settings.batchSize();
        boolean full = hasMoreRows || batch.journalKeys().size() == maxJournalKeys;

        Set<String> deletedKeys = new HashSet<>();
        Optional<ObjectStoreException> failure = deleteKeys(batch.formatKeys(), deletedKeys);
        if (failure.filter(ObjectStoreException::isRetryable).isEmpty()) {
            nextSequence = hasMoreRows ? batch.rows().getLast().sequence() + 1 : 0;
        }
        DeletionBatch deleted = batch.retainKeys(deletedKeys);
        if (!deleted.isEmpty()) {
            collectedCount.addAndGet(
                    deleted.journalKeys().size() + (long) deleted.rows().size());
            loop.commitTransaction(
                    full || failure.isPresent() ? Urgency.IMMEDIATE : Urgency.NEXT_CHECKPOINT, deleted::removeMarks);
            updateBacklog();
        }
        if (failure.isPresent()) {
            throw failure.get();
        }
        return full ? BatchResult.FULL : BatchResult.PARTIAL;
    }

    /** Adds the confirmed keys to {@code deletedKeys}. Stops at a retryable failure, but continues after a rejected key. */
    private Optional<ObjectStoreException> deleteKeys(List<String> keys, Set<String> deletedKeys) {
        Optional<ObjectStoreException> lastFailure = Optional.empty();
        for (List<String> request : Lists.partition(keys, ObjectStore.MAX_DELETE_KEYS)) {
            DeleteResult result;
            try {
                result = context.store().objects().delete(request);
            } catch (ObjectStoreException failure) {
                return Optional.of(failure);
            }
            deletedKeys.addAll(result.deletedKeys());
            if (!result.failures().isEmpty()) {
                DeleteResult.Failure first = result.failures().getFirst();
                lastFailure = Optional.of(new ObjectStoreException(
                        first.kind(),
                        "%d of %d deletions failed, first %s: %s"
                                .formatted(result.failures().size(), request.size(), first.key(), first.message())));
                if (lastFailure.get().isRetryable()) {
                    break;
                }
            }
        }
        return lastFailure;
    }

    /** Measures the backlog that {@link #getBacklog} reports. Blocks. */
    GarbageBacklog updateBacklog() {
        GarbageBacklog measured = context.host().readDurable(GarbageBacklog::measureBacklog);
        backlog = measured;
        return measured;
    }
}
