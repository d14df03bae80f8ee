package io.epochstore.server.storehealth;

import io.epochstore.core.format.layout.ClusterRecord;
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
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One bucket, with separate records of whether it answers reads and creates. Thread-safe. */
final class MonitoredBucket extends ForwardingObjectStore {
    private static final int MAX_CONCURRENT_PROBES = 32;

    private final Scheduler scheduler;
    private final Semaphore probePermits = new Semaphore(MAX_CONCURRENT_PROBES);
    private final RequestTracker reads = new RequestTracker();
    private final RequestTracker creates = new RequestTracker();
    private final StoreRequestMetrics createMetrics;
    private final StoreRequestMetrics readMetrics;
    private final StoreRequestMetrics deleteMetrics;
    private final StoreRequestMetrics listMetrics;

    MonitoredBucket(ObjectStore delegate, Scheduler scheduler, MeterRegistry registry) {
        super(delegate);
        this.scheduler = scheduler;
        this.createMetrics = new StoreRequestMetrics(registry, "create");
        this.readMetrics = new StoreRequestMetrics(registry, "read");
        this.deleteMetrics = new StoreRequestMetrics(registry, "delete");
        this.listMetrics = new StoreRequestMetrics(registry, "list");
    }

    void onTick() {
        reads.onTick();
        creates.onTick();
    }

    /** Returns for how long either all reads or all creates have failed or stayed unanswered. */
    long getStalledTicks() {
        return Math.max(reads.stalledTicks.get(), creates.stalledTicks.get());
    }

    /** Like {@link #getStalledTicks}, but only for a stall in which a request has failed. */
    long getFailingTicks() {
        return Math.max(reads.getFailingTicks(), creates.getFailingTicks());
    }

    long getTicksSinceReadOrCreate() {
        return Math.min(getTicksSinceRead(), creates.ticksSinceResponse.get());
    }

    long getTicksSinceRead() {
        return reads.ticksSinceResponse.get();
    }

    /** Returns the length of the shortest recent interval in which both a read and a create were answered. */
    long getTicksSinceReadAndCreate() {
        return Math.max(getTicksSinceRead(), creates.ticksSinceResponse.get());
    }

    void startReadProbe() {
        startProbe(() -> exists(ClusterRecord.KEY));
    }

    /** Creates the cluster record with the bytes just read from it, so that the probe changes nothing. */
    void startReadAndCreateProbe() {
        startProbe(() -> readBytes(ClusterRecord.KEY, ByteRange.all())
                .map(bytes -> create(ClusterRecord.KEY, Unpooled.wrappedBuffer(bytes))));
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return creates.trackRequest(() -> createMetrics.measureRequest(() -> delegate.create(key, content)));
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        return creates.trackAsyncRequest(
                createMetrics.measureAsyncRequest(() -> delegate.createAsync(key, content, scheduler)));
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return reads.trackRequest(() -> readMetrics.measureRequest(() -> delegate.read(key, range)));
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

    private void startProbe(Supplier<?> probe) {
        if (probePermits.tryAcquire()) {
            Futures.addListener(scheduler.fork("store-probe", probe), probePermits::release);
        }
    }

    /** The responses to one kind of request. */
    private static final class RequestTracker {
        private final AtomicInteger inFlightCount = new AtomicInteger();
        private final AtomicLong stalledTicks = new AtomicLong();
        private final AtomicLong ticksSinceResponse = new AtomicLong();
        private volatile boolean lastRequestFailed;

        void onTick() {
            ticksSinceResponse.incrementAndGet();
            stalledTicks.updateAndGet(ticks -> inFlightCount.get() > 0 || lastRequestFailed ? ticks + 1 : 0);
        }

        long getFailingTicks() {
            return lastRequestFailed ? stalledTicks.get() : 0;
        }

        <T> T trackRequest(Supplier<T> request) {
            inFlightCount.incrementAndGet();
            try {
                T response = request.get();
                recordResponse();
                return response;
            } catch (ObjectStoreException failure) {
                lastRequestFailed = true;
                throw failure;
            } finally {
                inFlightCount.decrementAndGet();
            }
        }

        <T> CompletableFuture<T> trackAsyncRequest(CompletableFuture<T> request) {
            inFlightCount.incrementAndGet();
            return request.whenComplete((_, failure) -> {
                if (failure == null) {
                    recordResponse();
                } else {
                    lastRequestFailed = true;
                }
                inFlightCount.decrementAndGet();
            });
        }

        private void recordResponse() {
            lastRequestFailed = false;
            stalledTicks.set(0);
            ticksSinceResponse.set(0);
        }
    }
}
