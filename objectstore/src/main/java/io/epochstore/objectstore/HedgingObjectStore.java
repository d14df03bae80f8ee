package io.epochstore.objectstore;

import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a second copy of a small create or read that is slow, and returns the first definite answer.
 *
 * <p>As with a retry, {@link CreateResult#ALREADY_EXISTS} may refer to the caller's own object, and the slower copy of
 * a create may execute after the call has returned.
 */
public final class HedgingObjectStore implements ObjectStore {
    /** Larger requests are slow because of their size, which a second copy does not change. */
    private static final int MAX_HEDGED_BYTES = 2 << 20;
    /** Keeps a store that is slow for every request from receiving twice the load. */
    private static final int MAX_CONCURRENT_HEDGES = 32;

    private final ObjectStore delegate;
    private final Scheduler scheduler;
    private final Duration delay;
    private final Semaphore hedgePermits = new Semaphore(MAX_CONCURRENT_HEDGES);

    /**
     * Creates a store that hedges a request once it has taken {@code delay}.
     *
     * @param scheduler must not be cancellable, since a cancelled read would leak its result
     */
    public HedgingObjectStore(ObjectStore delegate, Scheduler scheduler, Duration delay) {
        this.delegate = delegate;
        this.scheduler = scheduler;
        this.delay = delay;
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        if (content.readableBytes() > MAX_HEDGED_BYTES) {
            return delegate.create(key, content);
        }
        return awaitFirstAnswer(() -> forkCreate(key, content.retainedDuplicate()), _ -> {});
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        if (range.getEndOffset(Long.MAX_VALUE) - range.getStartOffset(Long.MAX_VALUE) > MAX_HEDGED_BYTES) {
            return delegate.read(key, range);
        }
        return awaitFirstAnswer(
                () -> scheduler.fork("read", () -> delegate.read(key, range)),
                content -> content.ifPresent(ObjectContent::close));
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        return delegate.delete(keys);
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        return delegate.list(prefix, cursor);
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return delegate.estimateTimeMillis();
    }

    private CompletableFuture<CreateResult> forkCreate(String key, ByteBuf ownedContent) {
        return scheduler.fork("create", () -> {
            try {
                return delegate.create(key, ownedContent);
            } finally {
                ownedContent.release();
            }
        });
    }

    private <T> T awaitFirstAnswer(Supplier<CompletableFuture<T>> forkAttempt, Consumer<T> discardAnswer) {
        CompletableFuture<T> original = forkAttempt.get();
        if (scheduler.awaitCompletion(original, delay) || !hedgePermits.tryAcquire()) {
            return scheduler.await(original);
        }
        CompletableFuture<T> hedge = forkAttempt.get();
        Futures.addListener(CompletableFuture.allOf(original, hedge), hedgePermits::release);
        scheduler.awaitCompletion(CompletableFuture.anyOf(original, hedge));
        boolean hedgeWins = original.isDone() ? original.isCompletedExceptionally() : !hedge.isCompletedExceptionally();
        Futures.addCallback(hedgeWins ? original : hedge, discardAnswer, _ -> {});
        return scheduler.await(hedgeWins ? hedge : original);
    }
}
