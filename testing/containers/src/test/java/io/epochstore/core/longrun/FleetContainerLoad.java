package io.epochstore.core.longrun;

import com.google.common.collect.Range;
import io.epochstore.core.api.TakeoverHint;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;

/**
 * The load of one container of the fleet.
 *
 * <p>The container has every {@code rankStride}-th segment by Zipf rank from {@code firstRank} on, each at its rate divided by
 * {@code rateDivisor}. The option {@code byteDivisor} divides both the rates and the sizes of chunks. With {@code moveSeconds},
 * the container moves at that interval. With {@code slowSegments}, it instead has that many segments of 128 bytes in 10 s.
 */
final class FleetContainerLoad {
    private static final int FLEET_SEGMENT_COUNT = 40_000;
    private static final double FLEET_CONTAINER_COUNT = 256;
    private static final double FLEET_BYTES_PER_SECOND = 1.5e9;
    private static final double ZIPF_EXPONENT = 0.9;
    private static final double SLOW_BYTES_PER_SECOND = 12.8;

    /** The sum of the weights of all ranks. */
    private static final double ZIPF_SUM = 19.4239;

    final List<Long> segmentIds;
    final LoadGenerator generator;

    private final LongRunFixture fixture;

    /** Opens the writers of {@code segmentIds}, which exist in the open container. */
    FleetContainerLoad(LongRunFixture fixture, List<Long> segmentIds) {
        this.fixture = fixture;
        this.segmentIds = segmentIds;
        generator = new LoadGenerator(fixture, segmentIds, computeRates(fixture));
    }

    /** Opens the container and creates its segments. */
    static FleetContainerLoad create(LongRunFixture fixture) {
        openContainer(fixture);
        int segmentCount = computeRates(fixture).length;
        return new FleetContainerLoad(
                fixture,
                fixture.createSegments(segmentCount, FleetContainerLoad::formatName, LongRunFixture.TWO_YEARS));
    }

    static void openContainer(LongRunFixture fixture) {
        fixture.findOption("byteDivisor").ifPresent(divisor -> fixture.scaleChunks(divisor.intValue()));
        fixture.shareBlockCache();
        fixture.openContainer(TakeoverHint.NONE);
    }

    static String formatName(int segmentIndex) {
        return "fleet/truck-" + segmentIndex;
    }

    /** Returns the bytes per second of each segment. */
    static double[] computeRates(LongRunFixture fixture) {
        Optional<Double> slowSegmentCount = fixture.findOption("slowSegments");
        if (slowSegmentCount.isPresent()) {
            return DoubleStream.generate(() -> SLOW_BYTES_PER_SECOND)
                    .limit(slowSegmentCount.get().longValue())
                    .toArray();
        }
        double firstRank = fixture.findOption("firstRank").orElse(FLEET_CONTAINER_COUNT / 2);
        double rankStride = fixture.findOption("rankStride").orElse(FLEET_CONTAINER_COUNT);
        double divisor = fixture.findOption("rateDivisor").orElse(1.0)
                * fixture.findOption("byteDivisor").orElse(1.0);
        return DoubleStream.iterate(firstRank, rank -> rank <= FLEET_SEGMENT_COUNT, rank -> rank + rankStride)
                .map(rank -> FLEET_BYTES_PER_SECOND / ZIPF_SUM * Math.pow(rank, -ZIPF_EXPONENT) / divisor)
                .toArray();
    }

    /** Appends for {@code warmupHours}, resets all counters, appends for {@code hours}, and returns those times in milliseconds. */
    Range<Long> runMeasuredWindow() {
        runLoad(fixture.getOption("warmupHours"));
        long startMillis = fixture.getTimeMillis();
        fixture.store.resetCounters();
        generator.latencyMillis.reset();
        runLoad(fixture.getOption("hours"));
        long endMillis = fixture.getTimeMillis();
        System.out.printf(
                "%d segments, %.3f MB/s; %s%n",
                segmentIds.size(), DoubleStream.of(computeRates(fixture)).sum() / 1e6, generator.formatLatency());
        fixture.store.printDailyTraffic(endMillis - startMillis);
        return Range.openClosed(startMillis, endMillis);
    }

    void runLoad(double hours) {
        long moveMillis = (long) (fixture.findOption("moveSeconds").orElse(Double.POSITIVE_INFINITY) * 1000);
        long endMillis = fixture.getTimeMillis() + (long) (hours * LongRunFixture.HOUR_MILLIS);
        while (fixture.getTimeMillis() < endMillis) {
            generator.runLoad(Math.min(endMillis - fixture.getTimeMillis(), moveMillis));
            if (fixture.getTimeMillis() < endMillis) {
                fixture.moveContainer();
            }
        }
    }
}
