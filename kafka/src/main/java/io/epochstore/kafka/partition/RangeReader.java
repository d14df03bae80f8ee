package io.epochstore.kafka.partition;

import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeScan;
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
import java.util.function.Supplier;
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
        try (RangeRead read = runQuery(
                () -> container.openUnconfirmedRead(segmentId, position, target.writableBytes()), RangeRead::close)) {
            while (target.isWritable()) {
                ByteBuf part = await(read.readNext(), late -> late.ifPresent(ByteBuf::release))
                        .orElseThrow(() -> newCorruption(position));
                target.writeBytes(part, part.readerIndex(), part.readableBytes());
                part.release();
            }
        }
    }

    Partition.State readState() {
        checkDeadline();
        return await(partition.readState(), _ -> {});
    }

    Partition.State getRecentState() {
        return await(partition.getRecentState(), _ -> {});
    }

    AttributeScan scanAttributes(long segmentId, AttributeRange range, int limit) {
        return runQuery(() -> partition.getContainer().scanAttributes(segmentId, range, limit), _ -> {});
    }

    private <T> T runQuery(Supplier<CompletableFuture<T>> query, Consumer<T> releaseLateResult) {
        checkDeadline();
        LoadLimiter.Load<T> load = partition.getLoads().submitQuery(LoadLimiter.Kind.RECORDS, query);
        try {
            return await(load.result(), releaseLateResult);
        } finally {
            load.withdrawIfQueued();
        }
    }

    /** The remaining partitions of a request that has timed out would otherwise all start their queries at once. */
    private void checkDeadline() {
        if (deadline.isExpired()) {
            throw newTimeout();
        }
    }

    private TimeoutException newTimeout() {
        return new TimeoutException("a read of segment " + partition.getSegmentName() + " timed out");
    }

    CorruptRecordException newCorruption(long position) {
        return new CorruptRecordException(
                "segment %s has no valid batch at %d; it was changed by another API or a repair"
                        .formatted(partition.getSegmentName(), position));
    }

    private <T> T await(CompletableFuture<T> future, Consumer<T> releaseLateResult) {
        if (!scheduler.awaitCompletion(future, Duration.ofNanos(deadline.timeRemaining(TimeUnit.NANOSECONDS)))) {
            var _ = future.thenAccept(releaseLateResult);
            throw newTimeout();
        }
        return Futures.getCompleted(future);
    }
}
