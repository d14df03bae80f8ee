package io.epochstore.server.listener;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.epochstore.core.api.NameScope;
import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.RoutingServiceGrpc;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.peer.PeerServiceGrpc;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.security.Caller;
import io.epochstore.server.security.Delegation;
import io.epochstore.server.security.ListenerSecurity;
import io.epochstore.server.security.Permission;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.SSLSession;

/**
 * Authenticates each call once, when it starts. It decides a call about the cluster itself. For a call about segments
 * it supplies the caller's scope, which the container checks against the segment row that the request loads anyway.
 */
public final class AccessInterceptor implements ServerInterceptor {
    private static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
    private static final Context.Key<CallAccess> ACCESS = Context.key("call-access");

    private static final ImmutableMap<String, Permission> SEGMENT_PERMISSIONS =
            ImmutableMap.<String, Permission>builder()
                    .put(RoutingServiceGrpc.getWatchRoutesMethod().getFullMethodName(), Permission.DESCRIBE)
                    .put(RoutingServiceGrpc.getReportUnusableNodeMethod().getFullMethodName(), Permission.DESCRIBE)
                    .put(SegmentServiceGrpc.getPingMethod().getFullMethodName(), Permission.DESCRIBE)
                    .put(HealthGrpc.getWatchMethod().getFullMethodName(), Permission.DESCRIBE)
                    .put(ServerReflectionGrpc.getServerReflectionInfoMethod().getFullMethodName(), Permission.DESCRIBE)
                    .put(SegmentServiceGrpc.getGetSegmentInfoMethod().getFullMethodName(), Permission.DESCRIBE)
                    .put(SegmentServiceGrpc.getListSegmentsMethod().getFullMethodName(), Permission.READ)
                    .put(SegmentServiceGrpc.getFindOffsetMethod().getFullMethodName(), Permission.READ)
                    .put(SegmentServiceGrpc.getReadMethod().getFullMethodName(), Permission.READ)
                    .put(SegmentServiceGrpc.getSubscribeMethod().getFullMethodName(), Permission.READ)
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
                    .putAll(PeerServiceGrpc.getServiceDescriptor().getMethods().stream()
                            .map(method -> Map.entry(method.getFullMethodName(), Permission.COORDINATE))
                            .toList())
                    .buildOrThrow();

    private final ListenerSecurity security;
    private final AccessRefusals unauthenticatedCalls = new AccessRefusals(Status.Code.UNAUTHENTICATED);
    private final AccessRefusals deniedCalls = new AccessRefusals(Status.Code.PERMISSION_DENIED);

    private record CallAccess(String principal, NameScope scope, boolean forwarded) {}

    public AccessInterceptor(ListenerSecurity security) {
        this.security = security;
    }

    /** Returns the names that the current call may access. Valid only in a service method. */
    public static NameScope getCallScope() {
        return getCallAccess().scope();
    }

    /** Returns whether another node has forwarded the current call. Valid only in a service method. */
    public static boolean isCallForwarded() {
        return getCallAccess().forwarded();
    }

    /** Adds the credentials with which this node forwards the current call to {@code headers}. */
    public static void addDelegation(Metadata headers) {
        headers.put(AUTHORIZATION, new Delegation(getCallAccess().principal(), getCallScope()).toHeader());
    }

    /** Returns whether {@code method} is addressed to the owner of a container. */
    public static boolean isForwardable(MethodDescriptor<?, ?> method) {
        return SegmentServiceGrpc.SERVICE_NAME.equals(method.getServiceName())
                || method.getFullMethodName()
                        .equals(AdminServiceGrpc.getRunMaintenanceMethod().getFullMethodName());
    }

    /** Ends a call that has not reached its handler. */
    public static <Q> ServerCall.Listener<Q> refuseCall(ServerCall<Q, ?> call, Status status) {
        call.close(status, new Metadata());
        return new ServerCall.Listener<>() {};
    }

    void registerMetrics(MeterRegistry registry) {
        unauthenticatedCalls.registerMetrics(registry);
        deniedCalls.registerMetrics(registry);
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        MethodDescriptor<Q, R> method = call.getMethodDescriptor();
        String methodName = method.getFullMethodName();
        if (methodName.equals(HealthGrpc.getCheckMethod().getFullMethodName())) {
            return next.startCall(call, headers);
        }
        SSLSession session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
        String authorization = headers.get(AUTHORIZATION);
        Optional<Delegation> delegation = Optional.ofNullable(authorization)
                .filter(_ -> isForwardable(method))
                .flatMap(Delegation::parseHeader);
        Optional<Caller> caller = delegation.isPresent()
                ? security.authenticateDelegation(session, delegation.get())
                : security.authenticateCaller(session, authorization);
        if (caller.isEmpty()) {

            return refuseCall(
                    call,
                    unauthenticatedCalls.recordRefusal(call, "a known token or a client certificate is required"));
        }
        String principal = caller.get().getPrincipal();
        Optional<NameScope> scope = findScope(caller.get(), methodName);
        if (scope.isEmpty()) {
            return refuseCall(
                    call, deniedCalls.recordRefusal(call, "no grant of '" + principal + "' permits " + methodName));
        }
        CallMemory memory = CallControl.getCurrent().getMemory();
        memory.setPrincipal(principal);
        if (!memory.tryAuthorize()) {
            return refuseCall(call, Status.RESOURCE_EXHAUSTED.withDescription(memory.describeRefusal()));
        }
        var access = new CallAccess(principal, scope.get(), delegation.isPresent());
        return Contexts.interceptCall(Context.current().withValue(ACCESS, access), call, headers, next);
    }

    private static CallAccess getCallAccess() {
        return requireNonNull(ACCESS.get(), "the current call is not authorized");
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
        return caller.hasClusterPermission(clusterPermission) ? Optional.of(NameScope.ALL) : Optional.empty();
    }
}
