package io.epochstore.server.host;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Derives this node's {@link StoreHealth} from the responses to its requests, and probes the store when there are none.
 * An idle node must probe too: the controller takes its health as evidence that the store itself is available.
 *
 * <p>Requests are thread-safe. {@link #onTick} and {@link #getHealth} are confined to one thread.
 */
public final class MonitoredObjectStore implements ObjectStore {
    private static final int PROBE_INTERVAL_TICKS = 3;

    /** Over one probe interval below the next threshold: in an outage all nodes are suspect before any is unreachable. */
    private static final int SUSPECT_TICKS = 6;

    private static final int UNREACHABLE_TICKS = 11;

    /** After an outage, the first node to recover stays suspect until the others have recovered. */
    private static final int RECOVERY_TICKS = 15;

    private static final int MAX_CONCURRENT_PROBES = 64;

    private final ObjectStore delegate;
    private final Supplier<CompletableFuture<?>> probe;
    private final Semaphore probePermits = new Semaphore(MAX_CONCURRENT_PROBES);
    private final AtomicInteger silentTicks = new AtomicInteger();
    private int remainingRecoveryTicks;

    /** Creates a monitor whose probes read {@code probeKey} in tasks of {@code scheduler}. */
    public MonitoredObjectStore(ObjectStore delegate, String probeKey, Scheduler scheduler) {
        this.delegate = delegate;
        this.probe = () -> scheduler.fork("store-probe", () -> exists(probeKey));
    }

    public void onTick() {
        int ticks = silentTicks.incrementAndGet();
        remainingRecoveryTicks = ticks >= SUSPECT_TICKS ? RECOVERY_TICKS : Math.max(0, remainingRecoveryTicks - 1);
        if (ticks % PROBE_INTERVAL_TICKS == 0 && probePermits.tryAcquire()) {
            Futures.addListener(probe.get(), probePermits::release);
        }
    }

    public StoreHealth getHealth() {
        if (silentTicks.get() >= UNREACHABLE_TICKS) {
            return StoreHealth.UNREACHABLE;
        }
        return remainingRecoveryTicks > 0 ? StoreHealth.SUSPECT : StoreHealth.REACHABLE;
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return recordResponse(delegate.create(key, content));
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return recordResponse(delegate.read(key, range));
    }

    @Override
    public DeleteResult delete(List<String> keys) {
        // A result may consist of connection failures, so it does not prove that the store answered.
        return delegate.delete(keys);
    }

    @Override
    public ListPage list(String prefix, @Nullable String cursor) {
        return recordResponse(delegate.list(prefix, cursor));
    }

    @Override
    public OptionalLong estimateTimeMillis() {
        return delegate.estimateTimeMillis();
    }

    private <T> T recordResponse(T response) {
        silentTicks.set(0);
        return response;
    }
}
