package io.epochstore.core.longrun;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBulkLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Runs one fleet container (every 256th Zipf rank from firstRank) at its real byte rate, and counts the chunks that remain.
 * Fails if they are more than twice as many as chunks of 64 MB, or of one hour where that is less, would be.
 * With checkCompaction, it instead fails if packs outlive their hour or table writes exceed 3% of the ingest.
 */
final class ChunkSizes {
    private ChunkSizes() {}

    static boolean runScenario(Fixture fixture) {
        int firstRank = (int) fixture.getOption("firstRank", 128);
        double rankStride = fixture.getOption("rankStride", 256);
        long warmupMillis = (long) (fixture.getOption("warmupHours", 0.1) * 3.6e6);
        long windowMillis = (long) (fixture.getOption("hours", 0.5) * 3.6e6);
        long settleMillis = (long) (fixture.getOption("settleHours", 0) * 3.6e6);
        long moveMillis = (long) (fixture.getOption("moveSeconds", 0) * 1000);
        double[] rates = fixture.isEnabled("longTail")
                ? new double[] {1, 3, 10, 30, 60, 100, 150, 200, 300, 400, 500, 600, 1000, 2000, 4000}
                : DoubleStream.iterate(firstRank, rank -> rank <= 40_000, rank -> rank + rankStride)
                        .map(rank -> Fixture.computeFleetRate(rank) / fixture.getOption("rateDivisor", 1))
                        .toArray();
        fixture.shareBlockCache(fixture.getOption("containersPerNode", 256 / 60.0));
        fixture.openContainer(TakeoverHint.NONE);
        long[] segmentIds = IntStream.range(0, rates.length)
                .mapToObj(index -> fixture.container.createSegment("fleet/truck-" + index, Fixture.TWO_YEARS, 0))
                .toList()
                .stream()
                .mapToLong(created -> fixture.await(created).segmentId())
                .toArray();
        var load = new LoadGenerator(fixture, segmentIds, rates);
        load.tickMillis = fixture.getLongOption("tickMillis", 35);
        LongConsumer runPhase = millis -> {
            for (long endMillis = fixture.getTimeMillis() + millis; fixture.getTimeMillis() < endMillis; ) {
                load.runLoad(Math.min(
                        endMillis - fixture.getTimeMillis(),
                        moveMillis > 0 ? moveMillis : Math.max(900_000, millis / 8)));
                if (moveMillis == 0 || fixture.getTimeMillis() >= endMillis) {
                    long packBytes = fixture.store.objects.entrySet().stream()
                            .filter(entry -> entry.getKey().contains("/pack/"))
                            .mapToLong(entry -> entry.getValue().size())
                            .sum();
                    System.out.printf(
                            "cpu %.0f s, epoch %d, stored pack bytes %,d, table PUTs %s, %s, %s%n",
                            Fixture.getCpuSeconds(),
                            fixture.container.getStatus().epoch(),
                            packBytes,
                            Arrays.toString(fixture.store.getCounter("PUT table")),
                            load.formatLatency(),
                            fixture.container.getStatus().backlog());
                }
                if (moveMillis > 0 && fixture.getTimeMillis() < endMillis) fixture.moveContainer();
            }
        };
        runPhase.accept(warmupMillis);
        long startMillis = fixture.getTimeMillis();
        fixture.store.counters.clear();
        runPhase.accept(windowMillis);
        long endMillis = fixture.getTimeMillis();
        double days = (endMillis - startMillis) / (double) Fixture.DAY_MILLIS;
        System.out.printf(
                "%d segments, %.3f MB/s; %s%n",
                rates.length, DoubleStream.of(rates).sum() / 1e6, load.formatLatency());
        fixture.store.printDailyCounters(days * 86400);
        System.out.printf(
                "4,000 journal records take %.2f hours%n",
                4000 * days * 24 / fixture.store.getCounter("PUT journal")[0]);
        if (fixture.isEnabled("checkCompaction")) {
            double tableFraction = (double) fixture.store.getCounter("PUT table")[1]
                    / fixture.store.getCounter("PUT log")[1];
            long packAgeMillis = fixture.container.getStatus().backlog().oldestPackAgeMillis();
            System.out.printf(
                    "table bytes per log byte %.3f (expected at most 0.03); oldest pack %d s (expected at most 4,000)%n",
                    tableFraction, packAgeMillis / 1000);
            return tableFraction <= 0.03 && packAgeMillis <= 4_000_000;
        }
        runPhase.accept(settleMillis);
        fixture.await(fixture.container.handOff());
        fixture.store.hasLatency = false;
        var version = fixture.readVersion();
        List<ExtentRow> all = new ArrayList<>();
        double expectedCount = 0;
        for (int index = 0; index < rates.length; index++) {
            List<ExtentRow> extents = version.metadata()
                    .scanExtents(segmentIds[index], 0)
                    .filter(extent -> !extent.isPacked()
                            && extent.getLastCommitTimeMillis() > startMillis
                            && extent.getLastCommitTimeMillis() <= endMillis)
                    .toList();
            all.addAll(extents);
            expectedCount += Math.max(24, rates[index] * 86400 / 64e6) * days;
            if (fixture.isEnabled("verbose")) {
                System.out.printf(
                        "SEGMENT rate %.0f chunksPerDay %.1f meanBytes %.0f%n",
                        rates[index],
                        extents.size() / days,
                        extents.stream().mapToLong(ExtentRow::length).average().orElse(0));
            }
        }
        all.sort(Comparator.comparingLong(ExtentRow::segmentId));
        long tableBytes = MetadataBulkLoader.loadTables(
                        fixture.createTableStore(0),
                        List.of(),
                        all.iterator(),
                        0,
                        () -> new TableKey(
                                0, 999_999, fixture.allocateTableKey().offset()))
                .stream()
                .mapToLong(TableChunkDescriptor::sizeBytes)
                .sum();
        int[] lengths = all.stream().mapToInt(ExtentRow::length).sorted().toArray();
        System.out.printf(
                "chunks/day %.0f (expected at most %.0f; 64 MB chunks: %.0f); median %,d B, mean %,.0f B, below 2 MB %.1f%%; %.1f table bytes per row%n",
                all.size() / days,
                2 * expectedCount / days,
                DoubleStream.of(rates).sum() * 86400 / 64e6,
                lengths[lengths.length / 2],
                IntStream.of(lengths).average().orElse(0),
                100.0
                        * IntStream.of(lengths)
                                .filter(length -> length < 2_000_000)
                                .count()
                        / lengths.length,
                (double) tableBytes / all.size());
        return all.size() <= 2 * expectedCount;
    }
}
