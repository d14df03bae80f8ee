package io.epochstore.server.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Futures;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Both ends of one gRPC call on a {@link Connection}. Listeners run as they do with gRPC's direct executor. */
final class SimulatedCall<Q, R> extends ClientCall<Q, R> {
    private final Connection connection;
    private final Connection.Socket clientSocket;
    private final Connection.Socket serverSocket;
    private final ServiceDirectory services;
    private final MethodDescriptor<Q, R> method;
    private final MessageStream requests;
    private final MessageStream responses;
    private final List<Runnable> sendsBeforeHandshake = new ArrayList<>();
    private final CompletableFuture<Status> closure = new CompletableFuture<>();
    private ClientCall.Listener<R> clientListener = new ClientCall.Listener<>() {};
    private @Nullable ServerSide<?, ?> serverSide;
    private boolean headersSent;
    private boolean halfClosed;
    private boolean cancelled;

    /** Finds the handlers of the simulation's servers. */
    interface ServiceDirectory {
        ServerMethodDefinition<?, ?> getMethod(Endpoint server, String fullMethodName);
    }

    SimulatedCall(
            Connection connection, ServiceDirectory services, MethodDescriptor<Q, R> method, CallOptions options) {
        this.connection = connection;
        this.clientSocket = connection.getClientSocket();
        this.serverSocket = connection.getServerSocket();
        this.services = services;
        this.method = method;
        this.requests = new MessageStream(
                clientSocket,
                serverSocket,
                this::notifyClientIfReady,
                message -> getServerSide().receiveMessage(message));
        this.responses = new MessageStream(
                serverSocket,
                clientSocket,
                () -> getServerSide().dispatchEvent(ServerCall.Listener::onReady),
                message -> clientListener.onMessage(method.parseResponse(message)));
        Optional.ofNullable(options.getOnReadyThreshold()).ifPresent(requests::setReadyThreshold);
    }

    /** Returns a future that completes when the client's listener is closed. */
    CompletableFuture<Status> getClosure() {
        return closure;
    }

    @Override
    public void start(ClientCall.Listener<R> listener, Metadata headers) {
        clientListener = listener;
        Cancellable registration = clientSocket.addCloseListener(cause ->
                closeClient(Status.UNAVAILABLE.withDescription("io exception").withCause(cause), new Metadata()));
        Context context = Context.current();
        Context.CancellationListener onCancelled = _ -> abort(Contexts.statusFromCancelled(context));
        context.addListener(onCancelled, Runnable::run);
        Futures.addListener(closure, () -> {
            registration.cancel();
            context.removeListener(onCancelled);
        });
        Futures.addListener(connection.getHandshake(), () -> sendHeaders(headers));
    }

    @Override
    public void request(int count) {
        responses.requestMessages(count);
    }

    @Override
    public void sendMessage(Q message) {
        byte[] bytes = MessageStream.serializeMessage(method.streamRequest(message));
        sendAfterHeaders(() -> requests.sendMessage(bytes));
    }

    @Override
    public void halfClose() {
        sendAfterHeaders(() -> requests.sendEnd(() -> getServerSide().dispatchEvent(ServerCall.Listener::onHalfClose)));
        halfClosed = true;
    }

    @Override
    public boolean isReady() {
        return headersSent && !halfClosed && !closure.isDone() && requests.isReady();
    }

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {
        cancelled = true;
        abort(Status.CANCELLED.withDescription(message).withCause(cause));
    }

    /** Closes the client's listener with {@code status}, and resets the stream. */
    void abort(Status status) {
        clientSocket.execute(() -> {
            if (headersSent && !closure.isDone()) {
                clientSocket.send(() -> getServerSide().terminate(true));
            }
            closeClient(status, new Metadata());
        });
    }

