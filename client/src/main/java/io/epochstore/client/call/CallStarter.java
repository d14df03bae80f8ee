package io.epochstore.client.call;

import io.epochstore.client.loop.EventLoop;
import io.grpc.MethodDescriptor;

/** Starts calls on a client's connections. Confined to the event loop. */
public interface CallStarter {
    EventLoop getLoop();

    /** Starts a call at exactly {@code target}. */
    <Q, R> NodeCall<Q, R> startCall(
            CallTarget target, MethodDescriptor<Q, R> method, NodeCall.Handler<R> handler, NodeCall.Observer observer);

    /** Closes {@code connection} at once and fails its calls. The next call connects again. */
    void resetConnection(Connection connection);
}
