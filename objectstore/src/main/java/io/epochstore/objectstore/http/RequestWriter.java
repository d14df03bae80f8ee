package io.epochstore.objectstore.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;

/**
 * Writes one request in bounded windows, so that TLS never holds an encrypted copy of a whole chunk and a stalled
 * upload is noticed. Confined to the channel's event loop.
 *
 * <p>A failed write only stops the writer. The connection then reads an early response, or the end of the stream.
 */
final class RequestWriter {
    private static final int WINDOW_BYTES = 2 * 1024 * 1024;

    private final Channel channel;
    private final ByteBuf body;
    private final Runnable progressListener;
    private int nextIndex;
    private boolean complete;

    RequestWriter(Channel channel, ByteBuf body, Runnable progressListener) {
        this.channel = channel;
        this.body = body.slice();
        this.progressListener = progressListener;
    }

    /** Starts writing. Holds a reference to the body for as long as the channel may read it. */
    void start(byte[] head) {
        body.retain();
        writeBuffer(channel.alloc().directBuffer(head.length).writeBytes(head));
        writeNextWindow();
    }

    /** Returns whether the whole request has been written. */
    boolean isComplete() {
        return complete;
    }

    private void writeBuffer(ByteBuf buffer) {
        var _ = channel.write(buffer);
    }

    private void writeNextWindow() {
        int length = Math.min(WINDOW_BYTES, body.writerIndex() - nextIndex);
        // Netty copies a composite buffer that has a heap component or over 1,024 components, so each goes by itself.
        for (ByteBuffer component : body.nioBuffers(nextIndex, length)) {
            writeBuffer(Unpooled.wrappedBuffer(component));
        }
        nextIndex += length;
        boolean isLastWindow = nextIndex == body.writerIndex();
        var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(write -> {
            progressListener.run();
            if (write.isSuccess() && !isLastWindow) {
                channel.eventLoop().execute(this::writeNextWindow);
            } else {
                complete = write.isSuccess();
                body.release();
            }
        });
    }
}
