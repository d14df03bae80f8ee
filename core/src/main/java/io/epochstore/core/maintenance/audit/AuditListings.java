package io.epochstore.core.maintenance.audit;

import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.TaskScope;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The listings of one container's audit, and the buckets in which they have failed. Thread-safe within one pass. */
final class AuditListings {
    /** An owner retries a transient failure without limit. */
    private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(5);

    private final ObjectStore objects;
    private final Scheduler scheduler;
    private final Set<Integer> failedBuckets = ConcurrentHashMap.newKeySet();
    private volatile Set<Integer> omittedBuckets = Set.of();

    /** {@code objects} has the cursors of a {@link BucketRouter}. */
    AuditListings(ObjectStore objects, Scheduler scheduler) {
        this.objects = objects;
        this.scheduler = scheduler;
    }

    /** Returns the page at {@code cursor}. Blocks. */
    ListPage listPage(String prefix, @Nullable String cursor) {
        int bucket = BucketRouter.locateCursor(cursor);
        if (omittedBuckets.contains(bucket)) {
            return new ListPage(List.of(), BucketRouter.formatFirstCursor(bucket + 1));
        }
        var tasks = new TaskScope(scheduler);
        try {
            CompletableFuture<ListPage> page =
                    tasks.fork("audit-page", () -> tasks.callBound(() -> objects.list(prefix, cursor)));
            if (!scheduler.awaitCompletion(page, PAGE_TIMEOUT)) {
                throw new ObjectStoreException(
                        ObjectStoreException.Kind.TRANSIENT,
                        "the listing of %s in bucket %d has had no result for %d minutes"
                                .formatted(prefix, bucket, PAGE_TIMEOUT.toMinutes()));
            }
            return scheduler.await(page);
        } catch (ObjectStoreException failure) {
            failedBuckets.add(bucket);
            throw failure;
        } finally {
            tasks.cancel();
        }
    }

    boolean hasFailedBuckets() {
        return !failedBuckets.isEmpty();
    }

    void clearFailedBuckets() {
        failedBuckets.clear();
    }

    /** Returns the result of {@code pass}, for which the buckets that have failed so far are empty. */
    <T> T callWithoutFailedBuckets(Supplier<T> pass) {
        omittedBuckets = Set.copyOf(failedBuckets);
        try {
            return pass.get();
        } finally {
            omittedBuckets = Set.of();
        }
    }
}
