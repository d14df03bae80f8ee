package io.epochstore.server.rpc;

import static io.epochstore.server.rpc.call.Calls.completeCall;

import com.google.common.collect.Lists;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.protocol.v1.ChangeRulesRequest;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ListRulesRequest;
import io.epochstore.protocol.v1.ListRulesResponse;
import io.epochstore.protocol.v1.ProtectionResponse;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.RuleDescription;
import io.epochstore.protocol.v1.RuleKey;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.rpc.call.RequestRouter;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Passes requests about the protection of stored bytes to the local containers. Thread-safe. */
public final class ProtectionService extends ProtectionServiceGrpc.ProtectionServiceImplBase {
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
        router.dispatchRequest(
                request.getContainerId(),
                container -> container.getRules().listRules(),
                rules -> completeCall(
                        responses,
                        response.addAllRules(Lists.transform(rules, ProtectionService::toDescription))
                                .build()),
                error -> completeCall(responses, response.setError(error).build()));
    }

    private void runAction(
            int containerId,
            Function<Container, CompletableFuture<Void>> action,
            StreamObserver<ProtectionResponse> responses) {
        router.dispatchRequest(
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
