package io.epochstore.kafka.partition;

import io.epochstore.kafka.topic.ClusterSegments;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.protocol.v1.SegmentDescription;
import io.grpc.Deadline;
import java.util.List;

/** Reads both ends of partitions at their leaders, linearizably. It blocks, and throws as {@link ClusterSegments} does. Thread-safe. */
public interface PartitionEnds {
    /**
     * The end of a partition.
     *
     * @param origins those of all ids under which the segment got an append
     */
    record End(
            SegmentDescription segment, long endOffset, List<PartitionOrigin> origins, boolean mayFollowLostRecords) {
        public End(SegmentDescription segment, long endOffset, List<PartitionOrigin> origins) {
            this(segment, endOffset, origins, /* mayFollowLostRecords= */ false);
        }

        /** Returns this end with what only its topic shows: whether a partition of that name may have had other records. */
        public End withTopic(Topic topic) {
            return new End(segment, endOffset, origins, topic.mayHaveLostRecords());
        }

        /** Returns the offset after the last record of the latest leader epoch up to {@code epoch}. */
        public long findEpochEndOffset(int epoch) {
            return PartitionEpochs.ofOrigins(new PartitionOrigins(origins))
                    .findEnd(epoch, endOffset)
                    .endOffset();
        }

        /** Omits {@link PartitionOrigin#UNKNOWN}, which has no records. */
        public List<PartitionOrigin> listKnownOrigins() {
            return origins.stream()
                    .filter(origin -> !origin.equals(PartitionOrigin.UNKNOWN))
                    .toList();
        }
    }

    End readEnd(Topic topic, int partitionIndex, Deadline deadline);

    /** Returns the offset of the first record that was retained at {@code end}, or the end offset if there was none. */
    long readStartOffset(End end, Deadline deadline);
}
