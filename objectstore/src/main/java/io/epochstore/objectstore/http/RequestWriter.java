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
 */
final class RequestWriter {
    private static final int WINDOW_BYTES = 2 * 1024 * 1024;

    /** The unit in which progress is reported, and in which TLS encrypts. */
    private static final int SLICE_BYTES = 128 * 1024;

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
        ChannelFuture headWrite =
                channel.write(channel.alloc().directBuffer(head.length).writeBytes(head));
        if (body.isReadable()) {
            writeNextWindow();
        } else {
            flushWindow(headWrite);
        }
    }

    /** Returns whether the whole request has been written. */
    boolean isComplete() {
        return complete;
    }

    private void writeNextWindow() {
        int endIndex = nextIndex + Math.min(WINDOW_BYTES, body.writerIndex() - nextIndex);
        ChannelFuture sliceWrite = writeNextSlice();
        while (nextIndex < endIndex) {
            var _ = sliceWrite.addListener(_ -> progressListener.run());
            sliceWrite = writeNextSlice();
        }
        flushWindow(sliceWrite);
    }

    private ChannelFuture writeNextSlice() {
        int length = Math.min(SLICE_BYTES, body.writerIndex() - nextIndex);
        ChannelFuture lastWrite = channel.newSucceededFuture();
        // Netty copies a composite buffer that has a heap component or over 1,024 components, so each goes by itself.
        for (ByteBuffer component : body.nioBuffers(nextIndex, length)) {
            lastWrite = channel.write(Unpooled.wrappedBuffer(component));
        }
        nextIndex += length;
        return lastWrite;
    }

    private void flushWindow(ChannelFuture lastWrite) {
        var _ = lastWrite.addListener(write -> {
            progressListener.run();
            if (write.isSuccess() && nextIndex < body.writerIndex()) {
                channel.eventLoop().execute(this::writeNextWindow);
            } else {
                complete = write.isSuccess();
                body.release();
            }
        });
        channel.flush();
    }
}
