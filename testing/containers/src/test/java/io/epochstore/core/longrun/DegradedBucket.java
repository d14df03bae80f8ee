package io.epochstore.core.longrun;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.http.UploadCancellation;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A {@link ModelStore} whose GETs and PUTs can be slowed down as by the emulator, or cross a slow uplink. */
final class DegradedBucket extends ForwardingObjectStore {
    /** What each connection keeps in the FIFO queue of the uplink. */
    private static final int WINDOW_BYTES = 256 << 10;

    private static final int HEAD_BYTES = 600;

    private final ModelStore store;
    private final Environment environment;
    private int latencyMultiplier = 1;
    private double uplinkBytesPerSecond = Double.POSITIVE_INFINITY;
    private long uplinkIdleNanos = Long.MIN_VALUE;

    DegradedBucket(ModelStore store, Environment environment) {
        super(store);
        this.store = store;
        this.environment = environment;
    }

    boolean hasReceivedLogChunks() {
        return store.getTraffic("PUT log").requestCount() > 0;
    }

    void setLatencyMultiplier(int multiplier) {
        latencyMultiplier = multiplier;
    }

    void setUplinkBytesPerSecond(double bytesPerSecond) {
        uplinkBytesPerSecond = bytesPerSecond;
    }

    void clearFaults() {
        setLatencyMultiplier(1);
        setUplinkBytesPerSecond(Double.POSITIVE_INFINITY);
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        CompletableFuture<?> trigger = UploadCancellation.getCurrentTrigger();
        return scheduler.fork("create", () -> UploadCancellation.applyTo(trigger, () -> create(key, content)));
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return sendRequest(content.readableBytes(), () -> store.create(key, content));
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return sendRequest(0, () -> store.read(key, range));
    }

    private <T> T sendRequest(int bodyBytes, Supplier<T> request) {
        transferBytes(HEAD_BYTES + bodyBytes);
        int multiplier = latencyMultiplier;
        long startNanos = getNowNanos();
        T response = request.get();
        environment.scheduler().sleep(Duration.ofNanos((multiplier - 1) * (getNowNanos() - startNanos)));
        return response;
    }

    /** Like the production transport, aborts a cancelled upload. */
    private void transferBytes(int sizeBytes) {
        CompletableFuture<?> trigger = UploadCancellation.getCurrentTrigger();
        for (int remainingBytes = sizeBytes; remainingBytes > 0; remainingBytes -= WINDOW_BYTES) {
            if (trigger != null && trigger.isDone()) {
                throw new CancellationException("the upload was cancelled");
            }
            uplinkIdleNanos = Math.max(uplinkIdleNanos, getNowNanos())
                    + (long) (1e9 * Math.min(remainingBytes, WINDOW_BYTES) / uplinkBytesPerSecond);
            environment.scheduler().sleep(Duration.ofNanos(uplinkIdleNanos - getNowNanos()));
        }
    }

    private long getNowNanos() {
        return environment.clock().nanoTime();
    }
}
