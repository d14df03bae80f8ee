package io.epochstore.core.api;

/**
 * Where a segment continued under a new id after a restore or a repair.
 *
 * @param length the offset below which {@code previousId} had the same bytes. What it had from there on is unknown
 * @param lastCommitTimeMillis the commit time of the last append below {@code length}, or 0 if there is none or it is unknown
 */
public record SegmentFork(long previousId, long length, long lastCommitTimeMillis) {}
