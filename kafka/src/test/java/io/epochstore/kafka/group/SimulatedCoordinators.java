package io.epochstore.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.witness.Witness;
import io.epochstore.kafka.topic.LeaderEpochs;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicConfig;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.TrackingAllocator;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;

/** Successive owners of one real container in the simulator, each with its own registry. Earlier ones keep running. */
final class SimulatedCoordinators {
    static final Topic TOPIC = new Topic("topic", 1, Topic.State.ACTIVE, 4096, TopicConfig.DEFAULT, 0, 2);
    static final String PRINCIPAL = "principal";
    static final MemberContext MEMBER = new MemberContext(0, 9, "client", InetAddress.getLoopbackAddress(), _ -> true);

    private static final ClusterRecord CLUSTER = new ClusterRecord(new UUID(1, 2), 1, List.of("bucket"));

    final SimulatedObjectStore store;
    final List<Node> nodes = new ArrayList<>();

    private final Environment environment;
    private final long capacityBytes;
    private final TrackingAllocator allocator = new TrackingAllocator();

    /** Whether the container refuses the next append. */
    BooleanSupplier refusesAppend = () -> false;

    record Node(Container container, GroupRegistry groups, Scheduler scheduler) {
        /** Commits {@code offset} in the first {@code partitionCount} partitions, without being a member. */
        CompletableFuture<?> startCommit(String groupId, int partitionCount, long offset) {
            return startCommit(
                    new OffsetCommit(/* hasExactEpochs= */ true), groupId, partitionCount, offset, LeaderEpochs.NONE);
        }

        CompletableFuture<?> startCommit(
                OffsetCommit commit, String groupId, int partitionCount, long offset, int leaderEpoch) {
            return startCommit(commit, groupId, TOPIC, partitionCount, offset, leaderEpoch);
        }

        private CompletableFuture<?> startCommit(
                OffsetCommit commit, String groupId, Topic topic, int partitionCount, long offset, int leaderEpoch) {
            OffsetCommitRequestData request = new OffsetCommitRequestData()
                    .setGroupId(groupId)
                    .setTopics(List.of(new OffsetCommitRequestTopic()
                            .setName(topic.name())
                            .setTopicId(topic.getId())
                            .setPartitions(IntStream.range(0, partitionCount)
                                    .mapToObj(index -> new OffsetCommitRequestPartition()
                                            .setPartitionIndex(index)
                                            .setCommittedLeaderEpoch(leaderEpoch)
                                            .setCommittedOffset(offset))
                                    .toList())));
            return groups.submitOperation(groupId, PRINCIPAL, group -> commit.storeOffsets(group, MEMBER, request));
        }

        void commitOffset(String groupId, int partitionCount, long offset) {
            scheduler.await(startCommit(groupId, partitionCount, offset));
        }

        void commitOffset(String groupId, Topic topic, int partitionCount, long offset) {
            scheduler.await(startCommit(
                    new OffsetCommit(/* hasExactEpochs= */ true),
                    groupId,
                    topic,
                    partitionCount,
                    offset,
                    LeaderEpochs.NONE));
        }

        /** Returns the offsets by partition. */
        List<Long> fetchOffsets(String groupId) {
            return scheduler
                    .await(groups.submitOperation(
                            groupId, PRINCIPAL, group -> group.executeQuery(_ -> group.listOffsets())))
                    .stream()
                    .sorted(Comparator.comparingInt(offset -> offset.partition().partition()))
                    .map(CommittedOffset::offset)
                    .toList();
        }

        List<SegmentInfo> listSegments() {
            return scheduler.await(container.listSegments(GroupNames.SEGMENT_PREFIX, "", 10_000));
        }
    }

    SimulatedCoordinators(Simulation simulation, Environment environment, long capacityBytes) {
        this.store = new SimulatedObjectStore(simulation);
        this.environment = environment;
        this.capacityBytes = capacityBytes;
    }

    @CanIgnoreReturnValue
    Node takeOver() {
        String nodeId = "node-" + nodes.size();
        var buckets = BucketDirectory.ofSingleBucket(store.connect(nodeId, environment, allocator));
        Container container = new ContainerRuntime(
                        environment, buckets, Witness.NONE, allocator, CLUSTER, nodeId, ContainerConfig.DEFAULT)
                .createContainer(0);
        environment.scheduler().await(container.open(TakeoverHint.NONE));
        Container overloaded = Reflection.newProxy(Container.class, (_, method, arguments) -> {
            if (method.getName().equals("append") && refusesAppend.getAsBoolean()) {
                ((AppendColumns) arguments[0]).close();
                return CompletableFuture.failedFuture(new ContainerException(ErrorCode.OVERLOADED, "injected"));
            }
            return method.getName().equals("equals")
                    ? arguments[0].hashCode() == container.hashCode()
                    : method.invoke(container, arguments);
        });
        nodes.add(new Node(
                container, new GroupRegistry(_ -> overloaded, environment, capacityBytes), environment.scheduler()));
        return nodes.getLast();
    }

    void closeAndAssertNoLeaks() {
        nodes.forEach(node -> node.container().close());
        environment.scheduler().sleep(Duration.ofMinutes(1));
        assertThat(nodes)
                .allSatisfy(node -> assertThat(node.groups().getUsedBytes()).isZero());
        allocator.assertNoLeaks();
    }
}
