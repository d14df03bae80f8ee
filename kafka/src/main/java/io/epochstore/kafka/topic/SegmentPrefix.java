package io.epochstore.kafka.topic;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.epochstore.core.api.KafkaSegments;
import java.util.HexFormat;
import java.util.List;

/**
 * What the names of all segments of one topic start with.
 *
 * @param topicName cut to {@link KafkaSegments#MAX_TOPIC_NAME_LENGTH}
 */
public record SegmentPrefix(String topicName, long serial) {
    public static SegmentPrefix ofTopic(Topic topic) {
        return new SegmentPrefix(
                Ascii.truncate(topic.name(), KafkaSegments.MAX_TOPIC_NAME_LENGTH, KafkaSegments.TRUNCATION_INDICATOR),
                topic.serial());
    }

    /** {@code segmentName} must satisfy {@link KafkaSegments#isPartition}. */
    public static SegmentPrefix ofPartition(String segmentName) {
        List<String> parts = Splitter.on('/').splitToList(segmentName);
        return new SegmentPrefix(parts.get(1), HexFormat.fromHexDigitsToLong(parts.get(2)));
    }

    boolean hasWholeName() {
        return !topicName.endsWith(KafkaSegments.TRUNCATION_INDICATOR);
    }

    boolean belongsTo(Topic topic) {
        return topic.serial() == serial && equals(ofTopic(topic));
    }

    @Override
    public String toString() {
        return Topic.getGrantPrefix(topicName) + HexFormat.of().toHexDigits(serial) + "/";
    }
}
