package io.epochstore.server.listener;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.epochstore.protocol.UserText;
import io.epochstore.protocol.frame.FrameDecoder;
import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.protocol.frame.FrameType;
import io.epochstore.protocol.v1.CallClosure;
import io.epochstore.protocol.v1.CallOpening;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Futures;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.ConnectionMemory;
import io.epochstore.server.memory.EvictingBudget.Account;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's end of a connection of the frame transport, which carries one call. Confined to its socket's executor.
 *
 * <p>TCP is the only flow control: the socket is not read while the handler accepts no request, while a request waits for
 * memory, or while the client leaves responses unread. An incomplete request, and input that was read before such a pause, are charged to the budget for requests.
 */
public final class FrameConnection {
    private static final Logger LOG = LoggerFactory.getLogger(FrameConnection.class);

    /** Charged with the connection itself. */
    private static final int MAX_OPENING_BYTES = 8 << 10;

    /** The heap of an idle call and its handler. */
    private static final int CALL_BYTES = 2 << 10;

    private static final int BUFFER_OVERHEAD_BYTES = 160;
    private static final int MAX_UNREAD_RESPONSE_BYTES = 256 << 10;

    /** One socket read can hold a million empty frames, which would occupy the event loop for about a second. */
    private static final int MAX_FRAMES_PER_INTERVAL = 1024;

    private static final Duration THROTTLE_INTERVAL = Duration.ofMillis(10);

    /** A request reserves its whole size once one part in this many has arrived, so that a mere header reserves nothing. */
    private static final int RESERVATION_DIVISOR = 256;

    /** A request is fast if this much of it arrives within {@link #SPEED_TEST_DURATION}. It needs no reservation for that. */
    private static final int SPEED_TEST_BYTES = 512 << 10;

    private static final Duration SPEED_TEST_DURATION = Duration.ofMillis(300);

    private static final Duration RESERVATION_RETRY_DELAY = Duration.ofMillis(100);

    /** Four times the interval of a client's keepalives. A silent connection is closed within twice this time. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

    /** Less than the silence after which a client replaces a connection. */
    static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(1);

    /** Closing a socket with unread input resets it, which can discard the last frame. So the client closes first. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

    private final FrameSocket socket;
    private final ConnectionMemory memory;
    private final SegmentGateway gateway;
    private final List<FrameMethod> methods;
    private final FrameDecoder decoder = new FrameDecoder(new FrameListener());
    private final Queue<ByteBuf> pausedInput = new ArrayDeque<>(0);
    private @Nullable CallMemory callMemory;
    private @Nullable ActiveCall active;
    private CompletableFuture<?> handlerReadiness = CompletableFuture.allOf();
    private Cancellable closeTimer;
    private boolean keepaliveScheduled;
    private long lastKeepaliveNanos;
    private boolean clientResponsive;
    private long intervalStartNanos;
    private int intervalFrameCount;
    private boolean throttled;
    private boolean paused;
    private boolean closed;

    private record ActiveCall(
            FrameCall call, FrameMethod.Handler handler, RequestLimit limit, Account requestAccount) {}

    public FrameConnection(
            FrameSocket socket, ConnectionMemory memory, SegmentGateway gateway, List<FrameMethod> methods) {
        this.socket = socket;
        this.memory = memory;
        this.gateway = gateway;
        this.methods = methods;
        this.lastKeepaliveNanos = socket.nanoTime();
        this.intervalStartNanos = lastKeepaliveNanos;
        this.closeTimer = socket.schedule(IDLE_TIMEOUT, this::closeIfIdle);
    }

    /** {@code input} is valid only during the call. */
    public void onInput(ByteBuf input) {
        clientResponsive = true;
        runOrClose(() -> {
            if (active != null) {
                active.requestAccount.recordTransfer(input.readableBytes());
            }
            if (pausedInput.isEmpty()) {
                decodeFrames(input);
            }
            if (input.isReadable() && !closed) {
                int length = input.readableBytes();
                chargeRequests(BUFFER_OVERHEAD_BYTES + length);
                pausedInput.add(socket.getAllocator().buffer(length, length).writeBytes(input));
            }
            // On a slow link, the client's keepalive waits behind the request that is arriving.
            if (decoder.hasIncompleteFrame() && socket.nanoTime() - lastKeepaliveNanos > KEEPALIVE_INTERVAL.toNanos()) {
                lastKeepaliveNanos = socket.nanoTime();
                sendKeepalive();
            }
        });
    }

