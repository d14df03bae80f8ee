package io.epochstore.core.longrun;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.GcStatus;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.layout.ChunkKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Three (or {@code years}) years of one container of the fleet under two-year retention, both divided by {@code scale}. Background work keeps its
 * real periods and rates, so the stored objects and the tables are smaller by that factor. It prints a CSV series.
 *
 * <p>The application starts new segments every real day, and deletes them once they have expired. The container changes its
 * owner twice for each sample: by a handoff, and by a failover without a hint.
 */
final class ThreeYears {
    private static final int SAMPLES_PER_YEAR = 24;

    /** Segments are replaced, and the container moves, between these steps. */
    private static final int STEPS_PER_SAMPLE = 16;

    private static final long MAX_GARBAGE_AGE_MILLIS = 3 * LongRunFixture.MINUTE_MILLIS;

    /** Four objects and four fences for each of the two epochs. */
    private static final int MAX_PERMANENT_OBJECTS_PER_SAMPLE = 16;

    private static final String CSV_HEADER =
            "year,tableBytes,objects,permanentObjects,garbageChunks,writesPerDay,getsPerDay,takeoverMillis,takeoverRequests";

    /**
     * The state at the end of an interval, and the means over it.
     *
     * @param garbageChunks the mean over all ticks of the load. A compaction marks thousands of chunks for seconds, so the mean of a few
     *     readings depends on whether one of them meets it
     * @param writesPerDay PUTs and LISTs, without those of the log, whose rate the load generator sets
     */
    private record Sample(
            long tableBytes,
            long objects,
            long permanentObjects,
            double garbageChunks,
            long writesPerDay,
            long getsPerDay,
            long takeoverMillis,
            long takeoverRequests) {
        String formatCsv(double year) {
            return String.format(
                    Locale.ROOT,
                    "%.3f,%d,%d,%d,%.2f,%d,%d,%d,%d",
                    year,
                    tableBytes,
                    objects,
                    permanentObjects,
                    garbageChunks,
                    writesPerDay,
                    getsPerDay,
                    takeoverMillis,
                    takeoverRequests);
        }
    }

    private record Day(List<Long> segmentIds, long endMillis) {}

    private final LongRunFixture fixture;
    private final long stepMillis;
    private final RetentionPolicy policy;
    private final Deque<Day> days = new ArrayDeque<>();
    private LoadGenerator generator;
    private long maxGarbageAgeMillis;

    ThreeYears(LongRunFixture fixture) {
        int scale = (int) fixture.getOption("scale");
        this.fixture = fixture;
        stepMillis = 365 * LongRunFixture.DAY_MILLIS / scale / SAMPLES_PER_YEAR / STEPS_PER_SAMPLE;
        policy = new RetentionPolicy(LongRunFixture.TWO_YEARS.maxAgeMillis() / scale, 0);
        fixture.scaleTables(
                fixture.findOption("tableDivisor").map(Double::intValue).orElse(scale));
        FleetContainerLoad.openContainer(fixture);
        generator = startDay();
    }

    /**
     * Compares the last two windows of {@code windowDays} real days, since requests vary with the age of the segments. Linear growth would
     * add over 13%. Permanent objects have their own limit, because they grow with the number of takeovers, which the scale multiplies.
     */
    void verifySteadyState() {
        List<Sample> samples = new ArrayList<>();
        System.out.println(CSV_HEADER);
        while (samples.size() < fixture.findOption("years").orElse(3.0) * SAMPLES_PER_YEAR) {
            samples.add(measureSample());
            System.out.println(samples.getLast().formatCsv((double) samples.size() / SAMPLES_PER_YEAR));
        }
        System.out.printf("The oldest mark was %d ms old%n", maxGarbageAgeMillis);
        assertThat(maxGarbageAgeMillis).as("age of the oldest mark").isLessThan(MAX_GARBAGE_AGE_MILLIS);
        assertGrowthBelow(1.05, "table bytes", samples, Sample::tableBytes);
        assertGrowthBelow(1.05, "objects", samples, sample -> sample.objects() - sample.permanentObjects());
        assertThat(samples.getLast().permanentObjects())
                .as("permanent objects")
                .isLessThanOrEqualTo((long) MAX_PERMANENT_OBJECTS_PER_SAMPLE * samples.size());
        assertGrowthBelow(1.10, "garbage", samples, Sample::garbageChunks);
        assertGrowthBelow(1.05, "writes", samples, Sample::writesPerDay);
        assertGrowthBelow(1.05, "GETs", samples, Sample::getsPerDay);
        assertThat(samples).allMatch(sample -> sample.takeoverMillis() < 2000);
    }

