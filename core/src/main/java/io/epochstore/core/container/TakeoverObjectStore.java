package io.epochstore.core.container;

import io.epochstore.core.api.Damage;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Records the blocking requests of a takeover, without whose answers it cannot continue. Thread-safe. */
final class TakeoverObjectStore extends ForwardingObjectStore {
    /** A bucket whose PUTs fail is unreachable, but may still answer a GET. */
    private static final Duration MIN_BLOCKED_DURATION = Duration.ofSeconds(1);

    /** Exceeds the 30 s for which an incomplete upload can lock a key on MinIO. */
    private static final Duration MIN_UNREADABLE_DURATION = Duration.ofSeconds(60);

    private final BucketDirectory buckets;
    private final Clock clock;
    private final Queue<Request> requests = new ConcurrentLinkedQueue<>();

    private record Request(String key, boolean isRead, int bucket, long startNanos, AtomicLong waitNanos) {}

    TakeoverObjectStore(ObjectStore delegate, BucketDirectory buckets, Clock clock) {
        super(delegate);
        this.buckets = buckets;
        this.clock = clock;
    }

    /** Returns an unreachable chunk bucket for which a request waits. A log bucket may never return, and the others may suffice. */
    Optional<Integer> findBlockingBucket() {
        return requests.stream()
                .filter(request -> clock.nanoTime() - request.startNanos() >= MIN_BLOCKED_DURATION.toNanos())
                .map(Request::bucket)
                .filter(bucket ->
                        buckets.getRecord().getRole(bucket) == BucketRecord.Role.CHUNK && !buckets.isReachable(bucket))
                .findFirst();
    }

    /** Adds {@code interval} to the wait of each request to a reachable bucket. Unlike the clock, these calls omit a pause of the process. */
    void recordWait(Duration interval) {
        requests.stream()
                .filter(request -> buckets.isReachable(request.bucket()))
                .forEach(request -> request.waitNanos().addAndGet(interval.toNanos()));
    }

    /** Names an object whose GETs keep failing while its bucket answers. The takeover continues, since the object may be intact. */
    Damage findUnreadableObject() {
        return new Damage(
                requests.stream()
                        .filter(request ->
                                request.isRead() && request.waitNanos().get() >= MIN_UNREADABLE_DURATION.toNanos())
                        .limit(1)
                        .map(request -> new Damage.DamagedObject(
                                request.key(),
                                "object %s is unavailable: the takeover's GETs have failed for over %d s while its bucket answers others"
                                        .formatted(request.key(), MIN_UNREADABLE_DURATION.toSeconds()),
                                /* metadata= */ false))
                        .toList(),
                List.of());
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return trackRequest(key, /* isRead= */ false, () -> delegate.create(key, content));
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        return delegate.createAsync(key, content, scheduler);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return trackRequest(key, /* isRead= */ true, () -> delegate.read(key, range));
    }

    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
        return delegate.readAsync(key, range, scheduler);
    }

    private <T> T trackRequest(String key, boolean isRead, Supplier<T> send) {
        var request = new Request(key, isRead, buckets.locate(key), clock.nanoTime(), new AtomicLong());
        requests.add(request);
        try {
            return send.get();
        } finally {
            requests.remove(request);
        }
    }
}
