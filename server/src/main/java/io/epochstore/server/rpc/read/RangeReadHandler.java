package io.epochstore.server.rpc.read;

import static io.epochstore.protocol.Routing.getContainerOfSegment;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.SegmentStore;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.rpc.call.RequestRouter;
import io.epochstore.server.rpc.call.ResponseStream;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Serves {@code Read} calls, each in a task that pulls from its container as fast as the client receives. */
final class RangeReadHandler {
    private static final int MAX_CONCURRENT_READS = 4096;
    private static final int RESPONSE_BYTES = 1 << 20;
    private static final int MAX_BUFFERED_BYTES = 256 << 10;

    /** A client that receives nothing for this long loses its call, which frees the call's read-ahead for others. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

    private final Scheduler scheduler;
    private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READS);

    /** Bytes that have left their container and await a client. */
    private final MemoryBudget sendBudget;

    RangeReadHandler(Scheduler scheduler, MemoryBudget sendBudget) {
        this.scheduler = scheduler;
        this.sendBudget = sendBudget;
    }

    void startRead(RequestRouter router, ReadRequest request, StreamObserver<PayloadResponse> observer) {
        var responses = new ResponseStream<>(observer, MAX_BUFFERED_BYTES);
        scheduler.start("range-read", () -> {
            try {
                sendRange(router, request, responses);
            } catch (RuntimeException | OutOfMemoryError failure) {
                ErrorDetail error = router.toError(getContainerOfSegment(request.getSegmentId()), failure);
                responses.sendResponse(new PayloadResponse(
                        ReadResponse.newBuilder().setError(error).build(), List.of()));
            }
            responses.finishCall(Status.OK);
        });
    }

    private void sendRange(RequestRouter router, ReadRequest request, ResponseStream<PayloadResponse> responses) {
        SegmentStore container = router.getContainer(getContainerOfSegment(request.getSegmentId()));
        long maxLength = request.hasMaxLength() ? request.getMaxLength() : Long.MAX_VALUE;
        if (!readPermits.tryAcquire()) {
            throw new RequestException(
                    ErrorReason.OVERLOADED, "the node already serves " + MAX_CONCURRENT_READS + " range reads");
        }
        long startNanos = System.nanoTime();
        try (RangeRead read =
                scheduler.await(container.openRead(request.getSegmentId(), request.getOffset(), maxLength))) {
            ReadResponse.Builder next =
                    ReadResponse.newBuilder().setOffset(request.getOffset()).setEndOffset(read.getEndOffset());
            if (next.getOffset() == next.getEndOffset()) {
                responses.sendResponse(new PayloadResponse(next.build(), List.of()));
            }
            while (next.getOffset() < next.getEndOffset()) {
                ByteBuf bytes = scheduler.await(read.readNext()).orElseThrow();
                try {
                    if (next.getOffset() == request.getOffset()) {
                        router.getMetrics().recordRead(startNanos);
                    }
                    sendBytes(bytes, next, responses);
                } finally {
                    bytes.release();
                }
            }
        } finally {
            readPermits.release();
        }
    }

    /** Sends {@code bytes} from the offset in {@code next}, and advances that offset. */
    private void sendBytes(ByteBuf bytes, ReadResponse.Builder next, ResponseStream<PayloadResponse> responses) {
        int sizeBytes = bytes.readableBytes();
        if (!sendBudget.tryAcquire(sizeBytes, 0)) {
            throw new RequestException(
                    ErrorReason.OVERLOADED,
                    "the send budget of " + sendBudget.getCapacityBytes() + " bytes is exhausted");
        }
        try {
            for (int index = bytes.readerIndex(); index < bytes.writerIndex(); index += RESPONSE_BYTES) {
                int length = Math.min(RESPONSE_BYTES, bytes.writerIndex() - index);
                responses.sendResponse(new PayloadResponse(next.build(), List.of(bytes.slice(index, length))));
                next.setOffset(next.getOffset() + length);
                awaitReady(responses);
            }
        } finally {
            sendBudget.release(sizeBytes);
        }
    }

    private void awaitReady(ResponseStream<PayloadResponse> responses) {
        CompletableFuture<Boolean> ready = responses.whenReady();
        if (!scheduler.awaitCompletion(ready, STALL_TIMEOUT) || !Futures.getCompleted(ready)) {
            throw new RequestException(
                    ErrorReason.OVERLOADED, "the client received no data for " + STALL_TIMEOUT.toSeconds() + " s");
        }
    }
}
