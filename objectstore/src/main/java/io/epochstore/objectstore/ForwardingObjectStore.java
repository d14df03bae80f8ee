package io.epochstore.objectstore;

import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The base of a decorator, which overrides only the methods that it changes.
 *
 * <p>The default methods that make a request, such as {@link #createAsync}, are not forwarded. They call this store's own
 * blocking methods, so no request bypasses a decorator.
 */
public abstract class ForwardingObjectStore implements ObjectStore {
    protected final ObjectStore delegate;

    protected ForwardingObjectStore(ObjectStore delegate) {
        this.delegate = delegate;
    }

    @Override
    public CompletableFuture<Void> acquireCreatePermit(String key) {
        return delegate.acquireCreatePermit(key);
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return delegate.create(key, content);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return delegate.read(key, range);
    }

    @Override
    public CompletableFuture<?> syncObject(String key, Scheduler scheduler) {
        return delegate.syncObject(key, scheduler);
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

    @Override
    public boolean locksKeyDuringUpload() {
        return delegate.locksKeyDuringUpload();
    }

    @Override
    public String getName() {
        return delegate.getName();
    }

    @Override
    public String getEndpoint() {
        return delegate.getEndpoint();
    }

    @Override
    public String getUri() {
        return delegate.getUri();
    }
}
