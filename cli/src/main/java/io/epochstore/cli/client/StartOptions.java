package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OffsetRange;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Where a read starts. */
final class StartOptions {
    @Option(names = "--offset", paramLabel = "OFFSET", description = "Start at this offset.")
    private @Nullable Long offset;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Start at or before the first byte committed at this time, such as 2027-01-08T02:00:00Z.")
    private @Nullable Instant since;

    @Option(names = "--event-time", description = "Compare --since with the event times of the appends, exactly.")
    private boolean usesEventTime;

    boolean hasOffset() {
        return offset != null;
    }

    boolean hasTime() {
        return since != null;
    }

    long resolveOffset(EpochstoreClient client, long segmentId, long defaultOffset) {
        return resolveRange(client, segmentId, defaultOffset, null).startOffset();
    }

    /** Returns the range up to the event time {@code until}, which makes {@code --since} an event time too, or an open range. */
    OffsetRange resolveRange(EpochstoreClient client, long segmentId, long defaultOffset, @Nullable Instant until) {
        checkArgument(offset == null || since == null, "--offset and --since are mutually exclusive");
        checkArgument(!usesEventTime || since != null || until != null, "--event-time needs --since");
        checkArgument(
                since == null || until == null || !until.isBefore(since),
                "--until %s is before --since %s",
                until,
                since);
        long startOffset = Objects.requireNonNullElse(offset, defaultOffset);
        if (until == null && !usesEventTime) {
            return new OffsetRange(
                    since == null
                            ? startOffset
                            : client.findOffset(segmentId, since).join(),
                    Long.MAX_VALUE);
        }
        OffsetRange range = client.findEventTimeRange(
                        segmentId,
                        Objects.requireNonNullElse(since, Instant.MIN),
                        Objects.requireNonNullElse(until, Instant.MAX))
                .join();
        return new OffsetRange(
                since == null ? startOffset : range.startOffset(), until == null ? Long.MAX_VALUE : range.endOffset());
    }

    static final class TimeConverter implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            // ISO 8601 also permits a decimal comma.
            String normalized = text.replace(',', '.');
            try {
                // Only the first form permits a time without seconds, and only the second 24:00 and a leap second.
                try {
                    return OffsetDateTime.parse(normalized).toInstant();
                } catch (DateTimeParseException _) {
                    return Instant.parse(normalized);
                }
            } catch (DateTimeParseException malformed) {
                throw new TypeConversionException(
                        "'%s' is not an ISO 8601 time with a zone, such as 2027-01-08T02:00:00Z".formatted(text));
            }
        }
    }
}
