package io.epochstore.core.bucket;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A formatted cluster whose buckets are separate simulated stores. A bucket's URI is its name, and optionally {@code @server}. */
final class BucketFixture {
    final ClusterRecord cluster;
    final BucketEditor editor;
    final Environment environment;
    final Scheduler scheduler;

    private final Simulation simulation;
    private final Map<String, SimulatedObjectStore> stores = new HashMap<>();
    private final Set<String> rejectedUris = new HashSet<>();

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

    Duration getElapsedTime() {
        return simulation.getElapsedTime();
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

    void snapshotBucket(String source, String target) {
        getStore(target).getBackingStore().loadSnapshot(getStore(source).getBackingStore());
    }

    /** Makes the URI {@code alias} reach the bucket at {@code uri}. */
    void addAlias(String uri, String alias) {
        stores.put(alias, getStore(uri));
    }

    /** Makes {@code uri} unresolvable for the buckets that are opened from now on. */
    void rejectUri(String uri) {
        rejectedUris.add(uri);
    }

    void acceptAllUris() {
        rejectedUris.clear();
    }

    /** Makes the GET with {@code readIndex}, counted from now, report its object as absent. */
    void answerReadWith404(String uri, int readIndex) {
        var readCount = new AtomicInteger();
        getStore(uri)
                .setFaultInjector(request ->
                        request.operation() == StoreRequest.Operation.READ && readCount.getAndIncrement() == readIndex
                                ? new StoreFault.ReportAbsent()
                                : new StoreFault.None());
    }

    /** Makes the checks of a node with an empty ZooKeeper, whose operator accepts any restore. */
    @CanIgnoreReturnValue
    MonitoredBuckets startWriter(String... formatBuckets) {
        var ownership = new StoreOwnership(cluster, openBuckets(List.of(formatBuckets)), this::openBucket, environment);
        ownership.revertFalseRelocation();
        MonitoredBuckets buckets = startNode(List.of(formatBuckets));
        var _ = ownership.establishStoreId(
                buckets.getRecord(), _ -> false, _ -> false, status -> status.verifyAddedBuckets(buckets.getRecord()));
        var _ = ownership.recordAcceptance(buckets.getRecord());
        return buckets;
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

    ObjectStore openBucket(String uri) {
        checkArgument(!rejectedUris.contains(uri), "store %s has no region", uri);
        return new ForwardingObjectStore(getStore(uri).connect("node", environment, new TrackingAllocator())) {
            @Override
            public String getName() {
                return uri.replaceFirst("@.*", "");
            }

            @Override
            public String getEndpoint() {
                return "http://" + (uri.contains("@") ? uri.replaceFirst(".*@", "") : "store");
            }

            @Override
            public String getUri() {
                return uri;
            }
        };
    }

    private List<ObjectStore> openBuckets(List<String> names) {
        return names.stream().map(this::openBucket).toList();
    }
}
