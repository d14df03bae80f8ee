package io.epochstore.core.container;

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

/**
 * Reports a refused GET as a failure of that one object, so that an owner contains it like any other damage. A takeover
 * does not use this store: a refusal may be particular to its node, and another node may succeed.
 */
final class OwnerObjectStore extends ForwardingObjectStore {
    OwnerObjectStore(ObjectStore delegate) {
        super(delegate);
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
        try {
            return delegate.read(key, range);
        } catch (ObjectStoreException refusal) {
            throw CorruptObjectException.forRefusedRead(key, refusal);
        }
    }
}
