package io.epochstore.client.call;

import com.google.common.math.IntMath;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochstore.client.frame.MessageCodec;
import io.epochstore.client.frame.NodeSocket;
import io.epochstore.client.loop.LoopHost;
import io.epochstore.client.loop.ScheduledTask;
import io.epochstore.protocol.CallHeaders;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.frame.FrameDecoder;
import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.protocol.frame.FrameType;
import io.epochstore.protocol.v1.CallClosure;
import io.epochstore.protocol.v1.CallOpening;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A streaming call on a connection of its own. If the peer does not speak the frame protocol, as an older node or an HTTP/2
 * proxy does not, the call continues on gRPC. Confined to the client's event loop.
 *
 * <p>Responses are delivered regardless of {@link #request}, since the requests of both methods bound their responses.
 */
public final class FrameClientCall<Q, R> extends ClientCall<Q, R> {
    /** A call is ready while fewer bytes await transmission. */
    public static final int SEND_BUFFER_BYTES = 4 << 20;

    /** Also the timeout of the handshakes, and of the answer to a keepalive. */
    private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(15);

    private final MessageCodec<Q, R> codec;
    private final NodeSocket socket;
    private final LoopHost transport;
    private final Supplier<ClientCall<Q, R>> fallbackFactory;
    private final List<Q> earlyRequests = new ArrayList<>();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final AtomicReference<@Nullable Listener<?>> pendingPing = new AtomicReference<>();
    private volatile boolean inputReceived;
    private Listener<R> listener = new Listener<>() {};
    private ScheduledTask keepaliveTimer = ScheduledTask.NONE;
    private Metadata headers = new Metadata();
    private State state = State.OPENING;
    private @Nullable ClientCall<Q, R> fallback;
    private int earlyDemand;

    private enum State {
        OPENING,
        OPEN,
        CLOSED
    }

    public FrameClientCall(
            MessageCodec<Q, R> codec,
            NodeSocket socket,
            LoopHost transport,
            Supplier<ClientCall<Q, R>> fallbackFactory) {
        this.codec = codec;
        this.socket = socket;
        this.transport = transport;
        this.fallbackFactory = fallbackFactory;
    }

    @Override
    public void start(Listener<R> callListener, Metadata callHeaders) {
        listener = callListener;
        headers = callHeaders;
        socket.connect(codec.method(), new Receiver(headers.get(CallHeaders.CLUSTER_ID)));
        keepaliveTimer = transport.schedule(KEEPALIVE_INTERVAL, this::checkLiveness);
    }

    @Override
    public void request(int count) {
        if (fallback != null) {
            fallback.request(count);
        } else {
            earlyDemand = IntMath.saturatedAdd(earlyDemand, count);
        }
    }

    @Override
    public boolean isReady() {
        return fallback != null ? fallback.isReady() : state == State.OPEN && unsentBytes.get() < SEND_BUFFER_BYTES;
    }

    @Override
    public void sendMessage(Q request) {
        if (fallback != null) {
            fallback.sendMessage(request);
        } else if (state == State.OPEN) {
            writeRequest(request);
        } else if (state == State.OPENING) {
            earlyRequests.add(request);
        }
    }

    @Override
    public void halfClose() {
        throw new UnsupportedOperationException("a call on the frame transport ends by cancellation");
    }

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {
        if (fallback != null) {
            fallback.cancel(message, cause);
        } else {
            closeCall(Status.CANCELLED.withDescription(message).withCause(cause));
        }
    }

    /** Returns false once the call has ended or continues on gRPC. */
    public boolean hasSocket() {
        return state != State.CLOSED;
    }

    /** Ends the call with {@code status}, if it still has its socket. */
    public void closeCall(Status status) {
        if (hasSocket()) {
            closeSocket();
            listener.onClose(status, new Metadata());
        }
    }

    /**
     * Returns a call that succeeds, without a response, when this connection next receives anything. It replaces any pending
     * ping.
     */
    public <P, S> ClientCall<P, S> createPing() {
        return new ClientCall<>() {
            @Override
            public void start(Listener<S> pingListener, Metadata pingHeaders) {
                pendingPing.set(pingListener);
                sendKeepalive();
            }

            @Override
            public void request(int count) {}

            @Override
            public void cancel(@Nullable String message, @Nullable Throwable cause) {}

            @Override
            public void halfClose() {}

            @Override
            public void sendMessage(P request) {}
        };
    }

    private void completePing(Status status) {
        Listener<?> pingListener = pendingPing.getAndSet(null);
        if (pingListener != null) {
            pingListener.onClose(status, new Metadata());
        }
    }

    private void checkLiveness() {
        if (state == State.OPENING || !inputReceived) {
            closeCall(Status.UNAVAILABLE.withDescription("no answer within " + KEEPALIVE_INTERVAL.toSeconds() + " s"));
            return;
        }
        inputReceived = false;
        sendKeepalive();
        keepaliveTimer = transport.schedule(KEEPALIVE_INTERVAL, this::checkLiveness);
    }

    private void sendKeepalive() {
        if (state == State.OPEN) {
            socket.write(allocator -> FrameFormat.allocateFrame(allocator, FrameType.KEEPALIVE, 0), () -> {});
        }
    }

    private void writeRequest(Q request) {
        int requestBytes = codec.requestSizer().applyAsInt(request);
        unsentBytes.addAndGet(requestBytes);
        socket.write(allocator -> codec.requestEncoder().apply(request, allocator), () -> {
            long remainingBytes = unsentBytes.addAndGet(-requestBytes);
            if (remainingBytes < SEND_BUFFER_BYTES && remainingBytes + requestBytes >= SEND_BUFFER_BYTES) {
                listener.onReady();
            }
        });
    }

    private void onAccepted() {
        if (state == State.OPENING) {
            state = State.OPEN;
            sendEarlyRequests();
            listener.onReady();
        }
    }

    /** No request has been sent yet, so none is repeated. */
    private void startFallback() {
        if (state != State.OPENING) {
            return;
        }
        closeSocket();
        try {
            ClientCall<Q, R> call = fallbackFactory.get();
            call.start(listener, headers);
            fallback = call;
        } catch (RuntimeException failure) {
            listener.onClose(Status.UNAVAILABLE.withCause(failure), new Metadata());
            return;
        }
        request(earlyDemand);
        sendEarlyRequests();
    }

    private void sendEarlyRequests() {
        earlyRequests.forEach(this::sendMessage);
        earlyRequests.clear();
    }

    private void closeSocket() {
        state = State.CLOSED;
        keepaliveTimer.cancel();
        socket.close();
        completePing(Status.CANCELLED);
    }

    /** Decodes on the socket's thread. The call's listener passes each event to the event loop. */
    private final class Receiver implements NodeSocket.Listener, FrameDecoder.Listener {
        private final FrameDecoder decoder = new FrameDecoder(this);
        private final @Nullable String clusterId;
        private boolean accepted;
        private boolean ended;

        Receiver(@Nullable String clusterId) {
            this.clusterId = clusterId;
        }

        @Override
        public void onConnect(@Nullable String authorization) {
            CallOpening.Builder opening = CallOpening.newBuilder()
                    .setMethodName(codec.method().getFullMethodName())
                    .setAcceptsChecksums(true);
            Optional.ofNullable(clusterId).ifPresent(opening::setClusterId);
            Optional.ofNullable(authorization).ifPresent(opening::setAuthorization);
            socket.write(
                    allocator -> FrameFormat.prependPreface(
                            allocator, FrameFormat.encodeFrame(allocator, FrameType.OPEN, opening.build())),
                    () -> {});
        }

        @Override
        public void onInput(ByteBuf bytes) {
            inputReceived = true;
            completePing(Status.OK);
            try {
                while (!ended && bytes.isReadable()) {
                    decoder.decodeFrame(bytes);
                }
            } catch (StatusRuntimeException violation) {
                onClose(violation, /* reached= */ true);
            }
        }

        @Override
        public void onClose(Throwable cause, boolean reached) {
            decoder.close();
            endInput(
                    reached && !accepted
                            ? FrameClientCall.this::startFallback
                            : () -> closeCall(Status.UNAVAILABLE.withCause(cause)));
        }

        @Override
        public void checkHeader(FrameType type, long bodyBytes) {
            if (type == FrameType.OPEN || bodyBytes > ProtocolLimits.MAX_MESSAGE_BYTES) {
                throw FrameFormat.createViolation(
                        "the node sent a frame of type " + type + " with " + bodyBytes + " bytes");
            }
        }

        @Override
        public ByteBuf allocateBody(int capacityBytes) {
            return Unpooled.wrappedBuffer(new byte[capacityBytes]).clear();
        }

        @Override
        public void onFrame(FrameType type, ByteBuf body) {
            if (type == FrameType.CLOSE) {
                Status status = decodeStatus(body);
                endInput(() -> closeCall(status));
                return;
            }
            if (!accepted) {
                accepted = true;
                transport.execute(FrameClientCall.this::onAccepted);
            }
            if (type == FrameType.MESSAGE) {
                listener.onMessage(codec.responseDecoder().apply(body));
            }
        }

        private void endInput(Runnable loopTask) {
            if (!ended) {
                ended = true;
                transport.execute(loopTask);
            }
        }

        private static Status decodeStatus(ByteBuf body) {
            try {
                CallClosure closure = CallClosure.parseFrom(body.nioBuffer());
                return Status.fromCodeValue(closure.getStatusCode()).withDescription(closure.getDescription());
            } catch (InvalidProtocolBufferException malformed) {
                throw FrameFormat.createViolation("malformed CLOSE frame: " + malformed.getMessage());
            }
        }
    }
}
