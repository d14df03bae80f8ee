package io.epochstore.kafka.group;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.kafka.partition.PartitionEnds;
import io.epochstore.kafka.partition.PartitionLineage;
import io.epochstore.kafka.partition.PartitionOrigin;
import io.epochstore.kafka.topic.LeaderEpochs;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.protocol.v1.SegmentDescription;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/**
 * A group's position in one partition.
 *
 * @param topicId the id that the topic had at the commit
 * @param lineage that of the partition at the commit. Empty in format 8, and until the partition's leader has answered
 * @param replacedOffsets the positions in other topics of this name, latest first. Such a topic may be recovered
 */
public record CommittedOffset(
        TopicPartition partition,
        Uuid topicId,
        long offset,
        int leaderEpoch,
        String metadata,
        long commitTimeMillis,
        Optional<PartitionLineage> lineage,
        List<CommittedOffset> replacedOffsets) {
    /** The first version of the record that has tagged fields. */
    static final short VALUE_VERSION = 4;

    /** An offset whose topic or record is removed remains for this time after its commit, so that it returns with a restored topic. */
    static final Duration OBSOLETE_OFFSET_RETENTION = Duration.ofDays(7);

    /** Bounds the record of a group whose topic is created again and again. */
    private static final int MAX_REPLACED_OFFSET_COUNT = 8;

    /** Far above the tags that Apache Kafka assigns. */
    private static final int LINEAGE_TAG = 10_000;

    private static final int REPLACED_OFFSETS_TAG = 10_001;

    static CommittedOffset fromRecord(OffsetCommitKey key, OffsetCommitValue value) {
        return new CommittedOffset(
                new TopicPartition(key.topic(), key.partition()),
                value.topicId(),
                value.offset(),
                value.leaderEpoch(),
                value.metadata(),
                value.commitTimestamp(),
                findTaggedField(value, LINEAGE_TAG).map(PartitionLineage::decode),
                findTaggedField(value, REPLACED_OFFSETS_TAG)
                        .map(bytes -> new BinaryReader(key.group(), bytes)
                                .readList(reader -> fromRecord(key, decodeValue(reader.readBytes()))))
                        .orElse(List.of()));
    }

    /** {@code value} must have no tagged field of ours yet. */
    static void addLineage(OffsetCommitValue value, PartitionLineage lineage) {
        value.unknownTaggedFields().add(new RawTaggedField(LINEAGE_TAG, lineage.encode()));
    }

    /** {@code value} must have no replaced offsets yet. Those of {@code offsets} are omitted. */
    static void addReplacedOffsets(OffsetCommitValue value, List<CommittedOffset> offsets) {
        if (!offsets.isEmpty()) {
            byte[] bytes = new BinaryWriter()
                    .writeList(
                            offsets,
                            (replaced, writer) ->
                                    writer.writeBytes(MessageUtil.byteBufferToArray(MessageUtil.toByteBufferAccessor(
                                                    replaced.encodeValue(replaced.lineage), VALUE_VERSION)
                                            .buffer())))
                    .toByteArray();
            value.unknownTaggedFields().add(new RawTaggedField(REPLACED_OFFSETS_TAG, bytes));
        }
    }

    OffsetCommitValue encodeWithLineage(PartitionLineage newLineage) {
        OffsetCommitValue value = encodeValue(Optional.of(newLineage));
        addReplacedOffsets(value, replacedOffsets);
        return value;
    }

    /** Like {@link #selectTopic(long)}, for the topic of this name among {@code topicsByName}. */
    public CommittedOffset selectTopic(Map<String, Topic> topicsByName) {
        Topic topic = topicsByName.get(partition.topic());
        return topic == null ? this : selectTopic(topic.serial());
    }

    /** Returns the replaced offset of the topic with {@code serial}, which then has the others as its replaced ones, or else this offset. */
    CommittedOffset selectTopic(long serial) {
        return replacedOffsets.stream()
                .filter(replaced -> Topic.getSerial(replaced.topicId) == serial)
                .findFirst()
                .map(selected -> new CommittedOffset(
                        partition,
                        selected.topicId,
                        selected.offset,
                        selected.leaderEpoch,
                        selected.metadata,
                        selected.commitTimeMillis,
                        selected.lineage,
                        streamOtherTopics(serial).toList()))
                .orElse(this);
    }

    /** Returns the replaced offsets of a successor that is committed at {@code nowMillis} in the topic with {@code serial}. */
    List<CommittedOffset> listOffsetsOfOtherTopics(long serial, long nowMillis) {
        return streamOtherTopics(serial)
                .filter(other -> other.commitTimeMillis >= nowMillis - OBSOLETE_OFFSET_RETENTION.toMillis())
                .limit(MAX_REPLACED_OFFSET_COUNT)
                .toList();
    }

    /** Returns false if the commit was for another topic of the same name. */
    public boolean belongsTo(Topic topic) {
        return Topic.getSerial(topicId) == topic.serial() && partition.partition() < topic.partitionCount();
    }

    /** A consumer ignores all metadata with a lower epoch than its committed one, which may come from another cluster. */
    public int getLeaderEpoch(Topic topic) {
        return leaderEpoch <= topic.getLeaderEpoch() ? leaderEpoch : LeaderEpochs.NONE;
    }

    /** Returns whether the cluster or the topic has been restored since the commit. */
    public boolean precedesRestore(Topic topic) {
        return !topicId.equals(topic.getId());
    }

    /** Returns whether the commit is known to refer to {@code segment} under its current id. */
    public boolean refersTo(SegmentDescription segment) {
        return lineage.filter(known -> known.getSegmentId() == segment.getSegmentId())
                .isPresent();
    }

    /** Returns whether {@code segment} may lack records that the commit covers. */
    public boolean mayDiverge(Topic topic, SegmentDescription segment) {
        return segment.getSuspended()
                || (lineage.isPresent() ? !refersTo(segment) : precedesRestore(topic) || segment.hasFork());
    }

    /**
     * Returns whether the commit has no lineage, and precedes the first record of the partition. Only that shows an empty successor of the
     * segment. An offset that was committed ahead of all records looks the same, and its group then repeats records.
     */
    boolean precedesReplacement(PartitionEnds.End end) {
        List<PartitionOrigin> origins = end.listKnownOrigins();
        return lineage.isEmpty()
                && offset > 0
                && (origins.isEmpty()
                        ? end.endOffset() == 0
                        : origins.getLast().firstOffset() == 0
                                && origins.getLast().timeMillis() > commitTimeMillis);
    }

    /**
     * Returns the offset at which the group continues. A restore or a repair can keep this commit without the records that it covers.
     * Their offsets are then reused, so the group continues where the records that it has read end.
     */
    public long getResumeOffset(Topic topic, PartitionEnds.End end) {
        if (!mayDiverge(topic, end.segment())) {
            return precedesReplacement(end) ? 0 : offset;
        }
        long divergence = lineage.map(PartitionLineage.ofEnd(end)::findDivergence)
                .orElseGet(() -> end.origins().stream()
                        .filter(origin -> origin.timeMillis() > commitTimeMillis)
                        .map(PartitionOrigin::firstOffset)
                        .reduce(Long.MAX_VALUE, Math::min));
        return Math.min(offset, Math.min(divergence, end.endOffset()));
    }

    private Stream<CommittedOffset> streamOtherTopics(long serial) {
        return Stream.concat(Stream.of(this), replacedOffsets.stream())
                .filter(other -> Topic.getSerial(other.topicId) != serial);
    }

    private OffsetCommitValue encodeValue(Optional<PartitionLineage> storedLineage) {
        OffsetCommitValue value = new OffsetCommitValue()
                .setTopicId(topicId)
                .setOffset(offset)
                .setLeaderEpoch(leaderEpoch)
                .setMetadata(metadata)
                .setCommitTimestamp(commitTimeMillis);
        storedLineage.ifPresent(known -> addLineage(value, known));
        return value;
    }

    private static OffsetCommitValue decodeValue(byte[] bytes) {
        return new OffsetCommitValue(new ByteBufferAccessor(ByteBuffer.wrap(bytes)), VALUE_VERSION);
    }

    private static Optional<byte[]> findTaggedField(OffsetCommitValue value, int tag) {
        return value.unknownTaggedFields().stream()
                .filter(field -> field.tag() == tag)
                .map(RawTaggedField::data)
                .findFirst();
    }
}
