package io.epochstore.core.read.query;

import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.read.range.SegmentReader;
import io.epochstore.core.read.range.SegmentReaders;
import io.epochstore.core.state.epoch.EpochContext;
import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Presents a {@link SegmentReader} through the container's API. */
final class SegmentRangeRead implements RangeRead {
    private final EpochContext context;
    private final SegmentReaders readers;
    private final SegmentInfo info;
    private final long endOffset;
    private final SegmentReader reader;

    /** Takes ownership of {@code reader}. */
    SegmentRangeRead(
            EpochContext context, SegmentReaders readers, SegmentInfo info, long endOffset, SegmentReader reader) {
        this.context = context;
        this.readers = readers;
        this.info = info;
        this.endOffset = endOffset;
        this.reader = reader;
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
        return context.translateFailures(reader.readNext(chargeBytes).thenApply(bytes -> {
            bytes.ifPresent(buffer -> readers.recordDelivery(buffer.readableBytes()));
            return bytes;
        }));
    }

    @Override
    public void close() {
        reader.close();
    }
}
