package io.epochstore.kafka.api;

import com.google.common.collect.ImmutableSet;
import io.epochstore.kafka.group.Group;
import io.epochstore.kafka.group.GroupNames;
import io.epochstore.kafka.group.MemberContext;
import io.epochstore.kafka.wire.Request;
import io.epochstore.server.security.Permission;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DescribeGroupsResponse;
import org.apache.kafka.common.requests.OffsetDeleteResponse;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.timeline.SnapshotRegistry;

/** Serves the requests that list, describe and delete groups and their offsets. It blocks. */
record GroupAdminHandler(BrokerContext context, Request request, GroupAccess access) {
    /** The heap of one group of a listing, and of one member of a description. */
    private static final int ITEM_BYTES = 512;

    GroupAdminHandler(BrokerContext context, Request request) {
        this(context, request, new GroupAccess(context, request));
    }

    /** Each node lists the groups that it coordinates, and the client asks all nodes. */
    ListGroupsResponseData listGroups() {
        ListGroupsRequestData body = request.parseBody(ListGroupsRequestData::new);
        Queue<ListedGroup> groups = new ConcurrentLinkedQueue<>();
        try {
            context.mapInParallel(request, context.containers().listAssignedContainers(), container -> {
                context.groups()
                        .forEachStoredGroup(
                                container,
                                id -> request.hasPermission(Permission.DESCRIBE, GroupNames.getGrantPrefix(id)),
                                group -> {
                                    if (passesFilter(body.statesFilter(), group.groupState())
                                            && passesFilter(body.typesFilter(), group.groupType())) {
                                        request.chargeHeap(ITEM_BYTES);
                                        groups.add(group);
                                    }
                                });
                return container;
            });
            return new ListGroupsResponseData().setGroups(List.copyOf(groups));
        } catch (RuntimeException failure) {
            Errors error = access.mapFailure(failure).error();
            // A client retries a listing only after these two errors.
            return new ListGroupsResponseData()
                    .setErrorCode(
                            (error == Errors.NOT_COORDINATOR ? Errors.COORDINATOR_LOAD_IN_PROGRESS : error).code());
        }
    }

    DescribeGroupsResponseData describeClassicGroups() {
        DescribeGroupsRequestData body = request.parseBody(DescribeGroupsRequestData::new);
        MemberContext member = access.createMemberContext();
        return new DescribeGroupsResponseData()
                .setGroups(mapGroups(
                        body.groups(),
                        Permission.DESCRIBE,
                        groupId -> {
                            DescribeGroupsResponseData.DescribedGroup group = queryGroup(
                                    groupId,
                                    shard -> shard.describeGroups(
                                                    member, List.of(groupId), SnapshotRegistry.LATEST_EPOCH)
                                            .getFirst());
                            request.chargeHeap(
                                    (long) ITEM_BYTES * group.members().size());
                            return body.includeAuthorizedOperations()
                                    ? group.setAuthorizedOperations(
                                            new AuthorizedOperations(request).encodeForGroup(groupId))
                                    : group;
                        },
                        (groupId, error) -> DescribeGroupsResponse.groupError(groupId, error.error())));
    }

    ConsumerGroupDescribeResponseData describeConsumerGroups() {
        ConsumerGroupDescribeRequestData body = request.parseBody(ConsumerGroupDescribeRequestData::new);
        return new ConsumerGroupDescribeResponseData()
                .setGroups(mapGroups(
                        body.groupIds(),
                        Permission.DESCRIBE,
                        groupId -> {
                            access.updateTopics(groupId);
                            ConsumerGroupDescribeResponseData.DescribedGroup group = queryGroup(
                                    groupId,
                                    shard -> shard.consumerGroupDescribe(
                                                    List.of(groupId), SnapshotRegistry.LATEST_EPOCH)
                                            .getFirst());
                            request.chargeHeap(
                                    (long) ITEM_BYTES * group.members().size());
                            group.members().stream()
                                    .flatMap(member -> Stream.of(member.assignment(), member.targetAssignment()))
                                    .flatMap(assignment -> assignment.topicPartitions().stream())
                                    .forEach(topic ->
                                            context.checkAccess(request, Permission.DESCRIBE, topic.topicName()));
                            return body.includeAuthorizedOperations()
                                    ? group.setAuthorizedOperations(
                                            new AuthorizedOperations(request).encodeForGroup(groupId))
                                    : group;
                        },
                        (groupId, error) -> new ConsumerGroupDescribeResponseData.DescribedGroup()
                                .setGroupId(groupId)
                                .setErrorCode(error.error().code())
                                .setErrorMessage(error.message())));
    }

