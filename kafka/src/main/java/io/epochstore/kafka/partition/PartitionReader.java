package io.epochstore.kafka.partition;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Limits;
import io.epochstore.kafka.batch.BatchView;
import io.epochstore.kafka.batch.ChargedMemory;
import io.epochstore.kafka.batch.RecordScanner;
import io.epochstore.kafka.topic.LeaderEpochs;
import io.epochstore.runtime.Scheduler;
import io.grpc.Deadline;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * The reads of one request in one partition. Methods block until the deadline, and then throw {@link TimeoutException}. They also
 * throw {@link ContainerException} and {@link ApiException}. Not thread-safe.
 */
public final class PartitionReader {
    private final Partition partition;
    private final ChargedMemory memory;
    private final ReadAhead readAhead;
    private final RangeReader container;

    /** A record's offset with its timestamp. */
    public record TimestampedOffset(long offset, long timestamp) {}

    private record Location(long position, long baseOffset, int sizeBytes) {}

    /** The bytes that it reads are charged to {@code memory}. */
    public PartitionReader(
            Partition partition,
            String tenant,
            ChargedMemory memory,
            ReadAhead readAhead,
            Scheduler scheduler,
            Deadline deadline) {
        this.partition = partition;
        this.memory = memory;
        this.readAhead = readAhead;
        this.container = new RangeReader(partition, tenant, scheduler, deadline);
    }

    /** Whole batches, whose buffer the caller releases to the reader's memory, and the position that follows them. */
    public record Batches(ByteBuf bytes, long endPosition) {}

