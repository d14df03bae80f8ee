package io.epochstore.core.api;

import java.util.regex.Pattern;

/** The names of the segments that hold Kafka's topics. */
public final class KafkaSegments {
    public static final String PARTITION_PREFIX = "kafka/";
    public static final String CATALOG_NAME = NameScope.INTERNAL_PREFIX + "topics";

    /** Leaves room in a segment's name for the prefix, the serial and the partition. */
    public static final int MAX_TOPIC_NAME_LENGTH = 220;

    /** Ends a longer topic name, which is cut to {@link #MAX_TOPIC_NAME_LENGTH}. */
    public static final String TRUNCATION_INDICATOR = "~";

    private static final Pattern PARTITION_NAME = Pattern.compile("kafka/[\\w.-]+~?/[0-9a-f]{16}/(0|[1-9]\\d{0,3})");

    private KafkaSegments() {}

    /** Returns whether {@code name} is that of a partition whose topic's name is cut. */
    public static boolean hasCutTopicName(String name) {
        return name.startsWith(TRUNCATION_INDICATOR + "/", PARTITION_PREFIX.length() + MAX_TOPIC_NAME_LENGTH - 1)
                && isPartition(name);
    }

    /** Returns whether the partition {@code name} could start with {@code prefix} if its topic's name were not cut. */
    static boolean matchesUncutName(String name, String prefix) {
        int keptLength = PARTITION_PREFIX.length() + MAX_TOPIC_NAME_LENGTH - 1;
        int slashIndex = prefix.indexOf('/', PARTITION_PREFIX.length());
        return hasCutTopicName(name)
                && prefix.regionMatches(0, name, 0, keptLength)
                && (slashIndex < 0
                        || (slashIndex > keptLength + 1
                                && name.startsWith(prefix.substring(slashIndex), keptLength + 1)));
    }

    /** Returns whether {@code name} has the form {@code kafka/TOPIC/SERIAL/PARTITION}. */
    public static boolean isPartition(String name) {
        return name.startsWith(PARTITION_PREFIX) && PARTITION_NAME.matcher(name).matches();
    }
}
