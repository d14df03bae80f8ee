package io.epochstore.harness.report;

import io.epochstore.harness.admin.GarbageSummary;
import io.epochstore.harness.admin.Takeover;
import io.epochstore.harness.fault.FaultEvent;
import io.epochstore.harness.store.EmulatorLoad;
import io.epochstore.harness.store.StoreTraffic;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.Violations;
import io.epochstore.harness.workload.Workload;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What was observed of the cluster as a whole, as opposed to by its clients.
 *
 * @param window the measured load
 * @param warmupSettled whether the warmup's deferred work had ended before the window
 * @param settledMicros the end of settling, by which retention had stopped
 * @param takeovers those that completed from the start of the window on, in order
 * @param finalEpochs the epoch of each container after settling
 * @param emulatorLoad in the window, since no latency is measured after it; null without an emulator
 * @param cost what was consumed from the start of the window to the end of settling
 */
public record ClusterResult(
        Workload workload,
        Interval window,
        boolean warmupSettled,
        long settledMicros,
        List<FaultEvent> faults,
        List<Takeover> takeovers,
        List<Long> finalEpochs,
        GarbageSummary garbage,
        @Nullable EmulatorLoad emulatorLoad,
        Cost cost,
        Violations.Summary violations) {

    /** Each figure is null if its processes are not under the harness's control. {@code traffic} includes {@code logBucketTraffic}. */
    public record Cost(
            @Nullable Double nodeCpuSeconds,
            @Nullable Long peakNodeRssBytes,
            @Nullable Double emulatorCpuSeconds,
            @Nullable Double zooKeeperCpuSeconds,
            @Nullable Long zooKeeperWriteCount,
            @Nullable StoreTraffic traffic,
            @Nullable StoreTraffic logBucketTraffic) {}
}
