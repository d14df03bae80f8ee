package io.epochstore.core.longrun;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import io.epochstore.core.format.metadata.ExtentRow;
import java.util.stream.DoubleStream;

/** What checkpoints and compaction write under the load of a container of the fleet. */
final class CompactionScenarios {
    private static final double FULL_CHUNK_BYTES = 64e6;
    private static final double MAX_CHUNK_SECONDS = 3600;

    private CompactionScenarios() {}

    /** There are at most twice as many segment chunks as chunks of 64 MB, or of one hour where that is less, would be. */
    static void verifyChunkCount(LongRunFixture fixture) {
        var load = FleetContainerLoad.create(fixture);
        Range<Long> window = load.runMeasuredWindow();
        fixture.findOption("settleHours").ifPresent(load::runLoad);
        fixture.await(fixture.getContainer().handOff());

        int[] lengths = fixture.readVersion()
                .metadata()
                .scanAllExtents()
                .filter(extent -> !extent.isPacked() && window.contains(extent.getLastCommitTimeMillis()))
                .mapToInt(ExtentRow::length)
                .sorted()
                .toArray();
        double seconds = (window.upperEndpoint() - window.lowerEndpoint()) / 1000.0;
        double minCount = DoubleStream.of(FleetContainerLoad.computeRates(fixture))
                .map(rate -> seconds * Math.max(1 / MAX_CHUNK_SECONDS, rate / FULL_CHUNK_BYTES))
                .sum();
        System.out.printf(
                "%d chunks instead of %.0f; median %,d bytes%n", lengths.length, minCount, lengths[lengths.length / 2]);
        assertThat(lengths.length / minCount).as("relative chunk count").isLessThanOrEqualTo(2);
    }

    /** Table writes are at most 3% of the ingest. With {@code chunkDivisor}, compaction starts within minutes instead of an hour. */
    static void verifyTableWrites(LongRunFixture fixture) {
        fixture.findOption("chunkDivisor")
                .map(Double::intValue)
                .ifPresent(divisor -> fixture.scaleCompaction(
                        divisor, 100_000, fixture.config.compaction().interval().dividedBy(divisor)));
        var _ = FleetContainerLoad.create(fixture).runMeasuredWindow();

        double tableBytesPerLogByte =
                (double) fixture.store.getTraffic("PUT table").size()
                        / fixture.store.getTraffic("PUT log").size();
        long packAgeMillis = fixture.getContainer().getStatus().backlog().oldestPackAgeMillis();
        System.out.printf("%.4f table bytes per log byte; oldest pack %,d ms%n", tableBytesPerLogByte, packAgeMillis);
        assertThat(tableBytesPerLogByte).as("table bytes per log byte").isLessThanOrEqualTo(0.03);
        assertThat(packAgeMillis).as("age of the oldest pack").isLessThanOrEqualTo(4_000_000);
    }
}
