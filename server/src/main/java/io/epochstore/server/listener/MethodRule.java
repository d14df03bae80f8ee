package io.epochstore.server.listener;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstore.server.security.Permission.ADMINISTER;
import static io.epochstore.server.security.Permission.COORDINATE;
import static io.epochstore.server.security.Permission.DESCRIBE;
import static io.epochstore.server.security.Permission.READ;
import static io.epochstore.server.security.Permission.WRITE;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.epochstore.core.api.NameScope;
import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.PinServiceGrpc;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.RoutingServiceGrpc;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.peer.PeerServiceGrpc;
import io.epochstore.server.security.Caller;
import io.epochstore.server.security.Permission;
import io.grpc.MethodDescriptor;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import java.util.Optional;

/**
 * The guards of one gRPC method. There is no default, so a node cannot serve a method for which they were not chosen.
 *
 * @param permissions the caller needs one of them
 * @param isMutation whether the call can change stored state
 */
public record MethodRule(Subject subject, ImmutableSet<Permission> permissions, boolean isMutation, Audit audit) {
    /** The names on which the caller needs the permission. */
    public enum Subject {
        /** Those of the request, which its container checks. */
        SEGMENTS,
        /** All names. */
        CLUSTER
    }

    /** What the {@link AuditLog} states of a call. */
    public enum Audit {
        NONE,
        FULL,
        /** Only the segment's id and the error's reason, since the rest is user data that an erasure must not leave in a log. */
        WITHOUT_USER_DATA
    }

    private static final ImmutableMap<String, MethodRule> RULES_BY_METHOD = createRules();

    public static MethodRule forMethod(MethodDescriptor<?, ?> method) {
        MethodRule rule = RULES_BY_METHOD.get(method.getFullMethodName());
        checkArgument(rule != null, "method %s has no MethodRule", method.getFullMethodName());
        return rule;
    }

    /** Returns the names on which {@code caller} may call the method, or empty if it may not call it. */
    Optional<NameScope> findScope(Caller caller) {
        return permissions.stream()
                .filter(subject == Subject.CLUSTER ? caller::hasClusterPermission : caller::hasSegmentPermission)
                .findFirst()
                .map(caller::getScope);
    }

    private static ImmutableMap<String, MethodRule> createRules() {
        ImmutableMap.Builder<String, MethodRule> rules = ImmutableMap.builder();
        ofQuery(Subject.SEGMENTS, DESCRIBE)
                .addMethods(
                        rules,
                        RoutingServiceGrpc.getWatchRoutesMethod(),
                        RoutingServiceGrpc.getReportUnusableNodeMethod(),
                        SegmentServiceGrpc.getPingMethod(),
                        SegmentServiceGrpc.getVerifyReceiptsMethod(),
                        SegmentServiceGrpc.getGetSegmentInfoMethod(),
                        // AccessInterceptor admits Check without credentials.
                        HealthGrpc.getCheckMethod(),
                        HealthGrpc.getWatchMethod(),
                        ServerReflectionGrpc.getServerReflectionInfoMethod());
        ofQuery(Subject.SEGMENTS, READ)
                .addMethods(
                        rules,
                        SegmentServiceGrpc.getListSegmentsMethod(),
                        SegmentServiceGrpc.getFindOffsetMethod(),
                        SegmentServiceGrpc.getFindEventTimeRangeMethod(),
                        SegmentServiceGrpc.getScanAttributesMethod(),
                        SegmentServiceGrpc.getReadMethod(),
                        SegmentServiceGrpc.getSubscribeMethod(),
                        SegmentServiceGrpc.getSubscribePrefixMethod(),
                        SegmentServiceGrpc.getSubscribePrefixesMethod(),
                        ProtectionServiceGrpc.getListRecoverableMethod(),
                        ProtectionServiceGrpc.getMeasureUsageMethod());
        ofMutation(Subject.SEGMENTS, WRITE, Audit.NONE)
                .addMethods(
                        rules,
                        SegmentServiceGrpc.getCreateSegmentMethod(),
                        SegmentServiceGrpc.getUpdateAttributesMethod(),
                        SegmentServiceGrpc.getOpenWriterMethod(),
                        SegmentServiceGrpc.getRemoveWriterMethod(),
                        SegmentServiceGrpc.getAppendMethod());
        ofMutation(Subject.SEGMENTS, WRITE, Audit.FULL).addMethods(rules, SegmentServiceGrpc.getSealSegmentMethod());
        ofMutation(Subject.SEGMENTS, ADMINISTER, Audit.FULL)
                .addMethods(
                        rules,
                        SegmentServiceGrpc.getTruncateSegmentMethod(),
                        SegmentServiceGrpc.getSetRetentionMethod(),
                        SegmentServiceGrpc.getDeleteSegmentMethod());
        addClusterRules(rules);
        return rules.buildOrThrow();
    }

