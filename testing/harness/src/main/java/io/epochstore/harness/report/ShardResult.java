package io.epochstore.harness.report;

import io.epochstore.harness.trace.LoadSummary;
import io.epochstore.harness.trace.Violations;

/**
 * The checked and reduced trace of one shard.
 *
 * @param verifiedBytes the bytes of all reads that matched the trace, during the load and in the read-back
 * @param readBackBytes the retained appends that the read-back verified
 * @param storedChunks the segment chunks that the run wrote for this shard and that remain
 */
public record ShardResult(
        LoadSummary load,
        TraceStatistics statistics,
        long verifiedBytes,
        long readBackBytes,
        StoredChunks storedChunks,
        Violations.Summary violations) {}
