package io.epochstore.core.tools.inspect;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.log.LogQuorum;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.read.range.ExtentReader;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.Optional;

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
                    case StoredRange.Logged logged -> readPayload(logged, offset, length);
                    case StoredRange.Damaged(ExtentRow extent) -> readPayload(readSection(extent), offset, length);
                });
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
     * @throws CorruptObjectException if the extent is lost, or the header of every copy is damaged or absent
     */
    public StoredRange.Logged readSection(ExtentRow extent) {
        Optional<StoredRange.Logged> section =
                extent.isInLog() ? findSection((LogKey) extent.chunk(), extent.segmentId()) : Optional.empty();
        return section.orElseThrow(() -> CorruptObjectException.forMissingObject(
                extent.chunk(),
                "offsets %d to %d of segment %d are lost"
                        .formatted(extent.startOffset(), extent.getEndOffset(), extent.segmentId())));
    }

    /** Returns the part of the log chunk {@code key} that has {@code segmentId}, from any copy, or empty if none has it. */
    public Optional<StoredRange.Logged> findSection(LogKey key, long segmentId) {
        List<LogKey> copies = ExtentReader.listCopies(store, key);
        return new LogQuorum(store, scheduler)
                                .readCommittedSlot(copies, /* awaitsLastCopy= */ true)
                                .slot()
                        instanceof Slot.Written<StoredLogHeader> slot
                ? slot.content().header().findSegment(segmentId).map(section -> new StoredRange.Logged(section, copies))
                : Optional.empty();
    }

    private ByteBuf readPayload(StoredRange.Logged range, long offset, int length) {
        LogKey key = range.copies().getFirst();
        return new LogQuorum(store, scheduler)
                .readPayload(range.operations(), range.copies(), offset, length, _ -> {
                    throw CorruptObjectException.forRefusedRead(
                            key.format(),
                            new ObjectStoreException(
                                    ObjectStoreException.Kind.TRANSIENT,
                                    "only a bucket that does not answer can have an intact one of the copies "
                                            + range.copies()));
                })
                .orElseThrow(() -> newMissingException(key));
    }
}
