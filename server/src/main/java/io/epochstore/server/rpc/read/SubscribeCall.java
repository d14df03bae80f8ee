package io.epochstore.server.rpc.read;

import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.protocol.v1.SubscriptionStart;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.server.listener.CallControl;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.EvictingBudget;
import io.epochstore.server.rpc.call.RequestRouter;
import io.epochstore.server.rpc.call.ResponseStream;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;

/** Passes the requests of one {@code Subscribe} call to its {@link SubscriptionStream}. */
final class SubscribeCall implements StreamObserver<SubscribeRequest> {
    private final ResponseStream<PayloadResponse> responses;
    private final SubscriptionStream stream;

    SubscribeCall(RequestRouter router, SerialExecutor retryExecutor, StreamObserver<PayloadResponse> observer) {

        CallMemory memory = CallControl.getCurrent().getMemory();
        EvictingBudget.Account sendAccount = memory.openDeliveryAccount();
        responses = new ResponseStream<>(observer, ResponseStream.READY_WHEN_EMPTY);
        stream = new SubscriptionStream(router, retryExecutor, memory, sendAccount, new EventBatcher(responses));
        responses.addTerminationListener(stream::close);
        responses.addCloseListener(sendAccount::close);
        responses.enableManualFlowControl();
        responses.requestNext();
    }

    static void applyRequest(SubscribeRequest request, SubscriptionStream stream) {
        for (SubscriptionStart start : request.getStartsList()) {
            stream.startSubscription(
                    start.getSubscriptionId(), start.getSegmentId(), start.getOffset(), start.getLimitOffset());
        }
        request.getLimitsList().forEach(limit -> stream.raiseLimit(limit.getSubscriptionId(), limit.getLimitOffset()));
        request.getCancelledSubscriptionIdsList().forEach(stream::cancelSubscription);
        stream.flush();
    }

    @Override
    public void onNext(SubscribeRequest request) {
        applyRequest(request, stream);
        responses.runWhenReady(responses::requestNext);
    }

    @Override
    public void onError(Throwable cancellation) {
        // The termination listener closes the stream.
    }

    @Override
    public void onCompleted() {
        responses.finishCall(Status.OK);
    }
}
