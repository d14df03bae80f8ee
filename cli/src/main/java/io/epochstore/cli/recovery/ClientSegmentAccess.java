package io.epochstore.cli.recovery;

import io.epochstore.client.AttributeUpdate;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RecoverableSegment;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentSelector;
import io.epochstore.kafka.topic.SegmentAccess;
import io.epochstore.protocol.v1.AttributeEntry;
import io.epochstore.protocol.v1.AttributeInterval;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.RetentionLimits;
import io.epochstore.protocol.v1.ScanAttributesRequest;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.protocol.v1.UpdateAttributesRequest;
import io.epochstore.runtime.Scheduler;
import io.grpc.Deadline;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Accesses segments through a client, whose timeouts replace the deadlines. It states and applies only what the catalog uses. */
record ClientSegmentAccess(EpochstoreClient client, Scheduler scheduler) implements SegmentAccess {
    @Override
    public Optional<SegmentDescription> findSegment(String name, Deadline deadline) {
        return awaitUnlessRefused(client.getSegmentInfo(name), ErrorReason.SEGMENT_NOT_FOUND)
                .map(segment -> SegmentDescription.newBuilder()
                        .setSegmentId(segment.segmentId())
                        .setName(segment.name())
                        .setRetentionVersion(segment.retentionVersion())
                        .setImportOpen(segment.importOpen())
                        .build());
    }

    @Override
    public boolean isRecoverable(String name, Deadline deadline) {
        return client.getRemovals().listRecoverable(SegmentSelector.ofName(name)).stream()
                .anyMatch(RecoverableSegment::deleted);
    }

    @Override
    public boolean setRetention(SegmentDescription segment, RetentionLimits retention, Deadline deadline) {
        var isFirstAttempt = new AtomicBoolean(true);
        CompletableFuture<SegmentInfo> update = client.getSegmentInfo(segment.getSegmentId())
                .thenCompose(current -> client.updateRetention(current, _ -> {
                    // An earlier build states version 0, and the client then needs a second attempt.
                    if (current.retentionVersion() != segment.getRetentionVersion()
                            || (!isFirstAttempt.getAndSet(false) && current.retentionVersion() != 0)) {
                        throw new ConcurrentModificationException();
                    }
                    return new RetentionPolicy(retention.getMaxAgeMillis(), retention.getMaxSizeBytes());
                }));
        try {
            return awaitUnlessRefused(update, ErrorReason.SEGMENT_NOT_FOUND).isPresent();
        } catch (ConcurrentModificationException _) {
            return false;
        }
    }

    @Override
    public List<AttributeEntry> scanAttributes(String name, ScanAttributesRequest request, Deadline deadline) {
        SegmentAccess.checkImportFinished(
                name,
                scheduler.await(client.getSegmentInfo(request.getSegmentId())).importOpen());
        AttributeInterval interval = request.getInterval();
        return scheduler
                .await(client.scanAttributes(
                        request.getSegmentId(),
                        interval.getNamespaceId(),
                        interval.getFirstIndex(),
                        interval.getLastIndex(),
                        request.getLimit()))
                .stream()
                .map(attribute -> AttributeEntry.newBuilder()
                        .setIndex(attribute.index())
                        .setValue(attribute.value())
                        .build())
                .toList();
    }

    @Override
    public boolean updateAttributes(String name, UpdateAttributesRequest request, Deadline deadline) {
        var update = new AttributeUpdate();
        request.getChanges()
                .getConditionsList()
                .forEach(condition -> update.requireValue(
                        condition.getNamespaceId(), condition.getIndex(), condition.getExpectedValue()));
        request.getChanges()
                .getPutsList()
                .forEach(put -> update.put(put.getNamespaceId(), put.getIndex(), put.getValue()));
        return awaitUnlessRefused(
                        client.updateAttributes(request.getSegmentId(), update), ErrorReason.ATTRIBUTE_MISMATCH)
                .isPresent();
    }

    private <T> Optional<T> awaitUnlessRefused(CompletableFuture<T> result, ErrorReason toleratedReason) {
        try {
            return Optional.of(scheduler.await(result));
        } catch (RequestRefusedException refusal) {
            if (refusal.getReason() != toleratedReason) {
                throw refusal;
            }
            return Optional.empty();
        }
    }
}