    /** Must run as a task of its own. Idempotent. */
    public void onSocketClosed() {
        closeTimer.cancel();
        if (closed) {
            return;
        }
        closed = true;
        decoder.close();
        pausedInput.forEach(ByteBuf::release);
        pausedInput.clear();
        if (active != null) {
            active.call.close();
            active.requestAccount.close();
            active.handler.onClose();
        }
        if (callMemory != null) {
            callMemory.close();
        }
    }

    private void decodeFrames(ByteBuf input) {
        while (input.isReadable() && acceptsRequest()) {
            decoder.decodeFrame(input);
        }
    }

    private boolean acceptsRequest() {
        return !throttled
                && handlerReadiness.isDone()
                && (active == null || active.call.getBacklogBytes() < MAX_UNREAD_RESPONSE_BYTES);
    }

    private void limitFrameRate() {
        if (++intervalFrameCount < MAX_FRAMES_PER_INTERVAL) {
            return;
        }
        long nowNanos = socket.nanoTime();
        long delayNanos = Math.max(0, THROTTLE_INTERVAL.toNanos() - (nowNanos - intervalStartNanos));
        intervalFrameCount = 0;
        intervalStartNanos = nowNanos + delayNanos;
        if (delayNanos > 0) {
            throttleInput(Duration.ofNanos(delayNanos));
        }
    }

    private void throttleInput(Duration delay) {
        throttled = true;
        var _ = socket.schedule(delay, () -> {
            throttled = false;
            resumeInput();
        });
    }

    private void resumeInput() {
        runOrClose(() -> {
            while (!pausedInput.isEmpty() && acceptsRequest()) {
                ByteBuf input = pausedInput.element();
                Account account = getActiveCall().requestAccount;
                int startIndex = input.readerIndex();
                decodeFrames(input);
                account.recordTransfer(input.readerIndex() - startIndex);
                if (!input.isReadable()) {
                    account.release(BUFFER_OVERHEAD_BYTES + input.writerIndex());
                    pausedInput.remove().release();
                }
            }
        });
    }

    private void runOrClose(Runnable step) {
        if (closed) {
            return;
        }
        try {
            step.run();
            setPaused(!pausedInput.isEmpty() || !acceptsRequest());
        } catch (StatusRuntimeException refusal) {
            closeCall(refusal.getStatus());
        } catch (RuntimeException | Error defect) {
            closeCall(CallControl.toStatus(defect));
            LOG.error("The handler of a frame failed", defect);
        }
    }

    private void setPaused(boolean newPaused) {
        if (paused != newPaused) {
            paused = newPaused;
            socket.setReading(!paused);
        }
        if (paused && active != null && active.call.hasSubmittedFrames()) {
            // If the socket accepts those frames at once, no other event resumes the input.
            socket.execute(this::resumeInput);
        }
        if (paused && !keepaliveScheduled) {
            keepaliveScheduled = true;
            var _ = socket.schedule(KEEPALIVE_INTERVAL, () -> runOrClose(this::reportPause));
        }
    }

    /** The client's keepalives are not read during a pause. TCP detects its failure, because this sends data. */
    private void reportPause() {
        keepaliveScheduled = false;
        clientResponsive |= throttled || !handlerReadiness.isDone();
        sendKeepalive();
    }

