package io.epochstore.server.listener;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.epochstore.core.api.NameScope;
import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.RoutingServiceGrpc;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.peer.PeerServiceGrpc;
import io.epochstore.server.security.Caller;
import io.epochstore.server.security.ListenerSecurity;
import io.epochstore.server.security.Permission;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import java.util.Map;
import java.util.Objects;

/**
 * Authenticates each call once, when it starts. It decides a call about the cluster itself. For a call about segments
 * it supplies the caller's scope, which the container checks against the segment row that the request loads anyway.
 */
public final class AccessInterceptor implements ServerInterceptor {
    private static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
    private static final Context.Key<NameScope> SCOPE = Context.key("name-scope");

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

    AccessInterceptor(ListenerSecurity security) {
        this.security = security;
    }

    /** Returns the names that the current call may access. Valid only in a service method. */
    public static NameScope getCallScope() {
        return requireNonNull(SCOPE.get(), "the current call has no name scope");
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        String method = call.getMethodDescriptor().getFullMethodName();
        if (method.equals(HealthGrpc.getCheckMethod().getFullMethodName())) {
            return next.startCall(call, headers);
        }
        Caller caller = security.authenticateCaller(
                        call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION), headers.get(AUTHORIZATION))
                .orElse(null);
        if (caller == null) {
            return refuseCall(
                    call, Status.UNAUTHENTICATED.withDescription("a known token or a client certificate is required"));
        }
        Permission permission = SEGMENT_PERMISSIONS.get(method);
        if (permission != null && caller.hasSegmentPermission(permission)) {
            return Contexts.interceptCall(
                    Context.current().withValue(SCOPE, caller.getScope(permission)), call, headers, next);
        }
        if (caller.hasClusterPermission(
                Objects.requireNonNullElse(CLUSTER_PERMISSIONS.get(method), Permission.ADMINISTER))) {
            return Contexts.interceptCall(Context.current().withValue(SCOPE, NameScope.ALL), call, headers, next);
        }
        return refuseCall(
                call,
                Status.PERMISSION_DENIED.withDescription(
                        "no grant of '" + caller.getPrincipal() + "' permits " + method));
    }

    private static <Q> ServerCall.Listener<Q> refuseCall(ServerCall<Q, ?> call, Status status) {
        call.close(status, new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
