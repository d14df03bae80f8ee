package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.TRANSIENT_FAILURE;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.Format;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketFaultTest {
    private static final int BUCKET_COUNT = 3;
    private static final BucketLayout LAYOUT = BucketLayout.of(BUCKET_COUNT);

    @Test
    void checkpointsAndCollectionContinueWhileAnotherBucketHangs() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(BUCKET_COUNT, 0);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            int hangingBucket = (LAYOUT.locate(cluster.findKeys("/log/").getFirst()) + 1) % BUCKET_COUNT;
            var release = new CompletableFuture<Void>();
            Set<String> stalledUploads = new HashSet<>();
            cluster.store.setFaultInjector(request -> {
                if (request.operation() == StoreRequest.Operation.LIST
                        || LAYOUT.locate(request.key()) != hangingBucket) {
                    return new StoreFault.None();
                }
                if (request.operation() == StoreRequest.Operation.CREATE) {
                    stalledUploads.add(request.key());
                    buckets.loseBucket(hangingBucket);
                }
                return new StoreFault.Hold(release);
            });

            int appendCount = 20;
            for (int sequence = 1; sequence <= appendCount; sequence++) {
                cluster.append(owner, writer.newAppend(sequence, "x"));
                cluster.sleepMillis(40_000);
            }
            assertThat(cluster.findKeys("/log/")).isEmpty();
            assertThat(stalledUploads).isNotEmpty();

            cluster.clearFaults();
            buckets.restoreBucket();
            release.complete(null);
            cluster.sleepMillis(60_000);
            assertThat(cluster.getObjects().keySet()).doesNotContainAnyElementsOf(stalledUploads);
            assertThat(cluster.runFsck().problems()).isEmpty();
            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("x".repeat(appendCount));
        });
    }

    @Test
    void containerServesAfterTheAdditionOfALogBucketThatNoNodeCanUse() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container first = cluster.openContainer("first");
            Writer writer = cluster.createSegment(first, "a");
            first.close();
            buckets.addLogBuckets(1);
            buckets.loseBucket(1);
            cluster.injectFault(request -> request.key().endsWith(".b1"), TRANSIENT_FAILURE);

            Container next = cluster.createContainer("next", TestCluster.CONTAINER_ID);
            cluster.sleepMillis(5000);
            var _ = next.open(TakeoverHint.NONE);
            CompletableFuture<Long> append = cluster.startAppend(next, writer.newAppend(1, "x"));
            cluster.sleepMillis(30_000);

            assertThat(append).isCompletedWithValue(0L);
            buckets.restoreBucket();
            cluster.clearFaults();
            cluster.sleepMillis(30_000);
            assertThat(cluster.append(next, writer.newAppend(1, "x"))).isZero();
            assertThat(cluster.append(next, writer.newAppend(2, "y"))).isEqualTo(1);
            assertThat(cluster.findKeys("c3/E3/log/")).isNotEmpty().allMatch(key -> key.endsWith(".b1"));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void ownerKeepsItsEpochWhileNewLogBucketsAreUnusable(int logBucketCount) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            buckets.addLogBuckets(logBucketCount);
            buckets.loseBucket(1);

            cluster.sleepMillis(20_000);

            // Two of three buckets suffice.
            assertThat(owner.getStatus().epoch()).isEqualTo(logBucketCount == 1 ? 1 : 2);
            assertThat(cluster.append(owner, writer.newAppend(1, "x"))).isZero();
        });
    }

    @Test
    void stalledContainersLeaveAppendMemoryForTheOthers() {
        var memory = new MemorySettings(1 << 30, 1 << 20, 1 << 24, 1 << 24, 1 << 24, 1 << 20, 1 << 20, 1 << 24);
        runScenario(ContainerConfig.DEFAULT.withMemory(memory), 1, cluster -> {
            Map<Container, Writer> writers = new LinkedHashMap<>();
            for (int containerId = 0; containerId < 3; containerId++) {
                Container container = cluster.createContainer("node", containerId);
                cluster.await(container.open(TakeoverHint.NONE));
                writers.put(container, cluster.createSegment(container, "a"));
            }
            Container healthy = cluster.openContainer("node");
            Writer healthyWriter = cluster.createSegment(healthy, "a");
            cluster.injectFault(request -> !request.key().startsWith("c3/"), TRANSIENT_FAILURE);

            for (int sequence = 1; sequence <= 600; sequence++) {
                for (Map.Entry<Container, Writer> stalled : writers.entrySet()) {
                    var _ = cluster.startAppend(
                            stalled.getKey(), stalled.getValue().newAppend(sequence, "x".repeat(1000)));
                }
                cluster.sleepMillis(200);
            }

            String text = "x".repeat(100_000);
            assertThat(cluster.append(healthy, healthyWriter.newAppend(1, text)))
                    .isZero();
            cluster.clearFaults();
        });
    }

    @Test
    void damagedExtentKeepsAllCopiesOfALogChunk() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container first = cluster.openContainer("first");
            cluster.append(first, cluster.createSegment(first, "a").newAppend(1, "payload"));
            cluster.sleepMillis(500);
            first.close();
            Map<String, byte[]> copies = Maps.toMap(cluster.findKeys("/E1/log/O2"), cluster.getObjects()::get);
            assertThat(copies).hasSize(3);
            copies.values().forEach(bytes -> bytes[bytes.length - 1] ^= 1);

            Container second = cluster.openContainer("second");
            cluster.await(second.collectNow());
            // Late PUTs restore the copies that were collected.
            cluster.getObjects().putAll(copies);
            cluster.await(second.auditNow(Format.FIRST_EPOCH, /* token= */ 1));

            assertThat(cluster.findKeys("/E1/log/O2")).hasSize(3);
        });
    }
}
