package io.epochstore.server.listener;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Sizes the socket reads of one accepted connection. Confined to its event loop.
 *
 * <p>Netty keeps the allocator of a channel's first read, which precedes the choice of the protocol, so a protocol can only limit this one.
 */
final class SocketReadAllocator extends AdaptiveRecvByteBufAllocator {
    private static final int MAX_READ_BYTES = 1 << 20;

    private IntSupplier readLimit = () -> MAX_READ_BYTES;

    SocketReadAllocator() {
        super(1024, 16 << 10, MAX_READ_BYTES);
        maxMessagesPerRead(16);
    }

    /** {@code limitBytes} is evaluated before each read, and must be positive. */
    void setReadLimit(IntSupplier limitBytes) {
        readLimit = limitBytes;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new LimitedHandle((ExtendedHandle) super.newHandle());
    }

    private final class LimitedHandle extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle adaptive;

        LimitedHandle(ExtendedHandle adaptive) {
            super(adaptive);
            this.adaptive = adaptive;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            return allocator.ioBuffer(Math.min(guess(), readLimit.getAsInt()));
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
            return adaptive.continueReading(mayHaveMoreData);
        }
    }
}
