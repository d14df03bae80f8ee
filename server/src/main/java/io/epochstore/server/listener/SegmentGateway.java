package io.epochstore.server.listener;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.epochstore.core.api.NameScope;
import io.epochstore.protocol.CallHeaders;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.PinServiceGrpc;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.RoutingServiceGrpc;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.peer.PeerServiceGrpc;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.ListenerBudgets;
import io.epochstore.server.security.Caller;
import io.epochstore.server.security.Delegation;
import io.epochstore.server.security.ListenerSecurity;
import io.epochstore.server.security.Permission;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.SocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Admits the connections and calls of every transport: it checks a call's cluster id, authenticates and authorizes it once, when it
 * starts, and charges it to the node's budgets. Thread-safe.
 *
 * <p>It decides a call about the cluster itself. For a call about segments it supplies the caller's scope, which the container
 * checks against the segment row that the request loads anyway.
 */
public final class SegmentGateway {
    private static final ImmutableMap<String, Permission> SEGMENT_PERMISSIONS =
            ImmutableMap.<String, Permission>builder()
                    .put(RoutingServiceGrpc.getWatchRoutesMethod().getFullMethodName(), Permission.DESCRIBE)
                    .put(RoutingServiceGrpc.getReportUnusableNodeMethod().getFullMethodName(), Permission.DESCRIBE)
                    .put(SegmentServiceGrpc.getPingMethod().getFullMethodName(), Permission.DESCRIBE)
                    .put(SegmentServiceGrpc.getVerifyReceiptsMethod().getFullMethodName(), Permission.DESCRIBE)
                    .put(HealthGrpc.getWatchMethod().getFullMethodName(), Permission.DESCRIBE)
                    .put(ServerReflectionGrpc.getServerReflectionInfoMethod().getFullMethodName(), Permission.DESCRIBE)
                    .put(SegmentServiceGrpc.getGetSegmentInfoMethod().getFullMethodName(), Permission.DESCRIBE)
                    .put(SegmentServiceGrpc.getListSegmentsMethod().getFullMethodName(), Permission.READ)
                    .put(ProtectionServiceGrpc.getListRecoverableMethod().getFullMethodName(), Permission.READ)
                    .put(ProtectionServiceGrpc.getMeasureUsageMethod().getFullMethodName(), Permission.READ)
                    .put(SegmentServiceGrpc.getFindOffsetMethod().getFullMethodName(), Permission.READ)
                    .put(SegmentServiceGrpc.getFindEventTimeRangeMethod().getFullMethodName(), Permission.READ)
                    .put(SegmentServiceGrpc.getScanAttributesMethod().getFullMethodName(), Permission.READ)
                    .put(SegmentServiceGrpc.getUpdateAttributesMethod().getFullMethodName(), Permission.WRITE)
                    .put(SegmentServiceGrpc.getReadMethod().getFullMethodName(), Permission.READ)
                    .put(SegmentServiceGrpc.getSubscribeMethod().getFullMethodName(), Permission.READ)
                    .put(SegmentServiceGrpc.getSubscribePrefixMethod().getFullMethodName(), Permission.READ)
                    .put(SegmentServiceGrpc.getCreateSegmentMethod().getFullMethodName(), Permission.WRITE)
                    .put(SegmentServiceGrpc.getOpenWriterMethod().getFullMethodName(), Permission.WRITE)
                    .put(SegmentServiceGrpc.getRemoveWriterMethod().getFullMethodName(), Permission.WRITE)
                    .put(SegmentServiceGrpc.getAppendMethod().getFullMethodName(), Permission.WRITE)
                    .put(SegmentServiceGrpc.getSealSegmentMethod().getFullMethodName(), Permission.WRITE)
                    .put(SegmentServiceGrpc.getTruncateSegmentMethod().getFullMethodName(), Permission.ADMINISTER)
                    .put(SegmentServiceGrpc.getSetRetentionMethod().getFullMethodName(), Permission.ADMINISTER)
                    .put(SegmentServiceGrpc.getDeleteSegmentMethod().getFullMethodName(), Permission.ADMINISTER)
                    .buildOrThrow();

    /** A method that neither table lists requires {@link Permission#ADMINISTER} on the cluster. */
    private static final ImmutableMap<String, Permission> CLUSTER_PERMISSIONS =
            ImmutableMap.<String, Permission>builder()
                    .put(AdminServiceGrpc.getGetClusterStatusMethod().getFullMethodName(), Permission.READ)
                    .put(AdminServiceGrpc.getGetNodeStatusMethod().getFullMethodName(), Permission.READ)
                    .put(ProtectionServiceGrpc.getMeasureRemovedBytesMethod().getFullMethodName(), Permission.READ)
                    .putAll(PeerServiceGrpc.getServiceDescriptor().getMethods().stream()
                            .map(method -> Map.entry(method.getFullMethodName(), Permission.COORDINATE))
                            .toList())
                    .buildOrThrow();

