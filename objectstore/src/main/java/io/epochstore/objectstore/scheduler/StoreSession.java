package io.epochstore.objectstore.scheduler;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.TaskScope;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One caller's view of a bucket through its {@link StoreScheduler}. Requests have the calling task's {@link RequestTag}.
 * Thread-safe.
 *
 * <p>Creates, reads and listings are repeated until their outcome is definite, or their future is cancelled. So {@link
 * CreateResult#ALREADY_EXISTS} may refer to the caller's own object, and a copy of a create may execute after the call has
 * returned. The session retains the content until then: the caller may release it at any time, but must not change it.
 */
public final class StoreSession extends ForwardingObjectStore {
    /** The share of one session under {@link SchedulerSettings#DEFAULT}. */
    public static final int DEFAULT_STANDALONE_CONNECTIONS = 354;

    final StoreScheduler scheduler;
    final RetryPolicy retries;
    final boolean defersResponses;

    // Changed only under the scheduler's lock.
    final Set<Request<?>> requests = new LinkedHashSet<>();
    volatile ImmutableSet<RequestClass> promotedClasses = ImmutableSet.of();
    final Multiset<RequestClass> inFlight = EnumMultiset.create(RequestClass.class);
    boolean hasPermit;
    long answeredLogPutCount;
    volatile boolean closed;
    volatile Predicate<String> retriesRejectedCreate = _ -> false;

    private final Environment environment;
    private final AtomicLong attemptCount = new AtomicLong();
    private final AtomicLong listAttemptCount = new AtomicLong();

    StoreSession(
            StoreScheduler scheduler,
            ObjectStore bucket,
            Environment environment,
            RetryPolicy retries,
            boolean defersResponses) {
        super(bucket);
        this.defersResponses = defersResponses;
        this.scheduler = scheduler;
        this.environment = environment;
        this.retries = retries;
    }

    /** Returns the only session of a new scheduler that neither hedges nor defers responses, for a command or for a node's rare requests. */
    public static StoreSession openStandalone(ObjectStore store, Environment environment, RetryPolicy retries) {
        return openStandalone(store, environment, retries, DEFAULT_STANDALONE_CONNECTIONS);
    }

    /** Like {@link #openStandalone(ObjectStore, Environment, RetryPolicy)}, with up to {@code maxConnections} attempts in flight. */
    public static StoreSession openStandalone(
            ObjectStore store, Environment environment, RetryPolicy retries, int maxConnections) {
        int bucketConnections = BucketLimits.computeBucketConnections(maxConnections);
        var scheduler = new StoreScheduler(store, environment, () -> bucketConnections, HedgePolicy.NEVER);
        return new StoreSession(scheduler, store, environment, retries, /* defersResponses= */ false);
    }

    /** Treats the rejection of a create as transient while {@code condition}, which must not block or lock, accepts its key. */
    public void retryRejectedCreates(Predicate<String> condition) {
        retriesRejectedCreate = condition;
    }

    @Override
    public CompletableFuture<Void> acquireCreatePermit(String key) {
        return scheduler.submitRequest(new Request.Permit(this, key));
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return awaitResult(new Request.Create(this, key, content));
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler callerScheduler) {
        return scheduler.submitRequest(new Request.Create(this, key, content));
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return read(key, range, retries.maxAttempts());
    }

    /** Like {@link #read(String, ByteRange)}, but throws the last failure once {@code maxAttempts} have failed. */
    public Optional<ObjectContent> read(String key, ByteRange range, long maxAttempts) {
        return awaitResult(new Request.Read(this, key, range, maxAttempts));
    }

    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(
            String key, ByteRange range, Scheduler callerScheduler) {
        return startRead(key, range, retries.maxAttempts());
    }

    /** Like {@link #read(String, ByteRange, long)}, but does not block. */
    public CompletableFuture<Optional<ObjectContent>> startRead(String key, ByteRange range, long maxAttempts) {
        return scheduler.submitRequest(new Request.Read(this, key, range, maxAttempts));
    }

    /** Reports every failure by key. See {@link SplitDeletion}. */
    @Override
    public DeleteResult delete(List<String> keys) {
        return new SplitDeletion(this, environment, keys).deleteKeys();
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        return awaitResult(new Request.Listing(this, prefix, cursor));
    }

    /** Moves the waiting and later requests of {@code requestClass} to {@link RequestClass#PROMOTED}, or back. */
    public void setPromoted(RequestClass requestClass, boolean promoted) {
        scheduler.setPromoted(this, requestClass, promoted);
    }

    /**
     * Returns whether a pending request has failed repeatedly, or its attempts have taken {@code timeout} longer than a slow
     * transfer. Waits for a connection or a rate limit do not count, so an overloaded store stalls nothing.
     *
     * @param isSelected gets the class and the key of a request
     */
    public boolean hasStalledRequest(BiPredicate<RequestClass, String> isSelected, Duration timeout) {
        return scheduler.hasStalledRequest(this, isSelected, timeout);
    }

    public long getAttemptCount() {
        return attemptCount.get();
    }

    public long getListAttemptCount() {
        return listAttemptCount.get();
    }

    /** Starts no further attempt. A request that needs one fails with {@link CancellationException}. Idempotent. */
    public void close() {
        scheduler.closeSession(this);
    }

    void countAttempt(Request<?> request) {
        attemptCount.incrementAndGet();
        if (request instanceof Request.Listing) {
            listAttemptCount.incrementAndGet();
        }
    }

    private <T> T awaitResult(Request<T> request) {
        try {
            return TaskScope.getBoundOr(environment.scheduler()).await(scheduler.submitRequest(request));
        } catch (CancellationException cancellation) {
            request.cancel(false);
            Futures.addCallback(request, request::discardResult, _ -> {});
            throw cancellation;
        }
    }
}
