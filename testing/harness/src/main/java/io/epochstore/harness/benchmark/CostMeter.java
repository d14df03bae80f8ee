package io.epochstore.harness.benchmark;

import io.epochstore.emulator.control.EmulatorStatistics;
import io.epochstore.harness.report.ClusterResult;
import io.epochstore.harness.store.EmulatorLoad;
import io.epochstore.harness.store.Emulators;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.ResourceUsage;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Measures CPU time and store traffic from its creation on. */
final class CostMeter {
    private final Optional<LocalCluster> cluster;
    private final Emulators emulators;
    private final Optional<ResourceUsage> initialNodeUsage;
    private final Optional<ResourceUsage> initialEmulatorUsage;
    private final Optional<ResourceUsage> initialZooKeeperUsage;
    private final OptionalLong initialTransactionId;
    private final List<EmulatorStatistics> initialStatistics;

    CostMeter(Optional<LocalCluster> cluster, Emulators emulators) {
        this.cluster = cluster;
        this.emulators = emulators;
        initialNodeUsage = cluster.map(LocalCluster::sampleNodeUsage);
        initialEmulatorUsage = cluster.flatMap(LocalCluster::sampleEmulatorUsage);
        initialZooKeeperUsage = sampleZooKeeperUsage();
        initialTransactionId = readTransactionId();
        initialStatistics = emulators.readStatistics();
    }

    @Nullable
    EmulatorLoad measureEmulatorLoad() {
        return emulators.isEmpty() ? null : emulators.measureLoadSince(initialStatistics);
    }

    ClusterResult.Cost measureCost() {
        Optional<ResourceUsage> nodeUsage = cluster.map(LocalCluster::sampleNodeUsage);
        return new ClusterResult.Cost(
                computeCpuSeconds(initialNodeUsage, nodeUsage),
                nodeUsage
                        .map(ResourceUsage::peakRssBytes)
                        .filter(bytes -> bytes > 0)
                        .orElse(null),
                computeCpuSeconds(initialEmulatorUsage, cluster.flatMap(LocalCluster::sampleEmulatorUsage)),
                computeCpuSeconds(initialZooKeeperUsage, sampleZooKeeperUsage()),
                countZooKeeperWrites(),
                emulators.isEmpty() ? null : emulators.measureTrafficSince(initialStatistics),
                emulators.isEmpty() ? null : emulators.measureLogTrafficSince(initialStatistics));
    }

    private Optional<ResourceUsage> sampleZooKeeperUsage() {
        return cluster.map(local -> local.getZooKeeper().sampleUsage());
    }

    private OptionalLong readTransactionId() {
        return cluster.map(local -> local.getZooKeeper().readTransactionId()).orElse(OptionalLong.empty());
    }

    private @Nullable Long countZooKeeperWrites() {
        OptionalLong transactionId = readTransactionId();
        return initialTransactionId.isPresent() && transactionId.isPresent()
                ? transactionId.getAsLong() - initialTransactionId.getAsLong()
                : null;
    }

    private static @Nullable Double computeCpuSeconds(Optional<ResourceUsage> before, Optional<ResourceUsage> after) {
        return before.isPresent() && after.isPresent()
                ? after.get().cpuTime().minus(before.get().cpuTime()).toMillis() / 1000.0
                : null;
    }
}