    /** The administrative calls that change no stored state, or only continue an audited one. */
    private static final ImmutableSet<String> UNAUDITED_METHODS = ImmutableSet.of(
            PinServiceGrpc.getListPinsMethod().getFullMethodName(),
            ProtectionServiceGrpc.getListRulesMethod().getFullMethodName(),
            AdminServiceGrpc.getReportReplicaLagMethod().getFullMethodName(),
            ProtectionServiceGrpc.getListCommitTimesMethod().getFullMethodName(),
            ProtectionServiceGrpc.getReadRecoverableMethod().getFullMethodName(),
            ProtectionServiceGrpc.getExportAttributesMethod().getFullMethodName(),
            PinServiceGrpc.getRenewPinMethod().getFullMethodName(),
            AdminServiceGrpc.getImportMetadataMethod().getFullMethodName());

    private final ListenerSecurity security;
    private final String clusterId;
    private final ListenerBudgets budgets;
    private final AccessRefusals unauthenticatedCalls = new AccessRefusals(Status.Code.UNAUTHENTICATED);
    private final AccessRefusals deniedCalls = new AccessRefusals(Status.Code.PERMISSION_DENIED);

    /** What a client states at the start of a call, and the connection on which it does. */
    record CallStart(
            MethodDescriptor<?, ?> method,
            @Nullable String clusterId,
            @Nullable String authorization,
            @Nullable SSLSession session,
            @Nullable SocketAddress remoteAddress) {}

    public SegmentGateway(ListenerSecurity security, String clusterId, ListenerBudgets budgets) {
        this.security = security;
        this.clusterId = clusterId;
        this.budgets = budgets;
    }

    public ListenerBudgets getBudgets() {
        return budgets;
    }

    AccessRefusals getUnauthenticatedCalls() {
        return unauthenticatedCalls;
    }

    AccessRefusals getDeniedCalls() {
        return deniedCalls;
    }

    void registerMetrics(MeterRegistry registry) {
        budgets.registerMetrics(registry);
        unauthenticatedCalls.registerMetrics(registry);
        deniedCalls.registerMetrics(registry);
    }

    /** Moves {@code memory} out of the anonymous budget and returns the call's rights, or throws its refusal. */
    CallAccess admitCall(CallStart call, CallMemory memory) throws StatusException {
        CallHeaders.checkClusterId(call.clusterId(), clusterId);
        Optional<Delegation> delegation = Optional.ofNullable(call.authorization())
                .filter(_ -> Routing.isServedByOwner(call.method()))
                .flatMap(Delegation::parseHeader);
        Caller caller = (delegation.isPresent()
                        ? security.authenticateDelegation(call.session(), delegation.get())
                        : security.authenticateCaller(call.session(), call.authorization()))
                .orElseThrow(() ->
                        unauthenticatedCalls.recordRefusal(call, "a known token or a client certificate is required"));
        String principal = caller.getPrincipal();
        String methodName = call.method().getFullMethodName();
        NameScope scope = findScope(caller, methodName)
                .orElseThrow(
                        () -> deniedCalls.recordRefusal(call, "no grant of '" + principal + "' permits " + methodName));
        memory.setPrincipal(principal);
        if (!memory.tryAuthorize()) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(memory.describeRefusal())
                    .asException();
        }
        return new CallAccess(principal, scope, delegation.isPresent());
    }

    /** Returns the names on which {@code caller} may call the method, or empty if it may not call it. */
    private static Optional<NameScope> findScope(Caller caller, String methodName) {
        Permission permission = SEGMENT_PERMISSIONS.get(methodName);
        if (permission != null) {
            return caller.hasSegmentPermission(permission)
                    ? Optional.of(caller.getScope(permission))
                    : Optional.empty();
        }
        Permission clusterPermission =
                Objects.requireNonNullElse(CLUSTER_PERMISSIONS.get(methodName), Permission.ADMINISTER);
        // A node reads the holds before it deletes a Kafka topic.
        boolean isNodeLookup =
                methodName.equals(ProtectionServiceGrpc.getListRulesMethod().getFullMethodName())
                        && caller.hasClusterPermission(Permission.COORDINATE);
        return isNodeLookup || caller.hasClusterPermission(clusterPermission)
                ? Optional.of(NameScope.ALL)
                : Optional.empty();
    }

    /** Returns whether {@code method} requires {@link Permission#ADMINISTER} to change something, or seals a segment for good. */
    static boolean isAudited(MethodDescriptor<?, ?> method) {
        String name = method.getFullMethodName();
        Permission permission =
                SEGMENT_PERMISSIONS.getOrDefault(name, CLUSTER_PERMISSIONS.getOrDefault(name, Permission.ADMINISTER));
        return permission == Permission.ADMINISTER
                ? !UNAUDITED_METHODS.contains(name)
                : name.equals(SegmentServiceGrpc.getSealSegmentMethod().getFullMethodName());
    }

    /** Returns whether {@code method} of the segment service changes a segment or a writer. */
    public static boolean isMutation(MethodDescriptor<?, ?> method) {
        Permission permission = SEGMENT_PERMISSIONS.get(method.getFullMethodName());
        return permission == Permission.WRITE || permission == Permission.ADMINISTER;
    }
}
