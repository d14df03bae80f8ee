package io.epochstore.server.listener;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what the TLS, HTTP/2 and gRPC decoders of a connection retain between socket reads. By default, an incomplete record or frame
 * retains a buffer of up to a megabyte, or one buffer for each byte that arrived alone. Confined to the connection's event loop.
 */
final class ReadBufferCompactor extends ChannelInboundHandlerAdapter {
    /** One incomplete TLS record and one incomplete HTTP/2 frame. */
    private static final int MAX_UNDECODED_BYTES = 34 << 10;

    private static final int SMALL_BUFFER_BYTES = 64 << 10;

    /** Smaller frames are always copied, which bounds the number and the relative heap overhead of the views. */
    private static final int MIN_VIEW_BYTES = 4 << 10;

    private boolean firstRead = true;

    /** The frames that reference the buffers of the current socket read. Null between reads. */
    private @Nullable List<CompositeByteBuf> frameViews;

    /** A {@link ByteToMessageDecoder.Cumulator} that copies no large input, and releases it with the next small one. */
    static ByteBuf cumulateInput(ByteBufAllocator allocator, ByteBuf remainder, ByteBuf input) {
        if (input.readableBytes() > SMALL_BUFFER_BYTES) {
            return ByteToMessageDecoder.COMPOSITE_CUMULATOR.cumulate(allocator, remainder, input);
        }
        boolean large = remainder instanceof CompositeByteBuf || remainder.capacity() > SMALL_BUFFER_BYTES;
        return ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(
                allocator, large ? copyAndRelease(allocator, remainder) : remainder, input);
    }

    /**
     * Returns the readable bytes of {@code frame} in a buffer that references no other bytes after the current socket read.
     * The caller must release it, and may access it only on the event loop, because its memory is replaced when the read ends.
     */
    ByteBuf retainFrame(ByteBufAllocator allocator, ByteBuf frame) {
        if (frameViews == null || frame.readableBytes() < MIN_VIEW_BYTES) {
            return copyBytes(allocator, frame, frame.readerIndex(), frame.readableBytes());
        }
        CompositeByteBuf view = allocator.compositeDirectBuffer(1).addComponent(true, frame.retainedSlice());
        frameViews.add(view);
        return view.retain();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        SslHandler tls = firstRead ? context.pipeline().get(SslHandler.class) : null;
        if (tls != null) {
            tls.setCumulator(ReadBufferCompactor::cumulateInput);
        }
        firstRead = false;
        List<CompositeByteBuf> views = new ArrayList<>();
        frameViews = views;
        try {
            forwardInput(context, message);
        } finally {
            frameViews = null;
            detachViews(context.alloc(), views);
        }
    }

    /** Copies the frames that are still referenced. Their indexes and slices stay valid. */
    private static void detachViews(ByteBufAllocator allocator, List<CompositeByteBuf> views) {
        try {
            for (CompositeByteBuf view : views) {
                if (view.refCnt() > 1) {
                    ByteBuf copy = copyBytes(allocator, view, 0, view.capacity());
                    view.removeComponent(0).addComponent(false, copy);
                }
            }
        } finally {
            views.forEach(ByteBuf::release);
        }
    }

    /** Passes the end of a large read separately, so that the last input of a decoder is always small. */
    private static void forwardInput(ChannelHandlerContext context, Object message) {
        if (!(message instanceof ByteBuf bytes) || bytes.capacity() <= SMALL_BUFFER_BYTES) {
            context.fireChannelRead(message);
            return;
        }
        if (bytes.readableBytes() > MAX_UNDECODED_BYTES) {
            context.fireChannelRead(bytes.readRetainedSlice(bytes.readableBytes() - MAX_UNDECODED_BYTES));
        }
        context.fireChannelRead(copyAndRelease(context.alloc(), bytes));
    }

    private static ByteBuf copyAndRelease(ByteBufAllocator allocator, ByteBuf bytes) {
        ByteBuf copy = copyBytes(allocator, bytes, bytes.readerIndex(), bytes.readableBytes());
        bytes.release();
        return copy;
    }

    private static ByteBuf copyBytes(ByteBufAllocator allocator, ByteBuf source, int index, int length) {
        return allocator.ioBuffer(length).writeBytes(source, index, length);
    }
}
