package io.epochstore.objectstore;

import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sends a second copy of a slow request to one bucket, and returns the first definite answer. A stalled connection then
 * costs the hedge delay instead of the transport's timeout.
 *
 * <p>As with a retry, {@link CreateResult#ALREADY_EXISTS} may refer to the caller's own object, and the slower copy of
 * a create may execute after the call has returned. That copy retains the content until it ends.
 */
public final class HedgingObjectStore extends ForwardingObjectStore {
    /** Larger blocking requests are bulk transfers, for which no acknowledgement waits. */
    private static final int MAX_HEDGED_BYTES = 2 << 20;

    private final Scheduler scheduler;
    private final RequestHedger creates;
    private final RequestHedger reads;

    /**
     * Creates a store that hedges according to {@code policy}.
     *
     * @param environment its scheduler must not be cancellable, since a cancelled read would leak its result
     */
    public HedgingObjectStore(ObjectStore delegate, Environment environment, HedgePolicy policy) {
        super(delegate);
        this.scheduler = environment.scheduler();
        this.creates = new RequestHedger(environment, policy);
        this.reads = new RequestHedger(environment, policy);
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return content.readableBytes() > MAX_HEDGED_BYTES
                ? delegate.create(key, content)
                : scheduler.await(createAsync(key, content, scheduler));
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler callerScheduler) {
        return creates.sendRequest(
                content.readableBytes(),
                () -> delegate.createAsync(key, content, callerScheduler),
                () -> probeAndCreate(key, content),
                _ -> {},
                content.retain()::release);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        // Bulk data is read by range. A whole object is normally a small record, for which a takeover may wait.
        long sizeBytes = range instanceof ByteRange.All
                ? 0
                : range.getEndOffset(Long.MAX_VALUE) - range.getStartOffset(Long.MAX_VALUE);
        if (sizeBytes > MAX_HEDGED_BYTES) {
            return delegate.read(key, range);
        }
        Supplier<CompletableFuture<Optional<ObjectContent>>> startRead =
                () -> delegate.readAsync(key, range, scheduler);
        return scheduler.await(reads.sendRequest(
                sizeBytes, startRead, startRead, content -> content.ifPresent(ObjectContent::close), () -> {}));
    }

    /**
     * MinIO locks a key until its upload ends or times out, so two stalled copies would delay a successor's seal twice as
     * long. The probe waits for that lock, and the copy is not sent meanwhile.
     */
    private CompletableFuture<CreateResult> probeAndCreate(String key, ByteBuf content) {
        return scheduler.fork(
                "hedged-create",
                () -> delegate.exists(key) ? CreateResult.ALREADY_EXISTS : delegate.create(key, content));
    }
}
