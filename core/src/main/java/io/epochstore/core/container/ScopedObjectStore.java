package io.epochstore.core.container;

import io.epochstore.core.maintenance.gc.DeletionPacer;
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
import io.epochstore.runtime.TaskScope;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Counts the requests of one epoch, reports throttling to the pacer, and refuses new requests once the epoch has stopped. */
final class ScopedObjectStore extends ForwardingObjectStore {
    private final TaskScope scope;
    private final DeletionPacer pacer;
    private final AtomicLong requestCount = new AtomicLong();
    private final AtomicLong listRequestCount = new AtomicLong();

    ScopedObjectStore(ObjectStore delegate, TaskScope scope, DeletionPacer pacer) {
        super(delegate);
        this.scope = scope;
        this.pacer = pacer;
    }

    long getRequestCount() {
        return requestCount.get();
    }

    long getListRequestCount() {
        return listRequestCount.get();
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return sendRequest(() -> delegate.create(key, content));
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        try {
            return sendRequest(() -> delegate.createAsync(key, content, scheduler))
                    .whenComplete((_, failure) -> {
                        if (failure != null && Futures.unwrap(failure) instanceof ObjectStoreException storeFailure) {
                            recordFailure(storeFailure.getKind());
                        }
                    });
        } catch (CancellationException stopped) {
            return CompletableFuture.failedFuture(stopped);
        }
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return sendRequest(() -> delegate.read(key, range));
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        DeleteResult result = sendRequest(() -> delegate.delete(keys));
        result.failures().forEach(failure -> recordFailure(failure.kind()));
        return result;
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        listRequestCount.incrementAndGet();
        return sendRequest(() -> delegate.list(prefix, cursor));
    }

    private <T> T sendRequest(Supplier<T> request) {
        if (scope.isCancelled()) {
            throw new CancellationException("the epoch has stopped");
        }
        requestCount.incrementAndGet();
        try {
            return request.get();
        } catch (ObjectStoreException failure) {
            recordFailure(failure.getKind());
            throw failure;
        }
    }

    private void recordFailure(ObjectStoreException.Kind kind) {
        if (kind == ObjectStoreException.Kind.THROTTLED) {
            pacer.recordThrottling();
        }
    }
}
