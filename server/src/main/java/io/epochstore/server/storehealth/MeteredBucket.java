package io.epochstore.server.storehealth;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.metrics.StoreRequestMetrics;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Records the requests to one bucket in the node's metrics, and its failed reads. Thread-safe. */
final class MeteredBucket extends ForwardingObjectStore {
    private final StoreRequestMetrics createMetrics;
    private final StoreRequestMetrics readMetrics;
    private final StoreRequestMetrics deleteMetrics;
    private final StoreRequestMetrics listMetrics;
    private final FailedReadTracker failedReads;

    MeteredBucket(ObjectStore delegate, MeterRegistry registry, FailedReadTracker failedReads) {
        super(delegate);
        this.failedReads = failedReads;
        this.createMetrics = new StoreRequestMetrics(registry, "create");
        this.readMetrics = new StoreRequestMetrics(registry, "read");
        this.deleteMetrics = new StoreRequestMetrics(registry, "delete");
        this.listMetrics = new StoreRequestMetrics(registry, "list");
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return createMetrics.measureRequest(() -> delegate.create(key, content));
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        return createMetrics.measureAsyncRequest(() -> delegate.createAsync(key, content, scheduler));
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        try {
            Optional<ObjectContent> content = readMetrics.measureRequest(() -> delegate.read(key, range));
            failedReads.recordSuccess(key);
            return content;
        } catch (ObjectStoreException failure) {
            failedReads.recordFailure(key, failure);
            throw failure;
        }
    }

    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
        CompletableFuture<Optional<ObjectContent>> request =
                readMetrics.measureAsyncRequest(() -> delegate.readAsync(key, range, scheduler));
        Futures.addCallback(
                request, _ -> failedReads.recordSuccess(key), failure -> failedReads.recordFailure(key, failure));
        return request;
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        DeleteResult result = deleteMetrics.measureRequest(() -> delegate.delete(keys));
        result.failures().stream().findFirst().ifPresent(failure -> deleteMetrics.recordError(failure.kind()));
        return result;
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        return listMetrics.measureRequest(() -> delegate.list(prefix, cursor));
    }
}
