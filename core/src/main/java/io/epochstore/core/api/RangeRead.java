package io.epochstore.core.api;

import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** A read of one byte range, with bounded read-ahead. The caller controls the flow by pulling. Thread-safe. */
public interface RangeRead extends AutoCloseable {
    /** Returns the segment's state at the linearization point of the read. */
    SegmentInfo getSegmentInfo();

    /** Returns the exclusive end of the range: the requested end, or the segment's length if that is lower. */
    long getEndOffset();

    /**
     * Returns the next bytes of the range, or empty after its end. The caller releases the buffer, also if it has
     * closed this read in the meantime. At most one call may be outstanding.
     */
    default CompletableFuture<Optional<ByteBuf>> readNext() {
        return readNext(_ -> {});
    }

    /**
     * Like {@link #readNext()}.
     *
     * @param chargeBytes receives the size of the result, and may block. Until it returns, the bytes stay in the read budget
     */
    CompletableFuture<Optional<ByteBuf>> readNext(IntConsumer chargeBytes);

    /** Releases the read-ahead. Required in every case, and idempotent. */
    @Override
    void close();
}
