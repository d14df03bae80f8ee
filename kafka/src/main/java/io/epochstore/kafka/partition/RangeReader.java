package io.epochstore.kafka.partition;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.RangeRead;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.grpc.Deadline;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.TimeoutException;

/** Waits for the container of one partition until a deadline, and then throws {@link TimeoutException}. */
record RangeReader(Partition partition, String tenant, Scheduler scheduler, Deadline deadline) {
    /** Fills {@code target} with the bytes from {@code position} on. They are durable, so the read needs no proof of ownership. */
    void fillBuffer(long segmentId, long position, ByteBuf target) {
        if (!target.isWritable()) {
            return;
        }
        Container container = partition.getContainer().withTenant(tenant);
        try (RangeRead read =
                await(container.openUnconfirmedRead(segmentId, position, target.writableBytes()), RangeRead::close)) {
            while (target.isWritable()) {
                ByteBuf part = await(read.readNext(), late -> late.ifPresent(ByteBuf::release))
                        .orElseThrow(() -> newCorruption(position));
                target.writeBytes(part, part.readerIndex(), part.readableBytes());
                part.release();
            }
        }
    }

    <T> T await(CompletableFuture<T> future) {
        return await(future, _ -> {});
    }

    CorruptRecordException newCorruption(long position) {
        return new CorruptRecordException(
                "segment %s has no valid batch at %d; it was changed by another API or a repair"
                        .formatted(partition.getSegmentName(), position));
    }

    private <T> T await(CompletableFuture<T> future, Consumer<T> releaseLateResult) {
        if (!scheduler.awaitCompletion(future, Duration.ofNanos(deadline.timeRemaining(TimeUnit.NANOSECONDS)))) {
            var _ = future.thenAccept(releaseLateResult);
            throw new TimeoutException("a read of segment " + partition.getSegmentName() + " timed out");
        }
        return Futures.getCompleted(future);
    }
}
