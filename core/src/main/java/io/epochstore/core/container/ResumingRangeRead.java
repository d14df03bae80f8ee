package io.epochstore.core.container;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.runtime.Futures;
import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;

/** A range read that continues at its offset when the instance renews its epoch. Thread-safe. */
final class ResumingRangeRead implements RangeRead {
    /** Opens a read of the same segment in the epoch that the instance serves, or fails if it no longer serves. */
    interface Opener {
        CompletableFuture<RangeRead> openRead(long offset, long length);
    }

    private final SegmentInfo info;
    private final long endOffset;
    private final AtomicLong nextOffset;
    private final Opener opener;
    private volatile RangeRead delegate;
    private volatile boolean closed;

    /** Takes ownership of {@code firstRead}, which starts at {@code startOffset}. */
    ResumingRangeRead(RangeRead firstRead, long startOffset, Opener opener) {
        this.opener = opener;
        delegate = firstRead;
        info = firstRead.getSegmentInfo();
        endOffset = firstRead.getEndOffset();
        nextOffset = new AtomicLong(startOffset);
    }

    @Override
    public SegmentInfo getSegmentInfo() {
        return info;
    }

    @Override
    public long getEndOffset() {
        return endOffset;
    }

    @Override
    public CompletableFuture<Optional<ByteBuf>> readNext(IntConsumer chargeBytes) {
        var result = new CompletableFuture<Optional<ByteBuf>>();
        readInto(result, chargeBytes);
        return result;
    }

    @Override
    public void close() {
        closed = true;
        delegate.close();
    }

    private void readInto(CompletableFuture<Optional<ByteBuf>> result, IntConsumer chargeBytes) {
        Futures.addCallback(
                delegate.readNext(chargeBytes),
                bytes -> {
                    bytes.ifPresent(buffer -> nextOffset.addAndGet(buffer.readableBytes()));
                    result.complete(bytes);
                },
                failure -> {
                    if (!closed
                            && failure instanceof ContainerException refusal
                            && refusal.getCode() == ErrorCode.NOT_OWNER) {
                        resumeInto(result, chargeBytes);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
    }

    private void resumeInto(CompletableFuture<Optional<ByteBuf>> result, IntConsumer chargeBytes) {
        delegate.close();
        long offset = nextOffset.get();
        Futures.addCallback(
                opener.openRead(offset, endOffset - offset),
                reopened -> {
                    // A concurrent close either sees the new delegate, or has set closed before this check.
                    delegate = reopened;
                    if (closed) {
                        reopened.close();
                    }
                    readInto(result, chargeBytes);
                },
                result::completeExceptionally);
    }
}
