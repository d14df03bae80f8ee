package io.epochstore.core.longrun;

import com.google.common.collect.Range;
import io.epochstore.core.format.metadata.ExtentRow;
import java.util.stream.IntStream;

/** Counts the segment chunks that a container of the fleet leaves. */
final class SmallChunks {
    private static final double FULL_CHUNK_BYTES = 64e6;
    private static final double MAX_CHUNK_SECONDS = 3600;
    private static final int MAX_COUNT_RATIO = 2;

    private SmallChunks() {}

    /** Returns whether there are at most twice as many as chunks of 64 MB, or of one hour where that is less, would be. */
    static boolean runScenario(Fixture fixture) {
        var load = new FleetContainerLoad(fixture);
        Range<Long> window = load.runMeasuredWindow();
        load.runLoad(fixture.getOption("settleHours", 0));
        fixture.await(fixture.container.handOff());

        int[] lengths = fixture.readVersion()
                .metadata()
                .scanAllExtents()
                .filter(extent -> !extent.isPacked() && window.contains(extent.getLastCommitTimeMillis()))
                .mapToInt(ExtentRow::length)
                .sorted()
                .toArray();
        double seconds = (window.upperEndpoint() - window.lowerEndpoint()) / 1000.0;
        double maxCount = MAX_COUNT_RATIO
                * seconds
                * load.streamRates()
                        .map(rate -> Math.max(1 / MAX_CHUNK_SECONDS, rate / FULL_CHUNK_BYTES))
                        .sum();
        System.out.printf(
                "%d chunks (expected at most %.0f); median %,d bytes, mean %,.0f bytes%n",
                lengths.length,
                maxCount,
                lengths[lengths.length / 2],
                IntStream.of(lengths).average().orElseThrow());
        return lengths.length <= maxCount;
    }
}
