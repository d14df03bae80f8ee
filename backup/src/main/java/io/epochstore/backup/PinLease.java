package io.epochstore.backup;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.metadata.PinnedVersion;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.slf4j.LoggerFactory;

/** The pins of one attempt, which a task renews until they are released. Thread-safe; methods block. */
final class PinLease implements AutoCloseable {
    private static final int RENEWALS_PER_TIMEOUT = 4;

    /** Each pin starts a checkpoint, so a higher limit would disturb appends. */
    private static final int MAX_CONCURRENT_REQUESTS = 16;

    private final SourceCluster source;
    private final Scheduler scheduler;
    private final Duration timeout;
    private final long pinId;
    private final String reason;
    private final Map<Integer, PinnedVersion> versions = new ConcurrentHashMap<>();
    private final NavigableMap<Integer, RuntimeException> failures = new ConcurrentSkipListMap<>();
    private final Set<Integer> pinnedContainerIds = new ConcurrentSkipListSet<>();
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile CompletableFuture<Void> pinning = CompletableFuture.completedFuture(null);

    PinLease(SourceCluster source, Environment environment, Duration timeout, String reason) {
        this.reason = reason;
        this.source = source;
        this.scheduler = environment.scheduler();
        this.timeout = timeout;
        // JSON readers that use doubles keep 53 bits.
        pinId = environment.random().nextLong(1, 1L << 53);
        scheduler.start("renew-pins", () -> {
            while (!scheduler.awaitCompletion(closed, timeout.dividedBy(RENEWALS_PER_TIMEOUT))) {
                forEachPin(containerId -> source.renewPin(containerId, pinId));
            }
        });
    }

    /**
     * Returns, by container, a version of {@code containerIds} that contains everything acknowledged before the call. It omits those of
     * {@link #getFailures}, and throws if it can pin none.
     *
     * @param mayOmit whether the failure to pin a container is recorded, and not thrown
     */
    Map<Integer, PinnedVersion> pinContainers(List<Integer> containerIds, IntPredicate mayOmit) {
        pinning = new CompletableFuture<>();
        try {
            pinInParallel(
                    containerIds.stream().filter(id -> !source.isPinnedLast(id)).toList(), mayOmit);
            pinInParallel(containerIds.stream().filter(source::isPinnedLast).toList(), mayOmit);
        } finally {
            pinning.complete(null);
        }
        throwIfNoneIsPinned();
        return Map.copyOf(versions);
    }

    /** Returns, by container, why {@link #pinContainers} has omitted it. */
    NavigableMap<Integer, RuntimeException> getFailures() {
        return failures;
    }

    private void throwIfNoneIsPinned() {
        if (versions.isEmpty()) {
            throw requireNonNull(failures.get(failures.firstKey()));
        }
    }

    private void pinInParallel(List<Integer> containerIds, IntPredicate mayOmit) {
        Parallel.forEach(scheduler, "create-pin", MAX_CONCURRENT_REQUESTS, containerIds, containerId -> {
            if (closed.isDone()) {
                throw new BackupFailedException("the backup was cancelled");
            }
            // A request that fails may still have created the pin.
            pinnedContainerIds.add(containerId);
            try {
                versions.put(containerId, requestPin(containerId));
            } catch (RuntimeException failure) {
                if (failure instanceof CancellationException || !mayOmit.test(containerId)) {
                    throw failure;
                }
                failures.put(containerId, failure);
                // Each renewal and the release would time out too. A pin that the request has created expires.
                pinnedContainerIds.remove(containerId);
                // In an outage of the whole cluster, the remaining requests would only add their timeouts.
                if (failures.size() >= MAX_CONCURRENT_REQUESTS) {
                    throwIfNoneIsPinned();
                }
            }
            // A request for another container may outlast the process, so this pin does not wait for close().
            if (closed.isDone()) {
                releasePin(containerId);
            }
        });
    }

    /** Throws unless the pin of {@code containerId} has lasted until this call, so that the collector cannot explain an earlier absence. */
    void verifyPin(int containerId) {
        // A delayed copy of the request can create an ended pin again, but only for a later version.
        if (!source.renewPin(containerId, pinId) || !requestPin(containerId).equals(versions.get(containerId))) {
            throw new BackupFailedException(
                    "pin %s of container %s has expired or was released; run the command again, which keeps the copied chunks"
                            .formatted(pinId, containerId));
        }
    }

    void releasePin(int containerId) {
        // The id stays until the response, so that a concurrent close() does not return before it.
        if (pinnedContainerIds.contains(containerId)) {
            sendRequest(containerId, _ -> source.releasePin(containerId, pinId));
            pinnedContainerIds.remove(containerId);
        }
    }

    @Override
    public void close() {
        closed.complete(null);
        // A release that overtakes the creation of its pin has no effect.
        forEachPin(containerId -> {
            if (versions.containsKey(containerId)) {
                releasePin(containerId);
            }
        });
        scheduler.awaitCompletion(pinning);
        forEachPin(this::releasePin);
    }

    private PinnedVersion requestPin(int containerId) {
        return PinnedVersion.readFrom(
                new BinaryReader("pin " + pinId, source.createPin(containerId, pinId, timeout, reason)), containerId);
    }

    private void forEachPin(IntConsumer request) {
        Parallel.forEach(
                scheduler,
                "update-pin",
                MAX_CONCURRENT_REQUESTS,
                List.copyOf(pinnedContainerIds),
                containerId -> sendRequest(containerId, request));
    }

    /** A failure is harmless: a pin that is not released expires, and one that is not renewed can only fail the attempt. */
    private void sendRequest(int containerId, IntConsumer request) {
        try {
            request.accept(containerId);
        } catch (RuntimeException failure) {
            LoggerFactory.getLogger(PinLease.class)
                    .warn(
                            "Cannot renew or release pin {} of container {}: {}",
                            pinId,
                            containerId,
                            failure.getMessage());
        }
    }
}
