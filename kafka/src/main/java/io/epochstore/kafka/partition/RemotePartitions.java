package io.epochstore.kafka.partition;

import com.google.protobuf.ByteString;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.kafka.topic.ClusterMap;
import io.epochstore.kafka.topic.ClusterSegments;
import io.epochstore.kafka.topic.SegmentPrefix;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicCatalog;
import io.epochstore.protocol.v1.AttributeEntry;
import io.epochstore.protocol.v1.AttributeInterval;
import io.epochstore.protocol.v1.ScanAttributesRequest;
import io.epochstore.protocol.v1.SegmentDescription;
import io.grpc.Deadline;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Queries partitions at their leaders, linearizably. Methods block, and throw as {@link ClusterSegments} does. Thread-safe. */
public record RemotePartitions(ClusterSegments segments, ClusterMap cluster) implements PartitionEnds {
    /** More partitions of one topic in one container are found with a listing. */
    private static final int MAX_SINGLE_LOOKUPS = 8;

    /** The partitions of one topic that one call finds. */
    public record Query(Topic topic, Map<String, TopicPartition> partitionsBySegmentName) {}

    /** Returns the queries that together find the segments of {@code partitions}. */
    public List<Query> planQueries(Collection<TopicPartition> partitions, Function<String, Topic> getTopic) {
        Function<TopicPartition, String> getName =
                partition -> getTopic.apply(partition.topic()).getSegmentName(partition.partition());
        return partitions.stream()
                .collect(Collectors.groupingBy(
                        partition -> Map.entry(partition.topic(), cluster.getContainerId(getName.apply(partition)))))
                .values()
                .stream()
                .flatMap(group -> group.size() > MAX_SINGLE_LOOKUPS
                        ? Stream.of(group)
                        : group.stream().map(List::of))
                .map(group -> new Query(
                        getTopic.apply(group.getFirst().topic()),
                        group.stream().collect(Collectors.toMap(getName, partition -> partition))))
                .toList();
    }

    /** Omits the partitions that have no segment. */
    public Map<TopicPartition, SegmentDescription> findSegments(Query query, Deadline deadline) {
        Set<String> names = query.partitionsBySegmentName().keySet();
        String anyName = names.iterator().next();
        Stream<SegmentDescription> found = names.size() == 1
                ? segments.findSegment(anyName, deadline).stream()
                : segments.listSegments(
                        cluster.getContainerId(anyName),
                        SegmentPrefix.ofTopic(query.topic()).toString(),
                        deadline);
        return found.filter(segment -> names.contains(segment.getName()))
                .collect(Collectors.toMap(
                        segment -> query.partitionsBySegmentName().get(segment.getName()), segment -> segment));
    }

    @Override
    public End readEnd(Topic topic, int partitionIndex, Deadline deadline) {
        return readEnd(
                segments.findSegment(topic.getSegmentName(partitionIndex), deadline)
                        .orElseThrow(() -> TopicCatalog.newUnknownTopic(topic.name())),
                deadline);
    }

    public End readEnd(SegmentDescription segment, Deadline deadline) {
        AttributeRange range = Partition.STATE_RANGE;
        ScanAttributesRequest request = ScanAttributesRequest.newBuilder()
                .setSegmentId(segment.getSegmentId())
                .setInterval(AttributeInterval.newBuilder()
                        .setNamespaceId(range.namespace())
                        .setFirstIndex(range.firstIndex())
                        .setLastIndex(range.lastIndex()))
                .setLimit(Partition.STATE_ATTRIBUTE_COUNT)
                .build();
        Map<Long, AttributeValue> values = segments.scanAttributes(segment.getName(), request, deadline).stream()
                .collect(Collectors.toMap(
                        AttributeEntry::getIndex,
                        entry -> AttributeValue.wrap(entry.getValue().toByteArray())));
        return new End(
                segment,
                PartitionTail.findIn(values).endOffset(),
                PartitionOrigins.findIn(values).origins());
    }

    /** A batch starts with its base offset. */
    @Override
    public long readStartOffset(End end, Deadline deadline) {
        SegmentDescription segment = end.segment();
        if (segment.getStartOffset() == 0) {
            return 0;
        }
        ByteString bytes = segments.readBytes(segment, segment.getStartOffset(), Long.BYTES, deadline);
        return bytes.isEmpty() ? end.endOffset() : bytes.asReadOnlyByteBuffer().getLong();
    }
}