    /**
     * Returns whole batches from the one that contains {@code offset}, which is below the end of {@code state}.
     *
     * @param mayExceedLimit whether to return a first batch that is larger than {@code maxBytes}, instead of none
     */
    public Batches readBatches(Partition.State state, long offset, int maxBytes, boolean mayExceedLimit) {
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
            return new Batches(batches, position + batches.readableBytes());
        } catch (ContainerException failure) {
            throw failure.getCode() == ErrorCode.OFFSET_TRUNCATED ? newTruncated(offset) : failure;
        }
    }

    public long findEndOffset() {
        return getProvedEndOffset(container.readState());
    }

    /** Returns the offset of the first retained record, or the end offset if there is none. */
    public long findStartOffset() {
        return retryAfterTruncation(container.readState(), state -> {
            if (state.startPosition() == 0) {
                return 0L;
            }
            return findBatch(state, state.startPosition(), state.tail().endPosition(), 0, _ -> true)
                    .map(Location::baseOffset)
                    .orElseGet(() -> getProvedEndOffset(state));
        });
    }

    /** Returns the first retained record whose timestamp is at least {@code timestamp}, which is not negative. */
    public Optional<TimestampedOffset> findOffsetByTime(long timestamp) {
        return retryAfterTruncation(
                container.readState(),
                state -> timestamp > state.tail().maxTimestamp()
                        ? Optional.empty()
                        : findBatchByTime(state, timestamp)
                                .map(location -> findRecordByTime(state, location, timestamp)));
    }

    /**
     * Returns the epoch of an {@code offset} that this reader has found, or {@link LeaderEpochs#NONE} if that exceeds {@code clientEpoch}: the
     * Java client would ignore all metadata with a lower one. It fences no client, since an admin client would not refresh its metadata.
     */
    public int findEpoch(long offset, int clientEpoch) {
        int epoch =
                PartitionEpochs.ofOrigins(container.getRecentState().origins()).findEpoch(offset);
        return epoch <= clientEpoch ? epoch : LeaderEpochs.NONE;
    }

    /** Throws as {@link Partition#checkLeaderEpoch} does. While the partition's end is unproved, its current epoch excludes no offset. */
    public PartitionEpochs.End findEpochEnd(int epoch, int clientEpoch) {
        Partition.State state = container.readState();
        return partition
                .checkLeaderEpoch(state, clientEpoch)
                .findEnd(epoch, state.endProved() ? state.tail().endOffset() : Long.MAX_VALUE);
    }

    private long getProvedEndOffset(Partition.State state) {
        partition.checkEndIsProved(state);
        return state.tail().endOffset();
    }

    private Optional<Location> findBatchByTime(Partition.State state, long timestamp) {
        long indexPosition = state.tail().timeIndex().startPosition();
        Optional<Location> beforeIndex = state.startPosition() < indexPosition
                ? searchFromIndex(
                        state,
                        PartitionTail.FORMAT_6_TIME_NAMESPACE,
                        timestamp - 1,
                        indexPosition,
                        batch -> batch.getMaxTimestamp() >= timestamp)
                : Optional.empty();
        return beforeIndex.or(() -> searchBuckets(
                state,
                TimeIndex.LEVEL_COUNT - 1,
                Math.max(state.startPosition(), indexPosition),
                state.tail().endPosition(),
                timestamp));
    }

    /**
     * Searches the batches that start between two positions, through their buckets of {@code level}. Only a bucket that retention has
     * partly removed can have a timestamp that none of its batches has, so at most two of a level are searched.
     */
    private Optional<Location> searchBuckets(
            Partition.State state, int level, long startPosition, long endPosition, long timestamp) {
        if (level < 0) {
            return findBatch(
                    state,
                    startPosition,
                    endPosition,
                    endPosition - startPosition,
                    batch -> batch.getMaxTimestamp() >= timestamp);
        }
        TimeIndex.Bucket open = state.tail().timeIndex().getOpenBucket(level);
        long number = TimeIndex.getBucketNumber(level, startPosition);
        long lastNumber = Math.min(open.number(), TimeIndex.getBucketNumber(level, endPosition - 1));
        while (number <= lastNumber && startPosition < endPosition) {
            long lastClosedNumber = Math.min(lastNumber, open.number() - 1);
            List<TimeIndex.Bucket> buckets = number > lastClosedNumber
                    ? List.of(open)
                    : Lists.transform(
                            container
                                    .scanAttributes(
                                            state.segmentId(),
                                            TimeIndex.getEntryRange(level, number, lastClosedNumber),
                                            Limits.MAX_ATTRIBUTE_PAGE_SIZE)
                                    .attributes(),
                            TimeIndex.Bucket::decode);
            for (TimeIndex.Bucket bucket : buckets) {
                Optional<Location> found = bucket.maxTimestamp() < timestamp
                        ? Optional.empty()
                        : searchBuckets(
                                state,
                                level - 1,
                                Math.max(
                                        startPosition,
                                        level == 0
                                                ? bucket.firstPosition()
                                                : TimeIndex.getBucketEnd(level, bucket.number() - 1)),
                                Math.min(endPosition, TimeIndex.getBucketEnd(level, bucket.number())),
                                timestamp);
                if (found.isPresent()) {
                    return found;
                }
            }
            number = buckets.size() == Limits.MAX_ATTRIBUTE_PAGE_SIZE
                    ? buckets.getLast().number() + 1
                    : Math.max(number, lastClosedNumber) + 1;
        }
        return Optional.empty();
    }

    private long locateOffset(Partition.State knownState, long offset) {
        return retryAfterTruncation(
                knownState,
                state -> searchFromIndex(
                                state,
                                PartitionTail.OFFSET_NAMESPACE,
                                offset,
                                state.tail().endPosition(),
                                batch -> batch.getEndOffset() > offset)
                        .filter(location -> location.baseOffset() <= offset)
                        .orElseThrow(() -> newTruncated(offset))
                        .position());
    }

    /** Retention can pass the position at which a search starts, although not its result. */
    private <T> T retryAfterTruncation(Partition.State firstState, Function<Partition.State, T> search) {
        for (Partition.State state = firstState; ; state = container.readState()) {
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
            Partition.State state, long namespace, long index, long endPosition, Predicate<BatchView> isMatch) {
        AttributeScan scan = container.scanAttributes(state.segmentId(), AttributeRange.upTo(namespace, index), 1);
        long position = Math.max(
                scan.segment().startOffset(),
                scan.findFirstValue().map(entry -> entry.getLong(0)).orElse(0L));
        return findBatch(state, position, endPosition, PartitionTail.INDEX_INTERVAL_BYTES, isMatch);
    }

    /** Returns the first batch that starts between two positions and whose header matches. It reads {@code windowBytes} and a header at a time. */
    private Optional<Location> findBatch(
            Partition.State state,
            long startPosition,
            long endPosition,
            long windowBytes,
            Predicate<BatchView> isMatch) {
        long position = startPosition;
        while (position < endPosition) {
            ByteBuf window = readRange(
                    state,
                    position,
                    Math.min(windowBytes + BatchView.HEADER_BYTES, state.tail().endPosition() - position));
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
        try (var scanner = new RecordScanner(batch, memory, container.scheduler()::yieldThread)) {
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
                throw container.newCorruption(position);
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
            throw container.newCorruption(bufferPosition + index);
        }
        return batch;
    }

    private ByteBuf readRange(Partition.State state, long position, long length) {
        ByteBuf target = memory.allocateBuffer(Math.toIntExact(length));
        try {
            readAhead.copyBytes(state.segmentId(), position, target, container.deadline());
            container.fillBuffer(state.segmentId(), position + target.writerIndex(), target);
            return target;
        } catch (RuntimeException failure) {
            memory.releaseBuffer(target);
            throw failure;
        }
    }

    private static OffsetOutOfRangeException newTruncated(long offset) {
        return new OffsetOutOfRangeException("offset " + offset + " is not retained");
    }
}
