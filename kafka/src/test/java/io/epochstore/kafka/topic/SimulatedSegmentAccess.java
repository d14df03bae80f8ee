package io.epochstore.kafka.topic;

import com.google.common.collect.Lists;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.protocol.v1.AttributeEntry;
import io.epochstore.protocol.v1.AttributePut;
import io.epochstore.protocol.v1.RetentionLimits;
import io.epochstore.protocol.v1.ScanAttributesRequest;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.protocol.v1.UpdateAttributesRequest;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.rpc.call.AttributeMessages;
import io.epochstore.server.rpc.call.Errors;
import io.grpc.Deadline;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.PolicyViolationException;

/** Calls the containers of a {@link SimulatedTopics} through a {@link Transport}. It ignores deadlines, whose clock is not simulated. */
record SimulatedSegmentAccess(SimulatedTopics cluster, Transport transport) implements NodeSegmentAccess {
    /** Runs a blocking call any number of times, at any time. */
    interface Transport {
        Transport RELIABLE = new Transport() {
            @Override
            public <T> T sendRequest(String method, Supplier<T> call) {
                return call.get();
            }
        };

        <T> T sendRequest(String method, Supplier<T> call);
    }

    @Override
    public Optional<SegmentDescription> findSegment(String name, Deadline deadline) {
        return callTolerating(
                        "findSegment",
                        () -> cluster.getContainer(name).getSegmentInfo(name),
                        ErrorCode.SEGMENT_NOT_FOUND)
                .map(SimulatedSegmentAccess::toDescription);
    }

    @Override
    public boolean isRecoverable(String name, Deadline deadline) {
        return transport.sendRequest(
                "isRecoverable", () -> cluster.findRecoverable(name).isPresent());
    }

    @Override
    public boolean setRetention(SegmentDescription segment, RetentionLimits retention, Deadline deadline) {
        return callTolerating(
                        "setRetention",
                        () -> cluster.getContainer(segment.getName())
                                .withScope(NameScope.KAFKA)
                                .setRetention(
                                        segment.getSegmentId(),
                                        toPolicy(retention),
                                        OptionalLong.of(segment.getRetentionVersion())),
                        ErrorCode.SEGMENT_NOT_FOUND,
                        ErrorCode.VERSION_MISMATCH)
                .isPresent();
    }

    @Override
    public List<AttributeEntry> scanAttributes(String name, ScanAttributesRequest request, Deadline deadline) {
        AttributeScan scan = callTolerating(
                        "scanAttributes",
                        () -> cluster.getContainer(name)
                                .scanAttributes(
                                        request.getSegmentId(),
                                        AttributeMessages.toRange(request.getInterval()),
                                        request.getLimit()))
                .orElseThrow();
        SegmentAccess.checkImportFinished(name, scan.segment().importOpen());
        return Lists.transform(scan.attributes(), AttributeMessages::toEntry);
    }

    @Override
    public boolean updateAttributes(String name, UpdateAttributesRequest request, Deadline deadline) {
        return callTolerating(
                        "updateAttributes",
                        () -> cluster.getContainer(name)
                                .updateAttributes(
                                        request.getSegmentId(), AttributeMessages.toUpdate(request.getChanges()))
                                .thenApply(catalog -> {
                                    AttributePut put = request.getChanges().getPuts(0);
                                    if (CatalogEntries.isEntryKey(
                                            new AttributeKey(put.getNamespaceId(), put.getIndex()))) {
                                        cluster.recordEntry(Topic.decode(put.getValue(), catalog.segmentId()));
                                    }
                                    return catalog;
                                }),
                        ErrorCode.ATTRIBUTE_MISMATCH)
                .isPresent();
    }

    @Override
    public OptionalLong readNameVersion(String name, Deadline deadline) {
        return transport.sendRequest("readNameVersion", () -> {
            try {
                throw new AssertionError("version 0 has created "
                        + cluster.await(cluster.getContainer(name)
                                .createSegment(name, RetentionPolicy.KEEP_ALL, 0, OptionalLong.of(0))));
            } catch (ContainerException refusal) {
                checkTolerated(refusal, ErrorCode.VERSION_MISMATCH, ErrorCode.SEGMENT_EXISTS);
                return refusal.getCode() == ErrorCode.VERSION_MISMATCH
                        ? OptionalLong.of(refusal.getOffset())
                        : OptionalLong.empty();
            }
        });
    }

    @Override
    public Optional<SegmentDescription> createSegment(
            String name, RetentionLimits retention, long nameVersion, Deadline deadline) {
        return callTolerating(
                        "createSegment",
                        () -> cluster.getContainer(name)
                                .createSegment(name, toPolicy(retention), 0, OptionalLong.of(nameVersion)),
                        ErrorCode.SEGMENT_EXISTS,
                        ErrorCode.VERSION_MISMATCH)
                .map(SimulatedSegmentAccess::toDescription);
    }

    @Override
    public boolean deleteSegment(SegmentDescription segment, Deadline deadline) {
        return transport.sendRequest("deleteSegment", () -> {
            try {
                cluster.await(cluster.getContainer(segment.getName())
                        .deleteSegment(segment.getSegmentId(), OptionalLong.of(segment.getRetentionVersion())));
                return true;
            } catch (ContainerException refusal) {
                checkTolerated(refusal, ErrorCode.SEGMENT_NOT_FOUND, ErrorCode.VERSION_MISMATCH);
                return refusal.getCode() == ErrorCode.SEGMENT_NOT_FOUND;
            }
        });
    }

    @Override
    public void checkNotHeld(List<String> names, Deadline deadline) {
        for (String name : names) {
            if (cluster.await(cluster.getContainer(name).getRules().listRules()).stream()
                    .anyMatch(rule ->
                            rule instanceof SegmentRule.Hold && rule.key().selects(name))) {
                throw new PolicyViolationException(name + " is held");
            }
        }
    }

    @Override
    public boolean hasRepairPin(String name, Deadline deadline) {
        return cluster.repairPinnedNames.contains(name);
    }

    @Override
    public Optional<String> findWrittenPartition(Deadline deadline) {
        return cluster.listPartitions().stream()
                .filter(segment -> segment.length() > 0 && KafkaSegments.isPartition(segment.name()))
                .map(SegmentInfo::name)
                .findFirst();
    }

    private <T> Optional<T> callTolerating(
            String method, Supplier<CompletableFuture<T>> call, ErrorCode... toleratedCodes) {
        return transport.sendRequest(method, () -> {
            try {
                return Optional.of(cluster.await(call.get()));
            } catch (ContainerException refusal) {
                checkTolerated(refusal, toleratedCodes);
                return Optional.empty();
            }
        });
    }

    private static void checkTolerated(ContainerException refusal, ErrorCode... toleratedCodes) {
        if (!List.of(toleratedCodes).contains(refusal.getCode())) {
            throw new RequestException(Errors.toError(refusal).getReason(), String.valueOf(refusal.getMessage()));
        }
    }

    private static RetentionPolicy toPolicy(RetentionLimits limits) {
        return new RetentionPolicy(limits.getMaxAgeMillis(), limits.getMaxSizeBytes());
    }

    private static SegmentDescription toDescription(SegmentInfo segment) {
        return SegmentDescription.newBuilder()
                .setSegmentId(segment.segmentId())
                .setName(segment.name())
                .setImportOpen(segment.importOpen())
                .setRetentionVersion(segment.retentionVersion())
                .setRetention(RetentionLimits.newBuilder()
                        .setMaxAgeMillis(segment.retention().maxAgeMillis())
                        .setMaxSizeBytes(segment.retention().maxSizeBytes()))
                .build();
    }
}
