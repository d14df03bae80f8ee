package io.epochstore.kafka.topic;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Longs;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.protocol.v1.RetentionLimits;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.jspecify.annotations.Nullable;

/** The settings of a topic that differ from the defaults. The constructor throws {@link InvalidConfigurationException}. */
public record TopicConfig(ImmutableSortedMap<String, String> overrides) {
    private static final String RETENTION_MILLIS = "retention.ms";
    private static final String RETENTION_BYTES = "retention.bytes";
    private static final String CLEANUP_POLICY = "cleanup.policy";
    private static final String MAX_MESSAGE_BYTES = "max.message.bytes";
    private static final String TIMESTAMP_TYPE = "message.timestamp.type";
    private static final String COMPRESSION_TYPE = "compression.type";
    private static final String LOG_APPEND_TIME = "LogAppendTime";
    private static final int MAX_VALUE_LENGTH = 64;

    /** The settings that have an effect. Unlike Kafka, the default keeps every record. */
    private static final ImmutableMap<String, String> DEFAULTS = ImmutableMap.of(
            RETENTION_MILLIS, "-1",
            RETENTION_BYTES, "-1",
            CLEANUP_POLICY, "delete",
            MAX_MESSAGE_BYTES, "1048588",
            TIMESTAMP_TYPE, "CreateTime",
            COMPRESSION_TYPE, "producer");

    /** Settings of files, replicas and log compaction, which tools set routinely. They are stored, and have no effect. */
    private static final ImmutableSet<String> INERT_NAMES = ImmutableSet.of(
            "delete.retention.ms",
            "file.delete.delay.ms",
            "flush.messages",
            "flush.ms",
            "index.interval.bytes",
            "max.compaction.lag.ms",
            "min.cleanable.dirty.ratio",
            "min.compaction.lag.ms",
            "min.insync.replicas",
            "preallocate",
            "segment.bytes",
            "segment.index.bytes",
            "segment.jitter.ms",
            "segment.ms",
            "unclean.leader.election.enable");

    public static final TopicConfig DEFAULT = new TopicConfig(ImmutableSortedMap.of());

    public TopicConfig {
        overrides.forEach(TopicConfig::validateSetting);
    }

    /** Returns this configuration with {@code name} set to {@code value}, or to its default if that is null. */
    public TopicConfig withSetting(String name, @Nullable String value) {
        var settings = new TreeMap<>(overrides);
        settings.compute(name, (_, _) -> value == null ? null : value.strip());
        return new TopicConfig(ImmutableSortedMap.copyOf(settings));
    }

    /** Returns this configuration after {@code change} has combined the list {@code name} with the elements of {@code value}. */
    public TopicConfig withListChange(
            String name, @Nullable String value, BiConsumer<Set<String>, List<String>> change) {
        if (!name.equals(CLEANUP_POLICY)) {
            throw new InvalidConfigurationException("the topic setting '%s' is not a list".formatted(abbreviate(name)));
        }
        Set<String> elements = new LinkedHashSet<>(parseList(getValue(name)));
        change.accept(elements, parseList(requireNonNullElse(value, "")));
        return withSetting(name, String.join(",", elements));
    }

    /** Returns the overrides and the defaults. */
    public SortedMap<String, String> listSettings() {
        var settings = new TreeMap<>(DEFAULTS);
        settings.putAll(overrides);
        return settings;
    }

    public int getMaxMessageBytes() {
        return Integer.parseInt(getValue(MAX_MESSAGE_BYTES));
    }

    public boolean usesLogAppendTime() {
        return getValue(TIMESTAMP_TYPE).equals(LOG_APPEND_TIME);
    }

    /** A topic that is only compacted keeps everything. */
    RetentionLimits toRetention() {
        return parseList(getValue(CLEANUP_POLICY)).contains("delete")
                ? RetentionLimits.newBuilder()
                        .setMaxAgeMillis(getLimit(RETENTION_MILLIS))
                        .setMaxSizeBytes(getLimit(RETENTION_BYTES))
                        .build()
                : RetentionLimits.getDefaultInstance();
    }

    RetentionPolicy toPolicy() {
        RetentionLimits limits = toRetention();
        return new RetentionPolicy(limits.getMaxAgeMillis(), limits.getMaxSizeBytes());
    }

    public boolean hasLimits() {
        return !toPolicy().equals(RetentionPolicy.KEEP_ALL);
    }

    String formatLimits() {
        return "%s=%s and %s=%s"
                .formatted(RETENTION_MILLIS, getValue(RETENTION_MILLIS), RETENTION_BYTES, getValue(RETENTION_BYTES));
    }

    TopicConfig withoutLimits() {
        return withSetting(RETENTION_MILLIS, null).withSetting(RETENTION_BYTES, null);
    }

    /** Kafka has -1 for no limit, and a segment 0. */
    private long getLimit(String name) {
        long value = Long.parseLong(getValue(name));
        return value < 0 ? 0 : Math.max(1, value);
    }

    private String getValue(String name) {
        return requireNonNull(overrides.getOrDefault(name, DEFAULTS.get(name)));
    }

    private static void validateSetting(String name, String value) {
        if (!DEFAULTS.containsKey(name) && !INERT_NAMES.contains(name)) {
            throw new InvalidConfigurationException(
                    "the topic setting '%s' is not supported".formatted(abbreviate(name)));
        }
        check(value.length() <= MAX_VALUE_LENGTH, name, value, "at most " + MAX_VALUE_LENGTH + " characters");
        switch (name) {
            case RETENTION_MILLIS, RETENTION_BYTES -> checkRange(name, value, -1, Long.MAX_VALUE);
            case MAX_MESSAGE_BYTES -> checkRange(name, value, 0, Limits.MAX_APPEND_BYTES);
            case CLEANUP_POLICY ->
                check(
                        Set.of("delete", "compact").containsAll(parseList(value)),
                        name,
                        value,
                        "a list of delete and compact");
            case TIMESTAMP_TYPE ->
                check(
                        value.equals("CreateTime") || value.equals(LOG_APPEND_TIME),
                        name,
                        value,
                        "CreateTime or LogAppendTime");
            case COMPRESSION_TYPE ->
                check(value.equals("producer"), name, value, "producer, because no batch is recompressed");
            default -> check(CharMatcher.inRange(' ', '~').matchesAllOf(value), name, value, "printable ASCII");
        }
    }

    private static void checkRange(String name, String value, long minimum, long maximum) {
        Long number = Longs.tryParse(value);
        check(
                number != null && number >= minimum && number <= maximum,
                name,
                value,
                "an integer from " + minimum + " to " + maximum);
    }

    private static void check(boolean condition, String name, String value, String expectation) {
        if (!condition) {
            throw new InvalidConfigurationException(
                    "%s is '%s'; expected %s".formatted(name, abbreviate(value), expectation));
        }
    }

    private static String abbreviate(String text) {
        return Ascii.truncate(text, MAX_VALUE_LENGTH, "...");
    }

    private static List<String> parseList(String value) {
        return Splitter.on(',').trimResults().omitEmptyStrings().splitToList(value);
    }
}
