package io.epochstore.client.path;

import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.client.call.CallStarter;
import io.epochstore.client.call.CallTarget;
import io.epochstore.client.call.NodeCall;
import io.epochstore.client.loop.ScheduledTask;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.PingRequest;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one unary call at a time, with a timeout and no retry, and reports only its status. Confined to the event loop. */
final class ProbeCall {
    /** Exceeds an Ethernet packet. A larger one would time out on slow links that are usable. */
    static final int PADDING_BYTES = 2 << 10;

    private final CallStarter dispatcher;
    private final Duration timeout;
    private ScheduledTask timer = ScheduledTask.NONE;
    private @Nullable NodeCall<?, ?> call;

    ProbeCall(CallStarter dispatcher, Duration timeout) {
        this.dispatcher = dispatcher;
        this.timeout = timeout;
    }

    /** Returns whether a node of this cluster produced {@code code}. One of an older version lacks the method. */
    static boolean isAccepted(Status.Code code) {
        return code == Status.Code.OK || code == Status.Code.UNIMPLEMENTED || code == Status.Code.RESOURCE_EXHAUSTED;
    }

    static boolean isDenied(Status.Code code) {
        return code == Status.Code.UNAUTHENTICATED || code == Status.Code.PERMISSION_DENIED;
    }

    boolean isPending() {
        return call != null;
    }

    void sendPing(CallTarget target, Consumer<Status.Code> listener) {
        sendRequest(target, SegmentServiceGrpc.getPingMethod(), PingRequest.getDefaultInstance(), listener);
    }

    /** Sends a ping that needs large packets in both directions. */
    void sendPaddedPing(CallTarget target, Consumer<Status.Code> listener) {
        sendPaddedPing(target, PADDING_BYTES, listener);
    }

    void sendPaddedPing(CallTarget target, int paddingBytes, Consumer<Status.Code> listener) {
        PingRequest request = PingRequest.newBuilder()
                .setPadding(UnsafeByteOperations.unsafeWrap(new byte[paddingBytes]))
                .build();
        sendRequest(target, SegmentServiceGrpc.getPingMethod(), request, listener);
    }

    /** Replaces the pending call, if there is one. A timeout has the code {@code DEADLINE_EXCEEDED}. */
    <Q, R> void sendRequest(
            CallTarget target, MethodDescriptor<Q, R> method, Q request, Consumer<Status.Code> listener) {
        cancel();
        Consumer<Status.Code> completion = code -> {
            cancel();
            listener.accept(code);
        };
        NodeCall<Q, R> started = dispatcher.startCall(
                target,
                method,
                new NodeCall.Handler<R>() {
                    @Override
                    public void onResponse(R response) {}

                    @Override
                    public void onClose(ErrorDetail error) {}
                },
                (ended, status) -> completion.accept(status.getCode()));
        call = started;
        timer = dispatcher.getLoop().schedule(timeout, () -> completion.accept(Status.Code.DEADLINE_EXCEEDED));
        started.requestResponses(1);
        started.sendLast(request);
    }

    void cancel() {
        timer.cancel();
        if (call != null) {
            call.cancel();
            call = null;
        }
    }
}
