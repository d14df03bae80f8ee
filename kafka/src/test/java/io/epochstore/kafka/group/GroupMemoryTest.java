package io.epochstore.kafka.group;

import static io.epochstore.kafka.group.SimulatedCoordinators.MEMBER;
import static io.epochstore.kafka.group.SimulatedCoordinators.PRINCIPAL;
import static io.epochstore.kafka.group.SimulatedCoordinators.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.epochstore.core.api.Container;
import io.epochstore.kafka.group.SimulatedCoordinators.Node;
import io.epochstore.runtime.Environment;
import io.epochstore.simulator.Simulation;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.GroupMaxSizeReachedException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.junit.jupiter.api.Test;

/** What the groups of a default node retain, and the limits on one group. */
class GroupMemoryTest {
    private static final long CAPACITY_BYTES = 30 << 20;
    private static final String GROUP = "telemetry-enrichment-service";
    private static final MemberContext CONSUMER =
            new MemberContext(0, 1, "consumer-" + GROUP + "-1", InetAddress.getLoopbackAddress(), _ -> true);

    /** A group that still had the first image would describe the topic by its first name. */
    @Test
    void groupWithoutRequestsDropsItsOutdatedImage() {
        runScenario((node, _) -> {
            node.scheduler().await(startHeartbeat(node, createHeartbeat(0)));
            node.scheduler().await(node.groups().submitAction("other", PRINCIPAL, group -> {
                group.updateTopics(createImage(2, "renamed"));
                return true;
            }));

            var description = node.scheduler()
                    .await(node.groups()
                            .submitOperation(
                                    GROUP,
                                    PRINCIPAL,
                                    group -> group.executeQuery(shard -> shard.consumerGroupDescribe(
                                            List.of(GROUP), SnapshotRegistry.LATEST_EPOCH))));
            assertThat(description.getFirst().members().getFirst().assignment().topicPartitions())
                    .singleElement()
                    .matches(topic -> topic.topicName().equals("renamed"));
        });
    }

    @Test
    void groupHolds4000Members() {
        runScenario((node, _) -> {
            for (int index = 0; index < 4000; index += 500) {
                IntStream.range(index, index + 500)
                        .mapToObj(member -> startHeartbeat(node, createHeartbeat(member)))
                        .toList()
                        .forEach(node.scheduler()::await);
            }
            assertThat(node.groups().getUsedBytes()).isBetween(CAPACITY_BYTES / 4, CAPACITY_BYTES / 2);
            assertThat(node.scheduler()
                            .await(node.groups().submitAction(GROUP, PRINCIPAL, Group::estimateDescriptionBytes)))
                    .isBetween(4000 * 256L, 4000 * 1024L);
        });
    }

    @Test
    void distinctPatternsAreChargedWithTheirCompiledSize() {
        runScenario((node, _) -> {
            String pattern = "(a{1000}){15}";
            for (int index = 0; index < 20; index++) {
                node.scheduler()
                        .await(startHeartbeat(node, createHeartbeat(index).setSubscribedTopicRegex(pattern)));
            }
            assertThatThrownBy(() -> IntStream.range(20, 40)
                            .forEach(index -> node.scheduler()
                                    .await(startHeartbeat(
                                            node, createHeartbeat(index).setSubscribedTopicRegex(pattern + index)))))
                    .isInstanceOf(GroupMaxSizeReachedException.class);
        });
    }

    @Test
    void subscriptionsAndAssignmentsWithTooManyFieldsAreRefused() {
        runScenario((node, _) -> {
            String memberId = joinClassicGroup(node, "", 1).memberId();
            assertThatThrownBy(() -> joinClassicGroup(node, memberId, 200_000))
                    .isInstanceOf(GroupMaxSizeReachedException.class)
                    .hasMessageContaining("topics and partitions");
            JoinGroupResponseData joined = joinClassicGroup(node, memberId, 50_000);
            assertThat(joined.errorCode()).isZero();

            var assignment = new ConsumerProtocolAssignment();
            assignment
                    .assignedPartitions()
                    .add(new ConsumerProtocolAssignment.TopicPartition()
                            .setPartitions(Collections.nCopies(200_000, 0)));
            SyncGroupRequestData sync = new SyncGroupRequestData()
                    .setGroupId(GROUP)
                    .setMemberId(memberId)
                    .setGenerationId(joined.generationId())
                    .setAssignments(List.of(new SyncGroupRequestData.SyncGroupRequestAssignment()
                            .setMemberId(memberId)
                            .setAssignment(MessageUtil.toVersionPrefixedBytes((short) 0, assignment))));
            assertThatThrownBy(() -> node.scheduler()
                            .await(node.groups()
                                    .submitOperation(GROUP, PRINCIPAL, group -> group.syncMember(MEMBER, sync))))
                    .isInstanceOf(GroupMaxSizeReachedException.class);
        });
    }

