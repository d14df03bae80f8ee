package io.epochstore.core.format.log;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.UnreadableRangeException;
import io.epochstore.core.format.log.LogOperation.AppendData;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectContent;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;

/** Reads single copies of log chunks, and verifies every byte that it returns. Thread-safe; all methods block. */
public final class LogReader {
    /** One GET of this size returns the header of a chunk of about 2,000 appends. A longer header takes a second GET. */
    public static final int HEADER_READ_BYTES = 64 << 10;

    private final ContainerStore store;

    public LogReader(ContainerStore store) {
        this.store = store;
    }

    /** Reads a slot without its payloads. */
    public Slot<StoredLogHeader> readSlot(LogKey key) {
        return readSlot(key, _ -> {});
    }

    /** Like {@link #readSlot(LogKey)}; {@code beforeSecondRead} receives the size of a longer header, and may block. */
    public Slot<StoredLogHeader> readSlot(LogKey key, IntConsumer beforeSecondRead) {
        return readSlot(key, HEADER_READ_BYTES, beforeSecondRead);
    }

    /** Reads a whole committed chunk, or returns empty if it is absent. The caller closes the result. */
    public Optional<LogChunk> readChunk(LogHeader header) {
        return readChunk(header, header.key());
    }

    Optional<LogChunk> readChunk(LogHeader header, LogKey copy) {
        return readVerified(header, copy, 0, header.sizeBytes(), header.segments())
                .map(bytes -> new LogChunk(header, bytes));
    }

    /**
     * Reads {@code length} bytes from the segment offset {@code offset}, or returns empty if the chunk is absent. The
     * GET covers whole appends, since those are what has checksums. The caller releases the result.
     */
    public Optional<ByteBuf> readPayload(LogHeader header, SegmentOperations segment, long offset, int length) {
        return readPayload(header.key(), segment, offset, length);
    }

    Optional<ByteBuf> readPayload(LogKey copy, SegmentOperations segment, long offset, int length) {
        checkArgument(length > 0, "length %s is not positive", length);
        long alignedStart = offset;
        long alignedEnd = offset + length;
        for (LogOperation operation : segment.decodeOperations()) {
            if (operation instanceof AppendData append
                    && append.offset() < alignedEnd
                    && append.getEndOffset() > alignedStart) {
                alignedStart = Math.min(alignedStart, append.offset());
                alignedEnd = Math.max(alignedEnd, append.getEndOffset());
            }
        }
        int startPosition = segment.getPosition(alignedStart);
        return readVerified(
                        segment.header(),
                        copy,
                        startPosition,
                        segment.getPosition(alignedEnd) - startPosition,
                        List.of(segment))
                .map(bytes -> bytes.slice(segment.getPosition(offset) - startPosition, length));
    }

    private Slot<StoredLogHeader> readSlot(LogKey key, int readBytes, IntConsumer beforeSecondRead) {
        Optional<ObjectContent> response = store.objects().read(key.format(), ByteRange.of(0, readBytes));
        if (response.isEmpty()) {
            return new Slot.Absent<>();
        }
        try (ObjectContent content = response.get()) {
            byte[] prefix = content.toByteArray();
            int envelopeBytes = Envelope.readLength(key.format(), prefix);
            if (envelopeBytes > readBytes && envelopeBytes <= content.objectSize()) {
                beforeSecondRead.accept(envelopeBytes);
                return readSlot(key, envelopeBytes, beforeSecondRead);
            }
            return LogCodec.decode(store.clusterId(), key, prefix).map(header -> {
                verifySize(header, key, content);
                return new StoredLogHeader(header, content.creationTimeMillis());
            });
        }
    }

    private Optional<ByteBuf> readVerified(
            LogHeader header, LogKey copy, int position, int length, List<SegmentOperations> segments) {
        Optional<ObjectContent> response = store.objects().read(copy.format(), ByteRange.of(position, length));
        if (response.isEmpty()) {
            return Optional.empty();
        }
        try (ObjectContent content = response.get()) {
            // A slow contender can seal a slot whose chunk was collected. The chunk is then absent, not damaged.
            if (content.objectSize() != header.sizeBytes() && !(readSlot(copy) instanceof Slot.Written)) {
                return Optional.empty();
            }
            verifySize(header, copy, content);
            ByteBuf bytes = content.bytes().slice();
            checkState(
                    bytes.readableBytes() == length,
                    "read of %s returned %s bytes, expected %s",
                    header.key(),
                    bytes.readableBytes(),
                    length);
            segments.forEach(segment -> verifyAppends(copy, segment, bytes, position));
            return Optional.of(bytes.retain());
        }
    }

    private static void verifySize(LogHeader header, LogKey copy, ObjectContent content) {
        if (content.objectSize() != header.sizeBytes()) {
            throw new CorruptObjectException(
                    copy, "size is %d bytes, expected %d".formatted(content.objectSize(), header.sizeBytes()));
        }
    }

    /** Verifies the appends of {@code segment} that start in {@code bytes}, the part of the chunk from {@code position}. */
    private static void verifyAppends(LogKey key, SegmentOperations segment, ByteBuf bytes, int position) {
        for (LogOperation operation : segment.decodeOperations()) {
            if (operation instanceof AppendData append) {
                int index = segment.getPosition(append.offset()) - position;
                if (index >= 0
                        && index < bytes.readableBytes()
                        && Checksums.computeCrc32c(bytes, index, append.length()) != append.crc32c()) {
                    throw new UnreadableRangeException(
                            new CorruptObjectException(key, "CRC32C mismatch in an append"),
                            append.segmentId(),
                            append.offset(),
                            append.getEndOffset());
                }
            }
        }
    }
}
