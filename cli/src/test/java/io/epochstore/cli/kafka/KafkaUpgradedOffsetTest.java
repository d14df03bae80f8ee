package io.epochstore.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.kafka.group.CommittedOffset;
import io.epochstore.kafka.partition.PartitionEnds;
import io.epochstore.kafka.partition.PartitionOrigin;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicConfig;
import io.epochstore.protocol.v1.SegmentDescription;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Offsets that version 0.3 stored, before their coordinator has added a lineage. */
class KafkaUpgradedOffsetTest {
    @Test
    void groupReadsAReplacedPartitionFromItsStart() {
        var topic = new Topic("trucks", 1, Topic.State.ACTIVE, 1, TopicConfig.DEFAULT, 0, 2);
        var committed = new CommittedOffset(
                new TopicPartition(topic.name(), 0), topic.getId(), 50, -1, "", 1000, Optional.empty(), List.of());
        var replaced = new PartitionEnds.End(
                SegmentDescription.newBuilder().setSegmentId(8).build(), 100, List.of(new PartitionOrigin(8, 0, 2000)));

        long resumeOffset = committed.getResumeOffset(topic, replaced);

        assertThat(resumeOffset).isZero();
        assertThat(committed.getResumeOffset(topic, new PartitionEnds.End(replaced.segment(), 0, List.of())))
                .isZero();
        assertThat(List.of(
                        List.of(new PartitionOrigin(8, 0, 500)),
                        List.of(new PartitionOrigin(8, 60, 2000)),
                        List.<PartitionOrigin>of()))
                .as("origins of partitions that had records at the commit")
                .allMatch(origins ->
                        committed.getResumeOffset(topic, new PartitionEnds.End(replaced.segment(), 100, origins))
                                == 50);
    }
}
