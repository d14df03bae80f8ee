package io.epochstore.core.recovery;

import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * The attempt ids of one process. They share their high half, so the process recognizes a claim of an instance that has since
 * failed. The node id cannot show that, since a replaced process has the same.
 */
public record AttemptIds(long processId) {
    public static AttemptIds createRandom(RandomGenerator random) {
        return new AttemptIds(random.nextLong());
    }

    UUID generateId(RandomGenerator random) {
        return new UUID(processId, random.nextLong());
    }

    public boolean isOwnClaim(EpochRecord claim) {
        return claim.attemptId().getMostSignificantBits() == processId;
    }
}
