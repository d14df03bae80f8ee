package io.epochstore.harness.load;

/**
 * A snapshot of a running load.
 *
 * @param recentAcknowledgedBytes the bytes since the previous snapshot
 * @param recentAckP99Millis the 99th percentile latency since the previous snapshot, or 0 if nothing was acknowledged
 */
public record LoadProgress(long recentAcknowledgedBytes, double recentAckP99Millis, long violations) {}
