package io.epochstore.server.listener;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Writes the {@linkplain MethodRule#audit audited} gRPC calls that this node serves to the {@link AuditLog}. Thread-safe. */
public final class AuditInterceptor implements ServerInterceptor {
    private static final TextFormat.Printer PRINTER =
            TextFormat.printer().emittingSingleLine(true).escapingNonAscii(false);
    private static final ImmutableSet<String> FIELDS_WITHOUT_USER_DATA = ImmutableSet.of("segment_id", "reason");

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        MethodRule.Audit audit =
                MethodRule.forMethod(call.getMethodDescriptor()).audit();
        if (audit == MethodRule.Audit.NONE) {
            return next.startCall(call, headers);
        }
        var audited = new AuditedCall<>(call, /* omitsUserData= */ audit == MethodRule.Audit.WITHOUT_USER_DATA);
        return new SimpleForwardingServerCallListener<>(next.startCall(audited, headers)) {
            @Override
            public void onMessage(Q request) {
                audited.recordRequest((Message) request);
                super.onMessage(request);
            }
        };
    }

    private static final class AuditedCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
        private final AuditLog log;
        private final boolean omitsUserData;
        private final AtomicReference<Optional<AuditLog.Call>> unanswered = new AtomicReference<>(Optional.empty());

        AuditedCall(ServerCall<Q, R> call, boolean omitsUserData) {
            super(call);
            this.omitsUserData = omitsUserData;
            log = AccessInterceptor.getCallAccess().openAuditLog();
        }

        void recordRequest(Message request) {
            unanswered.set(Optional.of(
                    log.recordCall(requireNonNull(getMethodDescriptor().getBareMethodName()), formatMessage(request))));
        }

        private String formatResponse(Message response) {
            return findField(response, "error")
                    .map(error -> "FAILED error={" + error + "}")
                    .or(() -> findField(response, "segment").map(segment -> "OK segment={" + segment + "}"))
                    .orElse("OK");
        }

        private Optional<String> findField(Message message, String name) {
            return Optional.<FieldDescriptor>ofNullable(
                            message.getDescriptorForType().findFieldByName(name))
                    .filter(field -> !field.isRepeated() && message.hasField(field))
                    .map(field -> message.getField(field) instanceof Message value ? formatMessage(value) : "");
        }

        private String formatMessage(Message message) {
            Message.Builder logged = message.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance());
            if (omitsUserData) {
                message.getAllFields().keySet().stream()
                        .filter(field -> !FIELDS_WITHOUT_USER_DATA.contains(field.getName()))
                        .forEach(logged::clearField);
            }
            return PRINTER.printToString(logged).strip();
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
