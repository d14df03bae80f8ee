package io.epochstore.server.listener;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.grpc.BindableService;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Writes the {@linkplain SegmentGateway#isAudited audited} gRPC calls that this node serves to the {@link AuditLog}. Thread-safe. */
public final class AuditInterceptor implements ServerInterceptor {
    private static final TextFormat.Printer PRINTER =
            TextFormat.printer().emittingSingleLine(true).escapingNonAscii(false);

    private AuditInterceptor() {}

    public static BindableService enableAuditing(BindableService service) {
        return () -> ServerInterceptors.intercept(service, new AuditInterceptor());
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (!SegmentGateway.isAudited(call.getMethodDescriptor())) {
            return next.startCall(call, headers);
        }
        var audited = new AuditedCall<>(call);
        return new SimpleForwardingServerCallListener<>(next.startCall(audited, headers)) {
            @Override
            public void onMessage(Q request) {
                audited.recordRequest((Message) request);
                super.onMessage(request);
            }
        };
    }

    private static String formatResponse(Message response) {
        return findField(response, "error")
                .map(error -> "FAILED error={" + error + "}")
                .or(() -> findField(response, "segment").map(segment -> "OK segment={" + segment + "}"))
                .orElse("OK");
    }

    private static Optional<String> findField(Message message, String name) {
        return Optional.<FieldDescriptor>ofNullable(
                        message.getDescriptorForType().findFieldByName(name))
                .filter(field -> !field.isRepeated() && message.hasField(field))
                .map(field -> message.getField(field) instanceof Message value ? formatMessage(value) : "");
    }

    private static String formatMessage(Message message) {
        return PRINTER.printToString(message).strip();
    }

    private static final class AuditedCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
        private final AuditLog log;
        private final AtomicReference<Optional<AuditLog.Call>> unanswered = new AtomicReference<>(Optional.empty());

        AuditedCall(ServerCall<Q, R> call) {
            super(call);
            CallAccess access = AccessInterceptor.getCallAccess();
            log = new AuditLog(
                    access.principal(), call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR), access.forwarded());
        }

        void recordRequest(Message request) {
            unanswered.set(Optional.of(
                    log.recordCall(requireNonNull(getMethodDescriptor().getBareMethodName()), formatMessage(request))));
        }

        @Override
        public void sendMessage(R response) {
            takeUnanswered().ifPresent(call -> call.recordResult(formatResponse((Message) response)));
            super.sendMessage(response);
        }

        @Override
        public void close(Status status, Metadata trailers) {
            takeUnanswered().ifPresent(call -> call.recordResult("FAILED status=" + status.getCode()));
            super.close(status, trailers);
        }

        private Optional<AuditLog.Call> takeUnanswered() {
            return requireNonNull(unanswered.getAndSet(Optional.empty()));
        }
    }
}
