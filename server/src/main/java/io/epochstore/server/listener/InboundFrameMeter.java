package io.epochstore.server.listener;

import static java.util.Objects.requireNonNull;

import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.ConnectionMemory;
import io.grpc.Status;
import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2LocalFlowController;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Charges the HTTP/2 frames of one connection before gRPC retains them, and aborts streams. Confined to its event loop. */
final class InboundFrameMeter extends Http2FrameListenerDecorator {
    /** The heap of an idle call in Netty, gRPC and its handler, with a small request. */
    private static final int CALL_BYTES = 3 << 10;

    private static final int HEADER_FIELD_OVERHEAD_BYTES = 32;

    /** The socket's send queue retains an aborted stream's responses until the client reads it, or the connection closes. */
    private static final Duration RESET_WRITE_TIMEOUT = Duration.ofSeconds(5);

    private static final long MAX_RESERVATION_RETRY_MILLIS = 100;

    /** The padding of a frame counts as consumed only after its delivery. */
    private static final int MAX_PADDING_BYTES = 256;

    /** Well below the stall timeout of responses. */
    private static final Duration PROGRESS_SHARING_INTERVAL = Duration.ofMillis(250);

    /** The payload of gRPC's own keepalives. It logs a warning for the acknowledgement of an unknown one. */
    private static final long KEEPALIVE_PAYLOAD = 0xDEAD;

    private final Http2ConnectionHandler handler;
    private final Http2Connection.PropertyKey streamKey;
    private @Nullable ClientConnection connection;
    private long unsharedSentBytes;
    private long lastKeepaliveNanos = System.nanoTime();
    private long lastSharingNanos = System.nanoTime();

    private InboundFrameMeter(Http2ConnectionHandler handler) {
        super(handler.decoder().frameListener());
        this.handler = handler;
        this.streamKey = handler.connection().newKey();
    }

