package io.epochstore.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.epochstore.kafka.partition.PartitionLineage;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.junit.jupiter.api.Test;

class CommittedOffsetTest {
    private static final TopicPartition PARTITION = new TopicPartition("trucks", 0);
    private static final PartitionLineage LINEAGE = new PartitionLineage(ImmutableMap.of(7L, 5L));
    private static final String LINEAGE_HEX = "0000000000000007" + "0000000000000005";

    @Test
    void taggedFieldsHaveTheirGoldenBytes() {
        CommittedOffset offset = createOffset(2, List.of(createOffset(1, List.of())));

        OffsetCommitValue value = offset.encodeWithLineage(LINEAGE);

        assertThat(value.unknownTaggedFields())
                .map(field -> field.tag() + ":" + HexFormat.of().formatHex(field.data()))
                .containsExactly(
                        "10000:" + LINEAGE_HEX,
                        "10001:013b" + "0000000000000028" + "00000003" + "01" + "00000000000003e8" + "02" + "0010"
                                + "0000000000000001" + "0000000000000009" + "904e10" + LINEAGE_HEX);
        assertThat(CommittedOffset.fromRecord(GroupRecords.createOffsetKey("group", PARTITION), value))
                .isEqualTo(offset);
    }

    @Test
    void successorKeepsTheLatestEightOtherTopics() {
        CommittedOffset offset = createOffset(
                9,
                LongStream.iterate(8, serial -> serial > 0, serial -> serial - 1)
                        .mapToObj(serial -> createOffset(serial, List.of()))
                        .toList());

        assertThat(offset.listOffsetsOfOtherTopics(10, 2000))
                .map(replaced -> replaced.topicId().getMostSignificantBits())
                .containsExactly(9L, 8L, 7L, 6L, 5L, 4L, 3L, 2L);
    }

    private static CommittedOffset createOffset(long serial, List<CommittedOffset> replacedOffsets) {
        return new CommittedOffset(
                PARTITION, new Uuid(serial, 9), 40, 3, "", 1000, Optional.of(LINEAGE), replacedOffsets);
    }
}
