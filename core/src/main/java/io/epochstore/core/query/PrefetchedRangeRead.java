package io.epochstore.core.query;

import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.epoch.EpochContext;
import io.epochstore.core.read.SegmentReader;
import io.epochstore.core.read.SegmentReaders;
import io.epochstore.runtime.Futures;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A range read whose first fetch starts at once, so that it overlaps the ownership confirmation. */
final class PrefetchedRangeRead implements RangeRead {
    private final EpochContext context;
    private final SegmentReaders readers;
    private final SegmentInfo info;
    private final long endOffset;
    private final SegmentReader reader;
    private @Nullable CompletableFuture<Optional<ByteBuf>> firstFetch;

    PrefetchedRangeRead(
            EpochContext context, SegmentReaders readers, SegmentInfo info, long startOffset, long endOffset) {
        this.context = context;
        this.readers = readers;
        this.info = info;
        this.endOffset = endOffset;
        this.reader = readers.openReader(info.segmentId(), startOffset, endOffset);
        this.firstFetch = reader.readNext();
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
    public CompletableFuture<Optional<ByteBuf>> readNext() {
        return context.translateFailures(Objects.requireNonNullElseGet(takeFirstFetch(), reader::readNext)
                .thenApply(bytes -> {
                    bytes.ifPresent(readers::recordDelivery);
                    return bytes;
                }));
    }

    @Override
    public void close() {
        reader.close();
        CompletableFuture<Optional<ByteBuf>> unclaimed = takeFirstFetch();
        if (unclaimed != null) {
            Futures.addCallback(unclaimed, bytes -> bytes.ifPresent(ByteBuf::release), _ -> {});
        }
    }

    private synchronized @Nullable CompletableFuture<Optional<ByteBuf>> takeFirstFetch() {
        CompletableFuture<Optional<ByteBuf>> fetch = firstFetch;
        firstFetch = null;
        return fetch;
    }
}
