package io.epochstore.server.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Allocates the buffers into which RPC connections read. Thread-safe.
 *
 * <p>Their capacity is fixed, so they come from the node's resident region. Netty's pool would allocate and zero a new chunk
 * whenever its last one had become empty.
 */
final class ReceiveBuffers implements RecvByteBufAllocator {
    private static final int MAX_READ_BYTES = 1 << 20;

    // Variants for the comparison in journal/event-loops.md.
    private static final boolean GROWABLE = Boolean.getBoolean("epochstore.growableReceiveBuffers");
    private static final int FRAME_BYTES = Integer.getInteger("epochstore.prependedFrameBytes", 0);

    private final RecvByteBufAllocator sizePredictor =
            new AdaptiveRecvByteBufAllocator(1024, 16 << 10, MAX_READ_BYTES).maxMessagesPerRead(16);

    @Override
    public ExtendedHandle newHandle() {
        return new FixedCapacityHandle((ExtendedHandle) sizePredictor.newHandle());
    }

    /** Returns a listener's handler that makes each connection copy an incomplete frame in front of the next read. */
    static ChannelHandler createListenerHandler() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object connection) {
                if (FRAME_BYTES > 0) {
                    ((Channel) connection).pipeline().addFirst(new FrameConfigurer());
                }
                context.fireChannelRead(connection);
            }
        };
    }

    private static final class FrameConfigurer extends ChannelInboundHandlerAdapter {
        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            context.fireChannelReadComplete();
            ChannelHandlerContext http2 = context.pipeline().context(Http2ConnectionHandler.class);
            if (http2 != null) {
                context.pipeline().remove(this);
                var handler = (Http2ConnectionHandler) http2.handler();
                var _ = handler.encoder()
                        .writeSettings(http2, new Http2Settings().maxFrameSize(FRAME_BYTES), http2.newPromise());
                http2.flush();
                handler.setCumulator(FrameConfigurer::prependRemainder);
            }
        }

        private static ByteBuf prependRemainder(ByteBufAllocator allocator, ByteBuf remainder, ByteBuf received) {
            int startIndex = received.readerIndex() - remainder.readableBytes();
            if (startIndex < 0 || !remainder.isReadable()) {
                return ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, remainder, received);
            }
            received.readerIndex(startIndex).setBytes(startIndex, remainder);
            remainder.release();
            return received;
        }
    }

    private static final class FixedCapacityHandle extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle sizePredictor;

        FixedCapacityHandle(ExtendedHandle sizePredictor) {
            super(sizePredictor);
            this.sizePredictor = sizePredictor;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            if (GROWABLE) {
                return super.allocate(allocator);
            }
            int headroom = Math.min(guess(), FRAME_BYTES);
            return allocator
                    .directBuffer(guess() + headroom, guess() + headroom)
                    .setIndex(headroom, headroom);
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
            return sizePredictor.continueReading(mayHaveMoreData);
        }
    }
}
