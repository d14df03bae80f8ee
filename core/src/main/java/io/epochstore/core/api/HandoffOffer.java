package io.epochstore.core.api;

import java.util.UUID;

/**
 * Asks a container's owner to create the next epoch for one instance of that container.
 *
 * @param attemptId known only to that instance, which accepts it once
 * @param prefetchedEpoch the instance has the log headers before slot {@code prefetchedLogOffset} of this epoch
 */
public record HandoffOffer(String ownerId, UUID attemptId, long prefetchedEpoch, long prefetchedLogOffset) {}
