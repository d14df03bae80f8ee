package io.epochstore.client;

/**
 * A segment of a {@link PrefixSubscription}.
 *
 * @param name empty only for a segment that no longer exists: one of the initial position, or one that was created and collected between two sessions
 */
public record PrefixSegment(long segmentId, String name) {}
