package io.epochstore.client;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Limits the unacknowledged appends of a client's uploads. The request timeout of an append includes its wait behind those, so
 * each acknowledgement grants as much credit as it covers, and that credit decays within a quarter of the timeout. The uploads
 * thus double their rate with each round trip, until their backlog takes that quarter. Not thread-safe.
 *
 * <p>An upload needs credit of its own too, so that one to an unavailable container does not use what the others earn.
 */
final class UploadCredits {
    private static final int TIMEOUT_DIVISOR = 4;
    private static final int INITIAL_COUNT = 16;
    private static final long INITIAL_BYTES = 4 << 20;

    private final double decayNanos;
    private final Balance total = new Balance();

    UploadCredits(Duration requestTimeout) {
        decayNanos = (double) TimeUnit.NANOSECONDS.convert(requestTimeout) / TIMEOUT_DIVISOR;
    }

    Upload addUpload() {
        return new Upload();
    }

    /** The credit of one writer. */
    final class Upload {
        private final Balance own = new Balance();

        private Upload() {}

        void setUnacknowledged(long count, long bytes) {
            total.usedCount += count - own.usedCount;
            total.usedBytes += bytes - own.usedBytes;
            own.usedCount = count;
            own.usedBytes = bytes;
        }

        /** One append always has room, so an upload waits only for its own acknowledgements. */
        boolean hasRoom(long nowNanos) {
            return own.usedCount == 0 || (own.hasRoom(nowNanos) && total.hasRoom(nowNanos));
        }

        void recordAcknowledgement(int sizeBytes, long nowNanos) {
            own.addCredit(sizeBytes, nowNanos);
            total.addCredit(sizeBytes, nowNanos);
        }
    }

    private final class Balance {
        long usedCount;
        long usedBytes;
        private double earnedCount;
        private double earnedBytes;
        private long updateNanos;

        boolean hasRoom(long nowNanos) {
            applyDecay(nowNanos);
            return usedCount < INITIAL_COUNT + earnedCount && usedBytes < INITIAL_BYTES + earnedBytes;
        }

        void addCredit(int sizeBytes, long nowNanos) {
            applyDecay(nowNanos);
            earnedCount++;
            earnedBytes += sizeBytes;
        }

        private void applyDecay(long nowNanos) {
            double factor = earnedCount == 0 ? 0 : StrictMath.exp((updateNanos - nowNanos) / decayNanos);
            earnedCount *= factor;
            earnedBytes *= factor;
            updateNanos = nowNanos;
        }
    }
}
