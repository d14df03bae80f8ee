package io.epochstore.cli.config;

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
    private static final Map<String, Long> UNIT_MILLIS =
            Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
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

    private Quantities() {}

    private static long parseQuantity(String text, Map<String, Long> units, String unitNames) {
        Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
        Long multiplier = matcher.matches() ? units.get(matcher.group(2)) : null;
        if (multiplier == null) {
            throw new TypeConversionException(
                    "'%s' is not a positive integer with one of the units %s".formatted(text, unitNames));
        }
        Long count = Longs.tryParse(matcher.group(1));
        if (count == null || count == 0 || count > Long.MAX_VALUE / multiplier) {
            throw new TypeConversionException(
                    "'%s' is outside the range 1 to %s".formatted(text, Long.MAX_VALUE / multiplier));
        }
        return count * multiplier;
    }

    public static final class DurationConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            if (text.endsWith("M")) {
                throw new TypeConversionException("'%s' could mean minutes or months: use m or d".formatted(text));
            }
            return Duration.ofMillis(parseQuantity(text, UNIT_MILLIS, "ms, s, m, h, d"));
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
