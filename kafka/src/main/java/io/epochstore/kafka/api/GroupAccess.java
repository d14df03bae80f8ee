package io.epochstore.kafka.api;

import com.google.common.base.Ascii;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.NameScope;
import io.epochstore.kafka.group.Group;
import io.epochstore.kafka.group.GroupNames;
import io.epochstore.kafka.group.GroupRegistry;
import io.epochstore.kafka.group.MemberContext;
import io.epochstore.kafka.group.TopicImage;
import io.epochstore.kafka.group.TopicImageCache;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.wire.Request;
import io.epochstore.runtime.Futures;
import io.epochstore.server.security.Permission;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.ApiError;

/** What the handlers of group requests share, for one request. */
record GroupAccess(BrokerContext context, Request request) {
    /** Throws an {@link ApiException} unless {@code groupId} is valid, and the caller has {@code permission} on it. */
    void checkAccess(Permission permission, String groupId) {
        if (!request.hasPermission(permission, GroupNames.getGrantPrefix(groupId))) {
            request.recordDenial();
            throw new GroupAuthorizationException("no grant of the caller permits this request on "
                    + Ascii.truncate(GroupNames.getGrantPrefix(groupId), 256, "..."));
        }
        var _ = GroupNames.getSegmentName(groupId);
    }

    boolean isVisibleTopic(String name) {
        return request.hasPermission(Permission.DESCRIBE, Topic.getGrantPrefix(name));
    }

    /** See {@link GroupRegistry#submitAction}. */
    <T> CompletableFuture<T> submitAction(String groupId, Function<Group, T> action) {
        return context.groups().submitAction(groupId, getPrincipal(), action);
    }

    /** See {@link GroupRegistry#submitOperation}. */
    <T> CompletableFuture<T> submitOperation(String groupId, Function<Group, CompletableFuture<T>> operation) {
        return context.groups().submitOperation(groupId, getPrincipal(), operation);
    }

    /** Returns {@code change} as a function that first charges the group to the caller. A query leaves it with its users. */
    <T> Function<Group, T> chargeToCaller(Function<Group, T> change) {
        String principal = getPrincipal();
        return group -> {
            group.assignPrincipal(principal);
            return change.apply(group);
        };
    }

    private String getPrincipal() {
        return request.getSession().caller().getPrincipal();
    }

    /** The result can outlive the request. */
    MemberContext createMemberContext() {
        NameScope scope = request.getSession().caller().getScope(Permission.DESCRIBE);
        return new MemberContext(
                request.getApi().getId(),
                request.getVersion(),
                request.getClientId(),
                request.getSession().clientAddress(),
                name -> scope.contains(Topic.getGrantPrefix(name)));
    }

    /** Lets a group whose coordinator assigns the partitions see the current topics. Blocks. */
    void updateTopics(String groupId) {
        if (await(submitAction(groupId, Group::assignsPartitions))) {
            await(submitWithTopics(groupId, List.of(), _ -> CompletableFuture.allOf()));
        }
    }

    /** Starts {@code operation} once the group sees topics that were read after its load. Blocks until they are read. */
    <T> CompletableFuture<T> submitWithTopics(
            String groupId, List<String> topicNames, Function<Group, CompletableFuture<T>> operation) {
        long loadNanos = await(submitAction(groupId, Group::getLoadNanos));
        TopicImage image = context.topicImages().getImage(topicNames, loadNanos);
        return submitOperation(groupId, group -> {
            if (group.getLoadNanos() != loadNanos) {
                throw TopicImageCache.newUnreadTopics();
            }
            group.updateTopics(image);
            return operation.apply(group);
        });
    }

    @CanIgnoreReturnValue
    <T> T await(CompletableFuture<T> result) {
        return context.environment().scheduler().await(withTimeout(result));
    }

    /** The operation holds the objects of the request, which therefore stay charged until {@code result} completes. */
    <T> CompletableFuture<T> withTimeout(CompletableFuture<T> result) {
        request.retainHeapUntil(result);
        return result.copy()
                .orTimeout(GroupRegistry.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof java.util.concurrent.TimeoutException
                                ? GroupRegistry.newTimeout()
                                : failure));
    }

    /** Returns the result of {@code start}, or the response for its failure. The end of the connection ends the wait, but not the operation. */
    <T extends ApiMessage> CompletableFuture<Optional<ApiMessage>> answerRequest(
            Supplier<CompletableFuture<T>> start, Function<ApiError, T> createErrorResponse) {
        var response = new CompletableFuture<Optional<ApiMessage>>();
        Futures.addListener(request.getDisconnection(), () -> response.complete(Optional.empty()));
        CompletableFuture<T> result = CompletableFuture.completedFuture(start)
                .thenCompose(Supplier::get)
                .exceptionally(failure -> createErrorResponse.apply(mapFailure(failure)));
        // The operation completes on the executor of all groups, which must not encode responses.
        var _ = result.whenCompleteAsync(
                (body, failure) -> {
                    if (failure == null) {
                        response.complete(Optional.of(body));
                    } else {
                        response.completeExceptionally(failure);
                    }
                },
                task -> context.environment().scheduler().start("kafka-response", task));
        return response;
    }

    ApiError mapFailure(Throwable failure) {
        return context.errors().mapFailure(request, Futures.unwrap(failure));
    }
}
