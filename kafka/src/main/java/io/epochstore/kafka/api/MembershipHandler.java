package io.epochstore.kafka.api;

import static java.util.Objects.requireNonNullElse;

import io.epochstore.kafka.group.Group;
import io.epochstore.kafka.group.MemberContext;
import io.epochstore.kafka.group.SubscriptionPattern;
import io.epochstore.kafka.wire.Request;
import io.epochstore.server.security.Permission;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.InvalidSessionTimeoutException;
import org.apache.kafka.common.errors.UnsupportedAssignorException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;

/** Serves the requests with which members join, stay in and leave a group, in the classic protocol and in the protocol {@code consumer}. */
record MembershipHandler(BrokerContext context, Request request, GroupAccess access) {
    // Apache Kafka's defaults.
    private static final int MIN_SESSION_TIMEOUT_MILLIS = 6000;
    private static final int MAX_SESSION_TIMEOUT_MILLIS = 1_800_000;
    private static final Set<String> SERVER_ASSIGNORS = Set.of("uniform", "range");

    /** The first version that can name several members. */
    private static final short BATCHED_LEAVE_VERSION = 3;

    /** The first version in which the name of the protocol may be null. */
    private static final short NULLABLE_PROTOCOL_VERSION = 7;

    MembershipHandler(BrokerContext context, Request request) {
        this(context, request, new GroupAccess(context, request));
    }

    CompletableFuture<Optional<ApiMessage>> joinGroup() {
        JoinGroupRequestData body = request.parseBody(JoinGroupRequestData::new);
        if (request.getVersion() == 0) {
            body.setRebalanceTimeoutMs(body.sessionTimeoutMs());
        }
        // The state machine counts a protocol's supporters, and throws if a member names it twice.
        Set<String> protocolNames = new HashSet<>();
        body.protocols().removeIf(protocol -> !protocolNames.add(protocol.name()));
        MemberContext member = access.createMemberContext();
        return access.answerRequest(
                () -> {
                    access.checkAccess(Permission.READ, body.groupId());
                    if (body.sessionTimeoutMs() < MIN_SESSION_TIMEOUT_MILLIS
                            || body.sessionTimeoutMs() > MAX_SESSION_TIMEOUT_MILLIS) {
                        throw new InvalidSessionTimeoutException("session.timeout.ms is %d; expected %d to %d"
                                .formatted(
                                        body.sessionTimeoutMs(),
                                        MIN_SESSION_TIMEOUT_MILLIS,
                                        MAX_SESSION_TIMEOUT_MILLIS));
                    }
                    access.updateTopics(body.groupId());
                    return startRebalanceStep(body.groupId(), group -> group.joinMember(member, body))
                            .thenApply(response ->
                                    response.protocolName() == null && request.getVersion() < NULLABLE_PROTOCOL_VERSION
                                            ? response.setProtocolName("")
                                            : response);
                },
                error -> new JoinGroupResponseData()
                        .setMemberId(body.memberId())
                        .setErrorCode(error.error().code()));
    }

    CompletableFuture<Optional<ApiMessage>> syncGroup() {
        SyncGroupRequestData body = request.parseBody(SyncGroupRequestData::new);
        MemberContext member = access.createMemberContext();
        return access.answerRequest(
                () -> {
                    access.checkAccess(Permission.READ, body.groupId());
                    access.updateTopics(body.groupId());
                    return startRebalanceStep(body.groupId(), group -> group.syncMember(member, body));
                },
                error -> new SyncGroupResponseData().setErrorCode(error.error().code()));
    }

    /** It waits for no commit, so members keep their partitions while the store is slow. */
    CompletableFuture<Optional<ApiMessage>> renewClassicSession() {
        HeartbeatRequestData body = request.parseBody(HeartbeatRequestData::new);
        return access.answerRequest(
                () -> execute(
                        body.groupId(),
                        Group.Consistency.LOCAL,
                        shard -> shard.classicGroupHeartbeat(access.createMemberContext(), body)),
                error -> new HeartbeatResponseData().setErrorCode(error.error().code()));
    }

