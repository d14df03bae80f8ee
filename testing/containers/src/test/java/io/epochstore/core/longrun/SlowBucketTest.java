package io.epochstore.core.longrun;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.MonitoredBuckets;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.knownbug.KnownBug;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One container with default limits on four buckets, of which one becomes slow. There is no controller. */
class SlowBucketTest {
    private static final int BUCKET_COUNT = 4;
    private static final long MAX_STALL_MILLIS = 6000;
    private static final long MIN_WARMUP_MILLIS = 6000;
    private static final long WARMUP_STEP_MILLIS = 250;

    /** The rate of the container, and the fault of one bucket. */
    private record Scenario(int bytesPerSecond, long faultMillis, Consumer<DegradedBucket> injectFault) {
        /** The hottest container of {@code workloads/slow-bucket.json}. */
        static final Scenario HIGH_LATENCY =
                new Scenario(19_000_000, 12_000, bucket -> bucket.setLatencyMultiplier(20));

        /** The slowest link of {@code testing/harness/congested-network slow-bucket}, at half of the container's rate. */
        static final Scenario SLOW_UPLINK =
                new Scenario(500_000, 40_000, bucket -> bucket.setUplinkBytesPerSecond(250_000));
    }

    @Test
    void slowBucketWithoutTheLogStallsNoAppend() {
        for (Scenario scenario : List.of(Scenario.HIGH_LATENCY, Scenario.SLOW_UPLINK)) {
            assertThat(measureStallMillis(scenario, /* affectsLog= */ false, MIN_WARMUP_MILLIS))
                    .isLessThanOrEqualTo(MAX_STALL_MILLIS);
        }
    }

    @Test
    void containerLeavesABucketWithHighLatencyInTime() {
        OptionalLong stallMillis = findExcessiveStallMillis(Scenario.HIGH_LATENCY);

        KnownBug.expectFailure(
                "bug-renewal-waits-for-slow-bucket",
                () -> assertThat(stallMillis).isEmpty());
    }

    @Test
    void containerLeavesABucketBehindASlowUplinkInTime() {
        OptionalLong stallMillis = findExcessiveStallMillis(Scenario.SLOW_UPLINK);

        KnownBug.expectFailure(
                "bug-slow-bucket-links-overload-cluster",
                () -> assertThat(stallMillis).isEmpty());
    }

    /** Tries up to 48 start times of the fault, since the stall depends on the requests that are then in flight. */
    private static OptionalLong findExcessiveStallMillis(Scenario scenario) {
        return LongStream.range(0, 48)
                .map(index -> measureStallMillis(
                        scenario, /* affectsLog= */ true, MIN_WARMUP_MILLIS + index * WARMUP_STEP_MILLIS))
                .filter(stallMillis -> stallMillis > MAX_STALL_MILLIS)
                .findFirst();
    }

    /** Returns the latency of the slowest append that is sent during the fault. */
    private static long measureStallMillis(Scenario scenario, boolean affectsLog, long warmupMillis) {
        var stallMillis = new AtomicLong();
        LongRunFixture.runScenario(
                fixture -> {
                    // The payloads are zeros.
                    fixture.config = fixture.config.withSegmentChunks(
                            fixture.config.segmentChunks().withCompressionLevel(0));
                    List<DegradedBucket> buckets = Stream.generate(() -> new DegradedBucket(
                                    new ModelStore(fixture.environment, ByteBufAllocator.DEFAULT), fixture.environment))
                            .limit(BUCKET_COUNT)
                            .toList();
                    fixture.openContainer(startNode(fixture, buckets), TakeoverHint.NONE);
                    var load = new UniformLoad(fixture, scenario.bytesPerSecond());
                    var _ = load.runLoad(warmupMillis);

                    DegradedBucket slowBucket = buckets.stream()
                            .filter(bucket -> bucket.hasReceivedLogChunks() == affectsLog)
                            .findFirst()
                            .orElseThrow();
                    scenario.injectFault().accept(slowBucket);
                    fixture.environment.scheduler().start("end-fault", () -> {
                        fixture.sleepMillis(scenario.faultMillis());
                        slowBucket.clearFaults();
                    });
                    stallMillis.set(load.runLoad(scenario.faultMillis()));

                    fixture.getContainer().close();
                    fixture.sleepMillis(LongRunFixture.MINUTE_MILLIS);
                },
                "containers=1");
        return stallMillis.get();
    }

    private static ContainerRuntime startNode(LongRunFixture fixture, List<DegradedBucket> buckets) {
        var cluster =
                new ClusterRecord(LongRunFixture.CLUSTER.clusterId(), 1, Collections.nCopies(buckets.size(), "bucket"));
        buckets.forEach(bucket -> bucket.create(ClusterRecord.KEY, Unpooled.wrappedBuffer(new byte[1])));
        var directory = new MonitoredBuckets(
                cluster,
                buckets,
                uri -> {
                    throw new AssertionError("no bucket was added, but the node opens " + uri);
                },
                fixture.environment);
        directory.loadRecord();
        fixture.environment.scheduler().start("tick", () -> {
            while (true) {
                fixture.environment.scheduler().sleep(MonitoredBuckets.TICK_INTERVAL);
                directory.onTick(/* probeAll= */ false);
            }
        });
        return new ContainerRuntime(
                fixture.environment, directory, ByteBufAllocator.DEFAULT, cluster, "node", fixture.config);
    }
}
