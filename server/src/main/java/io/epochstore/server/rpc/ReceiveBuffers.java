package io.epochstore.server.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Allocates the buffers into which RPC connections read. Thread-safe.
 *
 * <p>Their capacity is fixed, so they come from the node's resident region. Netty's pool would allocate and zero a new chunk
 * whenever its last one had become empty.
 */
final class ReceiveBuffers implements RecvByteBufAllocator {
    private static final int MAX_READ_BYTES = 1 << 20;

    private final RecvByteBufAllocator sizePredictor =
            new AdaptiveRecvByteBufAllocator(1024, 16 << 10, MAX_READ_BYTES).maxMessagesPerRead(16);

    @Override
    public ExtendedHandle newHandle() {
        return new FixedCapacityHandle((ExtendedHandle) sizePredictor.newHandle());
    }

    private static final class FixedCapacityHandle extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle sizePredictor;

        FixedCapacityHandle(ExtendedHandle sizePredictor) {
            super(sizePredictor);
            this.sizePredictor = sizePredictor;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            return allocator.directBuffer(guess(), guess());
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
            return sizePredictor.continueReading(mayHaveMoreData);
        }
    }
}
