package io.epochstore.core.longrun;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Limits;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.SegmentRow;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;

/** An idle container with the sealed segments that {@code segmentsPerDay} creations leave a day before the first expires. */
final class DailySegments {
    private static final int DAY_COUNT = LongRunFixture.RETENTION_DAYS - 1;
    private static final int CHUNK_BYTES = 40_000_000;

    private DailySegments() {}

    /** After ten minutes, the container makes at most one table GET a second. Listing its segments takes under a minute. */
    static void verifyIdleReadsAndListing(LongRunFixture fixture) {
        int segmentCount = preloadSegments(fixture);
        FleetContainerLoad.openContainer(fixture);
        fixture.sleepMillis(10 * LongRunFixture.MINUTE_MILLIS);
        long backfillGetCount = fixture.store.getTraffic("GET table").requestCount();
        double getsPerSecond = fixture.measureTableGetRate();
        long listingMillis =
                fixture.measureMillis(() -> assertThat(countSegments(fixture)).isEqualTo(segmentCount));

        System.out.printf(
                "%,d segments: %,d table GETs in ten minutes, then %.2f a second; listed in %,d ms%n",
                segmentCount, backfillGetCount, getsPerSecond, listingMillis);
        assertThat(getsPerSecond).as("table GETs a second").isLessThanOrEqualTo(1);
        assertThat(listingMillis).as("listing time").isLessThan(LongRunFixture.MINUTE_MILLIS);
    }

    private static int countSegments(LongRunFixture fixture) {
        int segmentCount = 0;
        String afterName = "";
        while (true) {
            List<SegmentInfo> page =
                    fixture.await(fixture.getContainer().listSegments("", afterName, Limits.MAX_PAGE_SIZE));
            if (page.isEmpty()) {
                return segmentCount;
            }
            segmentCount += page.size();
            afterName = page.getLast().name();
        }
    }

    /** Returns the number of segments. */
    private static int preloadSegments(LongRunFixture fixture) {
        int segmentsPerDay = (int) fixture.getOption("segmentsPerDay");
        int extentCount = (int) fixture.getOption("extentsPerSegment");
        long originMillis = fixture.getTimeMillis() - DAY_COUNT * LongRunFixture.DAY_MILLIS;
        List<SegmentRow> segments = IntStream.range(0, segmentsPerDay * DAY_COUNT)
                .mapToObj(index -> new SegmentRow(
                        LongRunFixture.computeSegmentId(index),
                        "fleet/stream-%05d/%s"
                                .formatted(
                                        index % segmentsPerDay, LocalDate.ofEpochDay(21_000 + index / segmentsPerDay)),
                        index,
                        SegmentRow.State.SEALED,
                        0,
                        (long) extentCount * CHUNK_BYTES,
                        LongRunFixture.TWO_YEARS,
                        originMillis + (index / segmentsPerDay + 1) * LongRunFixture.DAY_MILLIS))
                .toList();
        fixture.preloadRows(
                segments,
                IntStream.range(0, segments.size() * extentCount)
                        .mapToObj(index ->
                                createExtent(segments.get(index / extentCount), index % extentCount, extentCount)));
        return segments.size();
    }

    private static ExtentRow createExtent(SegmentRow segment, long index, int extentCount) {
        long spanMillis = LongRunFixture.DAY_MILLIS / extentCount;
        var key = new SegmentChunkKey(
                LongRunFixture.CONTAINER_ID, Format.FIRST_EPOCH, segment.segmentId(), index * CHUNK_BYTES, index);
        return LongRunFixture.createExtent(
                key, CHUNK_BYTES, segment.lastCommitTimeMillis() - (extentCount - 1 - index) * spanMillis, spanMillis);
    }
}