    private void sendHeaders(Metadata headers) {
        if (closure.isDone()) {
            return;
        }
        headersSent = true;
        clientSocket.send(() -> {
            Endpoint server = connection.getHandshake().resultNow();
            serverSide = new ServerSide<>(services.getMethod(server, method.getFullMethodName()));
            serverSide.startCall(headers);
        });
        sendsBeforeHandshake.forEach(Runnable::run);
        sendsBeforeHandshake.clear();
        clientSocket.execute(this::notifyClientIfReady);
    }

    private void sendAfterHeaders(Runnable send) {
        checkState(!cancelled, "call was cancelled");
        checkState(!halfClosed, "call was half-closed");
        if (headersSent) {
            send.run();
        } else {
            sendsBeforeHandshake.add(send);
        }
    }

    private void notifyClientIfReady() {
        if (isReady() && !method.getType().clientSendsOneMessage()) {
            clientListener.onReady();
        }
    }

    private void closeClient(Status status, Metadata trailers) {
        if (closure.complete(status)) {
            responses.discardMessages();
            clientListener.onClose(status, trailers);
        }
    }

    private void receiveHeaders(Metadata headers) {
        if (!closure.isDone()) {
            clientListener.onHeaders(headers);
        }
    }

    private ServerSide<?, ?> getServerSide() {
        return requireNonNull(serverSide);
    }

    /** The server's end, whose message types differ from the client's if it has its own marshallers. */
    private final class ServerSide<I, O> extends ServerCall<I, O> {
        private final ServerMethodDefinition<I, O> definition;
        private final Context.CancellableContext context = Context.ROOT.withCancellation();
        private final Cancellable registration = serverSocket.addCloseListener(_ -> terminate(true));
        private ServerCall.Listener<I> listener = new ServerCall.Listener<>() {};
        private boolean closed;
        private boolean terminated;
        private boolean reset;

        ServerSide(ServerMethodDefinition<I, O> definition) {
            this.definition = definition;
        }

        @Override
        public void request(int count) {
            requests.requestMessages(count);
        }

        @Override
        public void sendHeaders(Metadata headers) {
            serverSocket.send(() -> receiveHeaders(headers));
        }

        @Override
        public void sendMessage(O message) {
            checkState(!closed, "call is closed");
            byte[] bytes = MessageStream.serializeMessage(getMethodDescriptor().streamResponse(message));
            if (!reset) {
                responses.sendMessage(bytes);
            }
        }

        @Override
        public void close(Status status, Metadata trailers) {
            checkState(!closed, "call already closed");
            closed = true;
            requests.discardMessages();
            responses.sendEnd(() -> closeClient(status.withCause(null), trailers));
            serverSocket.execute(() -> terminate(false));
        }

        @Override
        public boolean isReady() {
            return !closed && !terminated && responses.isReady();
        }

        @Override
        public void setOnReadyThreshold(int thresholdBytes) {
            responses.setReadyThreshold(thresholdBytes);
        }

        @Override
        public boolean isCancelled() {
            return reset;
        }

        @Override
        public MethodDescriptor<I, O> getMethodDescriptor() {
            return definition.getMethodDescriptor();
        }

        void startCall(Metadata headers) {
            context.addListener(_ -> resetStream(), serverSocket);
            context.run(() -> listener = definition.getServerCallHandler().startCall(this, headers));
        }

        void receiveMessage(InputStream message) {
            dispatchEvent(_ -> listener.onMessage(getMethodDescriptor().parseRequest(message)));
        }

        void dispatchEvent(Consumer<ServerCall.Listener<?>> event) {
            if (!terminated) {
                context.run(() -> event.accept(listener));
            }
        }

        void terminate(boolean byReset) {
            if (terminated) {
                return;
            }
            terminated = true;
            reset = byReset;
            registration.cancel();
            requests.discardMessages();
            context.run(byReset ? listener::onCancel : listener::onComplete);
            context.close();
        }

        private void resetStream() {
            if (!terminated) {
                serverSocket.send(() -> closeClient(Status.CANCELLED.withDescription("RST_STREAM"), new Metadata()));
                terminate(true);
            }
        }
    }
}
