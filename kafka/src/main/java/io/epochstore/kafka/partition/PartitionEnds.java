package io.epochstore.kafka.partition;

import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.kafka.topic.ClusterSegments;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicCatalog;
import io.epochstore.protocol.v1.AttributeEntry;
import io.epochstore.protocol.v1.AttributeInterval;
import io.epochstore.protocol.v1.ScanAttributesRequest;
import io.grpc.Deadline;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads the ends of partitions at their leaders, linearizably. It blocks, and throws as {@link ClusterSegments} does. Thread-safe. */
@FunctionalInterface
public interface PartitionEnds {
    /**
     * The end of a partition.
     *
     * @param origins those of all ids under which the segment got an append
     */
    record End(long endOffset, List<PartitionOrigin> origins) {}

    End readEnd(Topic topic, int partitionIndex, Deadline deadline);

    static PartitionEnds create(ClusterSegments segments) {
        return (topic, partitionIndex, deadline) -> readAtLeader(segments, topic, partitionIndex, deadline);
    }

    private static End readAtLeader(ClusterSegments segments, Topic topic, int partitionIndex, Deadline deadline) {
        String name = topic.getSegmentName(partitionIndex);
        long segmentId = segments.findSegment(name, deadline)
                .orElseThrow(() -> TopicCatalog.newUnknownTopic(topic.name()))
                .getSegmentId();
        AttributeRange range = Partition.STATE_RANGE;
        ScanAttributesRequest request = ScanAttributesRequest.newBuilder()
                .setSegmentId(segmentId)
                .setInterval(AttributeInterval.newBuilder()
                        .setNamespaceId(range.namespace())
                        .setFirstIndex(range.firstIndex())
                        .setLastIndex(range.lastIndex()))
                .setLimit(Partition.STATE_ATTRIBUTE_COUNT)
                .build();
        Map<Long, AttributeValue> values = segments.scanAttributes(name, request, deadline).stream()
                .collect(Collectors.toMap(
                        AttributeEntry::getIndex,
                        entry -> AttributeValue.wrap(entry.getValue().toByteArray())));
        return new End(
                PartitionTail.findIn(values).endOffset(),
                PartitionOrigins.findIn(values).origins());
    }
}
