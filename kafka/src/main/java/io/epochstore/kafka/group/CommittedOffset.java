package io.epochstore.kafka.group;

import io.epochstore.kafka.partition.PartitionEnds;
import io.epochstore.kafka.partition.PartitionOrigin;
import io.epochstore.kafka.topic.Topic;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/**
 * A group's position in one partition.
 *
 * @param topicId the id that the topic had at the commit
 */
public record CommittedOffset(
        TopicPartition partition, Uuid topicId, long offset, int leaderEpoch, String metadata, long commitTimeMillis) {
    static CommittedOffset fromRecord(OffsetCommitKey key, OffsetCommitValue value) {
        return new CommittedOffset(
                new TopicPartition(key.topic(), key.partition()),
                value.topicId(),
                value.offset(),
                value.leaderEpoch(),
                value.metadata(),
                value.commitTimestamp());
    }

    /** Returns false if the commit was for another topic of the same name. */
    public boolean belongsTo(Topic topic) {
        return Topic.getSerial(topicId) == topic.serial() && partition.partition() < topic.partitionCount();
    }

    /** Returns whether the cluster or the topic has been restored since the commit. */
    public boolean precedesRestore(Topic topic) {
        return !topicId.equals(topic.getId());
    }

    /**
     * Returns the offset at which the group continues. A backup can have this commit without the records that it covers. Their offsets
     * are reused after the restore, so the group continues where the records of the first later restore end.
     */
    public long getResumeOffset(Topic topic, Supplier<PartitionEnds.End> getEnd) {
        if (!precedesRestore(topic)) {
            return offset;
        }
        PartitionEnds.End end = getEnd.get();
        return end.origins().stream()
                .filter(origin -> origin.timeMillis() > commitTimeMillis)
                .mapToLong(PartitionOrigin::firstOffset)
                .reduce(Math.min(offset, end.endOffset()), Math::min);
    }
}
