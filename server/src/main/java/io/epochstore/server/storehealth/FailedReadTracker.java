package io.epochstore.server.storehealth;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.objectstore.ObjectStoreException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Follows one chunk at a time, from a GET that has failed until one succeeds. Thread-safe. */
final class FailedReadTracker {
    private final AtomicReference<@Nullable FailedRead> tracked = new AtomicReference<>();
    private final AtomicLong currentTick = new AtomicLong();

    private record FailedRead(String key, long tick) {}

    void recordFailure(String key, Throwable failure) {
        if (failure instanceof ObjectStoreException error
                && error.getKind() != ObjectStoreException.Kind.THROTTLED
                && ChunkKey.parse(key).isPresent()) {
            tracked.compareAndSet(null, new FailedRead(key, currentTick.get()));
        }
    }

    void recordSuccess(String key) {
        FailedRead read = tracked.get();
        if (read != null && read.key().equals(key)) {
            tracked.compareAndSet(read, null);
        }
    }

    /** Advances the time, and forgets a failure that the outage of its bucket may explain. */
    void onTick(Predicate<String> isBucketDown) {
        currentTick.incrementAndGet();
        FailedRead read = tracked.get();
        if (read != null && isBucketDown.test(read.key())) {
            tracked.compareAndSet(read, null);
        }
    }

    /** Removes and returns the key of the chunk, if its GET failed at least {@code minAgeTicks} ago. */
    Optional<String> pollKey(int minAgeTicks) {
        return Optional.ofNullable(tracked.get())
                .filter(read -> currentTick.get() - read.tick() >= minAgeTicks && tracked.compareAndSet(read, null))
                .map(FailedRead::key);
    }
}
