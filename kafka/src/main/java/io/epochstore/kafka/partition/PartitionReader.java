package io.epochstore.kafka.partition;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RangeRead;
import io.epochstore.kafka.batch.BatchView;
import io.epochstore.kafka.batch.ChargedMemory;
import io.epochstore.kafka.batch.RecordScanner;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.grpc.Deadline;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * The reads of one request in one partition. Methods block until the deadline, and then throw {@link TimeoutException}. They also
 * throw {@link ContainerException} and {@link ApiException}. Not thread-safe.
 *
 * @param memory for the bytes that it reads
 */
public record PartitionReader(
        Partition partition, String tenant, ChargedMemory memory, Scheduler scheduler, Deadline deadline) {
    /** A record's offset with its timestamp. */
    public record TimestampedOffset(long offset, long timestamp) {}

    private record Location(long position, long baseOffset, int sizeBytes) {}

    /**
     * Returns whole batches from the one that contains {@code offset}, which is below the end of {@code state}. The caller
     * releases the buffer to {@link #memory}.
     *
     * @param mayExceedLimit whether to return a first batch that is larger than {@code maxBytes}, instead of none
     */
    public ByteBuf readBatches(Partition.State state, long offset, int maxBytes, boolean mayExceedLimit) {
        long position = partition.findCachedPosition(offset).orElseGet(() -> locateOffset(state, offset));
        long remainingBytes = state.tail().endPosition() - position;
        try {
            ByteBuf batches =
                    readRange(state, position, Math.min(remainingBytes, Math.max(maxBytes, BatchView.HEADER_BYTES)));
            int firstSizeBytes = trimToWholeBatches(batches, position, offset);
            if (!batches.isReadable() && mayExceedLimit) {
                memory.releaseBuffer(batches);
                batches = readRange(state, position, firstSizeBytes);
                trimToWholeBatches(batches, position, offset);
            }
            return batches;
        } catch (ContainerException failure) {
            throw failure.getCode() == ErrorCode.OFFSET_TRUNCATED ? newTruncated(offset) : failure;
        }
    }

    public long findEndOffset() {
        return getProvedEndOffset(await(partition.readState()));
    }

    /** Returns the offset of the first retained record, or the end offset if there is none. */
    public long findStartOffset() {
        return retryAfterTruncation(await(partition.readState()), state -> {
            if (state.startPosition() == 0) {
                return 0L;
            }
            return findBatch(state, state.startPosition(), BatchView.HEADER_BYTES, _ -> true)
                    .map(Location::baseOffset)
                    .orElseGet(() -> getProvedEndOffset(state));
        });
    }

    /** Returns the first retained record whose timestamp is at least {@code timestamp}, which is not negative. */
    public Optional<TimestampedOffset> findOffsetByTime(long timestamp) {
        return retryAfterTruncation(
                await(partition.readState()),
                state -> timestamp > state.tail().maxTimestamp()
                        ? Optional.empty()
                        : searchFromIndex(
                                        state,
                                        PartitionTail.TIME_NAMESPACE,
                                        timestamp - 1,
                                        batch -> batch.getMaxTimestamp() >= timestamp)
                                .map(location -> findRecordByTime(state, location, timestamp)));
    }

    private long getProvedEndOffset(Partition.State state) {
        partition.checkEndIsProved(state);
        return state.tail().endOffset();
    }

    private <T> T await(CompletableFuture<T> future) {
        if (!scheduler.awaitCompletion(future, Duration.ofNanos(deadline.timeRemaining(TimeUnit.NANOSECONDS)))) {
            throw new TimeoutException("a read of segment " + partition.getSegmentName() + " timed out");
        }
        return Futures.getCompleted(future);
    }

    private long locateOffset(Partition.State knownState, long offset) {
        return retryAfterTruncation(
                knownState,
                state -> searchFromIndex(
                                state, PartitionTail.OFFSET_NAMESPACE, offset, batch -> batch.getEndOffset() > offset)
                        .filter(location -> location.baseOffset() <= offset)
                        .orElseThrow(() -> newTruncated(offset))
                        .position());
    }

    /** Retention can pass the position at which a search starts, although not its result. */
    private <T> T retryAfterTruncation(Partition.State firstState, Function<Partition.State, T> search) {
        for (Partition.State state = firstState; ; state = await(partition.readState())) {
            try {
                return search.apply(state);
            } catch (ContainerException failure) {
                if (failure.getCode() != ErrorCode.OFFSET_TRUNCATED) {
                    throw failure;
                }
            }
        }
    }

    /** Searches from the floor of {@code index}. Index entries expire with their batches, so without one it starts at the first batch. */
    private Optional<Location> searchFromIndex(
            Partition.State state, long namespace, long index, Predicate<BatchView> isMatch) {
        AttributeScan scan = await(
                partition.getContainer().scanAttributes(state.segmentId(), AttributeRange.upTo(namespace, index), 1));
        long position = Math.max(
                scan.segment().startOffset(),
                scan.findFirstValue().map(entry -> entry.getLong(0)).orElse(0L));
        return findBatch(state, position, PartitionTail.INDEX_INTERVAL_BYTES + BatchView.HEADER_BYTES, isMatch);
    }

    /** Returns the first batch from {@code startPosition} on whose header matches. It reads {@code windowBytes} at a time. */
    private Optional<Location> findBatch(
            Partition.State state, long startPosition, int windowBytes, Predicate<BatchView> isMatch) {
        long position = startPosition;
        while (position < state.tail().endPosition()) {
            ByteBuf window = readRange(
                    state, position, Math.min(windowBytes, state.tail().endPosition() - position));
            try {
                int index = 0;
                do {
                    BatchView batch = requireHeader(window, index, position);
                    if (isMatch.test(batch)) {
                        return Optional.of(new Location(position + index, batch.getBaseOffset(), batch.getSizeBytes()));
                    }
                    index += batch.getSizeBytes();
                } while (index + BatchView.HEADER_BYTES <= window.writerIndex());
                position += index;
            } finally {
                memory.releaseBuffer(window);
            }
        }
        return Optional.empty();
    }

    private TimestampedOffset findRecordByTime(Partition.State state, Location location, long timestamp) {
        ByteBuf bytes = readRange(state, location.position(), location.sizeBytes());
        var batch = new BatchView(bytes, 0);
        try (var scanner = new RecordScanner(batch, memory)) {
            for (long offset = batch.getBaseOffset(); ; offset++) {
                long recordTimestamp = batch.hasLogAppendTime() ? batch.getMaxTimestamp() : scanner.readNextTimestamp();
                if (recordTimestamp >= timestamp) {
                    return new TimestampedOffset(offset, recordTimestamp);
                }
            }
        } finally {
            memory.releaseBuffer(bytes);
        }
    }

    /**
     * Removes an incomplete last batch, caches the position after the others, and returns the size of the first batch. Releases
     * {@code batches} if it throws.
     */
    @CanIgnoreReturnValue
    private int trimToWholeBatches(ByteBuf batches, long position, long offset) {
        try {
            BatchView first = requireHeader(batches, 0, position);
            if (offset < first.getBaseOffset() || offset >= first.getEndOffset()) {
                throw newCorruption(position);
            }
            int length = 0;
            long endOffset = first.getBaseOffset();
            while (length + BatchView.HEADER_BYTES <= batches.writerIndex()) {
                BatchView batch = requireHeader(batches, length, position);
                if (length + batch.getSizeBytes() > batches.writerIndex()) {
                    break;
                }
                length += batch.getSizeBytes();
                endOffset = batch.getEndOffset();
            }
            partition.cachePosition(length == 0 ? offset : endOffset, position + length);
            int firstSizeBytes = first.getSizeBytes();
            batches.writerIndex(length);
            return firstSizeBytes;
        } catch (CorruptRecordException corruption) {
            memory.releaseBuffer(batches);
            throw corruption;
        }
    }

    private BatchView requireHeader(ByteBuf bytes, int index, long bufferPosition) {
        var batch = new BatchView(bytes, index);
        if (index + BatchView.HEADER_BYTES > bytes.writerIndex() || !batch.isWellFormed()) {
            throw newCorruption(bufferPosition + index);
        }
        return batch;
    }

    /** The range is durable, so the read needs no proof of ownership. */
    private ByteBuf readRange(Partition.State state, long position, long length) {
        ByteBuf target = memory.allocateBuffer(Math.toIntExact(length));
        Container container = partition.getContainer().withTenant(tenant);
        try (RangeRead read =
                await(container.openUnconfirmedRead(state.segmentId(), position, length), RangeRead::close)) {
            while (target.isWritable()) {
                ByteBuf part = await(read.readNext(), late -> late.ifPresent(ByteBuf::release))
                        .orElseThrow(() -> newCorruption(position));
                target.writeBytes(part, part.readerIndex(), part.readableBytes());
                part.release();
            }
            return target;
        } catch (RuntimeException failure) {
            memory.releaseBuffer(target);
            throw failure;
        }
    }

    private <T> T await(CompletableFuture<T> future, Consumer<T> releaseLateResult) {
        try {
            return await(future);
        } catch (TimeoutException timeout) {
            var _ = future.thenAccept(releaseLateResult);
            throw timeout;
        }
    }

    private static OffsetOutOfRangeException newTruncated(long offset) {
        return new OffsetOutOfRangeException("offset " + offset + " is not retained");
    }

    private CorruptRecordException newCorruption(long position) {
        return new CorruptRecordException(
                "segment %s has no valid batch at %d; it was changed by another API or a repair"
                        .formatted(partition.getSegmentName(), position));
    }
}
