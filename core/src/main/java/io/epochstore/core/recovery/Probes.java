package io.epochstore.core.recovery;

import io.epochstore.core.format.layout.Format;
import java.util.stream.LongStream;

/** Chooses the offsets that one parallel round reads in a search for the end of a dense sequence. */
final class Probes {
    /** The limit on concurrent requests in one round: a full live log and the probes above it. */
    static final int MAX_CONCURRENCY = Format.MAX_LIVE_LOG_CHUNKS + 4 * Format.LOG_WINDOW;

    /** Enough to cover a full journal, and one stride above it, at a stride of 32. */
    private static final int MAX_PARTITIONS = 129;

    private Probes() {}

    /** Returns {@code count} offsets above {@code origin}, each twice as far from it as the one before. */
    static LongStream chooseExponential(long origin, long firstDistance, int count) {
        return LongStream.range(0, count).map(exponent -> origin + (firstDistance << exponent));
    }

    /** Returns offsets above {@code origin}, each four times as far as the one before, until one reaches {@code limit}. */
    static LongStream chooseSparse(long origin, long firstDistance, long limit) {
        return LongStream.iterate(firstDistance, distance -> origin + distance / 4 < limit, distance -> 4 * distance)
                .map(distance -> origin + distance);
    }

    /** Returns evenly spaced offsets strictly between {@code low} and {@code high}. */
    static LongStream chooseBetween(long low, long high, long minStride) {
        long stride = Math.max(minStride, Math.ceilDiv(high - low, MAX_PARTITIONS));
        return LongStream.iterate(low + stride, offset -> offset < high, offset -> offset + stride);
    }
}
