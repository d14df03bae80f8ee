package io.epochstore.server.listener;

import static java.util.Objects.requireNonNull;

import io.epochstore.protocol.CallHeaders;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.health.v1.HealthGrpc;

/** Passes each gRPC call through the {@link SegmentGateway}, and gives its handler the caller's rights. Thread-safe. */
public final class AccessInterceptor implements ServerInterceptor {
    private static final Context.Key<CallAccess> ACCESS = Context.key("call-access");

    private final SegmentGateway gateway;

    public AccessInterceptor(SegmentGateway gateway) {
        this.gateway = gateway;
    }

    /** Valid only in a service method. */
    public static CallAccess getCallAccess() {
        return requireNonNull(ACCESS.get(), "the current call is not authorized");
    }

    /** Ends a call that has not reached its handler. */
    public static <Q> ServerCall.Listener<Q> refuseCall(ServerCall<Q, ?> call, Status status) {
        call.close(status, new Metadata());
        return new ServerCall.Listener<>() {};
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        MethodDescriptor<Q, R> method = call.getMethodDescriptor();
        if (method.getFullMethodName().equals(HealthGrpc.getCheckMethod().getFullMethodName())) {
            return next.startCall(call, headers);
        }
        var start = new SegmentGateway.CallStart(
                method,
                headers.get(CallHeaders.CLUSTER_ID),
                headers.get(CallHeaders.AUTHORIZATION),
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION),
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
        try {
            CallAccess access =
                    gateway.admitCall(start, CallControl.getCurrent().getMemory());
            return Contexts.interceptCall(Context.current().withValue(ACCESS, access), call, headers, next);
        } catch (StatusException refusal) {
            return refuseCall(call, refusal.getStatus());
        }
    }
}
