package io.epochstore.core.gc;

import io.epochstore.core.checkpoint.MaintenanceContext;
import io.epochstore.core.checkpoint.MaintenanceLoop;
import io.epochstore.core.checkpoint.Urgency;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Backoff;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Deletes durably marked chunks, and then removes their marks. No other code deletes a chunk. Thread-safe.
 *
 * <p>It has one DELETE request in flight, whose size and time the node's {@link DeletionPacer} sets. At the first failure
 * it records the confirmed deletions and backs off.
 */
public final class Collector {
    /** Ends {@link #collectAll} on a container whose appends keep producing garbage. */
    private static final int MAX_FOLLOW_UP_BATCHES = 8;

    private static final int MAX_ATTEMPTS_WITHOUT_PROGRESS = 10;
    private static final Duration INITIAL_RETRY_DELAY = Duration.ofMillis(100);

    /** Constant, because an exponential backoff would let one failed key in every request stall the collector. */
    private static final Duration PARTIAL_FAILURE_DELAY = Duration.ofSeconds(2);

    /** Makes a paced batch record its progress, which a takeover would discard. */
    private static final Duration MAX_BATCH_DURATION = Duration.ofSeconds(5);

    private final MaintenanceContext context;
    private final GcSettings settings;
    private final DeletionPacer pacer;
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

    /** A batch is {@code complete} if repeating it would delete no further key. */
    private record DeletionOutcome(boolean complete, Optional<ObjectStoreException> failure) {}

    public Collector(MaintenanceContext context, GcSettings settings, DeletionPacer pacer) {
        this.context = context;
        this.settings = settings;
        this.pacer = pacer;
        this.loop = new MaintenanceLoop("collection", context);
    }

    public void start() {
        loop.start(this::runPass);
    }

    /**
     * Blocks until the marked chunks are deleted, together with the garbage that recording their deletion produces.
     *
     * @throws ObjectStoreException if the store rejects a deletion or keeps failing
     */
    public void collectAll() {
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

    public GarbageBacklog getBacklog() {
        return backlog;
    }

    public long getCollectedCount() {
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
        Set<String> deletedKeys = new HashSet<>();
        DeletionOutcome outcome = deleteKeys(batch.formatKeys(), deletedKeys);
        Optional<ObjectStoreException> failure = outcome.failure();
        boolean full = !outcome.complete() || hasMoreRows || batch.journalKeys().size() == maxJournalKeys;
        if (outcome.complete()) {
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
    private DeletionOutcome deleteKeys(List<String> keys, Set<String> deletedKeys) {
        Optional<ObjectStoreException> lastFailure = Optional.empty();
        Clock clock = context.environment().clock();
        long startNanos = clock.nanoTime();
        int sentCount = 0;
        while (sentCount < keys.size() && clock.nanoTime() - startNanos < MAX_BATCH_DURATION.toNanos()) {
            DeletionPacer.Permit permit = pacer.reserveRequest(keys.size() - sentCount);
            if (permit.delay().isPositive()) {
                context.getScheduler().sleep(permit.delay());
            }
            List<String> request = keys.subList(sentCount, sentCount + permit.keyCount());
            sentCount += request.size();
            DeleteResult result;
            try {
                result = context.store().objects().delete(request);
            } catch (ObjectStoreException failure) {
                return new DeletionOutcome(!failure.isRetryable(), Optional.of(failure));
            }
            deletedKeys.addAll(result.deletedKeys());
            if (!result.failures().isEmpty()) {
                DeleteResult.Failure first = result.failures().getFirst();
                lastFailure = Optional.of(new ObjectStoreException(
                        first.kind(),
                        "%d of %d deletions failed, first %s: %s"
                                .formatted(result.failures().size(), request.size(), first.key(), first.message())));
                if (lastFailure.get().isRetryable()) {
                    return new DeletionOutcome(false, lastFailure);
                }
            }
        }
        return new DeletionOutcome(sentCount == keys.size(), lastFailure);
    }

    /** Measures the backlog that {@link #getBacklog} reports. Blocks. */
    public GarbageBacklog updateBacklog() {
        GarbageBacklog measured = context.host().readDurable(GarbageBacklog::measureBacklog);
        backlog = measured;
        return measured;
    }
}
