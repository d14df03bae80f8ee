package io.epochstore.objectstore.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.nio.ByteBuffer;

/**
 * Writes one request in bounded windows, between which the event loop serves its other channels. Confined to that loop.
 *
 * <p>A failed write only stops the writer. The connection then reads an early response, or the end of the stream.
 *
 * <p>Netty's {@code ChunkedStream} copies the body, which costs 0.36 CPU-seconds for each GB (journal/s3-transport.md).
 */
final class RequestWriter {
    private static final int WINDOW_BYTES = 2 * 1024 * 1024;

    /** The unit in which the stall timeout sees progress, and in which TLS encrypts. */
    private static final int SLICE_BYTES = 128 * 1024;

    private final Channel channel;
    private final ByteBuf body;
    private int nextIndex;
    private boolean complete;

    RequestWriter(Channel channel, ByteBuf body) {
        this.channel = channel;
        this.body = body.slice();
    }

    /** Starts writing. Holds a reference to the body for as long as the channel may read it. */
    void start(RequestHead head) {
        body.retain();
        writeNextWindow(channel.write(head.encode(body.readableBytes(), channel.alloc())));
    }

    /** Returns whether the whole request has been written. */
    boolean isComplete() {
        return complete;
    }

    private void writeNextWindow(ChannelFuture previousWrite) {
        int endIndex = nextIndex + Math.min(WINDOW_BYTES, body.writerIndex() - nextIndex);
        ChannelFuture lastWrite = previousWrite;
        while (nextIndex < endIndex) {
            int length = Math.min(SLICE_BYTES, endIndex - nextIndex);
            // Netty copies a composite buffer that has a heap component or over 1,024 components, so each goes alone.
            for (ByteBuffer component : body.nioBuffers(nextIndex, length)) {
                lastWrite = channel.write(Unpooled.wrappedBuffer(component));
            }
            nextIndex += length;
        }
        flushWindow(lastWrite);
    }

    private void flushWindow(ChannelFuture lastWrite) {
        var _ = lastWrite.addListener(write -> {
            if (write.isSuccess() && nextIndex < body.writerIndex()) {
                channel.eventLoop().execute(() -> writeNextWindow(lastWrite));
            } else {
                complete = write.isSuccess();
                body.release();
            }
        });
        channel.flush();
    }
}