    private Sample measureSample() {
        fixture.store.resetCounters();
        long startMillis = fixture.getTimeMillis();
        var garbageChunks = new LongSummaryStatistics();
        for (int step = 1; step <= STEPS_PER_SAMPLE; step++) {
            replaceSegments();
            generator.runLoad(
                    startMillis + step * stepMillis - fixture.getTimeMillis(), () -> recordGarbage(garbageChunks));
            if (step == STEPS_PER_SAMPLE / 2) {
                fixture.moveContainer();
            }
        }
        fixture.failOverContainer();
        ContainerStatus status = fixture.getContainer().getStatus();
        ModelStore store = fixture.store;
        long writeCount = store.getTraffic("PUT").requestCount()
                + store.getTraffic("LIST").requestCount()
                - store.getTraffic("PUT log").requestCount();
        long getCount = store.getTraffic("GET").requestCount();
        long durationMillis = fixture.getTimeMillis() - startMillis;
        return new Sample(
                AgedTables.sumSizeBytes(fixture.readVersion().journal().tables()),
                store.getKeys().size(),
                countPermanentObjects(status.epoch() - 2),
                garbageChunks.getAverage(),
                writeCount * LongRunFixture.DAY_MILLIS / durationMillis,
                getCount * LongRunFixture.DAY_MILLIS / durationMillis,
                status.takeover().duration().toMillis(),
                status.takeover().requestCount());
    }

    private void recordGarbage(LongSummaryStatistics garbageChunks) {
        GcStatus status = fixture.getContainer().getStatus().backlog().gc();
        garbageChunks.accept(status.garbageChunks());
        maxGarbageAgeMillis = Math.max(maxGarbageAgeMillis, status.oldestGarbageAgeMillis());
    }

    /** Counts the epoch records, slots and fences up to {@code lastEpoch}, whose log and journal have been collected. */
    private long countPermanentObjects(long lastEpoch) {
        return fixture.store.getKeys().stream()
                .filter(key ->
                        Stream.of("/epoch/", "/log/", "/journal/", "/fence/").anyMatch(key::contains))
                .filter(key -> ChunkKey.parse(key).orElseThrow().epoch() <= lastEpoch)
                .count();
    }

    private void replaceSegments() {
        if (fixture.getTimeMillis() >= days.getLast().endMillis()) {
            fixture.callForEach(days.getLast().segmentIds(), Container::sealSegment);
            generator = startDay();
        }
        if (fixture.getTimeMillis()
                >= days.getFirst().endMillis() + policy.maxAgeMillis() + LongRunFixture.HOUR_MILLIS) {
            List<Long> expiredIds = days.removeFirst().segmentIds();
            assertThat(fixture.callForEach(expiredIds, (owner, segmentId) -> owner.getSegmentInfo(segmentId)))
                    .allMatch(segment -> segment.startOffset() == segment.length(), "is truncated by retention");
            fixture.callForEach(expiredIds, Container::deleteSegment);
        }
    }

    private LoadGenerator startDay() {
        long endMillis = fixture.getTimeMillis() + LongRunFixture.DAY_MILLIS;
        double[] bytesPerSecond = FleetContainerLoad.computeRates(fixture);
        List<Long> segmentIds = fixture.createSegments(
                bytesPerSecond.length, index -> FleetContainerLoad.formatName(index) + "/" + endMillis, policy);
        days.add(new Day(segmentIds, endMillis));
        return new LoadGenerator(fixture, segmentIds, bytesPerSecond);
    }

    private void assertGrowthBelow(
            double maxRatio, String name, List<Sample> samples, ToDoubleFunction<Sample> metric) {
        double windowMillis = fixture.findOption("windowDays").orElse(1.0) * LongRunFixture.DAY_MILLIS;
        int samplesPerWindow = (int) (windowMillis / (stepMillis * STEPS_PER_SAMPLE));
        List<Double> newestSums = Lists.partition(samples.reversed(), samplesPerWindow).stream()
                .map(window -> window.stream().mapToDouble(metric).sum())
                .toList();
        assertThat(newestSums.get(0) / newestSums.get(1))
                .as("growth of %s", name)
                .isLessThan(maxRatio);
    }
}
