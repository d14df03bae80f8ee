package io.epochstore.cli.client;

import io.epochstore.cli.config.Quantities;
import io.epochstore.client.RetentionPolicy;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The limits of a retention policy. */
final class RetentionOptions {
    @Option(
            names = "--max-age",
            paramLabel = "DURATION",
            converter = Quantities.DurationConverter.class,
            description = "Truncate bytes older than this, such as 730d.")
    private @Nullable Duration maxAge;

    @Option(
            names = "--max-size",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Truncate the oldest bytes beyond this size, such as 10GiB.")
    private @Nullable Long maxSizeBytes;

    /** Returns {@code base} with each limit that was given replaced. */
    RetentionPolicy applyLimits(RetentionPolicy base) {
        return new RetentionPolicy(
                maxAge == null ? base.maxAgeMillis() : maxAge.toMillis(),
                maxSizeBytes == null ? base.maxSizeBytes() : maxSizeBytes);
    }

    boolean isEmpty() {
        return maxAge == null && maxSizeBytes == null;
    }
}
