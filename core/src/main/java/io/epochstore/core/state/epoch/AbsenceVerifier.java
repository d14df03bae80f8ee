package io.epochstore.core.state.epoch;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Verifies with a listing that an object is lost, since a store can answer 404 for an existing key. Thread-safe. */
public final class AbsenceVerifier {
    /** How long a caller waits for a listing. A slower one continues, and a later call gets its result. */
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration RESULT_LIFETIME = Duration.ofSeconds(10);
    private static final int MAX_CONCURRENT_LISTINGS = 4;
    private static final String PENDING_REASON = "no listing has confirmed the absence yet";

    private final BucketDirectory buckets;
    private final Environment environment;

    @GuardedBy("this")
    private final Map<String, CompletableFuture<Result>> resultsByKey = new HashMap<>();

    private record Result(Optional<String> retryReason, long endNanos) {}

    public AbsenceVerifier(BucketDirectory buckets, Environment environment) {
        this.buckets = buckets;
        this.environment = environment;
    }

    /** Returns why {@code key}, whose GETs found nothing, may still exist, or empty if it is lost. Blocks. */
    Optional<String> findRetryReason(String key) {
        CompletableFuture<Result> result = getOrStartListing(key);
        return result != null && environment.scheduler().awaitCompletion(result, WAIT_TIMEOUT)
                ? Futures.getCompleted(result).retryReason()
                : Optional.of(PENDING_REASON);
    }

    /** Returns null if {@link #MAX_CONCURRENT_LISTINGS} are running for other keys. */
    private synchronized @Nullable CompletableFuture<Result> getOrStartListing(String key) {
        resultsByKey.values().removeIf(result -> result.isDone() && isExpired(result));
        long runningCount = resultsByKey.values().stream()
                .filter(result -> !result.isDone())
                .count();
        if (runningCount < MAX_CONCURRENT_LISTINGS && !resultsByKey.containsKey(key)) {
            resultsByKey.put(
                    key,
                    environment
                            .scheduler()
                            .fork(
                                    "verify-absence",
                                    () -> new Result(
                                            verifyAbsence(key),
                                            environment.clock().nanoTime())));
        }
        return resultsByKey.get(key);
    }

    private boolean isExpired(CompletableFuture<Result> result) {
        return result.isCompletedExceptionally()
                || environment.clock().nanoTime() - Futures.getCompleted(result).endNanos() > RESULT_LIFETIME.toNanos();
    }

    /** Lists only the bucket of {@code key}, since another one may be down. */
    private Optional<String> verifyAbsence(String key) {
        int bucketIndex = buckets.locate(key);
        if (!buckets.getListedBuckets().contains(bucketIndex)) {
            return Optional.empty();
        }
        ObjectStore bucket = buckets.getBucket(bucketIndex);
        try {
            // The GET detects a fault that also affected the listing, and has ended since.
            return isListed(bucket, key) || callWithRetries(() -> bucket.exists(key))
                    ? Optional.of("the store answered 404 although the object exists")
                    : Optional.empty();
        } catch (ObjectStoreException failure) {
            return Optional.of(PENDING_REASON + ": " + failure.getMessage());
        }
    }

    private boolean isListed(ObjectStore bucket, String key) {
        String prefix = key.substring(0, key.lastIndexOf('/') + 1);
        ListPage page = callWithRetries(() -> bucket.list(prefix, null));
        while (page.objects().stream().noneMatch(entry -> entry.key().equals(key))) {
            String cursor = page.nextCursor();
            if (cursor == null) {
                return false;
            }
            page = callWithRetries(() -> bucket.list(prefix, cursor));
        }
        return true;
    }

    private <T> T callWithRetries(Supplier<T> request) {
        return RetryPolicy.BOUNDED.callWithRetries(environment, _ -> request.get());
    }
}
