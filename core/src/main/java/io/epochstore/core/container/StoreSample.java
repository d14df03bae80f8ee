package io.epochstore.core.container;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The inputs of a failed takeover that a restore, a repair or another owner would change. Equal samples predict the same failure.
 *
 * @param position the takeover's hint, merged with the witness's record
 * @param objects by key, for the keys in reachable buckets
 */
record StoreSample(TakeoverHint position, int bucketRecordNumber, Map<String, ObjectState> objects) {
    private static final ByteRange SAMPLED_RANGE = ByteRange.of(0, 64 << 10);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

    sealed interface ObjectState {
        record Absent() implements ObjectState {}

        record Refused() implements ObjectState {}

        record Present(long sizeBytes, long creationTimeMillis, int contentHash) implements ObjectState {}
    }

    /** Reads {@code keys} in one round. Blocks, and returns empty after {@link #READ_TIMEOUT}. */
    static Optional<StoreSample> read(
            ContainerStore store, Scheduler scheduler, TakeoverHint position, List<String> keys) {
        List<CompletableFuture<?>> requests = new ArrayList<>();
        Map<String, CompletableFuture<ObjectState>> results = new LinkedHashMap<>();
        for (String key : keys) {
            if (store.buckets().isReachable(store.buckets().locate(key))) {
                CompletableFuture<Optional<ObjectContent>> request =
                        store.objects().readAsync(key, SAMPLED_RANGE, scheduler);
                requests.add(request);
                results.put(
                        key,
                        request.thenApply(StoreSample::toObjectState).exceptionally(_ -> new ObjectState.Refused()));
            }
        }
        if (!scheduler.awaitCompletion(
                CompletableFuture.allOf(results.values().toArray(CompletableFuture<?>[]::new)), READ_TIMEOUT)) {
            requests.forEach(request -> request.cancel(false));
            return Optional.empty();
        }
        Map<String, ObjectState> objects = new LinkedHashMap<>();
        results.forEach((key, result) -> objects.put(key, Futures.getCompleted(result)));
        return Optional.of(new StoreSample(position, store.buckets().getRecord().number(), objects));
    }

    private static ObjectState toObjectState(Optional<ObjectContent> response) {
        if (response.isEmpty()) {
            return new ObjectState.Absent();
        }
        try (ObjectContent content = response.get()) {
            return new ObjectState.Present(
                    content.objectSize(), content.creationTimeMillis(), Arrays.hashCode(content.toByteArray()));
        }
    }
}
