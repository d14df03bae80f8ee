package io.epochstore.core.container;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.TaskScope;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Counts the requests of one epoch, and refuses new ones once the epoch has stopped. */
final class ScopedObjectStore implements ObjectStore {
    private final ObjectStore delegate;
    private final TaskScope scope;
    private final AtomicLong requestCount = new AtomicLong();
    private final AtomicLong listRequestCount = new AtomicLong();

    ScopedObjectStore(ObjectStore delegate, TaskScope scope) {
        this.delegate = delegate;
        this.scope = scope;
    }

    long getRequestCount() {
        return requestCount.get();
    }

    long getListRequestCount() {
        return listRequestCount.get();
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        beginRequest();
        return delegate.create(key, content);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        beginRequest();
        return delegate.read(key, range);
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        beginRequest();
        return delegate.delete(keys);
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        beginRequest();
        listRequestCount.incrementAndGet();
        return delegate.list(prefix, cursor);
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return delegate.estimateTimeMillis();
    }

    private void beginRequest() {
        if (scope.isCancelled()) {
            throw new CancellationException("the epoch has stopped");
        }
        requestCount.incrementAndGet();
    }
}
