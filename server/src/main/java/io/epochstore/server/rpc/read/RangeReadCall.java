package io.epochstore.server.rpc.read;

import static io.epochstore.protocol.Routing.getContainerOfSegment;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.RangeRead;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.EvictingBudget;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.CallReceipts;
import io.epochstore.server.rpc.call.RequestRouter;
import io.epochstore.server.rpc.call.ResponseStream;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** One {@code Read} call. Confined to its task, which pulls from the container as fast as the client receives. */
final class RangeReadCall {
    /** The heap of the tasks and the reader. */
    private static final int WORK_BYTES = 8 << 10;

    private static final int RESPONSE_BYTES = 1 << 20;

    /** A relay passes on only whole messages. Behind a slow link, a large one would look like silence, and be requested again. */
    private static final int FORWARDED_RESPONSE_BYTES = 16 << 10;

    /** Small responses are queued up to this size, so that the task does not wait for each of them. */
    private static final int MAX_BUFFERED_BYTES = 256 << 10;

    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration CHARGE_RETRY_DELAY = Duration.ofMillis(50);
    private static final int MAX_CHARGE_RETRIES = 60;

    private final RequestRouter router;
    private final Scheduler scheduler;
    private final CallMemory memory;
    private final EvictingBudget.Account sendAccount;
    private final Optional<CallReceipts> receipts;
    private final int maxResponseBytes;
    private final ReadRequest request;
    private final int containerId;
    private final ResponseStream<PayloadResponse> responses;
    private long nextOffset;

    /** Whether {@code sendAccount} has accepted the latest buffer. */
    private boolean charged;

    RangeReadCall(
            CallContext call,
            RequestRouter router,
            Scheduler scheduler,
            ReadRequest request,
            StreamObserver<PayloadResponse> observer) {

        this.router = router.restrictToCaller(call);
        this.memory = call.getMemory();
        this.sendAccount = memory.openDeliveryAccount();
        this.receipts = call.receipts();
        this.maxResponseBytes = call.access().forwarded() ? FORWARDED_RESPONSE_BYTES : RESPONSE_BYTES;
        this.scheduler = scheduler;

        this.request = request;
        this.containerId = getContainerOfSegment(request.getSegmentId());
        this.responses = new ResponseStream<>(call, observer, ResponseStream.READY_WHEN_EMPTY);
        this.nextOffset = request.getOffset();
    }

    void start() {
        scheduler.start("range-read", () -> {
            try {
                sendRange();
            } catch (CancellationException _) {
                // The client has cancelled the call, which is not an error.
            } catch (RuntimeException | OutOfMemoryError failure) {
                if (responses.isTerminated()) {
                    return; // The cancellation has closed the read, which must not count as an error.
                }
                responses.sendResponse(new PayloadResponse(
                        ReadResponse.newBuilder()
                                .setError(router.toError(containerId, failure))
                                .build(),
                        List.of()));
            } finally {
                responses.addCloseListener(sendAccount::close);
                responses.finishCall(Status.OK);
            }
        });
    }

    private void sendRange() {
        Container container = router.getContainer(containerId).withTenant(memory.getTenant());
        long maxLength = request.hasMaxLength() ? request.getMaxLength() : Long.MAX_VALUE;
        if (!memory.tryChargeWork(WORK_BYTES)) {
            throw new RequestException(ErrorReason.OVERLOADED, memory.describeRefusal());
        }
        long startNanos = router.getMetrics().getNanoTime();
        receipts.ifPresent(presented -> scheduler.await(presented.verifyAgainst(containerId, container)));
        try (RangeRead read = scheduler.await(container.openRead(request.getSegmentId(), nextOffset, maxLength))) {
            responses.addTerminationListener(read::close);
            if (nextOffset == read.getEndOffset()) {
                sendResponse(List.of(), read.getEndOffset());
            }
            while (nextOffset < read.getEndOffset()) {
                ByteBuf bytes =
                        scheduler.await(read.readNext(this::awaitCharge)).orElseThrow();
                try {
                    if (nextOffset == request.getOffset()) {
                        router.getMetrics().recordRead(startNanos);
                    }
                    sendBytes(bytes, read.getEndOffset());
                } finally {
                    bytes.release();
                }
            }
        } finally {
            memory.releaseWork(WORK_BYTES);
        }
    }

    /** A refused read is fetched again, so it first waits for other reads to leave the budget. */
    private void awaitCharge(int bytes) {
        charged = sendAccount.tryCharge(bytes);
        for (int retry = 0; !charged && bytes > MAX_BUFFERED_BYTES && retry < MAX_CHARGE_RETRIES; retry++) {
            scheduler.sleep(CHARGE_RETRY_DELAY);
            charged = sendAccount.tryCharge(bytes);
        }
    }

    private void sendBytes(ByteBuf bytes, long endOffset) {
        if (!charged) {
            throw new RequestException(
                    ErrorReason.OVERLOADED, sendAccount.getBudget().describeExhaustion());
        }
        while (bytes.isReadable()) {
            int length = Math.min(maxResponseBytes, bytes.readableBytes());
            sendResponse(List.of(bytes.readSlice(length)), endOffset);
            nextOffset += length;
            if (sendAccount.getChargedBytes() >= MAX_BUFFERED_BYTES) {
                awaitTransmission();
            }
        }
        if (responses.isReady()) {
            sendAccount.releaseAll();
        }
    }

    private void sendResponse(List<ByteBuf> data, long endOffset) {
        responses.sendResponse(PayloadResponse.ofRead(nextOffset, endOffset, data));
    }

    /** Ends the call of a stalled client, which frees its read-ahead for others. */
    private void awaitTransmission() {
        CompletableFuture<Boolean> ready = responses.whenReady();
        if (!scheduler.awaitCompletion(ready, STALL_TIMEOUT)) {
            throw new RequestException(
                    ErrorReason.OVERLOADED, "the client received no data for " + STALL_TIMEOUT.toSeconds() + " s");
        }
        if (!Futures.getCompleted(ready)) {
            throw new CancellationException("the client cancelled the call");
        }
    }
}
