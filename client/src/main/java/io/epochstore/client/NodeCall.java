package io.epochstore.client;

import io.epochstore.protocol.v1.ErrorDetail;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.net.ConnectException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One gRPC call whose events run on the event loop. No event follows {@link #cancel}. Confined to the loop. */
final class NodeCall<Q, R> {
    private static final int DEMAND_BATCH = 1024;

    private final EventLoop loop;
    private final String address;
    private final Handler<R> handler;

    /** Null if the call could not start, or has been cancelled. */
    private @Nullable ClientCall<Q, R> call;

    private boolean unlimitedDemand;
    private long responseCount;
    private boolean ended;

    /** Starts a call. If {@code callFactory} throws, as for a malformed address, the call ends like a refused connection. */
    NodeCall(
            EventLoop loop,
            String address,
            Supplier<ClientCall<Q, R>> callFactory,
            Metadata headers,
            Handler<R> handler) {
        this.loop = loop;
        this.address = address;
        this.handler = handler;
        var listener = new EventListener();
        try {
            ClientCall<Q, R> created = callFactory.get();
            created.start(listener, headers);
            call = created;
        } catch (RuntimeException failure) {
            listener.onClose(Status.UNAVAILABLE.withCause(new ConnectException().initCause(failure)), new Metadata());
        }
    }

    void requestResponses(int count) {
        if (call != null) {
            call.request(count);
        }
    }

    /** Receives responses as fast as the loop handles them, for a stream whose requests bound its responses. */
    void requestAllResponses() {
        unlimitedDemand = true;
        requestResponses(2 * DEMAND_BATCH);
    }

    /** Returns whether the call is connected and its send buffer has room. */
    boolean isReady() {
        return !ended && call != null && call.isReady();
    }

    void send(Q request) {
        if (call != null) {
            call.sendMessage(request);
        }
    }

    void sendLast(Q request) {
        if (call != null) {
            call.sendMessage(request);
            call.halfClose();
        }
    }

    /** Suppresses further events of a call that the node is about to end, which avoids a stream reset. */
    void detach() {
        ended = true;
    }

    void cancel() {
        ClientCall<Q, R> cancelled = call;
        if (!ended && cancelled != null) {
            call = null;
            cancelled.cancel("cancelled by the client", null);
            // A cancellation has no effect once the connection has closed. gRPC then frees only the responses that it
            // delivers.
            cancelled.request(Integer.MAX_VALUE);
        }
        ended = true;
    }

    private final class EventListener extends ClientCall.Listener<R> {
        @Override
        public void onMessage(R response) {
            dispatchEvent(() -> {
                if (unlimitedDemand && ++responseCount % DEMAND_BATCH == 0) {
                    requestResponses(DEMAND_BATCH);
                }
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
                ended = true;
                handler.onClose(Errors.fromStatus(address, status));
            });
        }

        private void dispatchEvent(Runnable event) {
            loop.execute(() -> {
                if (!ended) {
                    event.run();
                }
            });
        }
    }

    /** Receives the events of a call. */
    interface Handler<R> {
        void onResponse(R response);

        /** Reports that the call ended, with any status, while the handler still expected responses. */
        void onClose(ErrorDetail error);

        default void onReady() {}
    }
}
