package io.epochstore.emulator.http;

import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.injection.RequestFaults;
import io.epochstore.emulator.injection.RequestLatency;
import io.epochstore.emulator.s3.Response;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.time.Duration;

/**
 * Sends one response at its modelled time and rate, with the faults that affect its transmission. Methods block the
 * request's thread, which bounds the memory of a slow reader to one piece of the body.
 *
 * <p>The message with a response's last byte also ends the response. If the end were a separate write, the client could
 * send its next request in between, and the encoder would refuse that request's 100 Continue.
 */
final class ResponseWriter {
    private static final int PIECE_BYTES = 512 << 10;

    private final Channel channel;
    private final RequestLatency latency;
    private final RequestFaults faults;

    ResponseWriter(Channel channel, RequestLatency latency, RequestFaults faults) {
        this.channel = channel;
        this.latency = latency;
        this.faults = faults;
    }

    static void sendImmediately(Channel channel, Response response) throws IOException, InterruptedException {
        ResponseWriter writer = new ResponseWriter(channel, RequestLatency.ZERO, RequestFaults.NONE);
        writer.sendHeaders(response, response.length());
        writer.sendBody(response, response.length(), System.nanoTime());
    }

    static void sleepUntil(long deadlineNanos) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(deadlineNanos - System.nanoTime()));
    }

    /** Closes the connection with a TCP reset. */
    static void resetConnection(Channel channel) {
        channel.eventLoop().execute(() -> {
            if (channel.isOpen()) {
                channel.config().setOption(ChannelOption.SO_LINGER, 0);
                var _ = channel.close();
            }
        });
    }

    /** Sends the headers, which end the response if {@code bodyBytes} is zero. */
    void sendHeaders(Response response, long bodyBytes) throws InterruptedException {
        response.headers()
                .set(HttpHeaderNames.DATE, Response.formatDate(System.currentTimeMillis()))
                .set(HttpHeaderNames.CONTENT_LENGTH, response.length());
        HttpResponseStatus status = HttpResponseStatus.valueOf(response.status());
        HttpResponse message = bodyBytes == 0
                ? new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status)
                : new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
        message.headers().set(response.headers());
        sendMessage(message);
    }

    /** Sends the first {@code length} bytes of the body as a transfer that began at {@code startNanos}. */
    void sendBody(Response response, long length, long startNanos) throws IOException, InterruptedException {
        boolean hasPayload = response.status() < 300 && length > 0;
        boolean isShort = hasPayload && faults.hasAction(FaultAction.ShortRead.class);
        long corruptPosition = hasPayload && faults.hasAction(FaultAction.CorruptRead.class) ? length / 2 : -1;
        long end = isShort ? length / 2 : length;
        for (long position = 0; position < end && channel.isActive(); position += PIECE_BYTES) {
            int pieceBytes = (int) Math.min(PIECE_BYTES, end - position);
            ByteBuf piece = channel.alloc().directBuffer(pieceBytes);
            try {
                response.source().readBytes(response.position() + position, pieceBytes, piece);
                if (corruptPosition >= position && corruptPosition < position + pieceBytes) {
                    int index = (int) (corruptPosition - position);
                    piece.setByte(index, piece.getByte(index) ^ 1);
                }
                sleepUntil(startNanos + latency.getTransferNanos(position + pieceBytes));
                piece.retain();
                sendMessage(
                        position + pieceBytes == length
                                ? new DefaultLastHttpContent(piece)
                                : new DefaultHttpContent(piece));
            } finally {
                piece.release();
            }
        }
        if (isShort) {
            var _ = channel.close();
        }
    }

    private void sendMessage(HttpObject message) throws InterruptedException {
        if (!channel.writeAndFlush(message).await().isSuccess()) {
            var _ = channel.close();
        }
    }
}
