package io.epochstore.objectstore.s3;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Makes each create on MinIO durable before it returns. Other stores get no further request. Thread-safe.
 *
 * <p>MinIO synchronizes a temporary file, renames it, and answers without synchronizing the directory. A file system's journal
 * commits in order, so any later synchronous write on that drive makes the rename durable. DeleteObjectTagging makes such a
 * write, of unchanged metadata, on each drive that has the object. No other key is sure to be in its erasure set and pool.
 */
final class MinioWriteBarrier extends ForwardingObjectStore {
    private final BucketClient client;

    MinioWriteBarrier(BucketClient client) {
        super(new S3ObjectStore(client));
        this.client = client;
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        CreateResult result = delegate.create(key, content);
        if (needsBarrier(key)) {
            client.executeCall(newBarrierCall(key));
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
        return needsBarrier(key)
                ? client.startCall(newBarrierCall(key), scheduler)
                : CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
        return delegate.readAsync(key, range, scheduler);
    }

    /**
     * Also holds if {@code key} already existed, since the PUT that created it may have lost its response. It holds for the
     * probes of a starting process, so that a missing permission stops it, but not for the key that any process may delete.
     */
    private boolean needsBarrier(String key) {
        return client.isMinioDetected() && !key.equals(ProbeObjects.HEALTH_KEY);
    }

    private S3Call<Boolean> newBarrierCall(String key) {
        S3Request request = client.newObjectRequest(HttpMethod.DELETE, key).putParameter("tagging", "");
        return new S3Call<>(
                "s3:DeleteObjectTagging, which makes a PUT on MinIO durable, of",
                key,
                request,
                MinioWriteBarrier::decodeBarrier);
    }

    private static boolean decodeBarrier(FullHttpResponse response) throws IOException {
        if (S3Responses.isNoSuchKey(response)) {
            // The failure is retryable, so the caller creates the object again.
            throw new IOException("the object is absent: it was deleted, or lost in a restart of the server");
        }
        if (response.status().code() != 204) {
            throw ErrorResponseException.decode(response);
        }
        return true;
    }
}
