package io.epochstore.objectstore.scheduler;

import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.DeleteResult.Failure;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Deletes keys in requests of the size that the bucket currently allows. Confined to one task.
 *
 * <p>Once it has deleted a key, it repeats failed requests and throttled keys. It stops after a few seconds, so that the
 * caller can record its progress. The keys that it has not sent by then fail as throttled.
 */
final class SplitDeletion {
    private static final int REQUESTS_PER_ROUND = 4;
    private static final long MAX_DURATION_NANOS = 5_000_000_000L;

    private final StoreSession session;
    private final Environment environment;
    private final Deque<String> unsentKeys;
    private final List<String> deletedKeys = new ArrayList<>();
    private final Map<String, Failure> failures = new LinkedHashMap<>();

    SplitDeletion(StoreSession session, Environment environment, List<String> keys) {
        this.session = session;
        this.environment = environment;
        this.unsentKeys = new ArrayDeque<>(keys);
    }

    /** Blocks. */
    DeleteResult deleteKeys() {
        long startNanos = environment.clock().nanoTime();
        int failedRoundCount = 0;
        while (!unsentKeys.isEmpty() && environment.clock().nanoTime() - startNanos < MAX_DURATION_NANOS) {
            int previousCount = unsentKeys.size();
            submitRound().forEach(this::awaitRequest);
            if (unsentKeys.size() < previousCount) {
                failedRoundCount = 0;
            } else if (deletedKeys.isEmpty()) {
                break;
            } else {
                long delayNanos = session.retries.computeDelayNanos(++failedRoundCount, environment.random());
                environment.scheduler().sleep(Duration.ofNanos(delayNanos));
            }
        }
        unsentKeys.forEach(
                key -> failures.putIfAbsent(key, new Failure(key, Kind.THROTTLED, "the request was deferred")));
        return new DeleteResult(deletedKeys, List.copyOf(failures.values()));
    }

    private List<Request.Delete> submitRound() {
        int maxKeyCount = session.scheduler.getMaxDeleteKeys();
        List<Request.Delete> requests = new ArrayList<>();
        // At the lowest rates, further requests would only wait in the queue.
        while (requests.size() < Math.min(maxKeyCount, REQUESTS_PER_ROUND) && !unsentKeys.isEmpty()) {
            List<String> keys = Stream.generate(unsentKeys::removeFirst)
                    .limit(Math.min(maxKeyCount, unsentKeys.size()))
                    .toList();
            requests.add(new Request.Delete(session, keys));
            var _ = session.scheduler.submitRequest(requests.getLast());
        }
        return requests;
    }

    private void awaitRequest(Request.Delete request) {
        try {
            DeleteResult result = environment.scheduler().await(request);
            deletedKeys.addAll(result.deletedKeys());
            result.deletedKeys().forEach(failures::remove);
            result.failures().forEach(failure -> recordFailure(failure, failure.kind() == Kind.THROTTLED));
        } catch (ObjectStoreException failure) {
            String message = String.valueOf(failure.getMessage());
            for (String key : request.getSentKeys()) {
                recordFailure(new Failure(key, failure.getKind(), message), failure.isRetryable());
            }
        }
        unsentKeys.addAll(request.getOmittedKeys());
    }

    private void recordFailure(Failure failure, boolean repeated) {
        failures.put(failure.key(), failure);
        if (repeated) {
            unsentKeys.add(failure.key());
        }
    }
}
