package io.epochstore.core.container;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.runtime.Futures;
import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * A read in a container that has been restored or repaired. Thread-safe.
 *
 * @param delegate reads the stored segment; for an outdated {@code publicId}, only below its fork length
 * @param endOffset above the end of {@code delegate} if the range crosses the fork. The read then fails there, since a regular
 *     end would state that the segment had no more bytes
 */
record PublicRangeRead(RangeRead delegate, long publicId, long endOffset, PublicIds ids) implements RangeRead {
    @Override
    public SegmentInfo getSegmentInfo() {
        return ids.convertInfo(delegate.getSegmentInfo());
    }

    @Override
    public long getEndOffset() {
        return endOffset;
    }

    @Override
    public CompletableFuture<Optional<ByteBuf>> readNext(IntConsumer chargeBytes) {
        var result = new CompletableFuture<Optional<ByteBuf>>();
        Futures.addCallback(
                delegate.readNext(chargeBytes),
                bytes -> {
                    if (bytes.isEmpty() && delegate.getEndOffset() < endOffset) {
                        result.completeExceptionally(
                                new ContainerException(ErrorCode.SEGMENT_NOT_FOUND, "the range crosses a fork"));
                    } else {
                        result.complete(bytes);
                    }
                },
                result::completeExceptionally);
        return ids.convertResult(publicId, result, bytes -> bytes);
    }

    @Override
    public void close() {
        delegate.close();
    }
}