    private void sendKeepalive() {
        if (active != null && active.call.isDrained()) {
            active.call.sendFrame(FrameFormat.allocateFrame(socket.getAllocator(), FrameType.KEEPALIVE, 0), 0);
        }
    }

    private void closeIfIdle() {
        if (active == null || !clientResponsive) {
            closeCall(
                    Status.UNAVAILABLE.withDescription("the client was silent for " + IDLE_TIMEOUT.toSeconds() + " s"));
        } else if (!closed) {
            clientResponsive = false;
            closeTimer = socket.schedule(IDLE_TIMEOUT, this::closeIfIdle);
        }
    }

    /** The client gets {@code status} unless it has left responses unread, whose memory only the socket's closing frees. */
    private void closeCall(Status status) {
        if (closed) {
            return;
        }
        onSocketClosed();
        if (active != null && active.call.isBlocked()) {
            socket.close();
            return;
        }
        ByteBufAllocator allocator = socket.getAllocator();
        CallClosure closure = CallClosure.newBuilder()
                .setStatusCode(status.getCode().value())
                .setDescription(UserText.sanitizeText(Objects.requireNonNullElse(status.getDescription(), "")))
                .build();
        closeTimer = socket.schedule(CLOSE_TIMEOUT, socket::close);
        socket.setReading(false);
        ByteBuf frame = FrameFormat.encodeFrame(allocator, FrameType.CLOSE, closure);
        socket.write(active == null ? FrameFormat.prependPreface(allocator, frame) : frame, () -> {});
    }

    private void openCall(CallOpening opening) throws StatusException {
        FrameMethod method = methods.stream()
                .filter(candidate -> candidate.descriptor().getFullMethodName().equals(opening.getMethodName()))
                .findFirst()
                .orElseThrow(() -> Status.UNIMPLEMENTED
                        .withDescription("the frame transport has no method " + opening.getMethodName())
                        .asException());
        Consumer<Status> aborter = status -> socket.execute(() -> closeCall(status));
        callMemory = memory.tryOpenCall(
                        CALL_BYTES, message -> aborter.accept(Status.RESOURCE_EXHAUSTED.withDescription(message)))
                .orElseThrow(() -> createExhaustion(memory.getAnonymousAccount()));
        var start = new SegmentGateway.CallStart(
                method.descriptor(),
                opening.hasClusterId() ? opening.getClusterId() : null,
                opening.hasAuthorization() ? opening.getAuthorization() : null,
                socket.getTlsSession(),
                socket.getRemoteAddress());
        CallAccess access = gateway.admitCall(start, callMemory);
        var call = new FrameCall(
                socket, new CallControl(callMemory, aborter), access, opening.getAcceptsChecksums(), () -> {
                    clientResponsive = true;
                    resumeInput();
                });
        active = new ActiveCall(
                call,
                method.handlerFactory().apply(call),
                RequestLimit.forMethod(method.descriptor()),
                callMemory.openRequestAccount());
        ByteBufAllocator allocator = socket.getAllocator();
        socket.write(
                FrameFormat.prependPreface(allocator, FrameFormat.allocateFrame(allocator, FrameType.KEEPALIVE, 0)),
                () -> {});
    }

    private void chargeRequests(long bytes) {
        Account account = getActiveCall().requestAccount;
        if (!account.tryCharge(bytes)) {
            throw createExhaustion(account);
        }
    }

    private ActiveCall getActiveCall() {
        return requireNonNull(active, "the connection has no admitted call");
    }

    private static StatusRuntimeException createExhaustion(Account account) {
        return Status.RESOURCE_EXHAUSTED
                .withDescription(account.getBudget().describeExhaustion())
                .asRuntimeException();
    }

    private final class FrameListener implements FrameDecoder.Listener {
        private int chargedBodyBytes;

        // Of the incomplete body.
        private @Nullable Long bodyStartNanos;
        private boolean isSpeedTested;
        private boolean isFast;

