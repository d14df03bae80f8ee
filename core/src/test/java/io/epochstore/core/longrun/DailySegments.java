package io.epochstore.core.longrun;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBulkLoader;
import io.epochstore.core.format.metadata.SegmentRow;
import java.time.LocalDate;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An idle container with the sealed segments that segmentsPerDay creations leave after 729 days, under two-year retention.
 * Nothing is due to expire. Fails if the container makes more than one table GET per second.
 */
final class DailySegments {
    private DailySegments() {}

    static boolean runScenario(Fixture fixture) {
        int segmentsPerDay = (int) fixture.getOption("segmentsPerDay", 156);
        preloadSegments(fixture, segmentsPerDay, (int) fixture.getOption("days", 729), (int)
                fixture.getOption("extentsPerSegment", 24));
        fixture.shareBlockCache(fixture.getOption("containersPerNode", 256 / 60.0));
        long initialHeapBytes = measureHeapBytes();
        fixture.openContainer(TakeoverHint.NONE);
        double getsPerSecond = 0;
        for (int step = 1; step <= 3; step++) {
            fixture.store.counters.clear();
            double startCpuSeconds = Fixture.getCpuSeconds();
            fixture.sleepMillis(300_000);
            long[] gets = fixture.store.getCounter("GET table");
            getsPerSecond = gets[0] / 300.0;
            System.out.printf(
                    "minute %d: %.1f table GETs/s, %.2f MB/s, %.1f%% of a core%n",
                    5 * step, getsPerSecond, gets[1] / 300e6, (Fixture.getCpuSeconds() - startCpuSeconds) / 3);
        }
        System.out.printf(
                "live heap of the container: %d MB, with a block cache of %d MB%n",
                (measureHeapBytes() - initialHeapBytes) / 1_000_000,
                fixture.config.memory().blockCacheBytes() / 1_000_000);
        long startMillis = fixture.getTimeMillis();
        int listedCount = 0;
        for (var page = fixture.await(fixture.container.listSegments("", "", 10_000));
                !page.isEmpty();
                page = fixture.await(
                        fixture.container.listSegments("", page.getLast().name(), 10_000))) {
            listedCount += page.size();
        }
        System.out.printf("listed %,d segments in %d ms%n", listedCount, fixture.getTimeMillis() - startMillis);
        return getsPerSecond <= 1;
    }

    static long measureHeapBytes() {
        for (int count = 0; count < 4; count++) System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    private static void preloadSegments(Fixture fixture, int segmentsPerDay, int dayCount, int extentCount) {
        long originMillis = fixture.getTimeMillis() - dayCount * Fixture.DAY_MILLIS;
        long spanMillis = Fixture.DAY_MILLIS / extentCount;
        int length = 40_000_000;
        List<SegmentRow> segments = IntStream.range(0, segmentsPerDay * dayCount)
                .mapToObj(index -> new SegmentRow(
                        Fixture.computeSegmentId(index),
                        "fleet/stream-%05d/%s"
                                .formatted(
                                        index % segmentsPerDay, LocalDate.ofEpochDay(21_000 + index / segmentsPerDay)),
                        index,
                        SegmentRow.State.SEALED,
                        0,
                        (long) extentCount * length,
                        Fixture.TWO_YEARS,
                        originMillis + (index / segmentsPerDay + 1) * Fixture.DAY_MILLIS))
                .toList();
        Iterator<ExtentRow> extents = LongStream.range(0, (long) segments.size() * extentCount)
                .mapToObj(serial -> {
                    long index = serial / extentCount, number = serial % extentCount;
                    return Fixture.createExtent(
                            Fixture.computeSegmentId(index),
                            1,
                            number,
                            number * length,
                            length,
                            originMillis + index / segmentsPerDay * Fixture.DAY_MILLIS + (number + 1) * spanMillis,
                            spanMillis);
                })
                .iterator();
        fixture.store.hasLatency = false;
        var chunks = MetadataBulkLoader.loadTables(
                fixture.createTableStore(0), segments, extents, segments.size() + 1, fixture::allocateTableKey);
        fixture.publishTables(chunks);
        fixture.store.hasLatency = true;
        System.out.printf(
                "%,d segments, tables %,d MB, largest table chunk %,d B%n",
                segments.size(),
                AgedTables.sumSizeBytes(chunks) / 1_000_000,
                fixture.store.getCounter("PUT table")[2]);
    }
}
