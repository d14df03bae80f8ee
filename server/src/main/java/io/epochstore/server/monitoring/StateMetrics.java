package io.epochstore.server.monitoring;

import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.GcStatus;
import io.epochstore.objectstore.scheduler.StoreScheduler.Load;
import io.epochstore.protocol.v1.DamageReport;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.host.ContainerHost.ServingContainer;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** The metrics that a scrape computes from the node's state. They cost nothing between scrapes. Not thread-safe. */
final class StateMetrics {
    private final MonitoredNode node;
    private final MeterRegistry registry;

    private Map<Integer, ContainerMeters> containers = new HashMap<>();

    StateMetrics(MonitoredNode node, MeterRegistry registry) {
        this.node = node;
        this.registry = registry;
        var coordinator = node.context().coordinator();
        var appendBudget = node.context().factory().getAppendBudget();
        addNodeGauge(
                "ready",
                "1 if /readyz answers 200",
                () -> toNumber(node.readiness().getAsBoolean()));
        addNodeGauge(
                "excluded",
                "1 while the controller excludes the node from placement",
                () -> toNumber(coordinator.getView().getExclusion(node.context().self()) != Exclusion.NOT_EXCLUDED));
        addNodeGauge(
                "stalled.containers", "Containers that neither open nor commit", node.host()::countStalledContainers);
        addNodeGauge("zookeeper.reachable", "1 if ZooKeeper answers the node", () -> toNumber(!coordinator.isStale()));
        addNodeGauge(
                "store.reachable",
                "1 if every bucket answers the node",
                () -> toNumber(node.store().getHealth() != StoreHealth.UNREACHABLE));
        addNodeGauge("cluster.containers", "The container count of the cluster", node.host()::getContainerCount);
        addNodeGauge("serving.containers", "Containers that the node serves", () -> containers.size());
        addNodeGauge(
                "unavailable.containers",
                "Containers of the cluster that the node knows not to serve",
                () -> countUnavailableContainers(
                        coordinator.getView(), node.context().self().getIncarnation()));
        addNodeGauge("failed.containers", "Containers that the node fails to open", node.host()::countFailedContainers);
        addDamageGauge(
                "damaged.containers",
                "Containers whose metadata is damaged",
                report -> toNumber(report.getContainerDamaged()));
        addDamageGauge(
                "damaged.objects", "Objects that are corrupt, missing or unreadable", DamageReport::getObjectCount);
        addDamageGauge("damaged.ranges", "Byte ranges of segments that are unreadable", DamageReport::getRangeCount);
        addNodeGauge(
                "append.memory.used.bytes", "Memory of appends that await a checkpoint", appendBudget::getUsedBytes);
        addNodeGauge("append.memory.limit.bytes", "The setting append-memory", appendBudget::getCapacityBytes);
        addNodeGauge(
                "takeover.memory.used.bytes",
                "Heap of takeovers and inherited log headers",
                () -> node.context().factory().getTakeoverUsage().usedBytes());
        addNodeGauge(
                "queued.takeovers",
                "Takeovers that wait for memory to start",
                () -> node.context().factory().getTakeoverUsage().queuedCount());
        addStoreGauge("store.requests.in.flight", "Store requests that hold a connection", Load::inFlightCount);
        addStoreGauge("store.requests.queued", "Store requests that wait for their turn", Load::queuedCount);
        addStoreGauge(
                "store.throttled.buckets",
                "Buckets whose throttling limits the node's request rate",
                load -> toNumber(load.rateLimited()));
        new JvmMemoryMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
        FunctionCounter.builder(
                        "process.cpu.seconds",
                        ProcessHandle.current(),
                        process -> process.info()
                                        .totalCpuDuration()
                                        .orElse(Duration.ZERO)
                                        .toMillis()
                                / 1e3)
                .description("User and system CPU time")
                .register(registry);
    }

    private long countUnavailableContainers(ClusterView view, long ownIncarnation) {
        return IntStream.range(0, view.assignment().getContainersCount())
                .filter(id -> view.getContainer(id).getOwner() == ownIncarnation
                        ? !containers.containsKey(id)
                        : !view.getContainer(id).getServing())
                .count();
    }

