package io.epochstore.core.longrun;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.Checksums;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/** Scenarios in which segments and writers are replaced every day, through the container's API. */
final class ChurnScenarios {
    private static final byte[] PAYLOAD = new byte[16];
    private static final int SEGMENTS_PER_DAY = 156;
    private static final int WRITERS_PER_DAY = 702;
    private static final int RETAINED_DAYS = 7;
    private static final long MEAN_OPEN_INTERVAL_MILLIS = 500;

    private final LongRunFixture fixture;
    private final SplittableRandom random = new SplittableRandom(1);

    ChurnScenarios(LongRunFixture fixture) {
        this.fixture = fixture;
    }

    /** The tombstones of {@code days} of deleted segments cause neither idle reads nor slow listings. A day lasts a minute. */
    void verifySegmentChurn() {
        int dayCount = (int) fixture.getOption("days");
        FleetContainerLoad.openContainer(fixture);
        Queue<List<Long>> segmentIdsByDay = new ArrayDeque<>();
        for (int day = 1; day <= dayCount; day++) {
            List<Long> segmentIds =
                    fixture.createSegments(SEGMENTS_PER_DAY, _ -> "fleet/" + drawUuid(), RetentionPolicy.KEEP_ALL);
            appendWithNewWriters(segmentIds, WRITERS_PER_DAY);
            fixture.sleepMillis(30_000);
            fixture.callForEach(segmentIds, Container::sealSegment);
            // An epoch's renewal may cancel the request.
            fixture.environment
                    .scheduler()
                    .awaitCompletion(fixture.getContainer().compactNow());
            segmentIdsByDay.add(segmentIds);
            if (segmentIdsByDay.size() > RETAINED_DAYS) {
                fixture.callForEach(segmentIdsByDay.remove(), Container::deleteSegment);
            }
            fixture.sleepMillis(30_000);
            if (day % (dayCount / 5) == 0) {
                verifyIdleContainer(day);
            }
        }
    }

    /** While new writers open, {@code writerCount} abandoned ones raise the p99 of appends by at most 20%. */
    void verifyWriterChurn() {
        var load = FleetContainerLoad.create(fixture);
        long initialP99Millis = measureP99Millis(load);
        int batchSize = 10 * WRITERS_PER_DAY;
        for (int writerCount = 0; writerCount < fixture.getOption("writerCount"); writerCount += batchSize) {
            appendWithNewWriters(load.segmentIds, batchSize);
            fixture.sleepMillis(16_000);
        }
        fixture.sleepMillis(8 * LongRunFixture.DAY_MILLIS);
        fixture.moveContainer();
        assertThat((double) measureP99Millis(load) / initialP99Millis)
                .as("relative p99")
                .isLessThanOrEqualTo(1.2);
    }

    private void verifyIdleContainer(int day) {
        fixture.sleepMillis(2 * LongRunFixture.MINUTE_MILLIS);
        fixture.moveContainer();
        long listingMillis =
                fixture.measureMillis(() -> fixture.await(fixture.getContainer().listSegments("", "", 1000)));
        fixture.sleepMillis(2 * LongRunFixture.MINUTE_MILLIS);
        double getsPerSecond = fixture.measureTableGetRate();

        System.out.printf(
                "day %d: %.2f table GETs a second; first page after a move in %d ms%n",
                day, getsPerSecond, listingMillis);
        assertThat(getsPerSecond).as("table GETs a second").isLessThanOrEqualTo(1);
        assertThat(listingMillis).as("listing time").isLessThanOrEqualTo(1000);
    }

    private long measureP99Millis(FleetContainerLoad load) {
        long durationMillis = 10 * LongRunFixture.MINUTE_MILLIS;
        load.generator.runLoad(2 * LongRunFixture.MINUTE_MILLIS);
        load.generator.latencyMillis.reset();
        long endMillis = fixture.getTimeMillis() + durationMillis;
        fixture.environment.scheduler().start("open-writers", () -> {
            while (fixture.getTimeMillis() < endMillis) {
                long segmentId = load.segmentIds.get(random.nextInt(load.segmentIds.size()));
                var _ = fixture.getContainer().openWriters(List.of(new WriterKey(segmentId, drawUuid())));
                fixture.sleepMillis((long) (random.nextExponential() * MEAN_OPEN_INTERVAL_MILLIS));
            }
        });
        load.generator.runLoad(durationMillis);
        System.out.println(load.generator.formatLatency());
        return load.generator.latencyMillis.getValueAtPercentile(99);
    }

    private void appendWithNewWriters(List<Long> segmentIds, int writerCount) {
        List<WriterKey> keys = IntStream.range(0, writerCount)
                .mapToObj(index -> new WriterKey(segmentIds.get(index % segmentIds.size()), drawUuid()))
                .toList();
        var opened = fixture.await(fixture.getContainer().openWriters(keys, random.nextLong()));
        int checksum = Checksums.computeCrc32c(PAYLOAD, 0, PAYLOAD.length);
        List<Append> appends = IntStream.range(0, writerCount)
                .mapToObj(index -> new Append(
                        keys.get(index),
                        opened.get(index).getOrThrow().generation(),
                        1,
                        0,
                        Append.ANY_OFFSET,
                        checksum,
                        Unpooled.wrappedBuffer(PAYLOAD),
                        0,
                        PAYLOAD.length))
                .toList();
        fixture.await(fixture.getContainer().append(appends, () -> {})).forEach(Outcome::getOrThrow);
    }

    private UUID drawUuid() {
        return new UUID(random.nextLong(), random.nextLong());
    }
}
