package io.epochstore.harness.load;

import io.epochstore.harness.trace.PreloadedBytes;
import io.epochstore.harness.trace.Violations;
import io.epochstore.harness.workload.Seeds;
import io.epochstore.harness.workload.SegmentPlan;
import io.epochstore.harness.workload.Shard;
import io.epochstore.harness.workload.Workload;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAccumulator;

/** The inputs and the result sinks that all parts of one shard's load share. */
record LoadContext(
        Workload workload,
        SegmentPlan plan,
        Shard shard,
        PreloadedBytes preloadedBytes,
        Violations violations,
        ProgressMeter meter,
        LongAccumulator maxRemovalMicros) {
    /** Returns a generator that depends only on the workload's seed, the shard and {@code purpose}. */
    SplittableRandom createRandom(String purpose) {
        return Seeds.createRandom(workload.seed(), purpose + " of shard " + shard.index());
    }

    /** Returns this shard's part of a cluster-wide rate. */
    double divideRate(double perSecond) {
        return perSecond / shard.count();
    }
}
