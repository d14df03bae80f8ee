package io.epochstore.harness.workload;

import static io.epochstore.harness.workload.FieldChecks.checkFraction;
import static io.epochstore.harness.workload.FieldChecks.checkNonNegative;
import static io.epochstore.harness.workload.FieldChecks.checkPositive;
import static io.epochstore.harness.workload.FieldChecks.checkRange;

import io.epochstore.core.bucket.BucketEditor;
import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.protocol.ProtocolLimits;
import java.util.List;

/** A validated workload file. {@code docs/benchmark.md} defines the fields; an absent one is 0 or empty. */
public record Workload(
        String name,
        long seed,
        int nodes,
        int zones,
        int containers,
        int segments,
        int writers,
        int clients,
        int appendBufferMB,
        int nodeCores,
        double warmupSeconds,
        double durationSeconds,
        double rateMBps,
        List<AppendSize> appendSizes,
        double zipfExponent,
        double hotSetShiftSeconds,
        List<Burst> bursts,
        double tailReadFraction,
        int prefixConsumers,
        int prefixGroups,
        int catchUpReaders,
        double catchUpLagSeconds,
        double catchUpLimitMBps,
        double randomReadsPerSecond,
        double historyReadFraction,
        double timeLookupsPerSecond,
        double retentionSeconds,
        double retentionExemptFraction,
        double longRetentionFraction,
        double segmentChurnPerSecond,
        double writerChurnPerSecond,
        long historyChunksPerContainer,
        double historySpanSeconds,
        String storeProfile,
        int buckets,
        int logBuckets,
        String logStoreProfile,
        String payloadFile,
        List<Fault> faults) {
    public static final double BYTES_PER_MB = 1e6;
    private static final int MAX_CONTAINERS = 65_536;
    private static final int MAX_BUCKETS = 256;
    private static final int MAX_HANDLES = 10_000_000;

    /** An append size and its relative frequency. */
    public record AppendSize(int bytes, double weight) {
        public AppendSize {
            checkRange("bytes", bytes, 1, ProtocolLimits.MAX_APPEND_BYTES);
            checkNonNegative("weight", weight);
        }
    }

    /** An interval in which the append rate is multiplied. */
    public record Burst(double atSeconds, double durationSeconds, double multiplier) {
        public Burst {
            checkNonNegative("atSeconds", atSeconds);
            checkPositive("durationSeconds", durationSeconds);
            checkNonNegative("multiplier", multiplier);
        }
    }

    public Workload {
        checkRange("nodes", nodes, 1, 1000);
        checkRange("zones", zones, 0, nodes);
        zones = Math.max(1, zones);
        checkRange("containers", containers, 1, MAX_CONTAINERS);
        checkRange("segments", segments, 1, MAX_HANDLES);
        checkRange("writers", writers, 1, MAX_HANDLES);
        checkRange("clients", clients, 0, 1024);
        checkNonNegative("appendBufferMB", appendBufferMB);
        checkRange("nodeCores", nodeCores, 0, 1024);
        checkNonNegative("warmupSeconds", warmupSeconds);
        checkPositive("durationSeconds", durationSeconds);
        checkNonNegative("rateMBps", rateMBps);
        checkPositive(
                "the total weight of appendSizes",
                appendSizes.stream().mapToDouble(AppendSize::weight).sum());
        checkRange("zipfExponent", zipfExponent, 0, 10);
        checkNonNegative("hotSetShiftSeconds", hotSetShiftSeconds);
        checkFraction("tailReadFraction", tailReadFraction);
        checkRange("prefixConsumers", prefixConsumers, 0, 100);
        checkRange("prefixGroups", prefixGroups, 0, 1024);
        prefixGroups = Math.max(1, prefixGroups);
        checkRange("catchUpReaders", catchUpReaders, 0, 100_000);
        checkNonNegative("catchUpLagSeconds", catchUpLagSeconds);
        checkNonNegative("catchUpLimitMBps", catchUpLimitMBps);
        checkNonNegative("randomReadsPerSecond", randomReadsPerSecond);
        checkFraction("historyReadFraction", historyReadFraction);
        checkNonNegative("timeLookupsPerSecond", timeLookupsPerSecond);
        checkNonNegative("retentionSeconds", retentionSeconds);
        checkFraction("retentionExemptFraction", retentionExemptFraction);
        checkFraction("longRetentionFraction", longRetentionFraction);
        checkNonNegative("segmentChurnPerSecond", segmentChurnPerSecond);
        checkNonNegative("writerChurnPerSecond", writerChurnPerSecond);
        checkNonNegative("historyChunksPerContainer", (double) historyChunksPerContainer);
        checkNonNegative("historySpanSeconds", historySpanSeconds);
        storeProfile = normalizeProfile("storeProfile", storeProfile);
        logStoreProfile =
                logStoreProfile.isEmpty() ? storeProfile : normalizeProfile("logStoreProfile", logStoreProfile);
        checkRange("buckets", buckets, 0, MAX_BUCKETS);
        buckets = Math.max(1, buckets);
        if (!BucketEditor.LOG_BUCKET_COUNTS.contains(logBuckets)) {
            throw new WorkloadException("logBuckets must be 0, 1 or 3, but is " + logBuckets);
        }
        for (int index = 0; index < faults.size(); index++) {
            checkRange("faults[" + index + "].atSeconds", faults.get(index).atSeconds(), 0, durationSeconds);
            Fault fault = faults.get(index);
            if (fault.type() == FaultType.ZONE_OUTAGE && fault.countTargets() >= zones) {
                throw new WorkloadException("faults[%d].count must be below zones (%d), but is %d"
                        .formatted(index, zones, fault.countTargets()));
            }
            if (fault.type().getCategory() == FaultType.Category.BUCKET) {
                checkRange(
                        "faults[" + index + "].count",
                        fault.countTargets(),
                        1,
                        fault.type().affectsLogBuckets() ? logBuckets : buckets);
            }
        }
        appendSizes = List.copyOf(appendSizes);
        bursts = List.copyOf(bursts);
        faults = List.copyOf(faults);
    }

    /** Returns the offered rate at {@code seconds} after the end of warmup; negative values lie in the warmup. */
    public double computeBytesPerSecond(double seconds) {
        double rate = rateMBps * BYTES_PER_MB;
        for (Burst burst : bursts) {
            if (seconds >= burst.atSeconds() && seconds < burst.atSeconds() + burst.durationSeconds()) {
                rate *= burst.multiplier();
            }
        }
        return rate;
    }

    /** Returns the highest rate that the load offers. */
    public double computePeakBytesPerSecond() {
        return bursts.stream()
                .mapToDouble(burst -> computeBytesPerSecond(burst.atSeconds()))
                .reduce(rateMBps * BYTES_PER_MB, Math::max);
    }

    public double computeMeanAppendBytes() {
        return appendSizes.stream()
                        .mapToDouble(size -> size.bytes() * size.weight())
                        .sum()
                / appendSizes.stream().mapToDouble(AppendSize::weight).sum();
    }

    /** Returns the zone of the node or log bucket with {@code index}. */
    public int getZone(int index) {
        return index % zones;
    }

    public List<Fault> findFaults(FaultType type) {
        return faults.stream().filter(fault -> fault.type() == type).toList();
    }

    /** Throws if this workload cannot run on a store that is not the emulator. */
    public void checkEmulatorUnneeded() {
        if (historyChunksPerContainer > 0) {
            throw new WorkloadException("historyChunksPerContainer needs the emulator; set it to 0");
        }
        for (Fault fault : faults) {
            if (fault.type().requiresEmulator()) {
                throw new WorkloadException("the fault " + fault.type() + " needs the emulator");
            }
        }
    }

    /** Throws unless the cluster under test has the container count of this workload. */
    public void checkContainerCount(int clusterContainerCount) {
        if (containers != clusterContainerCount) {
            throw new WorkloadException(
                    "containers is %d, but the cluster has %d".formatted(containers, clusterContainerCount));
        }
    }

    private static String normalizeProfile(String field, String text) {
        try {
            return (text.isEmpty() ? LatencyProfile.NONE : LatencyProfile.parse(text)).toString();
        } catch (IllegalArgumentException e) {
            throw new WorkloadException(field + ": " + e.getMessage(), e);
        }
    }
}
