package io.epochstore.cli.kafka;

import static io.epochstore.cli.kafka.KafkaClients.pollRecords;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.epochstore.cli.RunningCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.GroupSubscribedToTopicException;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behaviour of consumer groups that Epochstore shares with Apache Kafka. It takes {@code -Dkafka.bootstrap} as {@link KafkaCompatibilityTest} does. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaGroupCompatibilityTest {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

    private static @Nullable RunningCluster cluster;
    private static KafkaClients clients;
    private static Admin admin;

    private final String groupId = "group/\u00e4 " + UUID.randomUUID();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        String bootstrapServers = System.getProperty("kafka.bootstrap");
        if (bootstrapServers == null) {
            cluster = RunningCluster.start(directory, 2);
            bootstrapServers = cluster.processes().getNodeAddresses().getFirst();
        }
        clients = new KafkaClients(bootstrapServers);
        admin = clients.createAdmin();
    }

    @AfterAll
    static void stopCluster() {
        admin.close(Duration.ZERO);
        if (cluster != null) {
            cluster.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void membersSharePartitionsAndSuccessorContinuesAtCommittedOffsets(String protocol) throws Exception {
        List<TopicPartition> partitions = clients.createTopic("share", 4, Map.of());
        List<String> topics = List.of(partitions.getFirst().topic());
        try (var first = clients.createMember(groupId, protocol, Map.of("client.id", "first"));
                var second = clients.createMember(groupId, protocol, Map.of("client.id", "second"))) {
            first.subscribe(topics);
            second.subscribe(topics);
            while (first.assignment().size() != 2 || second.assignment().size() != 2) {
                first.poll(POLL_TIMEOUT);
                second.poll(POLL_TIMEOUT);
            }
            assertThat(Sets.union(first.assignment(), second.assignment()))
                    .containsExactlyInAnyOrderElementsOf(partitions);
            clients.produceRecords(partitions, 10);
            for (var member : List.of(first, second)) {
                assertThat(pollRecords(member, 20)).hasSize(20);
                member.commitSync();
            }

            ConsumerGroupDescription description = describeGroup();
            assertThat(description.type()).isEqualTo(GroupType.parse(protocol));
            assertThat(description.members().stream()
                            .collect(Collectors.toMap(
                                    MemberDescription::clientId,
                                    member -> member.assignment().topicPartitions())))
                    .isEqualTo(Map.of("first", first.assignment(), "second", second.assignment()));
            assertThat(admin.listGroups().all().get())
                    .filteredOn(listing -> listing.groupId().equals(groupId))
                    .extracting(listing -> listing.type().orElseThrow())
                    .containsExactly(GroupType.parse(protocol));
            assertThatThrownBy(() ->
                            admin.deleteConsumerGroups(List.of(groupId)).all().get())
                    .hasCauseInstanceOf(GroupNotEmptyException.class);
            assertThatThrownBy(() -> clients.commitOffset(groupId, partitions.getFirst(), 0))
                    .hasCauseInstanceOf(UnknownMemberIdException.class);
            assertThatThrownBy(() -> admin.deleteConsumerGroupOffsets(groupId, Set.of(partitions.getFirst()))
                            .all()
                            .get())
                    .hasCauseInstanceOf(GroupSubscribedToTopicException.class);
        }

        clients.produceRecords(partitions, 1);
        try (var successor = clients.createMember(groupId, protocol, Map.of())) {
            successor.subscribe(topics);
            assertThat(pollRecords(successor, 4))
                    .extracting(ConsumerRecord::offset)
                    .containsExactly(10L, 10L, 10L, 10L);
        }
    }

    @Test
    void kcatCommitsAndContinues() throws Exception {
        List<TopicPartition> partitions = clients.createTopic("kcat", 2, Map.of());
        String[] arguments = {
            "-e",
            "-f",
            "%o\\n",
            "-X",
            "auto.offset.reset=earliest",
            "-G",
            groupId,
            partitions.getFirst().topic()
        };
        clients.produceRecords(partitions, 2);
        assertThat(clients.runKcat(List.of(), arguments)).containsExactlyInAnyOrder("0", "1", "0", "1");
        assertThat(clients.readCommittedOffsets(groupId).values()).containsExactly(2L, 2L);
        clients.produceRecords(partitions, 1);
        assertThat(clients.runKcat(List.of(), arguments)).containsExactly("2", "2");
    }

    @Test
    void regularExpressionOfTheCoordinatorMatchesTopics() throws Exception {
        String prefix = "regex" + UUID.randomUUID();
        List<TopicPartition> partitions = clients.createTopic(prefix, 2, Map.of());
        clients.produceRecords(partitions, 1);
        try (var member = clients.createMember(groupId, "consumer", Map.of())) {
            member.subscribe(new SubscriptionPattern(prefix + ".*"));
            assertThat(pollRecords(member, 2)).hasSize(2);
            assertThat(member.assignment()).containsExactlyInAnyOrderElementsOf(partitions);
        }
    }

    @Test
    void staticMemberReturnsWithoutRebalanceAndCanBeRemoved() throws Exception {
        TopicPartition partition = clients.createTopic("static", 1, Map.of()).getFirst();
        clients.produceRecords(List.of(partition), 1);
        Set<Integer> generations = new HashSet<>();
        for (int run = 0; run < 2; run++) {
            try (var member = clients.createMember(groupId, "classic", Map.of("group.instance.id", "instance"))) {
                member.subscribe(List.of(partition.topic()));
                pollRecords(member, 1);
                generations.add(member.groupMetadata().generationId());
            }
        }
        assertThat(generations).hasSize(1);
        assertThat(describeGroup().members()).hasSize(1);

        admin.removeMembersFromConsumerGroup(groupId, new RemoveMembersFromConsumerGroupOptions())
                .all()
                .get();
        assertThat(describeGroup().groupState()).isEqualTo(GroupState.EMPTY);
    }

    @Test
    void asynchronousCommitsApplyInOrder() throws Exception {
        TopicPartition partition = clients.createTopic("order", 1, Map.of()).getFirst();
        try (var consumer = clients.createMember(groupId, "classic", Map.of())) {
            consumer.assign(List.of(partition));
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(0)));
            List<Optional<Exception>> results = new ArrayList<>();
            for (int offset = 1; offset <= 300; offset++) {
                consumer.commitAsync(
                        Map.of(partition, new OffsetAndMetadata(offset, "m" + offset)),
                        (_, failure) -> results.add(Optional.ofNullable(failure)));
            }
            while (results.size() < 300) {
                consumer.poll(POLL_TIMEOUT);
            }
            assertThat(results).containsOnly(Optional.empty());
            assertThat(consumer.committed(Set.of(partition)))
                    .containsEntry(partition, new OffsetAndMetadata(300, "m300"));
            assertThatThrownBy(() -> consumer.commitSync(Map.of(partition, new OffsetAndMetadata(1, "x".repeat(4097)))))
                    .isInstanceOf(OffsetMetadataTooLarge.class);
        }
    }

    @Test
    void administratorChangesAndDeletesOffsetsAndGroups() throws Exception {
        List<TopicPartition> partitions = clients.createTopic("offsets", 2, Map.of());
        assertThat(clients.readCommittedOffsets(groupId)).isEmpty();
        assertThatThrownBy(this::describeGroup).hasCauseInstanceOf(GroupIdNotFoundException.class);

        clients.commitOffset(groupId, partitions.get(0), 7);
        clients.commitOffset(groupId, partitions.get(1), 8);
        admin.deleteConsumerGroupOffsets(groupId, Set.of(partitions.get(0)))
                .all()
                .get();
        assertThat(clients.readCommittedOffsets(groupId)).isEqualTo(Map.of(partitions.get(1), 8L));
        assertThat(admin.listGroups().all().get())
                .extracting(GroupListing::groupId)
                .contains(groupId);

        admin.deleteConsumerGroups(List.of(groupId)).all().get();
        assertThat(clients.readCommittedOffsets(groupId)).isEmpty();
        assertThat(admin.listGroups().all().get())
                .extracting(GroupListing::groupId)
                .doesNotContain(groupId);
        assertThatThrownBy(
                        () -> admin.deleteConsumerGroups(List.of(groupId)).all().get())
                .hasCauseInstanceOf(GroupIdNotFoundException.class);
    }

    /** Of two topics, the coordinator learns of the change from a fetch for one, and from a commit for the other. */
    @Test
    void offsetsEndWithTheirTopic() throws Exception {
        TopicPartition fetched = clients.createTopic("fetched", 1, Map.of()).getFirst();
        TopicPartition committed = clients.createTopic("committed", 1, Map.of()).getFirst();
        clients.commitOffset(groupId, fetched, 100);
        clients.commitOffset(groupId, committed, 100);
        clients.recreateTopics(List.of(fetched.topic(), committed.topic()));

        clients.commitOffset(groupId, committed, 3);
        // Apache Kafka removes the offsets in the background.
        while (clients.readCommittedOffsets(groupId).containsKey(fetched) && cluster == null) {
            Thread.sleep(100);
        }
        assertThat(clients.readCommittedOffsets(groupId)).isEqualTo(Map.of(committed, 3L));
    }

    private ConsumerGroupDescription describeGroup() throws Exception {
        return requireNonNull(
                admin.describeConsumerGroups(List.of(groupId)).all().get().get(groupId));
    }
}
