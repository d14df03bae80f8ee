package io.epochstore.kafka.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.kafka.topic.ClusterMap.Broker;
import io.epochstore.protocol.v1.peer.Member;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterMapTest {
    private static final Member SELF = createMember("self");

    @Test
    void startingNodeListsItselfUnderItsLaterId() {
        Map<String, Broker> starting = ClusterMap.assignBrokerIds(List.of(), SELF);

        assertThat(starting).containsOnlyKeys("self");
        assertThat(ClusterMap.assignBrokerIds(List.of(createMember("other"), SELF), SELF))
                .containsAllEntriesOf(starting);
        assertThat(ClusterMap.assignBrokerIds(List.of(createMember("other")), SELF))
                .containsOnlyKeys("other");
    }

    /** Some of these names have equal hashes. */
    @Test
    void brokerIdsAreDistinctAndHave24BitsInAnyOrderOfMembers() {
        List<Member> members = IntStream.range(0, 20_000)
                .mapToObj(index -> createMember(Long.toHexString(index * 0x9E37_79B9_7F4A_7C15L)))
                .toList();

        Map<String, Broker> brokers = ClusterMap.assignBrokerIds(members, SELF);

        assertThat(brokers.values().stream().map(Broker::id).distinct())
                .hasSameSizeAs(members)
                .allMatch(id -> id >= 0 && id < 1 << 24);
        assertThat(ClusterMap.assignBrokerIds(members.reversed(), SELF)).isEqualTo(brokers);
    }

    private static Member createMember(String nodeId) {
        return Member.newBuilder()
                .setNodeId(nodeId)
                .setClientAddress("127.0.0.1:7400")
                .build();
    }
}
