package io.epochstore.core.read.range;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.UnreadableRangeException;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogQuorum;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads verified bytes of any kind of extent, in one attempt. Thread-safe. */
public final class ExtentReader {
    private final ChunkReader chunkReader;
    private final LogQuorum log;

    public ExtentReader(ContainerStore store, Scheduler scheduler) {
        chunkReader = new ChunkReader(store, scheduler);
        log = new LogQuorum(store, scheduler);
    }

    /**
     * Returns {@code length} bytes from the segment offset {@code offset}. Blocks. The caller releases them.
     *
     * @throws UnreadableRangeException if the chunk is damaged or absent
     * @throws ContainerException if the extent is lost
     */
    public ByteBuf readRange(ExtentRow extent, long offset, int length) {
        long segmentId = extent.segmentId();
        if (extent.isLost()) {
            throw new ContainerException(
                    ErrorCode.DATA_CORRUPTED,
                    "object %s was damaged; a repair has declared bytes [%d, %d) of segment %d lost"
                            .formatted(extent.chunk(), extent.startOffset(), extent.getEndOffset(), segmentId));
        }
        try {
            return extent.chunk() instanceof LogKey key
                    ? readLog(key, segmentId, offset, length)
                    : chunkReader.readRange(extent.getLocation(), offset, length);
        } catch (CorruptObjectException failure) {
            if (failure.isRetryable()) {
                // The store may fail only the GETs that include one part of the object.
                throw new UnreadableRangeException(failure, segmentId, offset, offset + length);
            }
            throw extent.isInLog()
                    ? new UnreadableRangeException(failure, segmentId, extent.startOffset(), extent.getEndOffset())
                    : UnreadableRangeException.withDefaultRange(
                            failure, segmentId, extent.startOffset(), extent.getEndOffset());
        }
    }

    /** The positions and checksums of the appends are only in the chunk's header. */
    private ByteBuf readLog(LogKey key, long segmentId, long offset, int length) {
        Optional<ByteBuf> bytes = Optional.empty();
        List<LogKey> copies = listCopies(log.store(), key);
        Supplier<CorruptObjectException> missing = () -> CorruptObjectException.forMissingCopies(
                copies.stream()
                        .filter(copy -> log.store().buckets().isReachable(copy.bucket()))
                        .findFirst()
                        .orElse(key),
                copies,
                "an extent references it");
        if (log.readCommittedSlot(copies, /* awaitsLastCopy= */ true).slot()
                instanceof Slot.Written<StoredLogHeader> written) {
            LogHeader header = written.content().header();
            SegmentOperations section = header.findSegment(segmentId)
                    .filter(found -> found.startOffset() <= offset && offset + length <= found.getEndOffset())
                    .orElseThrow(() -> new CorruptObjectException(key, "its header lacks the appends of an extent"));
            bytes = log.readPayload(section, copies, offset, length, corruption -> {
                throw corruption.orElseGet(missing);
            });
        }
        return bytes.orElseThrow(missing);
    }

    /** Returns {@code key}, which a damaged extent names, and then the other keys that may hold a copy. Blocks. */
    public static List<LogKey> listCopies(ContainerStore store, LogKey key) {
        BucketRecord buckets = store.buckets().getRecord();
        if (buckets.addedBuckets().isEmpty()) {
            return List.of(key);
        }
        // The next record lists the copies of an inherited chunk, but not of one that its own epoch evicted and
        // checkpointed.
        List<LogKey> copies = EpochRecord.readIfIntact(store, key.epoch() + 1)
                .filter(successor ->
                        !successor.isTerminal() && successor.snapshot().isLiveLog(key))
                .map(successor -> successor.snapshot().listLogCopies(key))
                .orElseGet(() -> key.listCopies(buckets.listInUse()));
        return Stream.concat(Stream.of(key), copies.stream()).distinct().toList();
    }
}