    private static void addClusterRules(ImmutableMap.Builder<String, MethodRule> rules) {
        ofQuery(Subject.CLUSTER, READ)
                .addMethods(
                        rules,
                        AdminServiceGrpc.getGetClusterStatusMethod(),
                        AdminServiceGrpc.getGetNodeStatusMethod(),
                        ProtectionServiceGrpc.getMeasureRemovedBytesMethod());
        ofQuery(Subject.CLUSTER, ADMINISTER)
                .addMethods(
                        rules,
                        AdminServiceGrpc.getReportReplicaLagMethod(),
                        ProtectionServiceGrpc.getListCommitTimesMethod(),
                        ProtectionServiceGrpc.getReadRecoverableMethod(),
                        ProtectionServiceGrpc.getExportAttributesMethod());
        // A node reads the holds before it deletes a Kafka topic, and the pins before it shortens the limits of a
        // partition.
        ofQuery(Subject.CLUSTER, ADMINISTER, COORDINATE)
                .addMethods(rules, ProtectionServiceGrpc.getListRulesMethod(), PinServiceGrpc.getListPinsMethod());
        // A renewal only continues an audited CreatePin.
        ofMutation(Subject.CLUSTER, ADMINISTER, Audit.NONE).addMethods(rules, PinServiceGrpc.getRenewPinMethod());
        ofMutation(Subject.CLUSTER, ADMINISTER, Audit.FULL)
                .addMethods(
                        rules,
                        AdminServiceGrpc.getMoveContainerMethod(),
                        AdminServiceGrpc.getDrainNodeMethod(),
                        AdminServiceGrpc.getUndrainNodeMethod(),
                        AdminServiceGrpc.getRunMaintenanceMethod(),
                        AdminServiceGrpc.getSetRetentionPausedMethod(),
                        AdminServiceGrpc.getAcceptRestoreMethod(),
                        AdminServiceGrpc.getBeginImportMethod(),
                        ProtectionServiceGrpc.getRenewGracePeriodsMethod(),
                        PinServiceGrpc.getCreatePinMethod(),
                        PinServiceGrpc.getReleasePinMethod(),
                        ProtectionServiceGrpc.getChangeRulesMethod(),
                        ProtectionServiceGrpc.getScrubContainerMethod());
        ofMutation(Subject.CLUSTER, ADMINISTER, Audit.WITHOUT_USER_DATA)
                .addMethods(
                        rules,
                        AdminServiceGrpc.getImportMetadataMethod(),
                        ProtectionServiceGrpc.getDiscardSegmentMethod());
        PeerServiceGrpc.getServiceDescriptor()
                .getMethods()
                .forEach(method -> ofQuery(Subject.CLUSTER, COORDINATE).addMethods(rules, method));
    }

    private static MethodRule ofQuery(Subject subject, Permission... permissions) {
        return new MethodRule(subject, ImmutableSet.copyOf(permissions), /* isMutation= */ false, Audit.NONE);
    }

    private static MethodRule ofMutation(Subject subject, Permission permission, Audit audit) {
        return new MethodRule(subject, ImmutableSet.of(permission), /* isMutation= */ true, audit);
    }

    private void addMethods(ImmutableMap.Builder<String, MethodRule> rules, MethodDescriptor<?, ?>... methods) {
        for (MethodDescriptor<?, ?> method : methods) {
            rules.put(method.getFullMethodName(), this);
        }
    }
}
