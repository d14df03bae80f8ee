package io.epochstore.client.call;

import io.epochstore.client.loop.EventLoop;
import io.epochstore.protocol.Receipts;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.Receipt;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.Status;
import java.net.ConnectException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One gRPC call whose events run on the event loop. No event follows {@link #cancel}. Confined to the loop. */
public final class NodeCall<Q, R> {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCall.class);
    private static final int DEMAND_BATCH = 1024;

    private final Executor eventExecutor;
    private final String address;
    private final Handler<R> handler;
    private final Observer observer;
    private final AtomicBoolean inputReceived = new AtomicBoolean();

    /** Null if the call could not start, has closed or has been cancelled. */
    private @Nullable ClientCall<Q, R> call;

    private boolean unlimitedDemand;
    private long responseCount;
    private boolean ended;

    /** Starts a call. If {@code callFactory} throws, as for a malformed address, the call ends like a refused connection. */
    public NodeCall(
            EventLoop loop,
            String address,
            Function<ClientStreamTracer.Factory, ClientCall<Q, R>> callFactory,
            Metadata headers,
            Handler<R> handler,
            Observer observer) {
        this.eventExecutor = handler.isBackground() ? loop::executeInBackground : loop;
        this.address = address;
        this.handler = handler;
        this.observer = observer;
        List<Receipt> presented =
                handler.findReceipts().map(PresentedReceipts::getReceipts).orElse(List.of());
        if (handler.findReceipts().isPresent()) {
            Receipts.writeHeader(headers, presented);
        }
        var listener = new EventListener(presented);
        try {
            ClientCall<Q, R> created = callFactory.apply(new InputTracerFactory());
            created.start(listener, headers);
            call = created;
        } catch (RuntimeException failure) {
            listener.onClose(Status.UNAVAILABLE.withCause(new ConnectException().initCause(failure)), new Metadata());
        }
    }

    public void requestResponses(int count) {
        if (call != null) {
            call.request(count);
        }
    }

    /** Receives responses as fast as the loop handles them, for a stream whose requests bound its responses. */
    public void requestAllResponses() {
        unlimitedDemand = true;
        requestResponses(2 * DEMAND_BATCH);
    }

    /** Returns whether the call is connected and its send buffer has room. */
    public boolean isReady() {
        return !ended && call != null && call.isReady();
    }

    public boolean isAwaitingResponse() {
        return handler.isAwaitingResponse();
    }

    public boolean isLate() {
        return handler.isLate();
    }

    public long pollAnsweredBytes() {
        return handler.pollAnsweredBytes();
    }

    /** Returns whether any bytes of a response have arrived since the last call of this method. */
    public boolean pollInput() {
        return inputReceived.getAndSet(false);
    }

    public void send(Q request) {
        if (call != null) {
            call.sendMessage(request);
        }
    }

    public void sendLast(Q request) {
        if (call != null) {
            call.sendMessage(request);
            call.halfClose();
        }
    }

    /** Suppresses further events of a call that the node is about to end, which avoids a stream reset. */
    public void detach() {
        ended = true;
        observer.onEnd(this);
    }

    public void cancel() {
        ClientCall<Q, R> cancelled = ended ? null : call;
        detach();
        if (cancelled != null) {
            call = null;
            cancelled.cancel("cancelled by the client", null);
            // A cancellation has no effect once the connection has closed. gRPC then frees only delivered responses.
            cancelled.request(Integer.MAX_VALUE);
        }
    }

    /** Ends the call like a broken one, so that its handler requests the bytes again. */
    public void abortForChecksum() {
        String message = "a response from %s was corrupted: its CRC32C does not match".formatted(address);
        LOG.warn("Discarding segment data: {}", message);
        abort(Errors.createError(ErrorReason.OUTCOME_UNKNOWN, message));
    }

    /** Cancels the call and passes {@code error} to its handler, unless the call has ended. */
    public void abort(ErrorDetail error) {
        if (!ended) {
            cancel();
            handler.onClose(error);
        }
    }

    public ErrorDetail toError(Status status) {
        return Errors.fromStatus(address, status);
    }

    private final class InputTracerFactory extends ClientStreamTracer.Factory {
        @Override
        public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
            return new ClientStreamTracer() {
                @Override
                public void inboundWireSize(long bytes) {
                    inputReceived.set(true);
                }
            };
        }
    }

    private final class EventListener extends ClientCall.Listener<R> {
        private final List<Receipt> presented;

        EventListener(List<Receipt> presented) {
            this.presented = presented;
        }

        @Override
        public void onHeaders(Metadata headers) {
            for (Receipt issued : Receipts.readHeader(headers)) {
                dispatchEvent(() ->
                        handler.findReceipts().ifPresent(receipts -> receipts.replaceReceipts(presented, issued)));
            }
        }

        @Override
        public void onMessage(R response) {
            dispatchEvent(() -> {
                if (unlimitedDemand && ++responseCount % DEMAND_BATCH == 0) {
                    requestResponses(DEMAND_BATCH);
                }
                observer.onResponse();
                handler.onResponse(response);
            });
        }

        @Override
        public void onReady() {
            dispatchEvent(handler::onReady);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            dispatchEvent(() -> {
                call = null;
                handler.onStatus(status.getCode());
                observer.onStatus(NodeCall.this, status);
            });
        }

        private void dispatchEvent(Runnable event) {
            eventExecutor.execute(() -> {
                if (!ended) {
                    event.run();
                }
            });
        }
    }

    /** Receives the events of a call. */
    public interface Handler<R> {
        void onResponse(R response);

        /** Reports that the call ended, with any status, while the handler still expected responses. */
        void onClose(ErrorDetail error);

        /** Precedes {@link #onClose} if gRPC has ended the call. */
        default void onStatus(Status.Code code) {}

        default void onReady() {}

        /** Returns the receipts that the call presents in its headers, and that its response replaces. */
        default Optional<? extends PresentedReceipts> findReceipts() {
            return Optional.empty();
        }

        /** Returns whether the events of other calls may overtake those of this one. */
        default boolean isBackground() {
            return false;
        }

        /** Returns whether a request on a stream has waited so long that another path should be considered. */
        default boolean isLate() {
            return false;
        }

        /** Returns the size of the appends that have been answered since the last call of this method. */
        default long pollAnsweredBytes() {
            return 0;
        }

        /** Returns false while the call is an idle stream, whose silence says nothing about the node. */
        default boolean isAwaitingResponse() {
            return true;
        }
    }

    /** Sees the events of a call before its handler does. */
    public interface Observer {
        Observer NONE = (call, status) -> call.abort(call.toError(status));

        /** Reports that gRPC has closed the call. The handler learns of it only through {@link NodeCall#abort}. */
        void onStatus(NodeCall<?, ?> call, Status status);

        default void onResponse() {}

        /** Reports, at least once, that the handler expects no more events. */
        default void onEnd(NodeCall<?, ?> call) {}
    }
}
