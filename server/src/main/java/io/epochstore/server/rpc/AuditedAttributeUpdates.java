package io.epochstore.server.rpc;

import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.runtime.Futures;
import io.epochstore.server.listener.AuditLog;
import io.epochstore.server.listener.CallAccess;
import java.util.concurrent.CompletableFuture;

/** Writes the attribute updates under {@link NameScope#INTERNAL_PREFIX} to the {@link AuditLog}, since one can delete a Kafka topic. */
final class AuditedAttributeUpdates {
    private AuditedAttributeUpdates() {}

    /** The request has no name, so it first runs without access to internal segments. A node's own update is audited as a Kafka request. */
    static CompletableFuture<SegmentInfo> applyUpdate(
            Container container, CallAccess access, long segmentId, AttributeUpdate update) {
        NameScope scope = access.scope();
        if (!scope.contains(NameScope.INTERNAL_PREFIX) || scope.writesPartitions()) {
            return container.updateAttributes(segmentId, update);
        }
        return container
                .withScope(new NameScope(scope.prefixes(), /* includesInternal= */ false))
                .updateAttributes(segmentId, update)
                .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof ContainerException refusal
                                && refusal.getCode() == ErrorCode.ACCESS_DENIED
                        ? applyAudited(container, access, segmentId, update)
                        : CompletableFuture.failedFuture(failure));
    }

    private static CompletableFuture<SegmentInfo> applyAudited(
            Container container, CallAccess access, long segmentId, AttributeUpdate update) {
        AuditLog.Call call = access.openAuditLog().recordCall("UpdateAttributes", "segment_id: " + segmentId);
        return container
                .updateAttributes(segmentId, update)
                .whenComplete((segment, failure) -> call.recordResult(
                        failure == null
                                ? "OK name=" + AuditLog.quoteText(segment.name())
                                : "FAILED "
                                        + AuditLog.quoteText(String.valueOf(
                                                Futures.unwrap(failure).getMessage()))));
    }
}
