package io.epochstore.client;

import io.epochstore.protocol.v1.ErrorDetail;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;

/** One gRPC call whose events run on the event loop. No event follows {@link #cancel}. Confined to the loop. */
final class NodeCall<Q, R> {
    private static final int DEMAND_BATCH = 1024;

    private final ClientCall<Q, R> call;
    private boolean unlimitedDemand;
    private long responseCount;
    private boolean ended;

    NodeCall(EventLoop loop, String address, ClientCall<Q, R> call, Metadata headers, Handler<R> handler) {
        this.call = call;
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(R response) {
                        dispatchEvent(() -> {
                            if (unlimitedDemand && ++responseCount % DEMAND_BATCH == 0) {
                                call.request(DEMAND_BATCH);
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
                },
                headers);
    }

    void requestResponses(int count) {
        call.request(count);
    }

    /** Receives responses as fast as the loop handles them, for a stream whose requests bound its responses. */
    void requestAllResponses() {
        unlimitedDemand = true;
        call.request(2 * DEMAND_BATCH);
    }

    /** Returns whether the call is connected and its send buffer has room. */
    boolean isReady() {
        return !ended && call.isReady();
    }

    void send(Q request) {
        call.sendMessage(request);
    }

    void sendLast(Q request) {
        call.sendMessage(request);
        call.halfClose();
    }

    /** Suppresses further events of a call that the node is about to end, which avoids a stream reset. */
    void detach() {
        ended = true;
    }

    void cancel() {
        if (!ended) {
            ended = true;
            call.cancel("cancelled by the client", null);
            discardResponses();
        }
    }

    /** A cancellation has no effect once the connection has closed. gRPC then frees only the responses that it delivers. */
    private void discardResponses() {
        call.request(Integer.MAX_VALUE);
    }

    /** Receives the events of a call. */
    interface Handler<R> {
        void onResponse(R response);

        /** Reports that the call ended, with any status, while the handler still expected responses. */
        void onClose(ErrorDetail error);

        default void onReady() {}
    }
}
