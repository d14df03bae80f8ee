package io.epochstore.server.metrics;

import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Locale;
import java.util.stream.LongStream;

/** The buckets and the label format that all meters share. */
final class Meters {
    private static final Duration[] BUCKET_BOUNDS = LongStream.of(
                    1, 5, 10, 25, 50, 75, 100, 150, 200, 300, 500, 750, 1_000, 2_000, 5_000, 10_000, 30_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private Meters() {}

    static Timer.Builder buildTimer(String name, String description) {
        return Timer.builder(name).description(description).serviceLevelObjectives(BUCKET_BOUNDS);
    }

    static String toLabel(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
