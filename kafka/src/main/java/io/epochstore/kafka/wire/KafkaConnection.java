package io.epochstore.kafka.wire;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.MoreExecutors;
import io.epochstore.kafka.batch.ChargedMemory;
import io.epochstore.kafka.partition.PendingLoads;
import io.epochstore.kafka.partition.ProduceWindow;
import io.epochstore.kafka.partition.ProducerRetries;
import io.epochstore.kafka.partition.ReadAhead;
import io.epochstore.protocol.UserText;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.server.listener.ExtensionConnection;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.EvictingBudget;
import io.epochstore.server.metrics.LogRateLimiter;
import io.epochstore.server.metrics.NodeMetrics;
import io.epochstore.server.rpc.append.AppendMethod;
import io.epochstore.server.security.Caller;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. It starts requests in order, lets them overlap, and sends their responses in order. It stops reading
 * while its tenant has used its share of a budget. Confined to the connection's event loop.
 *
 * <p>Produce requests that have arrived completely run even if the client closes the connection, as a producer without acknowledgements
 * does. They stay charged until they end.
 */
public final class KafkaConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaConnection.class);
    private static final LogRateLimiter LOG_LIMITER = new LogRateLimiter(System::nanoTime);

    private static final int MAX_UNANSWERED_REQUESTS = 256;

    /** Clients need at most four: two for the versions, and two for SASL. */
    private static final int MAX_ANONYMOUS_REQUESTS = 8;

    /** The objects of a request, and the stack of its task. */
    private static final int REQUEST_SLOT_BYTES = 4 << 10;

    /** The objects of a connection without a request. The most connections of a node leave 3/4 of the budget for calls free. */
    private static final int CONNECTION_STATE_BYTES = 2 << 10;

    /** The most that a socket read takes beyond the current frame. A paused connection retains it, and so fits the reserve of a full budget. */
    private static final int LOOKAHEAD_BYTES = 32 << 10;

    private static final Duration RETRY_DELAY = Duration.ofMillis(10);

    /** Above the 9 minutes after which the Java client closes an idle connection. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

    /** What the connections of a node share. */
    public record Services(RequestHandler handler, Environment environment, AppendMethod appends) {}

    /**
     * A request whose response has not been written.
     *
     * @param frame the encoded response, which is empty if the protocol has none
     * @param request null for a request of the handshake
     */
    private record Exchange(
            CompletableFuture<ByteBuf> frame, @Nullable Request request) {}

    private final ExtensionConnection connection;
    private final Channel channel;
    private final Services services;
    private final Handshake handshake;
    private final FrameAssembler assembler = new FrameAssembler(this::selectMemory);
    private final Executor requestExecutor;
    private final Deque<Exchange> unwritten = new ArrayDeque<>();
    private final CallMemory memory;

    /** For the requests of the handshake, and for input that waits. The session replaces it. */
    private ChargedMemory inputMemory;

    private @Nullable Session session;
    private @Nullable StallMonitor stallMonitor;
    private CompletableFuture<Void> appendAvailability = CompletableFuture.allOf();
    private int unansweredCount;
    private int extraSlotCount;
    private int anonymousRequestCount;
    private long chargedInputBytes;
    private OptionalLong lastResponseNanos = OptionalLong.empty();
    private boolean retryScheduled;
    private boolean handshakePending;
    private boolean paused;
    private boolean inputEnded;

    private KafkaConnection(ExtensionConnection connection, Services services, CallMemory memory) {
        this.connection = connection;
        this.channel = connection.getChannel();
        this.services = services;
        this.memory = memory;
        this.handshake = new Handshake(connection);
        this.inputMemory =
                new ChargedMemory(channel.alloc(), connection.getMemory().getAnonymousAccount());
        this.requestExecutor = MoreExecutors.newSequentialExecutor(
                task -> services.environment().scheduler().start("kafka-request", task));
    }

    /** Returns the handler of a new connection. */
    public static ChannelHandler createHandler(ExtensionConnection connection, Services services) {
        var eviction = new CompletableFuture<String>();
        Optional<CallMemory> memory = connection
                .getMemory()
                .tryOpenCall(CONNECTION_STATE_BYTES, reason -> connection.executeTask(() -> eviction.complete(reason)));
        if (memory.isEmpty()) {
            connection.closeSocket();
            return new ChannelInboundHandlerAdapter();
        }
        var handler = new KafkaConnection(connection, services, memory.get());
        var _ = eviction.thenAccept(handler::abortConnection);
        Channel channel = connection.getChannel();
        connection.setReadLimit(() -> handler.assembler.getMissingBytes() + LOOKAHEAD_BYTES);
        channel.pipeline().addLast(new IdleStateHandler(0, 0, IDLE_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
        return handler;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        assembler.addInput((ByteBuf) message);
        processInput();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        listRunningRequests().forEach(request -> request.getDisconnection().complete(null));
        processInput();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            abortConnection("it is idle");
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("The Kafka connection from {} failed", channel.remoteAddress(), cause);
        connection.closeSocket();
    }

    /** Starts every request that may start now, and decides whether to read more. */
    private void processInput() {
        try {
            boolean needsInput = false;
            while (!inputEnded && !needsInput && canStartRequest()) {
                FrameAssembler.Frame frame = assembler.pollFrame();
                needsInput = frame == null;
                if (frame != null) {
                    startRequest(frame);
                }
            }
            if (stallMonitor != null) {
                stallMonitor.scheduleCheck();
            }
            boolean readsMore = needsInput && !assembler.isAwaitingMemory();
            if (inputEnded || (readsMore && !channel.isActive())) {
                endInput();
                return;
            }
            chargeRetainedInput(assembler.compactInput(channel.alloc()));
            setPaused(!readsMore && !(needsInput && assembler.isSpeedTestRunning() && tryChargeLookahead()));
            if (needsInput && assembler.isAwaitingMemory()) {
                scheduleRetry();
            }
        } catch (ProtocolViolationException violation) {
            abortConnection(String.valueOf(violation.getMessage()));
        }
    }

    /** A connection can always have one request. Further ones need spare memory. */
    private boolean canStartRequest() {
        return unansweredCount < MAX_UNANSWERED_REQUESTS
                && !handshakePending
                && appendAvailability.isDone()
                && !handshake.hasFailed()
                && (unansweredCount <= extraSlotCount || tryAddSlot());
    }

    private boolean tryAddSlot() {
        boolean added = session != null && session.waitingHeap().tryChargeSpare(REQUEST_SLOT_BYTES);
        extraSlotCount += added ? 1 : 0;
        return added;
    }

    /** The listener throttles an anonymous connection with the same setting, so an unchanged state must not override that. */
    private void setPaused(boolean pause) {
        if (pause || paused) {
            channel.config().setAutoRead(!pause);
            // Otherwise the retained input would count as stalled, and any reservation that does not fit would close
            // this connection.
            inputMemory.account().setWaiting(pause);
        }
        paused = pause;
    }

    private void scheduleRetry() {
        if (!retryScheduled) {
            retryScheduled = true;
            Runnable retry = () -> {
                retryScheduled = false;
                processInput();
            };
            var _ = channel.eventLoop().schedule(retry, RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    /** Charges the next read in advance, so that its retention cannot close the connection. It leaves room for a frame that gets no test. */
    private boolean tryChargeLookahead() {
        boolean isCharged = inputMemory
                .account()
                .tryChargeForSpeedTest(LOOKAHEAD_BYTES, FrameAssembler.MIN_SPEED_TESTED_FRAME_BYTES);
        chargedInputBytes += isCharged ? LOOKAHEAD_BYTES : 0;
        return isCharged;
    }

    private void chargeRetainedInput(long bytes) {
        if (bytes <= chargedInputBytes) {
            inputMemory.account().release(chargedInputBytes - bytes);
        } else if (!inputMemory.account().tryCharge(bytes - chargedInputBytes)) {
            throw new ProtocolViolationException(
                    inputMemory.account().getBudget().describeExhaustion());
        }
        chargedInputBytes = bytes;
    }

    private ChargedMemory selectMemory(RequestPrefix prefix) {
        if (session == null && (!prefix.api().isHandshake() || anonymousRequestCount == MAX_ANONYMOUS_REQUESTS)) {
            openSession(handshake.requireCaller());
        }
        return session == null ? inputMemory : session.requests();
    }

    private void openSession(Caller caller) {
        memory.setPrincipal(caller.getPrincipal());
        if (!memory.tryAuthorize()) {
            throw new ProtocolViolationException(memory.describeRefusal());
        }
        ByteBufAllocator allocator = channel.alloc();
        chargeRetainedInput(0);
        inputMemory = new ChargedMemory(allocator, memory.openRequestAccount());
        var deliveries = new ChargedMemory(allocator, memory.openDeliveryAccount());
        EvictingBudget.Account waitingHeap = memory.openStateAccount();
        session = new Session(
                caller,
                channel.remoteAddress() instanceof InetSocketAddress address
                        ? address.getAddress()
                        : InetAddress.getLoopbackAddress(),
                connection.getAcceptNanos(),
                memory,
                new ChargedMemory(allocator, memory.openRequestAccount()),
                new ChargedMemory(allocator, memory.openResponseAccount()),
                deliveries,
                waitingHeap,
                new ReadAhead(deliveries, memory.getTenant(), services.environment()),
                new ProducerRetries(waitingHeap),
                new PendingLoads(waitingHeap),
                new ProduceWindow(),
                new MetadataRedirection(),
                services.appends().credits().openAccount(memory.getTenant()),
                connection.openAuditLog(caller),
                methodName -> connection.recordDenial(caller, methodName));
        stallMonitor = new StallMonitor(
                session.requests().account(), () -> assembler.getMissingBytes() > 0, channel.eventLoop());
    }

    private void startRequest(FrameAssembler.Frame frame) {
        if (!channel.isActive() && frame.prefix().api() != SupportedApi.PRODUCE) {
            frame.memory().releaseBuffer(frame.bytes());
            return;
        }
        Exchange exchange = frame.prefix().api().isHandshake()
                ? answerHandshake(frame)
                : submitRequest(
                        new Request(
                                frame.prefix(),
                                frame.bytes(),
                                requireNonNull(session),
                                handshake.getLibrary(),
                                lastResponseNanos),
                        frame.prefix());
        unansweredCount++;
        unwritten.addLast(exchange);
        Futures.addListener(exchange.frame(), () -> connection.executeTask(this::writeResponses));
        if (session == null) {
            anonymousRequestCount++;
            handshake.findCaller().ifPresent(this::openSession);
        }
    }

    /** These responses have a few hundred bytes, and are not charged, so a connection has one at a time. */
    private Exchange answerHandshake(FrameAssembler.Frame frame) {
        handshakePending = true;
        try {
            ApiMessage response = handshake.handleRequest(frame.prefix(), frame.bytes());
            ByteBuf encoded = frame.prefix().encodeResponse(response, size -> Unpooled.wrappedBuffer(new byte[size]));
            return new Exchange(CompletableFuture.completedFuture(encoded), null);
        } finally {
            frame.memory().releaseBuffer(frame.bytes());
        }
    }

    private Exchange submitRequest(Request request, RequestPrefix prefix) {
        var start = new CompletableFuture<Request>();
        boolean hasSlot = unansweredCount > 0;
        CompletableFuture<ByteBuf> frame = start.thenComposeAsync(_ -> runHandler(request, hasSlot), requestExecutor)
                .thenApply(response -> response.map(request::encodeResponse).orElse(Unpooled.EMPTY_BUFFER))
                .whenComplete((_, _) -> request.endHeapUse());
        if (prefix.api() == SupportedApi.PRODUCE) {
            attributeToTenant(request.getSession(), prefix.sizeBytes(), frame);
        }
        // Before the attribution, the handler would take the tenant for a light one.
        start.complete(request);
        return new Exchange(frame, request);
    }

    /** Only the requests behind another one have a slot from {@link #tryAddSlot}. */
    private CompletableFuture<Optional<ApiMessage>> runHandler(Request request, boolean hasSlot) {
        try {
            if (request.getAbortion().isDone()) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            request.chargeHeap(hasSlot ? 0 : REQUEST_SLOT_BYTES);
            return services.handler().handleRequest(request);
        } finally {
            request.releaseInitialFrameUse();
        }
    }

    /** Counts a produce request toward its tenant's share of the append budget, as an append stream does. */
    private void attributeToTenant(Session owner, int sizeBytes, CompletableFuture<?> completion) {
        AppendMethod appends = services.appends();
        NodeMetrics metrics = appends.router().getMetrics();
        long startNanos = metrics.getNanoTime();
        appends.directAppendListener().run();
        owner.appendAccount().spendBytes(sizeBytes);
        Futures.addListener(
                completion,
                () -> connection.executeTask(() -> {
                    metrics.recordAppendBatch(startNanos);
                    owner.appendAccount().recordCommit(startNanos);
                    owner.appendAccount().repayBytes(sizeBytes);
                }));
        appendAvailability = owner.appendAccount().whenAvailable(sizeBytes);
        if (!appendAvailability.isDone()) {
            Futures.addListener(appendAvailability, () -> connection.executeTask(this::processInput));
        }
    }

    private void writeResponses() {
        while (!unwritten.isEmpty() && unwritten.getFirst().frame().isDone()) {
            Exchange exchange = unwritten.removeFirst();
            ByteBuf frame = Unpooled.EMPTY_BUFFER;
            try {
                frame = Futures.getCompleted(exchange.frame());
            } catch (ProtocolViolationException | ApiException refusal) {
                channel.flush();
                abortConnection(String.valueOf(refusal.getMessage()));
            } catch (RuntimeException | Error defect) {
                LOG.error("A Kafka request from {} failed unexpectedly", channel.remoteAddress(), defect);
                abortConnection(defect.toString());
            }
            var _ = channel.write(frame, channel.newProgressivePromise().addListener(new WriteListener(exchange)));
        }
        channel.flush();
    }

    /** Closes the connection, and drops the requests that have not reached their containers. */
    private void abortConnection(String reason) {
        if (!inputEnded && LOG_LIMITER.tryAcquire()) {
            LOG.info(
                    "Closing the Kafka connection from {}: {}", channel.remoteAddress(), UserText.sanitizeText(reason));
        }
        listRunningRequests().forEach(request -> request.getAbortion().complete(null));
        endInput();
        connection.closeSocket();
    }

    private List<Request> listRunningRequests() {
        return unwritten.stream()
                .map(Exchange::request)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Idempotent. Closes the accounts once no request remains. */
    private void endInput() {
        inputEnded = true;
        assembler.close();
        chargeRetainedInput(0);
        appendAvailability.cancel(false);
        if (unansweredCount == 0) {
            memory.close();
            if (session != null) {
                inputMemory.account().close();
                session.close();
            }
        }
    }

    private final class WriteListener implements ChannelProgressiveFutureListener {
        private final Exchange exchange;
        private long sentBytes;

        WriteListener(Exchange exchange) {
            this.exchange = exchange;
        }

        @Override
        public void operationProgressed(ChannelProgressiveFuture write, long progressBytes, long totalBytes) {
            memory.recordSentBytes(progressBytes - sentBytes);
            sentBytes = progressBytes;
        }

        @Override
        public void operationComplete(ChannelProgressiveFuture write) {
            if (exchange.request() == null) {
                handshakePending = false;
            } else {
                exchange.request().close();
            }
            lastResponseNanos = OptionalLong.of(services.environment().clock().nanoTime());
            unansweredCount--;
            if (extraSlotCount > unansweredCount) {
                extraSlotCount--;
                requireNonNull(session).waitingHeap().release(REQUEST_SLOT_BYTES);
            }
            if (handshake.hasFailed() && unansweredCount == 0) {
                abortConnection("its SASL exchange failed");
            }
            if (exchange.request() == null && session != null) {
                // A chain of tasks that never leaves the event loop would keep it from reading other sockets.
                scheduleRetry();
            } else {
                connection.executeTask(KafkaConnection.this::processInput);
            }
        }
    }
}
