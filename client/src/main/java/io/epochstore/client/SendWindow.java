package io.epochstore.client;

import com.google.common.math.LongMath;

/**
 * Limits the bytes in flight to a container that has been overloaded, because every refused byte is sent again. The
 * limit halves with each overload, and grows by half with each round trip. Not thread-safe.
 *
 * <p>If the resend is refused too, the node is waiting for memory, which says nothing about its rate. The limit then stays,
 * and only a small probe is sent until the node accepts one.
 */
final class SendWindow {
    private static final long MIN_LIMIT_BYTES = 256 << 10;
    private static final long PROBE_BYTES = 16 << 10;
    private static final int GROWTH_DIVISOR = 2;

    private long limitBytes = Long.MAX_VALUE;
    private long inFlightBytes;
    private long consecutiveOverloadCount;

    /** Returns whether one more append, of any size, may be sent. */
    boolean hasRoom() {
        return inFlightBytes < (consecutiveOverloadCount > 1 ? PROBE_BYTES : limitBytes);
    }

    void recordSend(int sizeBytes) {
        inFlightBytes += sizeBytes;
    }

    /** Records a reply. An acknowledgement that follows a refusal in the same round trip is not {@code accepted}. */
    void recordReply(int sizeBytes, boolean accepted) {
        inFlightBytes -= sizeBytes;
        if (accepted) {
            consecutiveOverloadCount = 0;
            limitBytes = LongMath.saturatedAdd(limitBytes, 1 + sizeBytes / GROWTH_DIVISOR);
        }
    }

    /** Call this once for all refusals of one round trip, before {@link #recordReply}. */
    void recordOverload() {
        if (++consecutiveOverloadCount == 1) {
            limitBytes = Math.max(MIN_LIMIT_BYTES, Math.min(limitBytes, inFlightBytes) / 2);
        }
    }

    void clearInFlight() {
        inFlightBytes = 0;
    }

    void removeLimit() {
        consecutiveOverloadCount = 0;
        limitBytes = Long.MAX_VALUE;
    }
}
