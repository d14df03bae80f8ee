package io.epochstore.server.rpc;

import static io.epochstore.server.rpc.call.Calls.completeCall;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ChangeRulesRequest;
import io.epochstore.protocol.v1.DiscardSegmentRequest;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ExportAttributesRequest;
import io.epochstore.protocol.v1.ExportAttributesResponse;
import io.epochstore.protocol.v1.ListCommitTimesRequest;
import io.epochstore.protocol.v1.ListCommitTimesResponse;
import io.epochstore.protocol.v1.ListRecoverableRequest;
import io.epochstore.protocol.v1.ListRecoverableResponse;
import io.epochstore.protocol.v1.ListRulesRequest;
import io.epochstore.protocol.v1.ListRulesResponse;
import io.epochstore.protocol.v1.MeasureRemovedBytesRequest;
import io.epochstore.protocol.v1.MeasureRemovedBytesResponse;
import io.epochstore.protocol.v1.MeasureUsageRequest;
import io.epochstore.protocol.v1.MeasureUsageResponse;
import io.epochstore.protocol.v1.ProtectionResponse;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.ReadRecoverableRequest;
import io.epochstore.protocol.v1.ReadRecoverableResponse;
import io.epochstore.protocol.v1.RenewGracePeriodsRequest;
import io.epochstore.protocol.v1.RenewGracePeriodsResponse;
import io.epochstore.protocol.v1.RuleDescription;
import io.epochstore.protocol.v1.RuleKey;
import io.epochstore.protocol.v1.ScrubContainerRequest;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.rpc.call.RequestRouter;
import io.grpc.stub.StreamObserver;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Passes requests about the protection of stored bytes to the local containers. Thread-safe. */
public final class ProtectionService extends ProtectionServiceGrpc.ProtectionServiceImplBase {
    /** The heap size of a typical full page. */
    private static final int PAGE_BYTES = 512 * RemovalStore.MAX_PAGE_SIZE;

    /** The heap size of one batch of commit times or attributes. */
    private static final int METADATA_BYTES = 128 << 10;

    private final RequestRouter router;

    public ProtectionService(RequestRouter router) {
        this.router = router;
    }

    @Override
    public void changeRules(ChangeRulesRequest request, StreamObserver<ProtectionResponse> responses) {
        runAction(
                request.getContainerId(),
                container -> container
                        .getRules()
                        .changeRules(
                                request.getRulesList().stream()
                                        .map(rule -> toRule(rule, request.getContainerId()))
                                        .toList(),
                                request.getRemovedKeysList().stream()
                                        .map(ProtectionService::toKey)
                                        .toList(),
                                Calls.toOptional(request.hasExpectedVersion(), request.getExpectedVersion())),
                responses);
    }

    @Override
    public void listRules(ListRulesRequest request, StreamObserver<ListRulesResponse> responses) {
        ListRulesResponse.Builder response = ListRulesResponse.newBuilder();
        CallContext call = CallContext.capture();
        router.dispatchRequest(
                call,
                request.getContainerId(),
                container -> QueryLimiter.startQuery(call.getMemory(), 1, container.getRules()::listRules),
                rules -> completeCall(
                        responses,
                        response.addAllRules(Lists.transform(rules, ProtectionService::toDescription))
                                .build()),
                error -> completeCall(responses, response.setError(error).build()));
    }

    @Override
    public void listRecoverable(ListRecoverableRequest request, StreamObserver<ListRecoverableResponse> responses) {
        ListRecoverableResponse.Builder response = ListRecoverableResponse.newBuilder();
        runQuery(
                request.getContainerId(),
                PAGE_BYTES,
                removals -> removals.listRecoverable(request.getNamePrefix(), request.getCursor()),
                page -> response.addAllSegments(Lists.transform(page.items(), RemovalMessages::toDescription))
                        .setNextCursor(page.nextCursor())
                        .build(),
                error -> response.setError(error).build(),
                responses);
    }

