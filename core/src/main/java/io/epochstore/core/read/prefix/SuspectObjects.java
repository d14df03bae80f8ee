package io.epochstore.core.read.prefix;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The objects whose reads are slow or failing, for all prefix subscriptions of one epoch. A pack can have the next bytes of thousands
 * of segments, so only one read at a time probes such an object. The others fail at once, with the result of the last probe. Thread-safe.
 */
final class SuspectObjects {
    private static final long PROBE_INTERVAL_NANOS = BacklogReader.RETRY_DELAY.toNanos();

    /** An older failure says nothing about the object's present state. */
    private static final long FAILURE_LIFETIME_NANOS = Duration.ofSeconds(30).toNanos();

    private final Clock clock;
    private final Map<ChunkKey, Suspect> suspects = new ConcurrentHashMap<>();

    /** Fails a read that was not attempted. */
    static final class DeferredException extends RuntimeException {
        private static final long serialVersionUID = 1;

        /** The error of the object's last probe, or null if none has failed yet. */
        final @Nullable ContainerException failure;

        private DeferredException(@Nullable ContainerException failure) {
            super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
            this.failure = failure;
        }
    }

    private static final class Suspect {
        /** The read that is waiting for the object. */
        @Nullable
        Object probe;

        @Nullable
        ContainerException failure;

        long failureNanos;
        long failedSegmentId;
    }

    SuspectObjects(Clock clock) {
        this.clock = clock;
    }

    boolean containsObject(ChunkKey object) {
        return !suspects.isEmpty() && suspects.containsKey(object);
    }

    /** Returns true if {@code read} is the probe of {@code object}, and false if that needs none. Otherwise throws {@link DeferredException}. */
    synchronized boolean admitRead(ChunkKey object, long segmentId, Object read) {
        Suspect suspect = suspects.get(object);
        if (suspect == null) {
            return false;
        }
        long ageNanos = clock.nanoTime() - suspect.failureNanos;
        // The store may fail only a part of the object, so its segments take turns.
        if (suspect.probe == null && ageNanos >= (segmentId > suspect.failedSegmentId ? 1 : 3) * PROBE_INTERVAL_NANOS) {
            suspect.probe = read;
            suspect.failure = ageNanos < FAILURE_LIFETIME_NANOS ? suspect.failure : null;
        }
        if (read.equals(suspect.probe)) {
            return true;
        }
        throw new DeferredException(suspect.failure);
    }

    /** Makes the slow {@code read} the probe of {@code object}, or returns false if that is already suspect. */
    synchronized boolean tryAddProbe(ChunkKey object, Object read) {
        var suspect = new Suspect();
        suspect.probe = read;
        return suspects.putIfAbsent(object, suspect) == null;
    }

    /** Ends the probe {@code read}. Unless it has loaded its bytes, an earlier failure stays in effect. */
    synchronized void endProbe(ChunkKey object, Object read, boolean isLoaded) {
        Suspect suspect = suspects.get(object);
        if (suspect != null && read.equals(suspect.probe)) {
            suspect.probe = null;
            if (isLoaded || suspect.failure == null) {
                suspects.remove(object);
            }
        }
    }

    /** Records that the store has not served {@code object} to a read of {@code segmentId}. */
    synchronized void recordFailure(ChunkKey object, long segmentId, ErrorCode code) {
        long nowNanos = clock.nanoTime();
        suspects.values()
                .removeIf(suspect -> suspect.probe == null && nowNanos - suspect.failureNanos > FAILURE_LIFETIME_NANOS);
        Suspect suspect = suspects.computeIfAbsent(object, _ -> new Suspect());
        // The read's own message names its segment, which the other subscribers may not know.
        suspect.failure = new ContainerException(
                code, "object %s has the next bytes, and its reads fail".formatted(object.format()));
        suspect.failureNanos = nowNanos;
        suspect.failedSegmentId = segmentId;
    }
}
