package io.epochstore.core.longrun;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Serves load, lookups and two-year retention on the tables that AgedTables saved. Fails if an append takes over 1 s. */
final class AgedContainer {
    private AgedContainer() {}

    static boolean runScenario(Fixture fixture) {
        double rankStride = fixture.getOption("rankStride", 256);
        double[] rates = DoubleStream.iterate(
                        fixture.getOption("firstRank", 128), rank -> rank <= 40_000, rank -> rank + rankStride)
                .map(Fixture::computeFleetRate)
                .toArray();
        long[] segmentIds =
                LongStream.range(0, rates.length).map(Fixture::computeSegmentId).toArray();
        AgedTables.loadTables(fixture, Path.of(fixture.findOption("inputDirectory")));
        fixture.shareBlockCache(fixture.getOption("containersPerNode", 256 / 60.0));
        fixture.openContainer(TakeoverHint.NONE);
        var load = new LoadGenerator(fixture, segmentIds, rates);
        load.tickMillis = fixture.getLongOption("tickMillis", 35);
        load.runLoad(120_000);
        fixture.store.counters.clear();
        load.latencyMillis.reset();
        long windowMillis = (long) (fixture.getOption("hours", 1.5) * 3.6e6);
        load.runLoad(windowMillis);
        System.out.println("steady retention: " + load.formatLatency() + "\n"
                + fixture.container.getStatus().backlog());
        fixture.store.printDailyCounters(windowMillis / 1e3);
        boolean passed = load.latencyMillis.getMaxValue() <= 1000;

        fixture.store.counters.clear();
        fixture.moveContainer();
        System.out.println(fixture.container.getStatus().takeover() + "; epoch record bytes "
                + fixture.store.getCounter("PUT epoch")[2]);
        var random = new SplittableRandom(1);
        var lookupMillis = new Histogram(3);
        for (int count = 0; count < 2000; count++) {
            long startMillis = fixture.getTimeMillis();
            fixture.await(fixture.container.findOffset(
                    segmentIds[random.nextInt(rates.length)],
                    count % 10 == 0 ? 0 : startMillis - random.nextLong(730 * Fixture.DAY_MILLIS)));
            lookupMillis.recordValue(fixture.getTimeMillis() - startMillis);
        }
        System.out.printf(
                "lookup by time ms p50 %d p99 %d max %d%n",
                lookupMillis.getValueAtPercentile(50),
                lookupMillis.getValueAtPercentile(99),
                lookupMillis.getMaxValue());

        fixture.store.counters.clear();
        load.latencyMillis.reset();
        LongStream.of(segmentIds)
                .mapToObj(id -> fixture.container.setRetention(id, new RetentionPolicy(365 * Fixture.DAY_MILLIS, 0)))
                .toList()
                .forEach(fixture::await);
        int stepCount = (int) fixture.getOption("purgeSteps", 4);
        for (int step = 0; step < stepCount; step++) {
            load.runLoad(900_000);
            System.out.println("retention halved: " + load.formatLatency() + "\n"
                    + fixture.container.getStatus().backlog() + " epoch "
                    + fixture.container.getStatus().epoch());
        }
        fixture.store.printDailyCounters(900 * stepCount);
        return passed;
    }
}
