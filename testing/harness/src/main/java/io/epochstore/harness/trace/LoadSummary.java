package io.epochstore.harness.trace;

import io.epochstore.harness.workload.Shard;

/**
 * What a load generator measured about itself.
 *
 * @param window the measured part of the schedule, which follows the warmup
 * @param offeredBytes the size of the appends that were scheduled in the window and sent
 * @param sendLagP99Micros the 99th percentile of the delay between an append's scheduled and actual send times
 * @param cpuSeconds the generator process's CPU time in the window, verification included
 * @param expiredUnreadBytes bytes acknowledged near a takeover or fault that were removed before they were read back
 * @param maxRemovalMicros the latency of the slowest truncation or deletion, or 0 if there was none
 * @param readerCatchUpMicros how long the subscriptions needed to catch up after a restart, or 0 if there was none
 */
public record LoadSummary(
        Shard shard,
        Interval window,
        long offeredBytes,
        long sendLagP99Micros,
        double cpuSeconds,
        long expiredUnreadBytes,
        long maxRemovalMicros,
        long readerCatchUpMicros) {}
