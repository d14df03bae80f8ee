package io.epochstore.kafka.group;

import static java.util.Objects.requireNonNullElse;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/** The latest record of each key of one group, in the order of their writes. Their replay restores the group. Not thread-safe. */
final class GroupRecords {
    private static final int ENCODING_VERSION = 1;
    private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();

    /** The objects of one record, here and in the state machine. */
    private static final int RECORD_HEAP_BYTES = 384;

    /** The state machine keeps the partitions of an assignment in several hash tables. */
    private static final int ASSIGNMENT_EXPANSION = 24;

    private record Entry(CoordinatorRecord record, int sizeBytes) {
        long estimateHeapBytes() {
            boolean isOpaque = record.key() instanceof OffsetCommitKey || record.key() instanceof GroupMetadataKey;
            return RECORD_HEAP_BYTES + (long) sizeBytes * (isOpaque ? 2 : ASSIGNMENT_EXPANSION);
        }
    }

    private final Map<ApiMessage, Entry> entries = new LinkedHashMap<>();
    private long sizeBytes;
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
            heapBytes -= previous.estimateHeapBytes();
        }
        if (record.value() != null) {
            var writer = new BinaryWriter();
            writeRecord(record, writer);
            var entry = new Entry(record, writer.getSize());
            entries.put(record.key(), entry);
            sizeBytes += entry.sizeBytes();
            heapBytes += entry.estimateHeapBytes();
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

    Optional<CommittedOffset> findOffset(String groupId, TopicPartition partition) {
        OffsetCommitKey key = new OffsetCommitKey()
                .setGroup(groupId)
                .setTopic(partition.topic())
                .setPartition(partition.partition());
        return Optional.ofNullable(entries.get(key)).flatMap(GroupRecords::toOffset);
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
