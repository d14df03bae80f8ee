package io.epochstore.core.container;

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
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** Records the blocking requests of a takeover, without whose answers it cannot continue. Thread-safe. */
final class TakeoverObjectStore extends ForwardingObjectStore {
    /** A bucket whose PUTs fail is unreachable, but may still answer a GET. */
    private static final Duration MIN_BLOCKED_DURATION = Duration.ofSeconds(1);

    private final BucketDirectory buckets;
    private final Clock clock;
    private final Queue<Request> requests = new ConcurrentLinkedQueue<>();

    private record Request(int bucket, long startNanos) {}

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

    @Override
    public CreateResult create(String key, ByteBuf content) {
        return trackRequest(key, () -> delegate.create(key, content));
    }

    @Override
    public CompletableFuture<CreateResult> createAsync(String key, ByteBuf content, Scheduler scheduler) {
        return delegate.createAsync(key, content, scheduler);
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        return trackRequest(key, () -> delegate.read(key, range));
    }

    @Override
    public CompletableFuture<Optional<ObjectContent>> readAsync(String key, ByteRange range, Scheduler scheduler) {
        return delegate.readAsync(key, range, scheduler);
    }

    private <T> T trackRequest(String key, Supplier<T> send) {
        var request = new Request(buckets.locate(key), clock.nanoTime());
        requests.add(request);
        try {
            return send.get();
        } finally {
            requests.remove(request);
        }
    }
}