    /** Samples the serving containers, and removes the series of the others. */
    void refreshContainers() {
        Map<Integer, ContainerMeters> serving = new HashMap<>();
        for (ServingContainer container : node.host().getServingContainers()) {
            ContainerStatus status = container.status();
            ContainerMeters meters = containers.remove(status.containerId());
            if (meters == null) {
                meters = new ContainerMeters(status);
            }
            meters.status = status;
            serving.put(status.containerId(), meters);
        }
        containers.values().forEach(stopped -> stopped.meters.forEach(registry::remove));
        containers = serving;
    }

    private void addNodeGauge(String name, String description, Supplier<Number> value) {
        Gauge.builder("epochstore." + name, value).description(description).register(registry);
    }

    private void addStoreGauge(String name, String description, ToDoubleFunction<Load> valueOfBucket) {
        addNodeGauge(
                name,
                description,
                () -> node.context().factory().getStoreLoads().stream()
                        .mapToDouble(valueOfBucket)
                        .sum());
    }

    private void addDamageGauge(String name, String description, ToIntFunction<DamageReport> getCount) {
        addNodeGauge(
                name,
                description,
                () -> node.host().getDamageReports().stream().mapToInt(getCount).sum());
    }

    private static int toNumber(boolean value) {
        return value ? 1 : 0;
    }

    /** The series of one serving container. */
    private final class ContainerMeters {
        private static final String PREFIX = "epochstore.container.";

        private final List<Meter> meters = new ArrayList<>();
        private final Tags tags;
        private ContainerStatus status;

        ContainerMeters(ContainerStatus initialStatus) {
            status = initialStatus;
            // Kubernetes service discovery commonly sets the label "container".
            tags = Tags.of("container_id", Integer.toString(status.containerId()));
            addCounter("appends", "Committed appends", () -> status.load().appendCount());
            addCounter(
                    "appended.bytes",
                    "Committed payload bytes",
                    () -> status.load().appendedBytes());
            addCounter(
                    "read.bytes",
                    "Bytes delivered to readers",
                    () -> status.load().readBytes());
            addGauge("epoch", "The current epoch", () -> status.epoch());
            addGauge(
                    "live.log.chunks",
                    "Log chunks that await a checkpoint",
                    () -> status.backlog().liveLogChunks());
            addGauge(
                    "live.log.bytes",
                    "The size of the live log",
                    () -> status.backlog().liveLogBytes());
            addGauge(
                    "live.log.age.seconds",
                    "The age of the oldest live log chunk",
                    () -> status.backlog().liveLogAgeMillis() / 1e3);
            addGauge(
                    "pack.chunks",
                    "Packs that await compaction",
                    () -> status.backlog().packCount());
            addGauge("pack.bytes", "Live bytes in packs", () -> status.backlog().packedBytes());
            addGauge(
                    "pack.overdue.bytes",
                    "Bytes that arrived after their segments needed compaction",
                    () -> status.backlog().overdueBytes());
            addGauge(
                    "pack.age.seconds",
                    "The age of the oldest pack",
                    () -> status.backlog().oldestPackAgeMillis() / 1e3);
            addGauge(
                    "garbage.chunks",
                    "Marked chunks that await deletion",
                    () -> getGcStatus().garbageChunks());
            addGauge(
                    "garbage.bytes",
                    "The size of the marked chunks",
                    () -> getGcStatus().garbageBytes());
            addGauge(
                    "garbage.age.seconds",
                    "The age of the oldest mark",
                    () -> getGcStatus().oldestGarbageAgeMillis() / 1e3);
            addGauge(
                    "pinned.bytes",
                    "The size of the chunks that only pins keep",
                    () -> getGcStatus().pinnedBytes());
            addCounter("collected.chunks", "Deleted chunks", () -> getGcStatus().collectedChunks());
            addGauge(
                    "retention.paused",
                    "1 if an operator, a clock disagreement or a damaged pause record has paused retention",
                    () -> toNumber(getGcStatus().retentionPaused()));
        }

        private GcStatus getGcStatus() {
            return status.backlog().gc();
        }

        private void addGauge(String name, String description, Supplier<Number> value) {
            meters.add(Gauge.builder(PREFIX + name, value)
                    .description(description)
                    .tags(tags)
                    .register(registry));
        }

        private void addCounter(String name, String description, Supplier<Number> value) {
            meters.add(FunctionCounter.builder(
                            PREFIX + name, this, _ -> value.get().doubleValue())
                    .description(description)
                    .tags(tags)
                    .register(registry));
        }
    }
}
