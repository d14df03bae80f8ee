package io.epochstore.core.longrun;

import com.google.common.collect.Range;
import io.epochstore.core.api.TakeoverHint;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The load of one container of the fleet at its real byte rate.
 *
 * <p>The container has every {@code rankStride}-th segment by Zipf rank from {@code firstRank} on, each at its rate divided by
 * {@code rateDivisor}. With {@code moveSeconds}, it moves at that interval.
 */
final class FleetContainerLoad {
    private static final int FLEET_SEGMENT_COUNT = 40_000;
    private static final int FLEET_CONTAINER_COUNT = 256;
    private static final double FLEET_NODE_COUNT = 60;
    private static final long HOUR_MILLIS = 3_600_000;

    private final Fixture fixture;
    private final double[] bytesPerSecond;
    private final long[] segmentIds;
    private final LoadGenerator generator;

    /** Opens the container and creates its segments. */
    FleetContainerLoad(Fixture fixture) {
        this.fixture = fixture;
        double rankStride = fixture.getOption("rankStride", FLEET_CONTAINER_COUNT);
        double rateDivisor = fixture.getOption("rateDivisor", 1);
        bytesPerSecond = DoubleStream.iterate(
                        fixture.getOption("firstRank", 128),
                        rank -> rank <= FLEET_SEGMENT_COUNT,
                        rank -> rank + rankStride)
                .map(rank -> Fixture.computeFleetRate(rank) / rateDivisor)
                .toArray();
        fixture.shareBlockCache(FLEET_CONTAINER_COUNT / FLEET_NODE_COUNT);
        fixture.openContainer(TakeoverHint.NONE);
        var creations = IntStream.range(0, bytesPerSecond.length)
                .mapToObj(index -> fixture.container.createSegment("fleet/truck-" + index, Fixture.TWO_YEARS, 0))
                .toList();
        segmentIds = creations.stream()
                .mapToLong(creation -> fixture.await(creation).segmentId())
                .toArray();
        generator = new LoadGenerator(fixture, segmentIds, bytesPerSecond);
    }

    /** Appends for {@code warmupHours}, resets the store's counters, appends for {@code hours}, and returns those times in milliseconds. */
    Range<Long> runMeasuredWindow() {
        runLoad(fixture.getOption("warmupHours", 0.1));
        long startMillis = fixture.getTimeMillis();
        fixture.store.counters.clear();
        runLoad(fixture.getOption("hours", 0.5));
        long endMillis = fixture.getTimeMillis();
        System.out.printf(
                "%d segments, %.3f MB/s; %s%n",
                segmentIds.length, streamRates().sum() / 1e6, generator.formatLatency());
        fixture.store.printDailyCounters((endMillis - startMillis) / 1000.0);
        return Range.openClosed(startMillis, endMillis);
    }

    void runLoad(double hours) {
        long moveMillis = (long) (fixture.getOption("moveSeconds", Double.POSITIVE_INFINITY) * 1000);
        long endMillis = fixture.getTimeMillis() + (long) (hours * HOUR_MILLIS);
        while (fixture.getTimeMillis() < endMillis) {
            generator.runLoad(Math.min(endMillis - fixture.getTimeMillis(), moveMillis));
            if (fixture.getTimeMillis() < endMillis) {
                fixture.moveContainer();
            }
        }
    }

    /** Returns the bytes per second of each segment. */
    DoubleStream streamRates() {
        return DoubleStream.of(bytesPerSecond);
    }
}
