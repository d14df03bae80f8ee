package io.epochstore.client.read;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochstore.client.call.Connection;
import io.epochstore.client.call.NodeCall;
import io.epochstore.client.frame.PayloadParts;
import io.epochstore.client.route.CallDispatcher;
import io.epochstore.client.route.ContainerReceipts;
import io.epochstore.client.route.Destination;
import io.epochstore.client.route.RoutedOperation;
import io.epochstore.client.route.RoutingTable;
import io.epochstore.protocol.ResponseChecksum;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A read of one byte range with bounded read-ahead. Each attempt resumes after the last byte received. */
public final class RangeRead extends RoutedOperation implements NodeCall.Handler<ReadResponse> {
    private static final int MAX_BUFFERED_RESPONSES = 4;

    private final long segmentId;
    private final Duration timeout;
    private final Queue<ByteString> buffered = new ArrayDeque<>();
    /** Whether one timeout covers the whole read, instead of each call of {@link #readNext}. */
    private boolean hasDeadline;

    private long nextOffset;
    private long endOffset;
    private @Nullable NodeCall<ReadRequest, ReadResponse> call;
    private @Nullable CompletableFuture<ByteString> waiter;
    private @Nullable RuntimeException failure;

    private RangeRead(
            CallDispatcher dispatcher,
            Destination destination,
            long segmentId,
            long offset,
            long maxLength,
            Duration timeout) {
        super(dispatcher, destination);
        this.segmentId = segmentId;
        this.nextOffset = offset;
        this.endOffset = offset + Math.min(maxLength, Long.MAX_VALUE - offset);
        this.timeout = timeout;
    }

    /** Starts a read. Thread-safe. */
    public static RangeRead open(
            CallDispatcher dispatcher,
            RoutingTable routes,
            long segmentId,
            long offset,
            long maxLength,
            Duration timeout) {
        if (offset < 0 || maxLength < 0) {
            throw dispatcher
                    .getExceptions()
                    .createRefusal(
                            ErrorReason.INVALID_ARGUMENT,
                            offset < 0
                                    ? "offset %s is negative".formatted(offset)
                                    : "maxLength %s is negative".formatted(maxLength));
        }
        var read =
                new RangeRead(dispatcher, routes.getRouteOfSegment(segmentId), segmentId, offset, maxLength, timeout);
        read.loop.executeInBackground(read::start);
        return read;
    }

    /** Returns the next bytes, or none at the end. Callable from any thread, with one call outstanding at a time. */
    CompletableFuture<ByteString> readNext() {
        var next = new CompletableFuture<ByteString>();
        loop.executeInBackground(() -> {
            waiter = next;
            if (buffered.isEmpty() && !isFinished() && !hasDeadline) {
                startTimeout("read of segment %s at offset %s".formatted(segmentId, nextOffset), timeout);
            }
            serveWaiter();
        });
        return next;
    }

    /** Blocks for the result of {@link #readNext}. */
    public ByteString awaitNext() {
        return dispatcher.awaitResult(readNext());
    }

    /**
     * Returns all bytes. With {@code isTimeoutTotal}, one timeout covers them all, instead of each response. Callable from any thread,
     * instead of {@link #readNext}.
     */
    public CompletableFuture<ByteString> readAll(boolean isTimeoutTotal) {
        loop.executeInBackground(() -> {
            hasDeadline = isTimeoutTotal;
            if (hasDeadline && !isFinished()) {
                startTimeout("read of segment %s at offset %s".formatted(segmentId, nextOffset), timeout);
            }
        });
        return readRemaining(ByteString.EMPTY);
    }

    private CompletableFuture<ByteString> readRemaining(ByteString prefix) {
        return readNext()
                .thenCompose(data -> data.isEmpty()
                        ? CompletableFuture.completedFuture(prefix)
                        : readRemaining(prefix.concat(data)));
    }

    /** Cancels the read. Thread-safe. */
    public void close() {
        loop.executeInBackground(
                () -> fail(exceptions.createUnavailable("read of segment %s is closed".formatted(segmentId))));
    }

    @Override
    protected void startAttempt(String address) {
        call = dispatcher.startCall(
                new Connection(address, Connection.RANGE_READ_INDEX), SegmentServiceGrpc.getReadMethod(), this);
        if (buffered.size() < MAX_BUFFERED_RESPONSES) {
            call.requestResponses(MAX_BUFFERED_RESPONSES - buffered.size());
        }
        call.sendLast(ReadRequest.newBuilder()
                .setSegmentId(segmentId)
                .setOffset(nextOffset)
                .setMaxLength(endOffset - nextOffset)
                .build());
    }

    @Override
    protected void cancelAttempt() {
        if (call != null) {
            call.cancel();
            call = null;
        }
    }

    @Override
    public Optional<ContainerReceipts> findReceipts() {
        return Optional.of(getReceipts());
    }

    @Override
    public boolean isBackground() {
        return true;
    }

    @Override
    public void onResponse(ReadResponse response) {
        NodeCall<ReadRequest, ReadResponse> current = requireNonNull(call);
        if (response.hasError()) {
            current.detach();
            handleAttemptError(response.getError());
            return;
        }
        ByteString data = response.getData();
        if (response.hasCrc32C()
                && response.getCrc32C() != PayloadParts.finishChecksum(ResponseChecksum.startRead(response), data)) {
            current.abortForChecksum();
            return;
        }
        if (response.getOffset() != nextOffset || data.size() > endOffset - nextOffset) {
            fail(exceptions.createRefusal(
                    ErrorReason.INTERNAL,
                    "read of segment %s expected offsets %s to %s, but received %s bytes at %s"
                            .formatted(segmentId, nextOffset, endOffset, data.size(), response.getOffset())));
            return;
        }
        endOffset = Math.min(endOffset, response.getEndOffset());
        if (data.isEmpty()) {
            current.requestResponses(1);
        } else {
            recordProgress();
            if (!hasDeadline) {
                cancelTimeout();
            }
            buffered.add(data);
            nextOffset += data.size();
        }
        if (nextOffset == endOffset) {
            current.detach();
            finish();
        }
        serveWaiter();
    }

    @Override
    public void onClose(ErrorDetail error) {
        handleAttemptError(error);
    }

    @Override
    protected void onFailure(RuntimeException cause) {
        failure = cause;
        serveWaiter();
    }

    private void serveWaiter() {
        CompletableFuture<ByteString> next = waiter;
        if (next == null || (buffered.isEmpty() && !isFinished())) {
            return;
        }
        waiter = null;
        if (!buffered.isEmpty()) {
            if (call != null) {
                call.requestResponses(1);
            }
            next.complete(buffered.remove());
        } else if (failure != null) {
            next.completeExceptionally(failure);
        } else {
            next.complete(ByteString.EMPTY);
        }
    }
}
