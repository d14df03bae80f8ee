package io.epochstore.harness.trace;

import java.util.List;

/** The result of one shard's load. The read-back adds its findings to {@code segments} and {@code violations}. */
public record ShardTrace(
        LoadSummary summary,
        List<SegmentTrace> segments,
        List<TailTrace> tails,
        List<ReadSample> randomReads,
        List<ReadSample> catchUpReads,
        List<ReadSample> timeLookups,
        Violations violations) {}
