package io.epochstore.objectstore;

import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Repeats creates, reads and listings until their outcome is definite.
 *
 * <p>A create is repeated with the same key and bytes, so {@link CreateResult#ALREADY_EXISTS} may refer to the
 * caller's own object. A delete is attempted once: the collector paces itself by the failures. Cancelling the
 * environment's task scope ends the retries.
 */
public final class RetryingObjectStore extends ForwardingObjectStore {
    private static final int ATTEMPTS_BEFORE_PROBING = 2;

    private final Environment environment;
    private final RetryPolicy policy;

    public RetryingObjectStore(ObjectStore delegate, Environment environment, RetryPolicy policy) {
        super(delegate);
        this.environment = environment;
        this.policy = policy;
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return policy.callWithRetries(environment, attempt -> attemptCreate(key, content, attempt));
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        CompletableFuture<CreateResult> firstAttempt = delegate.createAsync(key, content, scheduler);
        return firstAttempt.exceptionallyCompose(_ -> scheduler.fork(
                "retry-create",
                () -> policy.callWithRetries(
                        environment,
                        attempt -> attempt == 1
                                ? Futures.getCompleted(firstAttempt)
                                : attemptCreate(key, content, attempt))));
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return policy.callWithRetries(environment, _ -> delegate.read(key, range));
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        return policy.callWithRetries(environment, _ -> delegate.list(prefix, cursor));
    }

    private CreateResult attemptCreate(String key, ByteBuf content, long attempt) {
        // A server that finds the key present may reset the connection during the upload, on every attempt.
        return attempt > ATTEMPTS_BEFORE_PROBING && probeKey(key)
                ? CreateResult.ALREADY_EXISTS
                : delegate.create(key, content);
    }

    /** Returns whether {@code key} is known to exist. A refused read must not fail a create that the store may accept. */
    private boolean probeKey(String key) {
        try {
            return delegate.exists(key);
        } catch (ObjectStoreException failure) {
            if (failure.getKind() != ObjectStoreException.Kind.REJECTED) {
                throw failure;
            }
            return false;
        }
    }
}
