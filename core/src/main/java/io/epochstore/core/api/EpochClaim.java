package io.epochstore.core.api;

import java.util.UUID;

/** Who claimed an epoch, according to its record in the store. */
public record EpochClaim(long epoch, UUID attemptId, String ownerId) {}
