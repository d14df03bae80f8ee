package io.epochstore.server.rpc.append;

import static io.epochstore.protocol.Routing.getContainerOfSegment;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.runtime.Futures;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.rpc.call.RequestRouter;
import io.epochstore.server.rpc.call.ResponseStream;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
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
    private final PausedStreams pausedStreams;
    private final Executor flushExecutor;
    private final ResponseStream<AppendResponse> responses;

    /** Reused while it is pending, so that a stream that is resumed early adds no waiter. Confined to {@link #onNext}. */
    private CompletableFuture<?> readCondition = CompletableFuture.allOf();

    // Guarded by this.
    private final List<AppendReply> unsentReplies = new ArrayList<>();
    private long unansweredCount;
    private boolean halfClosed;

    /** {@code flushExecutor} runs a task after the current one, so that one response carries a commit's replies. */
    AppendCall(
            RequestRouter router,
            MemoryBudget appendBudget,
            ByteBufAllocator allocator,
            PausedStreams pausedStreams,
            Executor flushExecutor,
            StreamObserver<AppendResponse> observer) {
        this.router = router;
        this.appendBudget = appendBudget;
        this.allocator = allocator;
        this.pausedStreams = pausedStreams;
        this.flushExecutor = flushExecutor;
        this.responses = new ResponseStream<>(observer, Calls.CONTROL_BUFFER_BYTES);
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
            submitAppends(request);
        }
        if (readCondition.isDone()) {
            readCondition = responses.whenReady().thenCompose(_ -> appendBudget.whenAvailable());
        }
        CompletableFuture<?> condition = readCondition;
        Futures.addListener(pausedStreams.pauseUntil(condition), () -> resumeReading(condition));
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

    private void resumeReading(CompletableFuture<?> condition) {
        if (condition.isDone() || responses.isReady()) {
            responses.requestNext();
        } else {
            responses.finishCall(Status.RESOURCE_EXHAUSTED.withDescription("the client does not read its replies, and "
                    + PausedStreams.MAX_STREAMS + " other streams are paused"));
        }
    }

    /**
     * Copies each container's payloads to a buffer of their own. A container that waits for the store then holds only the
     * memory that it has charged, where a slice would keep whole socket buffers and other containers' payloads.
     */
    private void submitAppends(ReceivedAppends request) {
        IntObjectMap<ContainerBatch> batches = new IntObjectHashMap<>();
        List<Run> runs = splitIntoRuns(request.getHeaders(), batches);
        try {
            batches.values()
                    .forEach(batch -> batch.payloads = allocator.buffer(batch.payloadBytes, batch.payloadBytes));
            runs.forEach(run -> run.batch.readRun(run, request));
            batches.values().forEach(this::submitBatch);
        } finally {
            batches.values().forEach(batch -> batch.payloads.release());
        }
    }

    /** Also adds the runs' sizes to their {@code batches}. */
    private static List<Run> splitIntoRuns(List<AppendHeader> headers, IntObjectMap<ContainerBatch> batches) {
        List<Run> runs = new ArrayList<>();
        for (int index = 0; index < headers.size(); ) {
            int startIndex = index;
            int containerId = getContainerOfSegment(headers.get(index).getSegmentId());
            int payloadBytes = 0;
            while (index < headers.size()
                    && getContainerOfSegment(headers.get(index).getSegmentId()) == containerId) {
                payloadBytes += headers.get(index++).getLength();
            }
            ContainerBatch batch = batches.computeIfAbsent(containerId, ContainerBatch::new);
            batch.payloadBytes += payloadBytes;
            runs.add(new Run(batch, headers.subList(startIndex, index), payloadBytes));
        }
        return runs;
    }

    private void submitBatch(ContainerBatch batch) {
        // The callbacks live until the commit, so they must not reference the batch and its payloads.
        int containerId = batch.containerId;
        ImmutableLongArray requestIds = batch.requestIds.build();
        long startNanos = System.nanoTime();
        router.dispatchRequest(
                containerId,
                container -> container.append(batch.appends, batch.payloads.retain()::release),
                outcomes -> {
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
            flushExecutor.execute(this::flushReplies);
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

    /** Consecutive appends to one container, whose payloads are copied together. */
    private record Run(ContainerBatch batch, List<AppendHeader> headers, int payloadBytes) {}

    /** The appends of one request to one container. */
    private static final class ContainerBatch {
        private final int containerId;
        private final List<Append> appends = new ArrayList<>();
        private final ImmutableLongArray.Builder requestIds = ImmutableLongArray.builder();
        private int payloadBytes;
        private ByteBuf payloads = Unpooled.EMPTY_BUFFER;

        ContainerBatch(int containerId) {
            this.containerId = containerId;
        }

        void readRun(Run run, ReceivedAppends request) {
            int payloadIndex = payloads.writerIndex();
            request.readPayload(payloads, run.payloadBytes);
            for (AppendHeader header : run.headers) {
                requestIds.add(header.getRequestId());
                appends.add(new Append(
                        new WriterKey(header.getSegmentId(), header.getWriterIdHigh(), header.getWriterIdLow()),
                        header.getGeneration(),
                        header.getSequence(),
                        header.getAcknowledgedSequence(),
                        toExpectedOffset(header),
                        header.getCrc32C(),
                        payloads,
                        payloadIndex,
                        header.getLength()));
                payloadIndex += header.getLength();
            }
        }

        /** A negative offset from the client must be refused, and not be mistaken for {@link Append#ANY_OFFSET}. */
        private static long toExpectedOffset(AppendHeader header) {
            if (!header.hasExpectedOffset()) {
                return Append.ANY_OFFSET;
            }
            return header.getExpectedOffset() == Append.ANY_OFFSET ? Long.MIN_VALUE : header.getExpectedOffset();
        }
    }
}
