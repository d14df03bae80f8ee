package io.epochstore.client.append;

import io.epochstore.client.call.UnaryMethod;
import io.epochstore.client.route.CallDispatcher;
import io.epochstore.client.route.Destination;
import io.epochstore.client.route.UnaryOperation;
import io.epochstore.protocol.v1.RemoveWriterRequest;
import io.epochstore.protocol.v1.RemoveWriterResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Deletes the node's row of one closed writer. A resend after that would apply again, so the removal is automatic only if
 * the application can never learn the writer id: the client chose it, and the writer is unreachable. Thread-safe.
 */
public final class WriterRemoval {
    private static final UnaryMethod<RemoveWriterRequest, RemoveWriterResponse> REMOVE_WRITER =
            UnaryMethod.ofMutation(SegmentServiceGrpc.getRemoveWriterMethod(), RemoveWriterResponse::getError);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final CallDispatcher dispatcher;
    private final Supplier<Destination> destination;
    private final WriterSession session;
    private final AtomicBoolean automatic;

    public WriterRemoval(
            CallDispatcher dispatcher, Supplier<Destination> destination, WriterSession session, boolean idExposed) {
        this.dispatcher = dispatcher;
        this.destination = destination;
        this.session = session;
        this.automatic = new AtomicBoolean(!idExposed);
    }

    public void recordIdExposure() {
        automatic.set(false);
    }

    /** Call it once all appends of the closed {@code writer} are acknowledged. */
    public void removeWhenUnreachable(Object writer) {
        if (automatic.get()) {
            dispatcher.registerCleanup(writer, this::removeAutomatically);
        }
    }

    /** The future completes on the event loop. */
    public CompletableFuture<Void> removeWriter() {
        automatic.set(false);
        RemoveWriterRequest request = RemoveWriterRequest.newBuilder()
                .setSegmentId(session.segmentId)
                .setWriterIdHigh(session.writerId.getMostSignificantBits())
                .setWriterIdLow(session.writerId.getLeastSignificantBits())
                .setGeneration(session.generation)
                .build();
        return UnaryOperation.send(dispatcher, destination, REMOVE_WRITER, request, TIMEOUT)
                .thenAccept(response -> {});
    }

    private void removeAutomatically() {
        if (automatic.getAndSet(false)) {
            // A failure only leaves the row.
            var unused = removeWriter();
        }
    }
}
