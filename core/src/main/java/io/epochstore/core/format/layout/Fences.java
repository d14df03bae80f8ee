package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Creates the {@linkplain FenceKey fences} of one contender, and reads them for an owner. Thread-safe; methods block unless they return a future. */
public final class Fences {
    /**
     * How much later a lease ends if only the bucket's time shows its age: the rounding of the time in the response to a PUT, and half a
     * second for the differences between the bucket's servers.
     */
    public static final Duration STORE_CLOCK_WAIT = Duration.ofMillis(ObjectStore.TIME_RESOLUTION_MILLIS + 500);

    /** By fence, the time from which the owner has no lease in its bucket. */
    private final Map<FenceKey, Long> leaseExpiryNanos = new ConcurrentHashMap<>();

    private final Duration leaseWait;
    private final LongSupplier nanoTime;
    private volatile long addedWaitNanos;

    /** Creates the fences of a journal, or of a log whose leases have expired. */
    public Fences() {
        leaseWait = Duration.ZERO;
        nanoTime = () -> 0;
    }

    /** Creates the fences of a log whose owner has leases of {@code leaseDuration}. */
    public Fences(Duration leaseDuration, Clock clock) {
        leaseWait = computeLeaseWait(leaseDuration);
        nanoTime = clock::nanoTime;
    }

    /** Returns how long a lease may outlast the creation of its fence, with a tenth for the drift of clocks. */
    public static Duration computeLeaseWait(Duration leaseDuration) {
        return leaseDuration.plus(leaseDuration.dividedBy(10));
    }

    /** Extends all leases by {@link #STORE_CLOCK_WAIT}, because no revocation stops an owner whose own clocks have stopped. */
    public void waitForStoreClock() {
        addedWaitNanos = leaseWait.isPositive() ? STORE_CLOCK_WAIT.toNanos() : 0;
    }

    /** Returns once {@code fence} exists. After its lease, the owner commits no slot that it stores later in that bucket. */
    public void ensureCreated(ContainerStore store, FenceKey fence) {
        if (!leaseExpiryNanos.containsKey(fence)) {
            var _ = RequestClass.APPEND.call(
                    () -> store.createObject(fence, Envelope.encode(store.clusterId(), fence, new byte[0])));
            leaseExpiryNanos.putIfAbsent(fence, nanoTime.getAsLong() + leaseWait.toNanos());
        }
    }

    /** Returns how long the owner may still have a lease for {@code fence}, or empty if this contender has not created it. */
    public Optional<Duration> findRemainingLease(FenceKey fence) {
        return Optional.ofNullable(leaseExpiryNanos.get(fence))
                .map(expiryNanos -> Duration.ofNanos(Math.max(0, expiryNanos + addedWaitNanos - nanoTime.getAsLong())));
    }

    /**
     * Confirms that the slots which were stored before this call have replaced no seal, and taken no key of a lost one. A
     * refused read is repeated without limit, as in a store outage.
     *
     * @throws FencedException if {@code fence} exists
     */
    public static void throwIfFenced(ContainerStore store, FenceKey fence) {
        if (RequestClass.APPEND.call(() -> store.probeKey(fence))) {
            throw newFencedException(fence);
        }
    }

    /** Like {@link #throwIfFenced}. Starts a task only to repeat a read that has failed. */
    public static CompletableFuture<Void> probeFence(ContainerStore store, FenceKey fence, Scheduler scheduler) {
        CompletableFuture<Optional<ObjectContent>> response = RequestClass.APPEND.call(
                () -> store.objects().readAsync(fence.format(), ByteRange.of(0, 1), scheduler));
        return response.thenAccept(content -> {
                    if (content.isPresent()) {
                        content.get().close();
                        throw newFencedException(fence);
                    }
                })
                .exceptionallyCompose(failure -> switch (Futures.unwrap(failure)) {
                    case FencedException _, CancellationException _ -> CompletableFuture.failedFuture(failure);
                    default -> scheduler.forkAction("probe-fence", () -> throwIfFenced(store, fence));
                });
    }

    private static FencedException newFencedException(FenceKey fence) {
        return new FencedException(fence, "a contender has fenced the epoch");
    }
}
