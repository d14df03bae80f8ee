package io.epochstore.harness.report;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.Violations;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one host of a distributed run observed of its node.
 *
 * @param samples by time, from the start of the window on; a host does not know when settling ends
 */
public record HostResult(int nodeIndex, Interval window, List<UsageSample> samples, Violations.Summary violations) {
    /** The cumulative usage of all processes of the node. */
    public record UsageSample(long timeMicros, long cpuMillis, long peakRssBytes) {}

    /** Returns the cost of {@code cluster} with the usage of {@code hosts}, which must contain each host once. */
    static ClusterResult.Cost computeCost(ClusterResult cluster, List<HostResult> hosts) {
        int nodeCount = cluster.workload().nodes();
        List<Integer> indexes =
                hosts.stream().map(HostResult::nodeIndex).sorted().toList();
        checkArgument(
                indexes.equals(IntStream.range(0, nodeCount).boxed().toList()),
                "expected each of %s hosts once, but got %s",
                nodeCount,
                indexes);

        long cpuMillis = 0;
        long peakRssBytes = 0;
        for (HostResult host : hosts) {
            checkArgument(host.window.equals(cluster.window()), "host %s belongs to another run", host.nodeIndex);
            UsageSample settled = host.findSampleAfter(cluster.settledMicros());
            cpuMillis += settled.cpuMillis() - host.samples.getFirst().cpuMillis();
            peakRssBytes = Math.max(peakRssBytes, settled.peakRssBytes());
        }
        return new ClusterResult.Cost(
                cpuMillis / 1000.0,
                peakRssBytes == 0 ? null : peakRssBytes,
                cluster.cost().emulatorCpuSeconds(),
                cluster.cost().zooKeeperCpuSeconds(),
                cluster.cost().zooKeeperWriteCount(),
                cluster.cost().traffic(),
                cluster.cost().logBucketTraffic());
    }

    private UsageSample findSampleAfter(long settledMicros) {
        return samples.stream()
                .filter(sample -> sample.timeMicros() >= settledMicros)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "host %d was stopped before the cluster had settled".formatted(nodeIndex)));
    }
}
