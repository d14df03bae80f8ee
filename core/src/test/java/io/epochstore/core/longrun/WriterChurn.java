package io.epochstore.core.longrun;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Measures the append latency of established writers while opensPerSecond new writer ids open, before and after writerCount
 * abandoned writers have accumulated under two-year retention. Fails if the p99 rises by over 20%.
 */
final class WriterChurn {
    private WriterChurn() {}

    static boolean runScenario(Fixture fixture) {
        var random = new SplittableRandom(1);
        fixture.shareBlockCache(fixture.getOption("containersPerNode", 256 / 60.0));
        fixture.openContainer(TakeoverHint.NONE);
        double[] rates = DoubleStream.iterate(128, rank -> rank <= 40_000, rank -> rank + 256)
                .map(Fixture::computeFleetRate)
                .toArray();
        List<Long> segmentIds = IntStream.range(0, rates.length)
                .mapToObj(index -> fixture.container.createSegment("fleet/truck-" + index, Fixture.TWO_YEARS, 0))
                .toList()
                .stream()
                .map(created -> fixture.await(created).segmentId())
                .toList();
        var load = new LoadGenerator(
                fixture, segmentIds.stream().mapToLong(id -> id).toArray(), rates);
        long initialP99Millis = measureP99Millis(fixture, load, segmentIds, random);
        int writerCount = (int) fixture.getOption("writerCount", 702 * 730);
        for (int count = 0; count < writerCount; count += 7020) {
            SegmentChurn.appendWithNewWriters(fixture, segmentIds, 7020, random);
            fixture.sleepMillis(16_000);
        }
        fixture.sleepMillis(8 * Fixture.DAY_MILLIS);
        fixture.store.counters.clear();
        fixture.sleepMillis(Fixture.DAY_MILLIS / 4);
        System.out.printf("idle, 8 days after the last of %,d writers:%n", writerCount);
        fixture.store.printDailyCounters(86400 / 4);
        SegmentChurn.printRowCounts(fixture);
        return measureP99Millis(fixture, load, segmentIds, random) <= 1.2 * initialP99Millis;
    }

    private static long measureP99Millis(
            Fixture fixture, LoadGenerator load, List<Long> segmentIds, SplittableRandom random) {
        load.runLoad(120_000);
        load.latencyMillis.reset();
        fixture.store.counters.clear();
        long endMillis = fixture.getTimeMillis() + 600_000;
        fixture.environment.scheduler().start("open-writers", () -> {
            while (fixture.getTimeMillis() < endMillis) {
                var _ = fixture.container.openWriters(List.of(new WriterKey(
                        segmentIds.get(random.nextInt(segmentIds.size())),
                        new UUID(random.nextLong(), random.nextLong()))));
                fixture.sleepMillis((long) (random.nextExponential() * 1000 / fixture.getOption("opensPerSecond", 2)));
            }
        });
        load.runLoad(600_000);
        long p99Millis = load.latencyMillis.getValueAtPercentile(99);
        System.out.printf(
                "steady: %s; %.1f table GETs/s%n",
                load.formatLatency(), fixture.store.getCounter("GET table")[0] / 600.0);
        fixture.sleepMillis(5000);
        long[] stallMillis = new long[21];
        fixture.store.counters.clear();
        for (int index = 0; index < stallMillis.length; index++) {
            fixture.moveContainer();
            load.latencyMillis.reset();
            load.runLoad(20_000);
            stallMillis[index] = load.latencyMillis.getMaxValue();
        }
        Arrays.sort(stallMillis);
        System.out.printf(
                "slowest append after a takeover without prefetch: median %d ms, maximum %d ms; %d table GETs each%n",
                stallMillis[10], stallMillis[20], fixture.store.getCounter("GET table")[0] / 21);
        return p99Millis;
    }
}