    static void installMeter(Http2ConnectionHandler handler) {
        var meter = new InboundFrameMeter(handler);
        handler.decoder().frameListener(meter);
        handler.setCumulator(ReadBufferCompactor::cumulateInput);
        handler.connection().addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamClosed(Http2Stream stream) {
                meter.releaseStream(stream);
            }
        });
    }

    /** A connection starts with this frame. */
    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
        if (connection == null) {
            connection = context.pipeline().get(ClientConnection.class);
            context.pipeline()
                    .addBefore(context.name(), null, new OutboundFrameMeter(connection, this::recordSentBytes));
            setWindow(handler.connection().connectionStream(), RequestMeter.MAX_WINDOW_BYTES);
        }
        // Netty lets the client choose the size of the node's HPACK table, and queues a few bytes for each change.
        Http2HeadersEncoder.Configuration hpack =
                handler.encoder().configuration().headersConfiguration();
        hpack.maxHeaderTableSize(Math.min(hpack.maxHeaderTableSize(), Http2CodecUtil.DEFAULT_HEADER_LIST_SIZE));
        if (settings.headerTableSize() != null
                && !connection.getMemory().getAnonymousAccount().tryCharge(HEADER_FIELD_OVERHEAD_BYTES)) {
            connection.closeSocket();
        }
        super.onSettingsRead(context, settings);
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int dependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean endOfStream)
            throws Http2Exception {
        Http2Stream stream = handler.connection().stream(streamId);
        if (findMeteredStream(stream) != null) {
            // gRPC would start a second call on the stream, and never end the first.
            abortStream(context, stream, Status.INVALID_ARGUMENT.withDescription("a request must have no trailers"));
            return;
        }
        Consumer<Status> aborter = status -> getConnection().executeTask(() -> {
            abortStream(context, stream, status);
            handler.flush(context);
        });
        ConnectionMemory connectionMemory = getConnection().getMemory();
        CallMemory memory = connectionMemory
                .tryOpenCall(
                        estimateCallBytes(headers),
                        message -> aborter.accept(Status.RESOURCE_EXHAUSTED.withDescription(message)))
                .orElse(null);
        if (memory == null) {
            String message = connectionMemory.getAnonymousAccount().getBudget().describeExhaustion();
            abortStream(context, stream, Status.RESOURCE_EXHAUSTED.withDescription(message));
            return;
        }
        var metered = new MeteredStream(new CallControl(memory, aborter));
        stream.setProperty(streamKey, metered);
        metered.startCall(() -> listener.onHeadersRead(
                context, streamId, headers, dependency, weight, exclusive, padding, endOfStream));
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream)
            throws Http2Exception {
        Http2Stream stream = handler.connection().stream(streamId);
        MeteredStream metered = findMeteredStream(stream);
        RequestMeter requests = metered == null ? null : metered.getRequestMeter();
        if (metered == null || requests == null) {
            return data.readableBytes() + padding;
        }
        // A slice would retain a whole socket buffer, which can be a million times the size of the charge.
        ByteBuf copy = context.alloc()
                .ioBuffer(data.readableBytes())
                .writeBytes(data, data.readerIndex(), data.readableBytes());
        try {
            requests.recordFrame(copy);
            int processedBytes = listener.onDataRead(context, streamId, copy, padding, endOfStream);
            requests.chargeRetainedBytes();
            updateWindow(context, stream, metered, /* retryMillis= */ 1);
            if (requests.hasIncompleteMessage()) {
                sendKeepaliveIfDue(context);
            }
            return processedBytes;
        } catch (StatusException refusal) {
            abortStream(context, stream, refusal.getStatus());
            return 0; // Closing a stream returns all its bytes to the connection's window.
        } finally {
            copy.release();
        }
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int increment) throws Http2Exception {
        MeteredStream metered = findMeteredStream(handler.connection().stream(streamId));
        if (metered != null) {
            metered.addUnconsumedBytes(
                    -increment, handler.encoder().flowController().initialWindowSize());
        }
        super.onWindowUpdateRead(context, streamId, increment);
    }

    /** A message that gRPC does not read yet reserves nothing, since others would evict it as stalled once it is complete. */
    private void updateWindow(
            ChannelHandlerContext context, Http2Stream stream, MeteredStream metered, long retryMillis)
            throws Http2Exception {
        RequestMeter requests = metered.getRequestMeter();
        if (requests == null || !stream.state().remoteSideOpen()) {
            return;
        }
        if (requests.needsReservation()
                && !metered.isReservationScheduled
                && handler.decoder().flowController().unconsumedBytes(stream) <= MAX_PADDING_BYTES) {
            requests.tryReserveMessage();
        }
        setWindow(stream, requests.computeWindowBytes());
        if (requests.needsReservation() && !metered.isReservationScheduled) {
            metered.isReservationScheduled = true;
            Runnable retry = () -> {
                metered.isReservationScheduled = false;
                try {
                    updateWindow(context, stream, metered, Math.min(MAX_RESERVATION_RETRY_MILLIS, 2 * retryMillis));
                } catch (Http2Exception failure) {
                    handler.onError(context, /* outbound= */ true, failure);
                }
                handler.flush(context);
            };
            var _ = context.executor().schedule(retry, retryMillis, TimeUnit.MILLISECONDS);
        }
    }

    /** Sets the size to which window updates refill the window of {@code stream}. What the client has been granted remains. */
    private void setWindow(Http2Stream stream, int windowBytes) throws Http2Exception {
        Http2LocalFlowController flowController = handler.decoder().flowController();
        flowController.incrementWindowSize(stream, windowBytes - flowController.initialWindowSize(stream));
    }

    /** On a slow link, the client's keepalive waits behind the request that is arriving. Any frame counts as its answer. */
    private void sendKeepaliveIfDue(ChannelHandlerContext context) {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastKeepaliveNanos > FrameConnection.KEEPALIVE_INTERVAL.toNanos()) {
            lastKeepaliveNanos = nowNanos;
            var _ = handler.encoder().writePing(context, /* ack= */ false, KEEPALIVE_PAYLOAD, context.newPromise());
        }
    }

    private static long estimateCallBytes(Http2Headers headers) {
        long bytes = CALL_BYTES;
        for (Map.Entry<CharSequence, CharSequence> field : headers) {
            // A value can be retained as bytes, as a string, and in an error response.
            bytes += HEADER_FIELD_OVERHEAD_BYTES
                    + field.getKey().length()
                    + 3L * field.getValue().length();
        }
        return bytes;
    }

    private ClientConnection getConnection() {
        return requireNonNull(connection, "the connection has received no SETTINGS frame");
    }

    private @Nullable MeteredStream findMeteredStream(@Nullable Http2Stream stream) {
        return stream == null ? null : stream.getProperty(streamKey);
    }

    private void recordSentBytes(int streamId, int bytes) {
        MeteredStream metered = findMeteredStream(handler.connection().stream(streamId));
        if (metered != null) {
            metered.getMemory().recordSentBytes(bytes);
            metered.addUnconsumedBytes(bytes, handler.encoder().flowController().initialWindowSize());
        }
        unsharedSentBytes += bytes;
        long nowNanos = System.nanoTime();
        if (nowNanos - lastSharingNanos >= PROGRESS_SHARING_INTERVAL.toNanos()) {
            long sentBytes = unsharedSentBytes;
            unsharedSentBytes = 0;
            lastSharingNanos = nowNanos;
            // The flow controller is writing, and an iteration over the streams can run their pending events.
            getConnection().executeTask(() -> shareProgress(sentBytes));
        }
    }

    /**
     * Divides {@code sentBytes} among the streams that wait only for the connection, and not for their own window. With thousands
     * of them, the interval between two frames of one stream exceeds the stall timeout although the client receives steadily.
     */
    private void shareProgress(long sentBytes) {
        Http2RemoteFlowController flowController = handler.encoder().flowController();
        List<CallMemory> queuedCalls = new ArrayList<>();
        try {
            handler.connection().forEachActiveStream(stream -> {
                MeteredStream metered = findMeteredStream(stream);
                if (metered != null
                        && flowController.hasFlowControlled(stream)
                        && flowController.windowSize(stream) > 0) {
                    queuedCalls.add(metered.getMemory());
                }
                return true;
            });
        } catch (Http2Exception impossible) {
            throw new AssertionError("the stream visitor throws no Http2Exception", impossible);
        }
        queuedCalls.forEach(call -> call.recordSentBytes(sentBytes / queuedCalls.size()));
    }

    /** gRPC's write queue references a stream until the next task, and one socket read can open and reset thousands. */
    private void releaseStream(Http2Stream stream) {
        MeteredStream metered = findMeteredStream(stream);
        if (metered != null) {
            getConnection().executeTask(metered.getMemory()::close);
        }
    }

    /** Frees the stream's buffers. The client gets {@code status}, or {@code CANCELLED} if responses precede it. */
    private void abortStream(ChannelHandlerContext context, Http2Stream stream, Status status) {
        if (stream.state() == Http2Stream.State.CLOSED) {
            return;
        }
        try {
            listener.onRstStreamRead(context, stream.id(), Http2Error.CANCEL.code());
        } catch (Http2Exception failure) {
            handler.onError(context, /* outbound= */ false, failure);
        }
        boolean sendsStatus = stream.state().localSideOpen()
                && !stream.isTrailersSent()
                && !handler.encoder().flowController().hasFlowControlled(stream);
        if (sendsStatus) {
            var _ = handler.encoder()
                    .writeHeaders(context, stream.id(), toTrailers(stream, status), 0, true, context.newPromise());
        }
        Http2Error error = sendsStatus ? Http2Error.NO_ERROR : Http2Error.CANCEL;
        ChannelFuture reset = handler.resetStream(context, stream.id(), error.code(), context.newPromise());
        // Netty would close the stream only after the reset has been written.
        stream.close();
        Future<?> timeout = context.executor()
                .schedule(getConnection()::closeSocket, RESET_WRITE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        reset.addListener(_ -> timeout.cancel(false));
    }

    /** The description of {@code status} must be printable ASCII without percent signs. */
    private static Http2Headers toTrailers(Http2Stream stream, Status status) {
        Http2Headers trailers = new DefaultHttp2Headers();
        if (!stream.isHeadersSent()) {
            trailers.status("200").set(HttpHeaderNames.CONTENT_TYPE, "application/grpc");
        }
        return trailers.setInt("grpc-status", status.getCode().value())
                .set("grpc-message", requireNonNull(status.getDescription()));
    }
}
