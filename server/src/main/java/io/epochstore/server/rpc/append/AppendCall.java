package io.epochstore.server.rpc.append;

import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.runtime.Futures;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.rpc.call.ResponseStream;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** An {@link AppendStream} on gRPC. It reads a request only while the client reads its replies. */
final class AppendCall implements StreamObserver<ReceivedAppends> {
    private final ByteBufAllocator allocator;
    private final Executor resumeExecutor;
    private final ResponseStream<AppendResponse> responses;
    private final AppendStream stream;

    AppendCall(CallContext call, AppendMethod method, StreamObserver<AppendResponse> observer) {
        this.allocator = method.allocator();
        this.resumeExecutor = method.flushExecutor();
        this.responses = new ResponseStream<>(call, observer, Calls.CONTROL_BUFFER_BYTES);
        this.stream = new AppendStream(method, call.access(), call.control(), this::sendResponse);
        responses.addTerminationListener(stream::close);
        responses.enableManualFlowControl();
        responses.requestNext();
    }

    @Override
    public void onNext(ReceivedAppends request) {
        AppendMessage message;
        try (request) {
            Status status = request.validateFraming();
            if (!status.isOk()) {
                responses.finishCall(status);
                return;
            }
            message = request.toMessage(allocator);
        }
        try {
            CompletableFuture<Void> availability = stream.submitMessage(message);
            if (availability.isDone()) {
                requestNextWhenReady();
            } else {
                // gRPC delivers a buffered request on the requesting stack, which must not be that of the budget's
                // releaser.
                Futures.addListener(availability, () -> resumeExecutor.execute(this::requestNextWhenReady));
            }
        } finally {
            message.payloads().release();
        }
    }

    @Override
    public void onError(Throwable cancellation) {
        // The termination listener closes the stream.
    }

    @Override
    public void onCompleted() {
        stream.runWhenAnswered(() -> responses.finishCall(Status.OK));
    }

    private void requestNextWhenReady() {
        responses.runWhenReady(responses::requestNext);
    }

    private void sendResponse(List<BatchReplies> batches, List<Receipt> receipts) {
        AppendResponse.Builder response = AppendResponse.newBuilder().addAllReceipts(receipts);
        for (BatchReplies batch : batches) {
            for (int index = 0; index < batch.getCount(); index++) {
                AppendReply.Builder reply =
                        AppendReply.newBuilder().setRequestId(batch.requestIds().get(index));
                ErrorDetail error = batch.getError(index);
                response.addReplies(
                        error == null ? reply.setOffset(batch.results().getOffset(index)) : reply.setError(error));
            }
        }
        responses.sendResponse(response.build());
    }
}
