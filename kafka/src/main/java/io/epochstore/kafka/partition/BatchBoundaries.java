package io.epochstore.kafka.partition;

import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.PartitionGuard;
import io.epochstore.core.api.RangeRead;
import io.epochstore.kafka.batch.BatchView;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Proves that a batch starts at a position, from the preceding entry of the index: a record can hold bytes that look like a header. */
public record BatchBoundaries(Scheduler scheduler) implements PartitionGuard.BoundaryCheck {
    @Override
    public CompletableFuture<Boolean> isBatchStart(Container container, long segmentId, long position) {
        return scheduler.fork("kafka-boundary", () -> {
            while (true) {
                try {
                    return checkPosition(container, segmentId, position);
                } catch (ContainerException failure) {
                    if (failure.getCode() != ErrorCode.OFFSET_TRUNCATED) {
                        throw failure;
                    }
                    if (failure.getOffset() >= position) {
                        // The truncation has no effect any more.
                        return true;
                    }
                }
            }
        });
    }

    private boolean checkPosition(Container container, long segmentId, long position) {
        ByteBuf header = readBytes(container, segmentId, position, BatchView.HEADER_BYTES);
        if (!isHeader(header, 0)) {
            return false;
        }
        AttributeScan floor = scheduler.await(container.scanAttributes(
                segmentId,
                AttributeRange.upTo(PartitionTail.OFFSET_NAMESPACE, new BatchView(header, 0).getBaseOffset()),
                1));
        long knownPosition = Math.max(
                floor.segment().startOffset(),
                floor.findFirstValue().map(entry -> entry.getLong(0)).orElse(0L));
        long distance = position - knownPosition;
        if (distance <= 0 || distance >= PartitionTail.INDEX_INTERVAL_BYTES) {
            return distance == 0 || floor.segment().startOffset() >= position;
        }
        ByteBuf preceding = readBytes(container, segmentId, knownPosition, (int) distance);
        int index = 0;
        while (isHeader(preceding, index)) {
            index += new BatchView(preceding, index).getSizeBytes();
        }
        return index == distance;
    }

    private static boolean isHeader(ByteBuf bytes, int index) {
        return index + BatchView.HEADER_BYTES <= bytes.writerIndex() && new BatchView(bytes, index).isWellFormed();
    }

    private ByteBuf readBytes(Container container, long segmentId, long position, int maxLength) {
        ByteBuf bytes = Unpooled.wrappedBuffer(new byte[maxLength]).clear();
        try (RangeRead read = scheduler.await(container.openUnconfirmedRead(segmentId, position, maxLength))) {
            for (Optional<ByteBuf> part = scheduler.await(read.readNext());
                    part.isPresent();
                    part = scheduler.await(read.readNext())) {
                bytes.writeBytes(
                        part.get(), part.get().readerIndex(), part.get().readableBytes());
                part.get().release();
            }
        }
        return bytes;
    }
}
