package io.epochstore.server.listener;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;

/**
 * Bounds what the TLS and HTTP/2 decoders of a connection retain between socket reads. By default, an incomplete record or frame
 * retains a buffer of up to a megabyte, or one buffer for each byte that arrived alone. Confined to the connection's event loop.
 */
final class ReadBufferCompactor extends ChannelInboundHandlerAdapter {
    /** One incomplete TLS record and one incomplete HTTP/2 frame. */
    private static final int MAX_UNDECODED_BYTES = 34 << 10;

    private static final int SMALL_BUFFER_BYTES = 64 << 10;

    private boolean firstRead = true;

    /** A {@link ByteToMessageDecoder.Cumulator} that copies no large input, and releases it with the next small one. */
    static ByteBuf cumulateInput(ByteBufAllocator allocator, ByteBuf remainder, ByteBuf input) {
        if (input.readableBytes() > SMALL_BUFFER_BYTES) {
            return ByteToMessageDecoder.COMPOSITE_CUMULATOR.cumulate(allocator, remainder, input);
        }
        // A merge keeps the decoded bytes of the remainder, and doubles its capacity if the input does not fit after
        // them.
        boolean large = remainder instanceof CompositeByteBuf
                || Math.max(remainder.capacity(), remainder.writerIndex() + input.readableBytes()) > SMALL_BUFFER_BYTES;
        return ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(
                allocator, large ? copyAndRelease(allocator, remainder) : remainder, input);
    }

    /** Passes the end of a large read separately, so that the last input of a decoder is always small. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        SslHandler tls = firstRead ? context.pipeline().get(SslHandler.class) : null;
        if (tls != null) {
            tls.setCumulator(ReadBufferCompactor::cumulateInput);
        }
        firstRead = false;
        if (!(message instanceof ByteBuf bytes)
                || (bytes.capacity() <= SMALL_BUFFER_BYTES && bytes.readableBytes() <= MAX_UNDECODED_BYTES)) {
            context.fireChannelRead(message);
            return;
        }
        if (bytes.readableBytes() > MAX_UNDECODED_BYTES) {
            context.fireChannelRead(bytes.readRetainedSlice(bytes.readableBytes() - MAX_UNDECODED_BYTES));
        }
        context.fireChannelRead(copyAndRelease(context.alloc(), bytes));
    }

    static ByteBuf copyAndRelease(ByteBufAllocator allocator, ByteBuf bytes) {
        ByteBuf copy = allocator.ioBuffer(bytes.readableBytes()).writeBytes(bytes);
        bytes.release();
        return copy;
    }
}
