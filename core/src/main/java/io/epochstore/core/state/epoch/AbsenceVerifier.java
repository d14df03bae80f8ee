package io.epochstore.core.state.epoch;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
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
    private final Function<String, List<String>> absentKeysForFailure;

    @GuardedBy("this")
    private final Map<String, CompletableFuture<Result>> resultsByKey = new HashMap<>();

    private record Listing(int bucketIndex, String prefix) {}

    private record Result(Optional<String> retryReason, long endNanos) {}

    /** {@code absentKeysForFailure} maps the key of a failure to the keys whose 404s may have caused it. */
    public AbsenceVerifier(
            BucketDirectory buckets, Environment environment, Function<String, List<String>> absentKeysForFailure) {
        this.buckets = buckets;
        this.environment = environment;
        this.absentKeysForFailure = absentKeysForFailure;
    }

    /** Returns {@code failure}, as a retryable one if it is an absence that no listing confirms. Blocks. */
    public CorruptObjectException verifyFailure(CorruptObjectException failure) {
        return applyResult(failure, this::awaitResult, Optional.empty());
    }

    /**
     * Like {@link #verifyFailure}, for a key that has failed ever since the previous call. While a new listing runs, the previous one
     * applies even if it has expired: a caller with long intervals would otherwise never get the result of a slow listing. Blocks.
     */
    public CorruptObjectException verifyRepeatedFailure(CorruptObjectException failure) {
        return applyResult(failure, this::awaitResult, findLatestResult(failure.getKey()));
    }

    /** Like {@link #verifyFailure}, but only a later call gets the result of a listing that this one starts. */
    public CorruptObjectException verifyWithoutWaiting(CorruptObjectException failure) {
        return applyResult(failure, result -> result.state() == Future.State.SUCCESS, Optional.empty());
    }

    private boolean awaitResult(CompletableFuture<Result> result) {
        return environment.scheduler().awaitCompletion(result, WAIT_TIMEOUT);
    }

    private synchronized Optional<Result> findLatestResult(String key) {
        return Optional.ofNullable(resultsByKey.get(key))
                .filter(result -> result.state() == Future.State.SUCCESS)
                .map(Futures::getCompleted);
    }

    private CorruptObjectException applyResult(
            CorruptObjectException failure,
            Predicate<CompletableFuture<Result>> isAvailable,
            Optional<Result> fallback) {
        if (!failure.isMissing() || failure.isRetryable()) {
            return failure;
        }
        CompletableFuture<Result> result = getOrStartListing(failure.getKey());
        Optional<String> retryReason = result != null && isAvailable.test(result)
                ? Futures.getCompleted(result).retryReason()
                : fallback.map(Result::retryReason).orElse(Optional.of(PENDING_REASON));
        return retryReason.map(failure::toRetryableAbsence).orElse(failure);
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

    /** Lists only the buckets that answered 404, since another one may be down. */
    private Optional<String> verifyAbsence(String failedKey) {
        Map<Listing, Set<String>> keysByListing = absentKeysForFailure.apply(failedKey).stream()
                .filter(key -> buckets.getListedBuckets().contains(buckets.locate(key)))
                .collect(groupingBy(
                        key -> new Listing(buckets.locate(key), key.substring(0, key.lastIndexOf('/') + 1)),
                        LinkedHashMap::new,
                        toSet()));
        try {
            return keysByListing.entrySet().stream()
                            .anyMatch(entry -> containsAny(entry.getKey(), entry.getValue(), failedKey))
                    ? Optional.of("the store answered 404 for an object that exists")
                    : Optional.empty();
        } catch (ObjectStoreException failure) {
            return Optional.of(PENDING_REASON + ": " + failure.getMessage());
        }
    }

    private boolean containsAny(Listing listing, Set<String> keys, String failedKey) {
        ObjectStore bucket = buckets.getBucket(listing.bucketIndex());
        // The GET detects a fault that also affected the listing, and has ended since.
        return isAnyListed(bucket, listing.prefix(), keys)
                || (keys.contains(failedKey) && callWithRetries(() -> bucket.exists(failedKey)));
    }

    private boolean isAnyListed(ObjectStore bucket, String prefix, Set<String> keys) {
        ListPage page = callWithRetries(() -> bucket.list(prefix, null));
        while (page.objects().stream().noneMatch(entry -> keys.contains(entry.key()))) {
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