    DeleteGroupsResponseData deleteGroups() {
        DeleteGroupsRequestData body = request.parseBody(DeleteGroupsRequestData::new);
        var response = new DeleteGroupsResponseData();
        response.results()
                .addAll(mapGroups(
                        body.groupsNames(),
                        Permission.ADMINISTER,
                        groupId -> {
                            request.runAudited(
                                    groupId, () -> access.await(access.submitOperation(groupId, Group::delete)));
                            return new DeletableGroupResult().setGroupId(groupId);
                        },
                        (groupId, error) -> new DeletableGroupResult()
                                .setGroupId(groupId)
                                .setErrorCode(error.error().code())));
        return response;
    }

    OffsetDeleteResponseData deleteOffsets() {
        OffsetDeleteRequestData body = request.parseBody(OffsetDeleteRequestData::new);
        return mapGroups(
                        List.of(body.groupId()),
                        Permission.ADMINISTER,
                        _ -> request.runAudited(body, () -> deleteOffsets(body)),
                        (_, error) -> new OffsetDeleteResponseData()
                                .setErrorCode(error.error().code()))
                .getFirst();
    }

    private OffsetDeleteResponseData deleteOffsets(OffsetDeleteRequestData body) {
        var resolver = new TopicResolver(
                context,
                request,
                Permission.READ,
                TopicResolver.findMaxPartitionIndexes(
                        body.topics(),
                        OffsetDeleteRequestTopic::name,
                        topic -> topic.partitions().stream().mapToInt(OffsetDeleteRequestPartition::partitionIndex)));
        var response = new OffsetDeleteResponse.Builder();
        for (OffsetDeleteRequestTopic topic : body.topics()) {
            topic.partitions().removeIf(partition -> {
                try {
                    var _ = resolver.getTopic(topic.name(), partition.partitionIndex());
                    return false;
                } catch (RuntimeException failure) {
                    response.addPartition(
                            topic.name(),
                            partition.partitionIndex(),
                            access.mapFailure(failure).error());
                    return true;
                }
            });
        }
        return response.merge(access.await(access.submitOperation(
                        body.groupId(),
                        group -> group.execute(
                                Group.Consistency.LINEARIZABLE,
                                shard -> shard.deleteOffsets(access.createMemberContext(), body)))))
                .build()
                .data();
    }

    private <T> T queryGroup(String groupId, Function<GroupCoordinatorShard, T> query) {
        return access.await(access.submitOperation(groupId, group -> {
            // The description is held while the query waits for its confirmation.
            request.chargeHeap(group.estimateDescriptionBytes());
            return group.executeQuery(query);
        }));
    }

    private <T> List<T> mapGroups(
            List<String> groupIds,
            Permission permission,
            Function<String, T> action,
            BiFunction<String, ApiError, T> createError) {
        return context.mapInParallel(request, ImmutableSet.copyOf(groupIds), groupId -> {
            try {
                access.checkAccess(permission, groupId);
                return action.apply(groupId);
            } catch (RuntimeException failure) {
                return createError.apply(groupId, access.mapFailure(failure));
            }
        });
    }

    private static boolean passesFilter(List<String> filter, String value) {
        return filter.isEmpty()
                || filter.stream().anyMatch(accepted -> accepted.strip().equalsIgnoreCase(value));
    }
}
