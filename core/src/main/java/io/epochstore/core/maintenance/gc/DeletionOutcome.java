package io.epochstore.core.maintenance.gc;

import com.google.common.collect.Lists;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Parallel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The result of the DELETE requests of one batch.
 *
 * @param deletedKeys the keys whose deletion or absence the store confirmed
 * @param failure retryable if that of any key is
 */
record DeletionOutcome(Set<String> deletedKeys, Optional<ObjectStoreException> failure) {
    /** Submits all deletable keys at once, since the store's scheduler sets the pace. Blocks. */
    static DeletionOutcome deleteKeys(MaintenanceContext context, SlotInspector.Result inspection) {
        List<String> keys = inspection.deletableKeys();
        Set<String> deletedKeys = new HashSet<>(inspection.absentKeys());
        List<DeleteResult.Failure> failures = new ArrayList<>();
        inspection
                .unreadKeys()
                .forEach(key -> failures.add(new DeleteResult.Failure(
                        key.format(),
                        ObjectStoreException.Kind.TRANSIENT,
                        "the slot, or the record of the next epoch, is unreadable")));
        for (DeleteResult result : Parallel.map(
                context.getScheduler(),
                "delete",
                Integer.MAX_VALUE,
                Lists.partition(keys, ObjectStore.MAX_DELETE_KEYS),
                context.store().objects()::delete)) {
            deletedKeys.addAll(result.deletedKeys());
            failures.addAll(result.failures());
        }
        return new DeletionOutcome(
                deletedKeys,
                failures.stream()
                        .min(Comparator.comparing(DeleteResult.Failure::kind))
                        .map(first -> new ObjectStoreException(
                                first.kind(),
                                "%d of %d deletions failed, first %s: %s"
                                        .formatted(
                                                failures.size(),
                                                keys.size()
                                                        + inspection
                                                                .unreadKeys()
                                                                .size(),
                                                first.key(),
                                                first.message()))));
    }

    /** Returns whether repeating the batch would delete no further key. */
    boolean isComplete() {
        return failure.filter(ObjectStoreException::isRetryable).isEmpty();
    }
}
