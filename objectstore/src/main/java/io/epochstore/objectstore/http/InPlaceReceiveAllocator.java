package io.epochstore.objectstore.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/** Makes a plaintext connection read a response body from the socket straight into its final buffer. */
final class InPlaceReceiveAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    /** Holds the headers and a small body, which is copied. */
    private static final int HEADER_BUFFER_BYTES = 16 * 1024;

    private final ChannelPipeline pipeline;

    InPlaceReceiveAllocator(ChannelPipeline pipeline) {
        super(/* maxMessagesPerRead= */ 4);
        this.pipeline = pipeline;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return HEADER_BUFFER_BYTES;
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                ByteBuf body =
                        pipeline.last() instanceof HttpConnection connection ? connection.lendReceiveBuffer() : null;
                return body != null ? body : super.allocate(allocator);
            }
        };
    }
}
