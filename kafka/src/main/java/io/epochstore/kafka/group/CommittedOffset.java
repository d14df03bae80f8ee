package io.epochstore.kafka.group;

import io.epochstore.kafka.partition.PartitionEnds;
import io.epochstore.kafka.partition.PartitionLineage;
import io.epochstore.kafka.partition.PartitionOrigin;
import io.epochstore.kafka.topic.LeaderEpochs;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.protocol.v1.SegmentDescription;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/**
 * A group's position in one partition.
 *
 * @param topicId the id that the topic had at the commit
 * @param lineage that of the partition at the commit. Empty in format 8, and until the partition's leader has answered
 */
public record CommittedOffset(
        TopicPartition partition,
        Uuid topicId,
        long offset,
        int leaderEpoch,
        String metadata,
        long commitTimeMillis,
        Optional<PartitionLineage> lineage) {
    /** Far above the tags that Apache Kafka assigns. */
    private static final int LINEAGE_TAG = 10_000;

    static CommittedOffset fromRecord(OffsetCommitKey key, OffsetCommitValue value) {
        return new CommittedOffset(
                new TopicPartition(key.topic(), key.partition()),
                value.topicId(),
                value.offset(),
                value.leaderEpoch(),
                value.metadata(),
                value.commitTimestamp(),
                value.unknownTaggedFields().stream()
                        .filter(field -> field.tag() == LINEAGE_TAG)
                        .map(field -> PartitionLineage.decode(field.data()))
                        .findFirst());
    }

    /** {@code value} must have no lineage yet. */
    static void addLineage(OffsetCommitValue value, PartitionLineage lineage) {
        value.unknownTaggedFields().add(new RawTaggedField(LINEAGE_TAG, lineage.encode()));
    }

    OffsetCommitValue encodeWithLineage(PartitionLineage newLineage) {
        OffsetCommitValue value = new OffsetCommitValue()
                .setTopicId(topicId)
                .setOffset(offset)
                .setLeaderEpoch(leaderEpoch)
                .setMetadata(metadata)
                .setCommitTimestamp(commitTimeMillis);
        addLineage(value, newLineage);
        return value;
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
}