    @Test
    void waitsForAStalledContainerEndAndShareOneQuery() {
        runScenario((node, environment) -> {
            node.commitOffset(GROUP, 1, 0);
            var isStalled = new AtomicBoolean();
            var queryCount = new AtomicInteger();
            Container stalling = Reflection.newProxy(Container.class, (proxy, method, arguments) -> {
                if (method.getName().equals("getSegmentInfo") && isStalled.get()) {
                    queryCount.incrementAndGet();
                    return node.container()
                            .getTermination()
                            .thenCompose(_ -> node.container().getSegmentInfo(GROUP));
                }
                return method.getName().equals("equals")
                        ? arguments[0].hashCode() == proxy.hashCode()
                        : method.invoke(node.container(), arguments);
            });
            var groups = new GroupRegistry(_ -> stalling, environment, CAPACITY_BYTES);
            node.scheduler().await(groups.submitAction(GROUP, PRINCIPAL, _ -> true));
            isStalled.set(true);
            List<CompletableFuture<Boolean>> results = new ArrayList<>();
            for (int count = 0; count < 100; count++) {
                results.add(groups.submitAction("unloaded", PRINCIPAL, _ -> true));
                results.add(groups.submitOperation(GROUP, PRINCIPAL, group -> group.executeQuery(_ -> true)));
            }
            node.scheduler().sleep(GroupRegistry.TIMEOUT.plus(Duration.ofSeconds(1)));

            assertThat(results)
                    .allSatisfy(result -> assertThatThrownBy(() -> result.getNow(true))
                            .hasCauseInstanceOf(CoordinatorNotAvailableException.class));
            assertThat(queryCount).hasValue(2);
        });
    }

    private static TopicImage createImage(long version, String topicName) {
        return TopicImage.create(
                version, List.of(new TopicImage.Entry(topicName, TOPIC.getId(), TOPIC.partitionCount())), () -> {});
    }

    private static ConsumerGroupHeartbeatRequestData createHeartbeat(int memberIndex) {
        return new ConsumerGroupHeartbeatRequestData()
                .setGroupId(GROUP)
                .setMemberId("%022d".formatted(memberIndex))
                .setRebalanceTimeoutMs(300_000)
                .setSubscribedTopicNames(List.of(TOPIC.name()))
                .setTopicPartitions(List.of());
    }

    private static CompletableFuture<?> startHeartbeat(Node node, ConsumerGroupHeartbeatRequestData request) {
        return node.groups().submitOperation(GROUP, PRINCIPAL, group -> {
            group.updateTopics(createImage(1, TOPIC.name()));
            return group.execute(Group.Consistency.DURABLE, shard -> shard.consumerGroupHeartbeat(CONSUMER, request));
        });
    }

    private static JoinGroupResponseData joinClassicGroup(Node node, String memberId, int topicCount) {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(memberId)
                .setProtocolType("consumer")
                .setSessionTimeoutMs(10_000)
                .setRebalanceTimeoutMs(10_000);
        request.protocols()
                .add(new JoinGroupRequestData.JoinGroupRequestProtocol()
                        .setName("range")
                        .setMetadata(MessageUtil.toVersionPrefixedBytes(
                                (short) 0,
                                new ConsumerProtocolSubscription().setTopics(Collections.nCopies(topicCount, "a")))));
        return node.scheduler()
                .await(node.groups().submitOperation(GROUP, PRINCIPAL, group -> group.joinMember(MEMBER, request)));
    }

    private static void runScenario(BiConsumer<Node, Environment> scenario) {
        var simulation = new Simulation(1, 20_000_000);
        simulation.run(environment -> {
            var cluster = new SimulatedCoordinators(simulation, environment, CAPACITY_BYTES);
            scenario.accept(cluster.takeOver(), environment);
            cluster.closeAndAssertNoLeaks();
        });
    }
}
