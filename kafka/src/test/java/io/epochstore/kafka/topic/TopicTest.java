package io.epochstore.kafka.topic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class TopicTest {
    private static final Topic TOPIC =
            new Topic("t", 0x0102030405060708L, Topic.State.ACTIVE, 3, TopicConfig.DEFAULT, 0, 65_536);

    @Test
    void keepsItsStoredEncodingAndSegmentNames() {
        Topic topic = TOPIC.withConfig(TopicConfig.DEFAULT.withSetting("flush.ms", "5"));
        ByteString stored = ByteString.fromHex(
                "01" + "0174" + "0102030405060708" + "00" + "03" + "01" + "08666c7573682e6d73" + "0135" + "01");

        assertThat(HexFormat.of().formatHex(topic.encode().toByteArray()))
                .isEqualTo(HexFormat.of().formatHex(stored.toByteArray()));
        assertThat(Topic.decode(stored, TOPIC.catalogSegmentId())).isEqualTo(topic);
        assertThat(topic.getSegmentName(2)).isEqualTo("kafka/t/0102030405060708/2");
    }

    /** From format 10, the low 32 bits of the last field are a leader epoch if they are at least 2^24. */
    @Test
    void keepsTheStoredEncodingOfItsLeaderEpoch() {
        Topic topic = TOPIC.withLaterLeaderEpoch(
                LeaderEpochs.INITIAL, Instant.parse("2021-01-01T00:00:00Z").toEpochMilli());
        ByteString stored = ByteString.fromHex("01" + "0174" + "0102030405060708" + "00" + "03" + "00" + "808a8a0f");

        assertThat(topic.encode()).isEqualTo(stored);
        assertThat(Topic.decode(stored, TOPIC.catalogSegmentId()).getLeaderEpoch())
                .isEqualTo(366 * 86_400);
    }

    /** A delayed copy of the first change expects the original encoding, and would otherwise apply again. */
    @Test
    void revertedSettingHasAnotherEncoding() {
        Topic reverted = TOPIC.withConfig(TopicConfig.DEFAULT.withSetting("retention.ms", "1"))
                .withConfig(TopicConfig.DEFAULT);

        assertThat(reverted.encode()).isNotEqualTo(TOPIC.encode());
    }
}
