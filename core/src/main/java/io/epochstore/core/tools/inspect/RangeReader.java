package io.epochstore.core.tools.inspect;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.log.LogQuorum;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/** Reads verified bytes from any object that holds a part of a segment. Thread-safe; blocks. */
public record RangeReader(ContainerStore store, Scheduler scheduler) {
    /**
     * Returns {@code length} bytes of {@code range} from the segment offset {@code offset}.
     *
     * @throws CorruptObjectException if they are damaged or absent
     */
    public byte[] readBytes(StoredRange range, long offset, int length) {
        return toByteArray(
                switch (range) {
                    case StoredRange.Checkpointed(ChunkExtent extent) ->
                        new ChunkReader(store, scheduler).readRange(extent, offset, length);
                    case StoredRange.Logged(SegmentOperations section) -> readPayload(section, offset, length);
                    case StoredRange.Damaged(ExtentRow extent) -> readPayload(readSection(extent), offset, length);
                });
    }

    /** Like {@link #readBytes}, but a range in the live log of {@code journal} may come from any of its copies. */
    byte[] readAnyCopy(StoredRange range, JournalState journal, long offset, int length) {
        if (!(range instanceof StoredRange.Logged(SegmentOperations section))) {
            return readBytes(range, offset, length);
        }
        LogKey key = section.header().key();
        return toByteArray(new LogQuorum(store, scheduler)
                .readPayload(section, journal.listLogCopies(key), offset, length, () -> {
                    throw newMissingException(key);
                })
                .orElseThrow(() -> newMissingException(key)));
    }

    private static CorruptObjectException newMissingException(LogKey key) {
        return CorruptObjectException.forMissingObject(key, "it is in the live log");
    }

    /** Releases {@code bytes}. */
    private static byte[] toByteArray(ByteBuf bytes) {
        try {
            return ByteBufUtil.getBytes(bytes);
        } finally {
            bytes.release();
        }
    }

    /**
     * Returns the part of a log chunk that the damaged {@code extent} keeps.
     *
     * @throws CorruptObjectException if the extent is lost, or the chunk's header is damaged or absent
     */
    public SegmentOperations readSection(ExtentRow extent) {
        if (extent.isInLog()
                && new LogReader(store).readSlot((LogKey) extent.chunk())
                        instanceof Slot.Written<StoredLogHeader> slot) {
            return slot.content().header().findSegment(extent.segmentId()).orElseThrow();
        }
        throw CorruptObjectException.forMissingObject(
                extent.chunk(),
                "offsets %d to %d of segment %d are lost"
                        .formatted(extent.startOffset(), extent.getEndOffset(), extent.segmentId()));
    }

    private ByteBuf readPayload(SegmentOperations section, long offset, int length) {
        return new LogReader(store)
                .readPayload(section.header(), section, offset, length)
                .orElseThrow(() -> newMissingException(section.header().key()));
    }
}