        @Override
        public void checkHeader(FrameType type, long bodyBytes) {
            if (active != null && type == FrameType.MESSAGE) {
                if (bodyBytes > active.limit.maxBytes()) {
                    throw active.limit.createRefusal().asRuntimeException();
                }
            } else if (active == null
                    ? type != FrameType.OPEN || bodyBytes > MAX_OPENING_BYTES
                    : type != FrameType.KEEPALIVE || bodyBytes > 0) {
                throw FrameFormat.createViolation("unexpected frame of type " + type + " with " + bodyBytes + " bytes");
            }
        }

        @Override
        public boolean admitBody(int bodyBytes, int receivedBytes) {
            if (active == null || chargedBodyBytes == bodyBytes) {
                return true;
            }
            Account account = active.requestAccount;
            if (bodyStartNanos == null) {
                bodyStartNanos = account.getStallClockNanos();
            }
            if (receivedBytes <= bodyBytes / RESERVATION_DIVISOR) {
                return true;
            }
            boolean isTestRunning = account.getStallClockNanos() - bodyStartNanos <= SPEED_TEST_DURATION.toNanos();
            isFast |= isTestRunning && receivedBytes >= Math.min(bodyBytes, SPEED_TEST_BYTES);
            int missingBytes = bodyBytes - chargedBodyBytes;
            if (isFast ? account.tryReserve(missingBytes) : account.tryReserveForSlowTransfer(missingBytes)) {
                chargedBodyBytes = bodyBytes;
                isSpeedTested = false;
                return true;
            }
            isSpeedTested = isTestRunning && !isFast && tryChargeSpeedTest(account, bodyBytes, receivedBytes);
            if (!isSpeedTested) {
                throttleInput(RESERVATION_RETRY_DELAY);
            }
            return isSpeedTested;
        }

        private boolean tryChargeSpeedTest(Account account, int bodyBytes, int receivedBytes) {
            int capacityBytes =
                    Math.min(Math.min(bodyBytes - 1, SPEED_TEST_BYTES), 2 * Integer.highestOneBit(receivedBytes));
            if (receivedBytes > chargedBodyBytes
                    && account.tryChargeWithoutEviction(
                            capacityBytes - chargedBodyBytes, /* leavesHeadroom= */ false)) {
                chargedBodyBytes = capacityBytes;
            }
            return receivedBytes <= chargedBodyBytes;
        }

        @Override
        public ByteBuf allocateBody(int proposedBytes) {
            int capacityBytes = isSpeedTested ? Math.min(proposedBytes, chargedBodyBytes) : proposedBytes;
            if (active != null && capacityBytes > chargedBodyBytes) {
                chargeRequests(capacityBytes - chargedBodyBytes);
                chargedBodyBytes = capacityBytes;
            }
            return socket.getAllocator().buffer(capacityBytes, capacityBytes);
        }

        @Override
        public void onFrame(FrameType type, ByteBuf body) {
            limitFrameRate();
            if (type == FrameType.MESSAGE) {
                deliverRequest(getActiveCall(), body);
            } else if (type == FrameType.KEEPALIVE) {
                sendKeepalive();
            } else {
                try {
                    openCall(CallOpening.parseFrom(body.nioBuffer()));
                } catch (InvalidProtocolBufferException malformed) {
                    throw FrameFormat.createViolation("malformed OPEN frame: " + malformed.getMessage());
                } catch (StatusException refusal) {
                    throw refusal.getStatus().asRuntimeException();
                }
            }
        }

        private void deliverRequest(ActiveCall current, ByteBuf body) {
            if (chargedBodyBytes > 0) {
                current.requestAccount.release(chargedBodyBytes);
                chargedBodyBytes = 0;
            }
            bodyStartNanos = null;
            isSpeedTested = false;
            isFast = false;
            handlerReadiness = current.handler.onRequest(body);
            if (!handlerReadiness.isDone()) {
                Futures.addListener(handlerReadiness, () -> socket.execute(FrameConnection.this::resumeInput));
            }
        }
    }
}
