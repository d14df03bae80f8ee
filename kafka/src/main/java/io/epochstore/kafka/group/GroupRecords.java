package io.epochstore.kafka.group;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMemberValue;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/** The latest record of each key of one group, in the order of their writes. Their replay restores the group. Not thread-safe. */
final class GroupRecords {
    private static final int ENCODING_VERSION = 1;
    private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();

    /** The objects of one record, here and in the state machine. */
    private static final int RECORD_HEAP_BYTES = 384;

    // The state machine keeps the elements of subscriptions and assignments in several hash tables.
    private static final int TOPIC_NAME_HEAP_BYTES = 192;
    private static final int ASSIGNED_TOPIC_HEAP_BYTES = 320;
    private static final int PARTITION_HEAP_BYTES = 128;

    private record Entry(CoordinatorRecord record, int sizeBytes) {
        long estimateHeapBytes() {
            return RECORD_HEAP_BYTES
                    + 2L * sizeBytes
                    + switch (record.value().message()) {
                        case ConsumerGroupMemberMetadataValue member ->
                            (long) TOPIC_NAME_HEAP_BYTES
                                    * member.subscribedTopicNames().size();
                        case ConsumerGroupRegularExpressionValue matches ->
                            (long) TOPIC_NAME_HEAP_BYTES * matches.topics().size();
                        case ConsumerGroupTargetAssignmentMemberValue target ->
                            estimateAssignmentBytes(
                                    target.topicPartitions().stream().map(topic -> topic.partitions()));
                        case ConsumerGroupCurrentMemberAssignmentValue current ->
                            estimateAssignmentBytes(Stream.concat(
                                            current.assignedPartitions().stream(),
                                            current.partitionsPendingRevocation().stream())
                                    .map(topic -> topic.partitions()));
                        default -> 0;
                    };
        }

        int getMembershipBytes() {
            return record.key() instanceof OffsetCommitKey ? 0 : sizeBytes;
        }

        Optional<String> findPattern() {
            return record.value().message() instanceof ConsumerGroupMemberMetadataValue member
                    ? Optional.ofNullable(member.subscribedTopicRegex())
                    : Optional.empty();
        }

        private static long estimateAssignmentBytes(Stream<List<Integer>> partitionsOfTopics) {
            return partitionsOfTopics
                    .mapToLong(
                            partitions -> ASSIGNED_TOPIC_HEAP_BYTES + (long) PARTITION_HEAP_BYTES * partitions.size())
                    .sum();
        }
    }

    /** The state machine compiles all distinct patterns of the members together. */
    private final Multiset<String> patterns = HashMultiset.create();

    private final Map<ApiMessage, Entry> entries = new LinkedHashMap<>();
    private long sizeBytes;
    private long membershipBytes;
    private long heapBytes;

    /** Returns one append of a group's log. The format is in {@code docs/formats/kafka.md}. */
    static byte[] encodeRecords(List<CoordinatorRecord> records) {
        return new BinaryWriter()
                .writeByte(ENCODING_VERSION)
                .writeList(records, GroupRecords::writeRecord)
                .toByteArray();
    }

    /** Applies consecutive appends of the segment {@code segmentName}. */
    void applyAppends(String segmentName, byte[] bytes) {
        var reader = new BinaryReader(segmentName, bytes);
        while (reader.hasRemaining()) {
            int version = reader.readByte();
            if (version != ENCODING_VERSION) {
                throw reader.newUnknownTag("group encoding", version);
            }
            reader.readList(GroupRecords::readRecord).forEach(this::applyRecord);
        }
    }

    void applyRecord(CoordinatorRecord record) {
        Entry previous = entries.remove(record.key());
        if (previous != null) {
            sizeBytes -= previous.sizeBytes();
            membershipBytes -= previous.getMembershipBytes();
            heapBytes -= previous.estimateHeapBytes();
            previous.findPattern().ifPresent(pattern -> {
                heapBytes -= patterns.remove(pattern, 1) == 1 ? SubscriptionPattern.estimateHeapBytes(pattern) : 0;
            });
        }
        if (record.value() != null) {
            var writer = new BinaryWriter();
            writeRecord(record, writer);
            var entry = new Entry(record, writer.getSize());
            entries.put(record.key(), entry);
            sizeBytes += entry.sizeBytes();
            membershipBytes += entry.getMembershipBytes();
            heapBytes += entry.estimateHeapBytes();
            entry.findPattern().ifPresent(pattern -> {
                heapBytes += patterns.add(pattern, 1) == 0 ? SubscriptionPattern.estimateHeapBytes(pattern) : 0;
            });
        }
    }

    List<CoordinatorRecord> listRecords() {
        return entries.values().stream().map(Entry::record).toList();
    }

    List<CommittedOffset> listOffsets() {
        return entries.values().stream()
                .flatMap(entry -> toOffset(entry).stream())
                .toList();
    }

    static OffsetCommitKey createOffsetKey(String groupId, TopicPartition partition) {
        return new OffsetCommitKey()
                .setGroup(groupId)
                .setTopic(partition.topic())
                .setPartition(partition.partition());
    }

    Optional<CommittedOffset> findOffset(String groupId, TopicPartition partition) {
        return Optional.ofNullable(entries.get(createOffsetKey(groupId, partition)))
                .flatMap(GroupRecords::toOffset);
    }

    /** Returns the encoded size of all records other than offsets. */
    long getMembershipBytes() {
        return membershipBytes;
    }

    int getRecordCount() {
        return entries.size();
    }

    /** Returns the encoded size of all records. */
    long getSizeBytes() {
        return sizeBytes;
    }

    long estimateHeapBytes() {
        return heapBytes;
    }

    private static Optional<CommittedOffset> toOffset(Entry entry) {
        return entry.record().key() instanceof OffsetCommitKey key
                ? Optional.of(CommittedOffset.fromRecord(
                        key, (OffsetCommitValue) entry.record().value().message()))
                : Optional.empty();
    }

    private static void writeRecord(CoordinatorRecord record, BinaryWriter writer) {
        writer.writeBytes(SERDE.serializeKey(record))
                .writeBytes(requireNonNullElse(SERDE.serializeValue(record), new byte[0]));
    }

    private static CoordinatorRecord readRecord(BinaryReader reader) {
        ByteBuffer key = ByteBuffer.wrap(reader.readBytes());
        ByteBuffer value = ByteBuffer.wrap(reader.readBytes());
        return SERDE.deserialize(key, value.hasRemaining() ? value : null);
    }
}
