package io.epochstore.client.flow;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Limits the unacknowledged appends of a client's uploads. The request timeout of an append includes its wait behind those, so
 * each acknowledgement grants as much credit as it covers, and that credit decays within a quarter of the timeout. The uploads
 * thus double their rate with each round trip, until their backlog takes that quarter. Not thread-safe.
 *
 * <p>An upload needs credit of its own too, so that one to an unavailable container does not use what the others earn.
 */
public final class UploadCredits {
    private static final int TIMEOUT_DIVISOR = 4;
    private static final int INITIAL_COUNT = 16;
    private static final long INITIAL_BYTES = 4 << 20;

    private final double decayNanos;
    private final Credit totalCount;
    private final Credit totalBytes;

    public UploadCredits(Duration requestTimeout) {
        decayNanos = (double) TimeUnit.NANOSECONDS.convert(requestTimeout) / TIMEOUT_DIVISOR;
        totalCount = new Credit(INITIAL_COUNT, decayNanos);
        totalBytes = new Credit(INITIAL_BYTES, decayNanos);
    }

    public Upload addUpload() {
        return new Upload();
    }

    /** The credit of one writer. */
    public final class Upload {
        private final Credit ownCount = new Credit(INITIAL_COUNT, decayNanos);
        private final Credit ownBytes = new Credit(INITIAL_BYTES, decayNanos);

        private Upload() {}

        public void setUnacknowledged(long count, long bytes) {
            long deltaCount = count - ownCount.getSpent();
            long deltaBytes = bytes - ownBytes.getSpent();
            List.of(ownCount, totalCount).forEach(credit -> credit.addSpent(deltaCount));
            List.of(ownBytes, totalBytes).forEach(credit -> credit.addSpent(deltaBytes));
        }

        /** One append always has room, so an upload waits only for its own acknowledgements. */
        public boolean hasRoom(long nowNanos) {
            return ownCount.getSpent() == 0
                    || Stream.of(ownCount, ownBytes, totalCount, totalBytes)
                            .allMatch(credit -> credit.hasRoom(nowNanos));
        }

        public void recordAcknowledgement(int sizeBytes, long nowNanos) {
            List.of(ownCount, totalCount).forEach(credit -> credit.addEarned(1, nowNanos));
            List.of(ownBytes, totalBytes).forEach(credit -> credit.addEarned(sizeBytes, nowNanos));
        }
    }
}
