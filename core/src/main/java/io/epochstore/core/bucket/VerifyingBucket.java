package io.epochstore.core.bucket;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An added bucket, which gets no request before its identity is verified. An empty or foreign bucket in its place would
 * report committed slots as absent, and accept seals for them. Thread-safe.
 */
final class VerifyingBucket implements ObjectStore {
    /** For this long, requests share a running verification. Then another starts, since its connection may be dead. */
    private static final Duration SHARING_TIMEOUT = Duration.ofSeconds(1);

    private final Environment environment;
    private final AtomicReference<@Nullable Attempt> latestAttempt = new AtomicReference<>();
    private final BooleanSupplier isListed;
    private final LongSupplier policyVersion;
    private final Supplier<ObjectStore> openAndVerify;

    private volatile @Nullable Verification verification;
    private volatile boolean retired;

    /** Outlasts the verification, since the response that commits a log chunk must also date it. */
    private volatile Supplier<OptionalLong> clock = OptionalLong::empty;

    private record Verification(ObjectStore bucket, long policyVersion) {}

    private record Attempt(long startNanos, long policyVersion, CompletableFuture<ObjectStore> result) {}

    /**
     * Creates an unverified bucket.
     *
     * @param policyVersion a change of its value expires the verification
     * @param openAndVerify blocks, and throws {@link ObjectStoreException} unless the bucket may be used
     */
    VerifyingBucket(
            BooleanSupplier isListed,
            LongSupplier policyVersion,
            Supplier<ObjectStore> openAndVerify,
            Environment environment) {
        this.environment = environment;
        this.isListed = isListed;
        this.policyVersion = policyVersion;
        this.openAndVerify = openAndVerify;
    }

    boolean isVerified() {
        return getVerifiedBucket() != null;
    }

    /** Makes the next request verify the bucket again. */
    void expireVerification() {
        verification = null;
    }

    /**
     * Ends all requests to the bucket. Only fenced epochs had slots in it, so every key then acts like one that a successor
     * has sealed and collected: a create finds it present, and a read absent.
     */
    void retire() {
        retired = true;
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return retired ? CreateResult.ALREADY_EXISTS : requireBucket().create(key, content);
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        ObjectStore bucket = getVerifiedBucket();
        return bucket == null || retired
                ? ObjectStore.super.createAsync(key, content, scheduler)
                : bucket.createAsync(key, content, scheduler);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        if (retired) {
            return Optional.empty();
        }
        Optional<ObjectContent> content = requireBucket().read(key, range);
        if (content.isEmpty() && key.equals(ClusterRecord.KEY)) {
            // A bucket can lose its objects without an outage.
            expireVerification();
            return requireBucket().read(key, range);
        }
        return content;
    }

    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
        ObjectStore bucket = getVerifiedBucket();
        return bucket == null || retired
                ? ObjectStore.super.readAsync(key, range, scheduler)
                : bucket.readAsync(key, range, scheduler);
    }

    @Override
    public CompletableFuture<?> syncObject(String key, Scheduler scheduler) {
        ObjectStore bucket = getVerifiedBucket();
        return bucket != null
                ? bucket.syncObject(key, scheduler)
                : scheduler.forkAction(
                        "sync", () -> scheduler.await(requireBucket().syncObject(key, scheduler)));
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        return retired ? new DeleteResult(keys, List.of()) : requireBucket().delete(keys);
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        // This ends the retries of a listing that began before the bucket failed.
        return isListed.getAsBoolean() ? requireBucket().list(prefix, cursor) : new ListPage(List.of(), null);
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return clock.get();
    }

    @Override
    public boolean locksKeyDuringUpload() {
        ObjectStore bucket = getVerifiedBucket();
        return bucket != null && bucket.locksKeyDuringUpload();
    }

    private @Nullable ObjectStore getVerifiedBucket() {
        Verification latest = verification;
        return latest != null && latest.policyVersion() == policyVersion.getAsLong() ? latest.bucket() : null;
    }

    /** Hundreds of requests wait during an outage, and each would otherwise send a dozen GETs at its end. */
    private ObjectStore requireBucket() {
        ObjectStore bucket = getVerifiedBucket();
        if (bucket != null) {
            return bucket;
        }
        var own = new Attempt(environment.clock().nanoTime(), policyVersion.getAsLong(), new CompletableFuture<>());
        Attempt attempt = requireNonNull(latestAttempt.updateAndGet(running -> running != null
                        && !running.result().isDone()
                        && running.policyVersion() == own.policyVersion()
                        && own.startNanos() - running.startNanos() < SHARING_TIMEOUT.toNanos()
                ? running
                : own));
        return attempt.equals(own) ? runAttempt(own) : awaitAttempt(attempt);
    }

    private ObjectStore runAttempt(Attempt attempt) {
        try {
            ObjectStore bucket = openAndVerify.get();
            clock = bucket::estimateTimeMillis;
            verification = new Verification(bucket, attempt.policyVersion());
            attempt.result().complete(bucket);
            return bucket;
        } catch (ObjectStoreException failure) {
            attempt.result().completeExceptionally(failure);
            throw failure;
        } finally {
            if (!attempt.result().isDone()) {
                attempt.result().completeExceptionally(newUnverifiedError());
            }
        }
    }

    private ObjectStore awaitAttempt(Attempt attempt) {
        if (!environment.scheduler().awaitCompletion(attempt.result(), SHARING_TIMEOUT)) {
            throw newUnverifiedError();
        }
        return Futures.getCompleted(attempt.result());
    }

    private static ObjectStoreException newUnverifiedError() {
        return new ObjectStoreException(
                ObjectStoreException.Kind.TRANSIENT, "the bucket has not answered the verification of its identity");
    }
}
