package io.epochstore.core.tools.inspect;

import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Tells an object whose GETs keep failing, as MinIO's do for a corrupt one, from an outage of its bucket. Thread-safe. */
public final class ToolObjectStore extends ForwardingObjectStore {
    private static final int ROUND_COUNT = 3;
    private static final int PROBE_COUNT = 8;

    private final BucketDirectory buckets;
    private final Function<CorruptObjectException, RuntimeException> toFailure;

    /** {@code delegate} must retry a bounded number of times. A blocking read of such an object throws the result of {@code toFailure}. */
    public ToolObjectStore(
            ObjectStore delegate,
            BucketDirectory buckets,
            Function<CorruptObjectException, RuntimeException> toFailure) {
        super(delegate);
        this.buckets = buckets;
        this.toFailure = toFailure;
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        return delegate.createAsync(key, content, scheduler);
    }

    /** Not translated, so that the caller can cancel the request. */
    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
        return delegate.readAsync(key, range, scheduler);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        for (int round = 1; ; round++) {
            try {
                return delegate.read(key, range);
            } catch (ObjectStoreException failure) {
                if (!failure.isRetryable() || !isBucketReadable(key)) {
                    throw failure;
                }
                if (round == ROUND_COUNT) {
                    throw toFailure.apply(CorruptObjectException.forFailedReads(key, failure));
                }
            }
        }
    }

    /** Reads an absent key that has every prefix of {@code key}. It does not retry, so that a throttled prefix does not pass. */
    private boolean isBucketReadable(String key) {
        if (ChunkKey.parse(key).isEmpty()) {
            return false;
        }
        try {
            for (int index = 0; index < PROBE_COUNT; index++) {
                var _ = buckets.getBucket(buckets.locate(key)).exists(key + "-probe");
            }
            return true;
        } catch (ObjectStoreException outage) {
            return false;
        }
    }
}
