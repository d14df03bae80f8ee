package io.epochstore.server.rpc.read;

import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.protocol.v1.SubscriptionStart;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.EvictingBudget;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.RequestRouter;
import io.epochstore.server.rpc.call.ResponseStream;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;

/** Passes the requests of one {@code Subscribe} call to its {@link SubscriptionStream}. */
final class SubscribeCall implements StreamObserver<SubscribeRequest> {
    private final ResponseStream<PayloadResponse> responses;
    private final SubscriptionStream stream;
    private final SubscribeLimiter limiter;
    private CompletableFuture<Void> lastRequest = CompletableFuture.allOf();

    SubscribeCall(
            CallContext call,
            RequestRouter router,
            SubscribeLimiter limiter,
            SerialExecutor retryExecutor,
            StreamObserver<PayloadResponse> observer) {
        this.limiter = limiter;
        CallMemory memory = call.getMemory();
        EvictingBudget.Account sendAccount = memory.openDeliveryAccount();
        responses = new ResponseStream<>(call, observer, ResponseStream.READY_WHEN_EMPTY);
        stream = new SubscriptionStream(
                router.restrictToCaller(call), retryExecutor, memory, sendAccount, new EventBatcher(responses));
        responses.addTerminationListener(stream::close);
        responses.addCloseListener(sendAccount::close);
        responses.enableManualFlowControl();
        responses.requestNext();
    }

    /** Returns a future that completes when {@code stream} accepts the next request. */
    static CompletableFuture<Void> applyRequest(
            SubscribeRequest request, SubscriptionStream stream, SubscribeLimiter limiter) {
        return limiter.runRequest(request.getStartsCount() + request.getLimitsCount(), () -> {
            stream.presentReceipts(request.getReceiptsList());
            for (SubscriptionStart start : request.getStartsList()) {
                stream.startSubscription(
                        start.getSubscriptionId(), start.getSegmentId(), start.getOffset(), start.getLimitOffset());
            }
            request.getLimitsList()
                    .forEach(limit -> stream.raiseLimit(limit.getSubscriptionId(), limit.getLimitOffset()));
            request.getCancelledSubscriptionIdsList().forEach(stream::cancelSubscription);
            return stream.finishRequest();
        });
    }

    @Override
    public void onNext(SubscribeRequest request) {
        lastRequest = applyRequest(request, stream, limiter);
        Futures.addListener(lastRequest, () -> responses.runWhenReady(responses::requestNext));
    }

    @Override
    public void onError(Throwable cancellation) {
        // The termination listener closes the stream.
    }

    @Override
    public void onCompleted() {
        Futures.addListener(lastRequest, () -> stream.runWhenEmpty(() -> responses.finishCall(Status.OK)));
    }
}