    @Override
    public void listCommitTimes(ListCommitTimesRequest request, StreamObserver<ListCommitTimesResponse> responses) {
        ListCommitTimesResponse.Builder response = ListCommitTimesResponse.newBuilder();
        runQuery(
                Routing.getContainerOfSegment(request.getSegmentId()),
                METADATA_BYTES,
                removals -> removals.listCommitTimes(request.getSegmentId(), request.getOffset()),
                times -> response.addAllCommitTimes(Lists.transform(times, RemovalMessages::toMessage))
                        .build(),
                error -> response.setError(error).build(),
                responses);
    }

    @Override
    public void readRecoverable(ReadRecoverableRequest request, StreamObserver<ReadRecoverableResponse> responses) {
        ReadRecoverableResponse.Builder response = ReadRecoverableResponse.newBuilder();
        runQuery(
                Routing.getContainerOfSegment(request.getSegmentId()),
                2 * Math.clamp(request.getLength(), 0, RemovalStore.MAX_READ_BYTES),
                removals -> removals.readRecoverable(request.getSegmentId(), request.getOffset(), request.getLength()),
                bytes -> response.setData(UnsafeByteOperations.unsafeWrap(bytes))
                        .setCrc32C(Checksums.computeCrc32c(bytes, 0, bytes.length))
                        .build(),
                error -> response.setError(error).build(),
                responses);
    }

    @Override
    public void exportAttributes(ExportAttributesRequest request, StreamObserver<ExportAttributesResponse> responses) {
        ExportAttributesResponse.Builder response = ExportAttributesResponse.newBuilder();
        runQuery(
                Routing.getContainerOfSegment(request.getSegmentId()),
                METADATA_BYTES,
                removals -> removals.exportAttributes(
                                request.getSegmentId(),
                                request.getEndOffset(),
                                Optional.of(request.getPrevious())
                                        .filter(_ -> request.hasPrevious())
                                        .map(previous ->
                                                new AttributeKey(previous.getNamespaceId(), previous.getIndex())))
                        .thenCompose(attributes -> attributes.isEmpty()
                                ? removals.exportWriters(
                                                request.getSegmentId(),
                                                request.getEndOffset(),
                                                Optional.of(request.getPreviousWriter())
                                                        .filter(_ -> request.hasPreviousWriter())
                                                        .map(previous -> RemovalMessages.toProgress(previous)
                                                                .writerId()))
                                        .thenApply(writers -> ExportAttributesResponse.newBuilder()
                                                .addAllWriters(Lists.transform(writers, RemovalMessages::toMessage)))
                                : CompletableFuture.completedFuture(ExportAttributesResponse.newBuilder()
                                        .addAllAttributes(Lists.transform(attributes, RemovalMessages::toMessage)))),
                ExportAttributesResponse.Builder::build,
                error -> response.setError(error).build(),
                responses);
    }

    @Override
    public void renewGracePeriods(
            RenewGracePeriodsRequest request, StreamObserver<RenewGracePeriodsResponse> responses) {
        RenewGracePeriodsResponse.Builder response = RenewGracePeriodsResponse.newBuilder();
        router.dispatchRequest(
                CallContext.capture(),
                Routing.getContainerOfSegment(request.getSegmentId()),
                container -> container.getRemovals().renewGracePeriods(request.getSegmentId()),
                duration -> completeCall(
                        responses,
                        response.setDurationMillis(duration.toMillis()).build()),
                error -> completeCall(responses, response.setError(error).build()));
    }

    @Override
    public void measureUsage(MeasureUsageRequest request, StreamObserver<MeasureUsageResponse> responses) {
        MeasureUsageResponse.Builder response = MeasureUsageResponse.newBuilder();
        runQuery(
                request.getContainerId(),
                PAGE_BYTES,
                removals -> removals.measureUsage(request.getNamePrefix(), request.getDepth(), request.getCursor()),
                page -> response.addAllGroups(Lists.transform(page.items(), RemovalMessages::toDescription))
                        .setNextCursor(page.nextCursor())
                        .build(),
                error -> response.setError(error).build(),
                responses);
    }

