package io.epochstore.cli.config;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parsers of option values that are a positive integer and a unit, in any letter case. */
public final class Quantities {
    private static final Pattern QUANTITY = Pattern.compile("([0-9]+) ?([a-z]*)");
    private static final long DAY_MILLIS = 86_400_000L;

    /** A year counts its share of a leap day, so that a limit in years is at most a day short of the calendar's. */
    private static final ImmutableList<TimeUnit> TIME_UNITS = ImmutableList.of(
            new TimeUnit("y", "year", 365 * DAY_MILLIS + DAY_MILLIS / 4),
            new TimeUnit("w", "week", 7 * DAY_MILLIS),
            new TimeUnit("d", "day", DAY_MILLIS),
            new TimeUnit("h", "hour", 3_600_000L),
            new TimeUnit("m", "minute", 60_000L),
            new TimeUnit("s", "second", 1000L),
            new TimeUnit("ms", "millisecond", 1L));

    private static final ImmutableMap<String, Long> UNIT_MILLIS =
            TIME_UNITS.stream().collect(ImmutableMap.toImmutableMap(TimeUnit::symbol, TimeUnit::millis));
    private static final Map<String, Long> UNIT_BYTES = Map.ofEntries(
            Map.entry("", 1L),
            Map.entry("b", 1L),
            Map.entry("kb", 1000L),
            Map.entry("mb", 1_000_000L),
            Map.entry("gb", 1_000_000_000L),
            Map.entry("tb", 1_000_000_000_000L),
            Map.entry("kib", 1L << 10),
            Map.entry("mib", 1L << 20),
            Map.entry("gib", 1L << 30),
            Map.entry("tib", 1L << 40));

    private record TimeUnit(String symbol, String word, long millis) {}

    private Quantities() {}

    /** Returns {@code duration} in the largest unit that divides it, such as "24 minutes". */
    public static String formatDuration(Duration duration) {
        long millis = duration.toMillis();
        TimeUnit unit = TIME_UNITS.stream()
                .filter(candidate -> millis % candidate.millis() == 0)
                .findFirst()
                .orElseThrow();
        long count = millis / unit.millis();
        return count + " " + unit.word() + (count == 1 ? "" : "s");
    }

    private static long parseQuantity(String text, Map<String, Long> units, String unitNames) {
        Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
        Long multiplier = matcher.matches() ? units.get(matcher.group(2)) : null;
        if (multiplier == null || matcher.group(1).matches("0+")) {
            throw new TypeConversionException(
                    "'%s' is not a positive integer with one of the units %s".formatted(text, unitNames));
        }
        Long count = Longs.tryParse(matcher.group(1));
        if (count == null || count > Long.MAX_VALUE / multiplier) {
            throw new TypeConversionException("'%s' exceeds the maximum of %s%s"
                    .formatted(text, Long.MAX_VALUE / multiplier, text.substring(matcher.start(2))));
        }
        return count * multiplier;
    }

    public static final class DurationConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            if (text.endsWith("M")) {
                throw new TypeConversionException("'%s' could mean minutes or months: use m or d".formatted(text));
            }
            return Duration.ofMillis(parseQuantity(text, UNIT_MILLIS, "ms, s, m (minutes), h, d, w, y"));
        }
    }

    public static final class SizeConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parseQuantity(text, UNIT_BYTES, "B, kB, MB, GB, TB, KiB, MiB, GiB, TiB");
        }
    }

    public static final class CountConverter implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            Integer count = Ints.tryParse(text);
            if (count == null || count < 1) {
                throw new TypeConversionException(
                        "'%s' is not an integer from 1 to %s".formatted(text, Integer.MAX_VALUE));
            }
            return count;
        }
    }
}
