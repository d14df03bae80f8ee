package io.epochstore.core.format.log;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * Lets the requests to one bucket be abandoned once the others have answered. They would otherwise be retried for as long as
 * that bucket is down. Thread-safe.
 */
public final class CancellableStore extends ForwardingObjectStore {
    private final ContainerStore store;
    private final Scheduler scheduler;
    private final Queue<CompletableFuture<?>> requests = new ConcurrentLinkedQueue<>();
    private volatile boolean cancelled;

    public CancellableStore(ContainerStore store, Scheduler scheduler) {
        super(store.objects());
        this.store = store;
        this.scheduler = scheduler;
    }

    public ContainerStore toContainerStore() {
        return new ContainerStore(this, store.buckets(), store.clusterId(), store.containerId(), store.rereader());
    }

    /** Fails every current and later create and read with {@link CancellationException}. */
    public void cancelRequests() {
        cancelled = true;
        requests.forEach(request -> request.cancel(false));
    }

    /** Blocks for {@code delay}, like a request that takes this long. */
    void sleep(Duration delay) {
        CompletableFuture<Void> timer = startRequest(CompletableFuture::new);
        var _ = scheduler.awaitCompletion(timer, delay);
        timer.complete(null);
        Futures.getCompleted(timer);
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return scheduler.await(createAsync(key, content, scheduler));
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler callerScheduler) {
        return startRequest(() -> delegate.createAsync(key, content, callerScheduler));
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        CompletableFuture<Optional<ObjectContent>> response =
                startRequest(() -> delegate.readAsync(key, range, scheduler));
        try {
            return scheduler.await(response);
        } catch (ObjectStoreException refusal) {
            throw CorruptObjectException.forRefusedRead(key, refusal);
        } catch (CancellationException stopped) {
            Futures.addCallback(response, content -> content.ifPresent(ObjectContent::close), _ -> {});
            throw stopped;
        }
    }

    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(
            String key, ByteRange range, Scheduler callerScheduler) {
        try {
            return startRequest(() -> delegate.readAsync(key, range, callerScheduler));
        } catch (CancellationException stopped) {
            return CompletableFuture.failedFuture(stopped);
        }
    }

    private <T> CompletableFuture<T> startRequest(Supplier<CompletableFuture<T>> start) {
        if (cancelled) {
            throw new CancellationException("other copies have decided the log slot");
        }
        CompletableFuture<T> request = start.get();
        requests.removeIf(CompletableFuture::isDone);
        requests.add(request);

        if (cancelled) {
            request.cancel(false);
        }
        return request;
    }
}
