package io.epochstore.simulator.scheduler;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.Simulation;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** A bucket with roughly the emulator's latency and faults. It stores nothing, so that large loads simulate quickly. */
final class ModelBucket extends ForwardingObjectStore {
    double writesPerSecond = Double.POSITIVE_INFINITY;
    boolean limitsReads;

    /** The capacity of a link with an unbounded queue, which all requests share. */
    double bytesPerSecond = Double.POSITIVE_INFINITY;

    double randomThrottleFraction;
    double errorFraction;
    double slowFraction;
    double slowMultiple = 10;

    long attemptCount;
    long throttledCount;

    private final Simulation simulation;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private double exhaustedUntilSeconds;
    private double linkBusyUntilSeconds;

    ModelBucket(Simulation simulation, Scheduler scheduler) {
        super(new InMemoryObjectStore());
        this.simulation = simulation;
        this.scheduler = scheduler;
        this.random = simulation.newRandom();
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler callerScheduler) {
        return sendRequest(1, content.readableBytes(), CreateResult.CREATED);
    }

    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(
            String key, ByteRange range, Scheduler callerScheduler) {
        return sendRequest(limitsReads ? 1 : 0, range.getEndOffset(Long.MAX_VALUE), Optional.empty());
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        return scheduler.await(sendRequest(keys.size(), 0, new DeleteResult(keys, List.of())));
    }

    private <T> CompletableFuture<T> sendRequest(int cost, long sizeBytes, T result) {
        double nowSeconds = simulation.getElapsedTime().toNanos() / 1e9;
        double medianSeconds = 0.028 + 0.0003 * cost + 0.015 * StrictMath.log1p(Math.min(sizeBytes, 4_000_000) / 5e4);
        double seconds = medianSeconds * StrictMath.exp(0.37 * random.nextGaussian()) + sizeBytes / 90e6;
        seconds *= random.nextDouble() < slowFraction ? slowMultiple : 1;
        linkBusyUntilSeconds = Math.max(linkBusyUntilSeconds, nowSeconds) + sizeBytes / bytesPerSecond;
        seconds += linkBusyUntilSeconds - nowSeconds;

        boolean throttled = random.nextDouble() < randomThrottleFraction || !tryAcquireTokens(cost, nowSeconds);
        boolean failed = throttled || random.nextDouble() < errorFraction;
        attemptCount++;
        throttledCount += throttled ? 1 : 0;
        var response = new CompletableFuture<T>();
        simulation.schedule(Duration.ofNanos((long) (seconds * 1e9)), () -> {
            if (failed) {
                response.completeExceptionally(
                        new ObjectStoreException(throttled ? Kind.THROTTLED : Kind.TRANSIENT, "injected"));
            } else {
                response.complete(result);
            }
        });
        return response;
    }

    /** A token bucket of one second. It accepts a request while any token remains, so later ones repay a large DELETE. */
    private boolean tryAcquireTokens(int cost, double nowSeconds) {
        if (cost > 0 && nowSeconds < exhaustedUntilSeconds) {
            return false;
        }
        exhaustedUntilSeconds = Math.max(exhaustedUntilSeconds, nowSeconds - 1) + cost / writesPerSecond;
        return true;
    }
}
