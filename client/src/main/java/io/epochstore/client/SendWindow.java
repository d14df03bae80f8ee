package io.epochstore.client;

import com.google.common.math.LongMath;

/**
 * Limits the bytes in flight to a container that has been overloaded, because every refused byte is sent again. The
 * limit halves with each overload, and grows by a quarter with each round trip. Not thread-safe.
 */
final class SendWindow {
    private static final long MIN_LIMIT_BYTES = 16 << 10;
    private static final int GROWTH_DIVISOR = 4;

    private long limitBytes = Long.MAX_VALUE;
    private long inFlightBytes;

    /** Returns whether one more append, of any size, may be sent. */
    boolean hasRoom() {
        return inFlightBytes < limitBytes;
    }

    void recordSend(int sizeBytes) {
        inFlightBytes += sizeBytes;
    }

    void recordReply(int sizeBytes, boolean accepted) {
        inFlightBytes -= sizeBytes;
        if (accepted) {
            limitBytes = LongMath.saturatedAdd(limitBytes, 1 + sizeBytes / GROWTH_DIVISOR);
        }
    }

    /** Call this once for all refusals of one round trip, before {@link #recordReply}. */
    void recordOverload() {
        limitBytes = Math.max(MIN_LIMIT_BYTES, Math.min(limitBytes, inFlightBytes) / 2);
    }

    void clearInFlight() {
        inFlightBytes = 0;
    }

    void removeLimit() {
        limitBytes = Long.MAX_VALUE;
    }
}
