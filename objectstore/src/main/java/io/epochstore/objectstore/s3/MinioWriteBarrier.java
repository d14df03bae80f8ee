package io.epochstore.objectstore.s3;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Makes each create on MinIO durable before it returns. MinIO synchronizes a temporary file, renames it, and answers without
 * synchronizing the directory. The file system's journal commits in order, so the {@code fdatasync} of a later PUT, of a probe
 * object, makes that rename durable. Other stores get no further request. Thread-safe.
 */
final class MinioWriteBarrier extends ForwardingObjectStore {
    static final int DELETE_BATCH_SIZE = 32;

    private final BucketClient client;
    private final ProbeObjects probes;

    @GuardedBy("this")
    private final List<String> keysToDelete = new ArrayList<>();

    MinioWriteBarrier(BucketClient client, Environment environment) {
        super(new S3ObjectStore(client));
        this.client = client;
        this.probes = new ProbeObjects(delegate, environment);
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        CreateResult result = delegate.create(key, content);
        if (needsBarrier(key)) {
            String barrierKey = probes.generateKey();
            delegate.create(barrierKey, Unpooled.wrappedBuffer(new byte[1]));
            scheduleDeletion(barrierKey);
        }
        return result;
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        return delegate.createAsync(key, content, scheduler)
                .thenCompose(result -> syncObject(key, scheduler).thenApply(_ -> result));
    }

    @Override
    public CompletableFuture<?> syncObject(String key, Scheduler scheduler) {
        if (!needsBarrier(key)) {
            return CompletableFuture.completedFuture(null);
        }
        String barrierKey = probes.generateKey();
        return delegate.createAsync(barrierKey, Unpooled.wrappedBuffer(new byte[1]), scheduler)
                .thenRun(() -> scheduleDeletion(barrierKey));
    }

    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
        return delegate.readAsync(key, range, scheduler);
    }

    /** Also holds if {@code key} already existed, since the PUT that created it may have lost its response. */
    private boolean needsBarrier(String key) {
        return client.isMinioDetected() && !ProbeObjects.isProbeKey(key);
    }

    /** The objects of an incomplete batch remain for {@link ProbeObjects#deleteExpiredObjects}. */
    private synchronized void scheduleDeletion(String barrierKey) {
        keysToDelete.add(barrierKey);
        if (keysToDelete.size() == DELETE_BATCH_SIZE) {
            List<String> keys = List.copyOf(keysToDelete);
            keysToDelete.clear();
            probes.environment().scheduler().start("delete-barriers", () -> probes.deleteObjects(keys));
        }
    }
}
