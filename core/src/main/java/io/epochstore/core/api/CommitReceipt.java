package io.epochstore.core.api;

import java.util.UUID;

/**
 * A committed position that a client has been told, and presents to later owners. It shows the loss of those commits even if
 * the witness has lost its record too.
 *
 * @param claimId tells two claims of {@code epoch} apart
 * @param logOffset all log slots of that claim below it were committed
 */
public record CommitReceipt(long epoch, long claimId, long logOffset) {
    public static long toClaimId(UUID attemptId) {
        return attemptId.getLeastSignificantBits();
    }
}
