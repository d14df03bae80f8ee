package io.epochstore.core.maintenance.gc;

import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Sends the DELETE requests of one batch, one at a time, at the sizes and times that {@code pacer} sets. Thread-safe. */
record PacedDeleter(MaintenanceContext context, DeletionPacer pacer) {
    /** Makes a paced batch record its progress, which a takeover would discard. */
    private static final Duration MAX_BATCH_DURATION = Duration.ofSeconds(5);

    /**
     * The result of a batch.
     *
     * @param deletedKeys the keys whose deletion the store confirmed
     * @param complete whether repeating the batch would delete no further key
     */
    record Outcome(Set<String> deletedKeys, boolean complete, Optional<ObjectStoreException> failure) {}

    /** Stops at a retryable failure, but continues after a rejected key. Blocks. */
    Outcome deleteKeys(List<String> keys) {
        Set<String> deletedKeys = new HashSet<>();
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
                return new Outcome(deletedKeys, !failure.isRetryable(), Optional.of(failure));
            }
            deletedKeys.addAll(result.deletedKeys());
            if (!result.failures().isEmpty()) {
                lastFailure = Optional.of(summarizeFailures(result.failures(), request.size()));
                if (lastFailure.get().isRetryable()) {
                    return new Outcome(deletedKeys, false, lastFailure);
                }
            }
        }
        return new Outcome(deletedKeys, sentCount == keys.size(), lastFailure);
    }

    private static ObjectStoreException summarizeFailures(List<DeleteResult.Failure> failures, int keyCount) {
        DeleteResult.Failure first = failures.getFirst();
        return new ObjectStoreException(
                first.kind(),
                "%d of %d deletions failed, first %s: %s"
                        .formatted(failures.size(), keyCount, first.key(), first.message()));
    }
}