    CompletableFuture<Optional<ApiMessage>> leaveGroup() {
        LeaveGroupRequestData body = request.parseBody(LeaveGroupRequestData::new);
        boolean isBatched = request.getVersion() >= BATCHED_LEAVE_VERSION;
        if (!isBatched) {
            body.setMembers(List.of(new LeaveGroupRequestData.MemberIdentity().setMemberId(body.memberId())));
        }
        return access.answerRequest(
                () -> execute(
                                body.groupId(),
                                Group.Consistency.DURABLE,
                                shard -> shard.classicGroupLeave(access.createMemberContext(), body))
                        .thenApply(response -> new LeaveGroupResponse(response, request.getVersion()).data()),
                error -> isBatched && error.is(Errors.UNKNOWN_MEMBER_ID)
                        ? new LeaveGroupResponseData()
                                .setMembers(body.members().stream()
                                        .map(member -> new LeaveGroupResponseData.MemberResponse()
                                                .setMemberId(member.memberId())
                                                .setGroupInstanceId(member.groupInstanceId())
                                                .setErrorCode(error.error().code()))
                                        .toList())
                        : new LeaveGroupResponseData()
                                .setErrorCode(error.error().code()));
    }

    /** Serves the only request of a member in the protocol {@code consumer}. */
    CompletableFuture<Optional<ApiMessage>> reconcileMember() {
        ConsumerGroupHeartbeatRequestData body = request.parseBody(ConsumerGroupHeartbeatRequestData::new);
        MemberContext member = access.createMemberContext();
        return access.answerRequest(
                () -> {
                    access.checkAccess(Permission.READ, body.groupId());
                    validateHeartbeat(body);
                    List<String> topicNames = requireNonNullElse(body.subscribedTopicNames(), List.of());
                    topicNames.forEach(name -> context.checkAccess(request, Permission.DESCRIBE, name));
                    return access.withTimeout(access.submitWithTopics(
                            body.groupId(),
                            topicNames,
                            access.chargeToCaller(group -> group.execute(
                                    Group.Consistency.DURABLE, shard -> shard.consumerGroupHeartbeat(member, body)))));
                },
                error -> new ConsumerGroupHeartbeatResponseData()
                        .setErrorCode(error.error().code())
                        .setErrorMessage(error.message()));
    }

    private <T> CompletableFuture<T> execute(
            String groupId, Group.Consistency consistency, Group.Operation<T> operation) {
        access.checkAccess(Permission.READ, groupId);
        return access.withTimeout(
                access.submitOperation(groupId, access.chargeToCaller(group -> group.execute(consistency, operation))));
    }

    /** Other members decide how long the step waits, so its heap moves from the budget for calls to that of the groups. */
    @SuppressWarnings("FutureReturnValueIgnored") // The inner future is returned.
    private <T> CompletableFuture<T> startRebalanceStep(String groupId, Function<Group, CompletableFuture<T>> step) {
        CompletableFuture<T> result = access.await(access.submitAction(groupId, access.chargeToCaller(step)));
        request.releaseHeap();
        return result;
    }

    private void validateHeartbeat(ConsumerGroupHeartbeatRequestData body) {
        boolean isJoining = body.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH;
        boolean isStaticLeave = body.memberEpoch() == ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH;
        checkRequest(
                body.memberEpoch() >= ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH,
                "the member epoch is below -2");
        checkRequest(!body.memberId().isBlank() || (isJoining && request.getVersion() == 0), "the member id is empty");
        checkRequest(
                body.instanceId() == null ? !isStaticLeave : !body.instanceId().isBlank(), "the instance id is empty");
        checkRequest(
                !isJoining
                        || (body.rebalanceTimeoutMs() >= 0
                                && List.of().equals(body.topicPartitions())
                                && (body.subscribedTopicNames() != null || body.subscribedTopicRegex() != null)),
                "a joining member must state a rebalance timeout, a subscription and an empty assignment");
        if (body.subscribedTopicRegex() != null) {
            SubscriptionPattern.checkPattern(body.subscribedTopicRegex());
        }
        if (body.serverAssignor() != null && !SERVER_ASSIGNORS.contains(body.serverAssignor())) {
            throw new UnsupportedAssignorException("group.remote.assignor must be uniform or range");
        }
    }

    private static void checkRequest(boolean condition, String defect) {
        if (!condition) {
            throw new InvalidRequestException(defect);
        }
    }
}
