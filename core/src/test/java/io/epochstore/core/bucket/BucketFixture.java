package io.epochstore.core.bucket;

import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A formatted cluster whose buckets are separate simulated stores. A bucket's URI is its name. */
final class BucketFixture {
    final ClusterRecord cluster;
    final BucketEditor editor;
    final Scheduler scheduler;

    private final Simulation simulation;
    private final Environment environment;
    private final Map<String, SimulatedObjectStore> stores = new HashMap<>();

    private BucketFixture(Simulation simulation, Environment environment, int formatBucketCount) {
        this.simulation = simulation;
        this.environment = environment;
        scheduler = environment.scheduler();
        List<String> names = IntStream.range(0, formatBucketCount)
                .mapToObj(index -> "format" + index)
                .toList();
        cluster = ClusterRecord.format(openBuckets(names), names, 1, environment.random());
        editor = createEditor(names);
    }

    static void runScenario(int formatBucketCount, Consumer<BucketFixture> scenario) {
        for (int seed = 0; seed < 3; seed++) {
            var simulation = new Simulation(seed);
            simulation.run(
                    environment -> scenario.accept(new BucketFixture(simulation, environment, formatBucketCount)));
        }
    }

    SimulatedObjectStore getStore(String name) {
        return stores.computeIfAbsent(name, _ -> new SimulatedObjectStore(simulation));
    }

    Map<String, byte[]> getObjects(String name) {
        return getStore(name).getBackingStore().getObjects();
    }

    void copyBucket(String source, String target) {
        getObjects(source).forEach((key, bytes) -> openBucket(target).create(key, Unpooled.wrappedBuffer(bytes)));
    }

    void setFailing(String name, boolean failing) {
        getStore(name)
                .setFaultInjector(_ ->
                        failing ? new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT) : new StoreFault.None());
    }

    BucketEditor createEditor(List<String> formatBuckets) {
        return new BucketEditor(cluster, openBuckets(formatBuckets), this::openBucket, environment);
    }

    MonitoredBuckets startNode() {
        return startNode(cluster.bucketNames());
    }

    MonitoredBuckets startNode(List<String> formatBuckets) {
        var buckets = new MonitoredBuckets(cluster, openBuckets(formatBuckets), this::openBucket, environment);
        buckets.loadRecord();
        return buckets;
    }

    void runTicks(MonitoredBuckets buckets, int seconds) {
        runTicks(buckets, seconds, () -> {});
    }

    void runTicks(MonitoredBuckets buckets, int seconds, Runnable afterEachTick) {
        for (long tick = 0; tick < Duration.ofSeconds(seconds).dividedBy(MonitoredBuckets.TICK_INTERVAL); tick++) {
            buckets.onTick(false);
            afterEachTick.run();
            scheduler.sleep(MonitoredBuckets.TICK_INTERVAL);
        }
    }

    ObjectStore openBucket(String name) {
        return new ForwardingObjectStore(getStore(name).connect("node", environment, new TrackingAllocator())) {
            @Override
            public String getName() {
                return name;
            }
        };
    }

    private List<ObjectStore> openBuckets(List<String> names) {
        return names.stream().map(this::openBucket).toList();
    }
}