    @Override
    public void measureRemovedBytes(
            MeasureRemovedBytesRequest request, StreamObserver<MeasureRemovedBytesResponse> responses) {
        MeasureRemovedBytesResponse.Builder response = MeasureRemovedBytesResponse.newBuilder();
        runQuery(
                request.getContainerId(),
                PAGE_BYTES,
                RemovalStore::measureRemovedBytes,
                RemovalMessages::toResponse,
                error -> response.setError(error).build(),
                responses);
    }

    @Override
    public void discardSegment(DiscardSegmentRequest request, StreamObserver<ProtectionResponse> responses) {
        runAction(
                Routing.getContainerOfSegment(request.getSegmentId()),
                container -> container.getRemovals().discardSegment(request.getSegmentId()),
                responses);
    }

    @Override
    public void scrubContainer(ScrubContainerRequest request, StreamObserver<ProtectionResponse> responses) {
        runAction(
                request.getContainerId(),
                container -> container.getRemovals().scrubObjects(request.getAuditToken()),
                responses);
    }

    /** Runs {@code query} with the caller's scope, and charges {@code resultBytes} to the budget for calls meanwhile. */
    private <T, R> void runQuery(
            int containerId,
            int resultBytes,
            Function<RemovalStore, CompletableFuture<T>> query,
            Function<T, R> toResponse,
            Function<ErrorDetail, R> toErrorResponse,
            StreamObserver<R> responses) {
        CallContext call = CallContext.capture();
        router.serveUnaryCall(
                call,
                containerId,
                container -> QueryLimiter.startSizedQuery(
                        call.getMemory(), resultBytes, () -> query.apply(container.getRemovals())),
                toResponse,
                toErrorResponse,
                responses);
    }

    private void runAction(
            int containerId,
            Function<Container, CompletableFuture<Void>> action,
            StreamObserver<ProtectionResponse> responses) {
        router.dispatchRequest(
                CallContext.capture(),
                containerId,
                action,
                _ -> completeCall(responses, ProtectionResponse.getDefaultInstance()),
                error -> completeCall(
                        responses,
                        ProtectionResponse.newBuilder().setError(error).build()));
    }

    private static SegmentRule.Key toKey(RuleKey key) {
        return new SegmentRule.Key(key.getHoldName(), key.getName(), key.getIsPrefix());
    }

    private SegmentRule toRule(RuleDescription rule, int containerId) {
        SegmentRule.Key key = toKey(rule.getKey());
        if (!key.isPrefix() && (key.holdName().isEmpty() || router.getContainerOfName(key.name()) != containerId)) {
            throw new RequestException(
                    ErrorReason.INVALID_ARGUMENT,
                    "a rule for one segment needs a hold_name, and the container_id of its name: "
                            + router.getContainerOfName(key.name()));
        }
        if (key.holdName().isEmpty() && !rule.hasRetention()) {
            throw new RequestException(ErrorReason.INVALID_ARGUMENT, "a rule needs a hold_name or a retention");
        }
        return key.holdName().isEmpty()
                ? new SegmentRule.Defaults(
                        key.name(), SegmentService.toPolicy(rule.getRetention()), rule.getDeletesEmptySegments())
                : new SegmentRule.Hold(key, rule.getReason());
    }

    private static RuleDescription toDescription(SegmentRule rule) {
        RuleDescription.Builder description = RuleDescription.newBuilder();
        description
                .getKeyBuilder()
                .setHoldName(rule.key().holdName())
                .setName(rule.key().name())
                .setIsPrefix(rule.key().isPrefix());
        switch (rule) {
            case SegmentRule.Hold hold -> description.setReason(hold.reason());
            case SegmentRule.Defaults defaults ->
                description
                        .setDeletesEmptySegments(defaults.deletesEmptySegments())
                        .getRetentionBuilder()
                        .setMaxAgeMillis(defaults.retention().maxAgeMillis())
                        .setMaxSizeBytes(defaults.retention().maxSizeBytes());
        }
        return description.build();
    }
}
