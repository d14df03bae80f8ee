package io.epochstore.harness.load;

/**
 * A snapshot of a running load.
 *
 * @param acknowledgedBytes the total so far, warmup included
 * @param recentAckP99Millis the 99th percentile latency since the previous snapshot, or 0 if nothing was acknowledged
 */
public record LoadProgress(long acknowledgedBytes, double recentAckP99Millis, long violations) {}
