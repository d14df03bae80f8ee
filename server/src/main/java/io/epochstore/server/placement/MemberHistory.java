package io.epochstore.server.placement;

/**
 * What placement knows of a member's past.
 *
 * @param loadPenaltyRatio the multiple of the mean member load that is added to a slow member's own load
 */
public record MemberHistory(Uptime uptime, double loadPenaltyRatio) {}
