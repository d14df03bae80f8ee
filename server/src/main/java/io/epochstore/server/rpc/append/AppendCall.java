package io.epochstore.server.rpc.append;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.Outcome;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.runtime.Futures;
import io.epochstore.server.listener.CallControl;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.rpc.call.RequestRouter;
import io.epochstore.server.rpc.call.ResponseStream;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;

/**
 * One {@code Append} stream. It reads the next request only while the node's append budget is available and the client
 * reads its replies, so HTTP/2 flow control slows the writers. It never waits for one container.
 */
final class AppendCall implements StreamObserver<ReceivedAppends> {
    private final RequestRouter router;
    private final MemoryBudget appendBudget;
    private final ByteBufAllocator allocator;
    private final CallControl control = CallControl.getCurrent();
    private final Executor flushExecutor;
    private final Runnable requestListener;
    private final ResponseStream<AppendResponse> responses;

    /** Cancelled with the call, so that the budget does not retain ended calls during an outage. */
    private volatile CompletableFuture<Void> budgetAvailability = CompletableFuture.allOf();

    // Guarded by this.
    private final List<AppendReply> unsentReplies = new ArrayList<>();
    private long unansweredCount;
    private boolean halfClosed;

    /** {@code flushExecutor} runs a task after the current one, so that one response carries a commit's replies. */
    AppendCall(
            RequestRouter router,
            MemoryBudget appendBudget,
            ByteBufAllocator allocator,
            Executor flushExecutor,
            Runnable requestListener,
            StreamObserver<AppendResponse> observer) {
        this.router = router;
        this.appendBudget = appendBudget;
        this.allocator = allocator;
        this.flushExecutor = flushExecutor;
        this.requestListener = requestListener;
        this.responses = new ResponseStream<>(observer, Calls.CONTROL_BUFFER_BYTES);
        responses.addTerminationListener(() -> budgetAvailability.cancel(false));
        responses.enableManualFlowControl();
        responses.requestNext();
    }

    @Override
    public void onNext(ReceivedAppends request) {
        try (request) {
            Status status = request.validateFraming();
            if (!status.isOk()) {
                responses.finishCall(status);
                return;
            }
            synchronized (this) {
                unansweredCount += request.getHeaders().size();
            }
            requestListener.run();
            ContainerBatch.splitRequest(request, allocator, this::submitBatch);
        }
        responses.runWhenReady(this::readWhenBudgetAvailable);
    }

    @Override
    public void onError(Throwable cancellation) {
        // The submitted appends still commit, and a retry is deduplicated.
    }

    @Override
    public synchronized void onCompleted() {
        halfClosed = true;
        flushReplies();
    }

    private void readWhenBudgetAvailable() {
        budgetAvailability = appendBudget.whenAvailable();
        Futures.addListener(budgetAvailability, responses::requestNext);
    }

    private void submitBatch(ContainerBatch batch) {
        // The callbacks live until the commit, so they must not reference the batch and its payloads.
        int containerId = batch.getContainerId();
        ImmutableLongArray requestIds = batch.getRequestIds();
        long startNanos = router.getMetrics().getNanoTime();
        router.dispatchRequest(
                containerId,
                batch::appendTo,
                results -> {
                    List<Outcome<Long>> outcomes = results.toOutcomes();
                    router.getMetrics().recordAppendBatch(startNanos);
                    addReplies(requestIds, index -> toReply(containerId, outcomes.get(index)));
                },
                error -> addReplies(requestIds, _ -> AppendReply.newBuilder().setError(error)));
    }

    private AppendReply.Builder toReply(int containerId, Outcome<Long> outcome) {
        AppendReply.Builder reply = AppendReply.newBuilder();
        return switch (outcome) {
            case Outcome.Success(Long offset) -> reply.setOffset(offset);
            case Outcome.Failure<Long> failure ->
                reply.setError(router.toError(containerId, failure.code(), failure.message(), failure.offset()));
        };
    }

    private synchronized void addReplies(ImmutableLongArray requestIds, IntFunction<AppendReply.Builder> replyAtIndex) {
        if (unsentReplies.isEmpty()) {
            flushExecutor.execute(() -> control.runOrAbort(this::flushReplies));
        }
        for (int index = 0; index < requestIds.length(); index++) {
            unsentReplies.add(replyAtIndex
                    .apply(index)
                    .setRequestId(requestIds.get(index))
                    .build());
        }
    }

    private synchronized void flushReplies() {
        for (List<AppendReply> replies : Lists.partition(unsentReplies, ProtocolLimits.MAX_BATCH_ITEMS)) {
            responses.sendResponse(
                    AppendResponse.newBuilder().addAllReplies(replies).build());
        }
        unansweredCount -= unsentReplies.size();
        unsentReplies.clear();
        if (halfClosed && unansweredCount == 0) {
            responses.finishCall(Status.OK);
        }
    }
}
