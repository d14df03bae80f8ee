package io.epochstore.core.read.prefix;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.ContainerException;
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

    /** An object that no read has needed for this long is forgotten. */
    private static final long RETENTION_NANOS = Duration.ofSeconds(30).toNanos();

    private final Clock clock;
    private final Map<ChunkKey, Suspect> suspects = new ConcurrentHashMap<>();

    /** The error of a read that had started at {@code startNanos}. */
    record Failure(ContainerException error, long startNanos) {}

    /** Fails a read that was not attempted. */
    static final class DeferredException extends RuntimeException {
        private static final long serialVersionUID = 1;

        /** That of the object's last probe, if there is one to report. */
        final transient @Nullable Failure failure;

        private DeferredException(@Nullable Failure failure) {
            super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
            this.failure = failure;
        }
    }

    private static final class Suspect {
        final long detectionNanos;

        /** The read that is waiting for the object. */
        @Nullable
        Object probe;

        @Nullable
        Failure failure;

        long failureNanos;

        /** 0 until a read has failed. */
        long failedSegmentId;

        Suspect(long detectionNanos) {
            this.detectionNanos = detectionNanos;
        }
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
        if (suspect == null || tryForget(object, suspect)) {
            return false;
        }
        // The store may fail only a part of the object, so its segments take turns.
        long intervalNanos = (segmentId > suspect.failedSegmentId ? 1 : 3) * PROBE_INTERVAL_NANOS;
        if (suspect.probe == null && clock.nanoTime() - suspect.failureNanos >= intervalNanos) {
            suspect.probe = read;
        }
        if (read.equals(suspect.probe)) {
            return true;
        }
        throw new DeferredException(suspect.failure);
    }

    /** Makes the slow {@code read} the probe of {@code object}, or returns false if that is already suspect. */
    synchronized boolean tryAddProbe(ChunkKey object, Object read) {
        var suspect = new Suspect(clock.nanoTime());
        suspect.probe = read;
        return suspects.putIfAbsent(object, suspect) == null;
    }

    /** Ends the probe {@code read}. Unless it has loaded its bytes, an earlier failure stays in effect. */
    synchronized void endProbe(ChunkKey object, Object read, boolean isLoaded) {
        Suspect suspect = suspects.get(object);
        if (suspect != null && read.equals(suspect.probe)) {
            suspect.probe = null;
            if (isLoaded || suspect.failedSegmentId == 0) {
                suspects.remove(object);
            }
        }
    }

    /**
     * Records that the store has not served {@code object} to a read of {@code segmentId}. Returns whether consumers must learn of
     * it, which they do once the object has been suspect for {@code minDuration}.
     */
    synchronized boolean recordFailure(ChunkKey object, long segmentId, Failure failure, Duration minDuration) {
        long nowNanos = clock.nanoTime();
        suspects.forEach(this::tryForget);
        Suspect suspect = suspects.computeIfAbsent(object, _ -> new Suspect(nowNanos));
        boolean isPersistent = nowNanos - suspect.detectionNanos >= minDuration.toNanos();
        suspect.failure = isPersistent ? failure : null;
        suspect.failureNanos = nowNanos;
        suspect.failedSegmentId = segmentId;
        return isPersistent;
    }

    @CanIgnoreReturnValue
    private boolean tryForget(ChunkKey object, Suspect suspect) {
        return suspect.probe == null
                && clock.nanoTime() - suspect.failureNanos > RETENTION_NANOS
                && suspects.remove(object, suspect);
    }
}
