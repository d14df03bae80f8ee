package io.epochstore.server.health;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.runtime.Environment;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes, reads and deletes one object, in each bucket in turn. Only the PUT and the GET are timed. Not thread-safe. */
final class BucketRoundTrip implements TransferProbe.Transfer {
    private static final Logger LOG = LoggerFactory.getLogger(BucketRoundTrip.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /** A request cannot be cancelled, so it may outlast its sample. */
    private static final int MAX_PENDING_COUNT = 8;

    private final Supplier<List<ObjectStore>> buckets;
    private final String chunkKind;
    private final byte[] payload;
    private final Environment environment;
    private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);
    private int sampleCount;

    /** Each of {@code buckets} makes a single attempt for a call. The keys resemble those of {@code chunkKind}. */
    BucketRoundTrip(Supplier<List<ObjectStore>> buckets, String chunkKind, byte[] payload, Environment environment) {
        this.buckets = buckets;
        this.chunkKind = chunkKind;
        this.payload = payload;
        this.environment = environment;
    }

    @Override
    public Optional<Duration> measureLatency() {
        List<ObjectStore> candidates = buckets.get();
        if (candidates.isEmpty()) {
            return Optional.empty();
        }
        ObjectStore bucket = candidates.get(Math.floorMod(sampleCount++, candidates.size()));
        var verified = new CompletableFuture<Boolean>();
        if (permits.tryAcquire()) {
            environment.scheduler().start("store-probe", () -> runRoundTrip(bucket, verified));
        }
        Duration latency = TransferProbe.awaitSuccess(verified, TransferProbe.TIMEOUT, environment);
        verified.cancel(false);
        return Optional.of(latency);
    }

    /** Repeats failed attempts until {@code verified} is done, because a healthy store fails single requests too. */
    private void runRoundTrip(ObjectStore bucket, CompletableFuture<Boolean> verified) {
        try {
            String key = new ProbeObjects(bucket, environment).generateChunkKey(chunkKind);
            while (!verified.isDone()) {
                if (tryWriteAndRead(bucket, key)) {
                    verified.complete(true);
                } else {
                    environment.scheduler().sleep(RETRY_DELAY);
                }
            }
            bucket.delete(List.of(key));
        } catch (ObjectStoreException failure) {
            LOG.debug("A probe object remains until it expires", failure);
        } finally {
            permits.release();
        }
    }

    private boolean tryWriteAndRead(ObjectStore bucket, String key) {
        try {
            bucket.create(key, Unpooled.wrappedBuffer(payload));
            return bucket.readBytes(key, ByteRange.all())
                    .filter(content -> Arrays.equals(content, payload))
                    .isPresent();
        } catch (ObjectStoreException failure) {
            LOG.debug("The probe of object {} failed", key, failure);
            return false;
        }
    }
}
