package io.epochstore.objectstore.s3;

import io.netty.handler.codec.DateFormatter;
import java.util.Date;
import org.jspecify.annotations.Nullable;

/** Parses Date headers, and caches the last one, since all responses of one second share it. Thread-safe. */
final class DateHeaderParser {
    private volatile ParsedHeader last = new ParsedHeader("", null);

    private record ParsedHeader(String text, @Nullable Long timeMillis) {}

    /** Returns the time in {@code header}, or null if it is absent or malformed. */
    @Nullable
    Long parseMillis(@Nullable String header) {
        if (header == null) {
            return null;
        }
        ParsedHeader parsed = last;
        if (!parsed.text().equals(header)) {
            Date date = DateFormatter.parseHttpDate(header);
            parsed = new ParsedHeader(
                    header, date == null ? null : date.toInstant().toEpochMilli());
            last = parsed;
        }
        return parsed.timeMillis();
    }
}
