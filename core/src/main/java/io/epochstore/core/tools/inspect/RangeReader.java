package io.epochstore.core.tools.inspect;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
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
        ByteBuf bytes = switch (range) {
            case StoredRange.Checkpointed(ChunkExtent extent) ->
                new ChunkReader(store, scheduler).readRange(extent, offset, length);
            case StoredRange.Logged(SegmentOperations section) -> readPayload(section, offset, length);
            case StoredRange.Damaged(ExtentRow extent) -> readPayload(readSection(extent), offset, length);
        };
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
                .orElseThrow(() ->
                        CorruptObjectException.forMissingObject(section.header().key(), "it is in the live log"));
    }
}
