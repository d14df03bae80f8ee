package io.epochstore.cli.client;

import com.google.common.collect.Comparators;
import io.epochstore.cli.config.Quantities;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The limits of a retention policy. */
final class RetentionOptions {
    @Option(
            names = "--max-age",
            paramLabel = "DURATION",
            converter = Quantities.DurationConverter.class,
            description = "Truncate bytes older than this, such as 90d or 2y.")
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

    /** Returns whether a given limit is lower than that of {@code segment}. */
    boolean shortensPolicy(SegmentInfo segment) {
        RetentionPolicy current = segment.retention();
        RetentionPolicy next = applyLimits(current);
        return isLower(next.maxAgeMillis(), current.maxAgeMillis())
                || isLower(next.maxSizeBytes(), current.maxSizeBytes());
    }

    private static boolean isLower(long limit, long otherLimit) {
        return limit != 0 && (otherLimit == 0 || limit < otherLimit);
    }

    /** Returns how many bytes of {@code segment} the given limits exclude now, by this machine's clock. */
    CompletableFuture<Long> estimateRemovedBytes(EpochstoreClient client, SegmentInfo segment) {
        long sizeOffset = maxSizeBytes == null ? 0 : segment.length() - maxSizeBytes;
        CompletableFuture<Long> ageOffset = maxAge == null || segment.startOffset() == segment.length()
                ? CompletableFuture.completedFuture(0L)
                : client.findOffset(
                        segment.segmentId(), Comparators.max(Instant.now().minus(maxAge), Instant.EPOCH));
        return ageOffset.thenApply(offset -> Math.max(0, Math.max(offset, sizeOffset) - segment.startOffset()));
    }

    /** Returns the given limits in words, since a unit such as m is easy to mistake. */
    String formatLimits() {
        List<String> limits = new ArrayList<>();
        if (maxAge != null) {
            limits.add("an age of " + Quantities.formatDuration(maxAge));
        }
        if (maxSizeBytes != null) {
            limits.add("a size of " + maxSizeBytes + " bytes");
        }
        return limits.isEmpty() ? "no age or size" : String.join(" and ", limits);
    }

    Optional<String> describeLimits() {
        return isEmpty() ? Optional.empty() : Optional.of("The retention limit is " + formatLimits());
    }

    boolean isEmpty() {
        return maxAge == null && maxSizeBytes == null;
    }
}
