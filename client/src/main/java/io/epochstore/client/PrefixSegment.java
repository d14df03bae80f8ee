package io.epochstore.client;

/**
 * A segment of a {@link PrefixSubscription}.
 *
 * @param name empty only for a segment of the initial position that no longer exists
 */
public record PrefixSegment(long segmentId, String name) {}
