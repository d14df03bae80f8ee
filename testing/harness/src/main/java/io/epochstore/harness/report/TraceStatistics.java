package io.epochstore.harness.report;

import java.util.List;
import java.util.Map;

/**
 * The throughput and latency of one shard's requests in the window, in a form that merges without loss.
 *
 * @param acknowledgedBytes the size of the appends that were scheduled in the window and acknowledged
 * @param timelyBytes those of them that were not left over as a backlog at the window's end
 * @param histograms microseconds, each as a compressed HdrHistogram in Base64
 * @param stallMicros the worst append latency for each disruption of the run; 0 if no append coincided with it
 */
public record TraceStatistics(
        long acknowledgedAppends,
        long acknowledgedBytes,
        long timelyBytes,
        Map<Metric, String> histograms,
        List<Long> stallMicros,
        long catchUpBytes,
        long catchUpMicros,
        List<Timeline.Bucket> timeline) {}
