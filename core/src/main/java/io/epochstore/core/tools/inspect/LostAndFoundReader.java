package io.epochstore.core.tools.inspect;

import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.runtime.Scheduler;
import java.util.Iterator;
import java.util.Optional;
import java.util.stream.LongStream;

/** Reads the verified bytes of the entries of lost+found. Thread-safe; blocks. */
public record LostAndFoundReader(ContainerStore store, Scheduler scheduler) {
    private static final int MAX_READ_BYTES = 8 << 20;

    /**
     * Returns the offsets {@code startOffset} to {@code endOffset} of {@code segmentId} in {@code key}, and reads each part when the iterator
     * reaches it. The call and the iterator throw {@link CorruptObjectException} if the bytes are damaged or absent.
     */
    public Iterator<byte[]> readEntry(ChunkKey key, long segmentId, long startOffset, long endOffset) {
        var reader = new RangeReader(store, scheduler);
        StoredRange range = store.rereadOnFailure(() -> locateEntry(key, segmentId, startOffset, endOffset));
        return LongStream.iterate(startOffset, offset -> offset < endOffset, offset -> offset + MAX_READ_BYTES)
                .mapToObj(offset -> store.rereadOnFailure(
                        () -> reader.readBytes(range, offset, (int) Math.min(MAX_READ_BYTES, endOffset - offset))))
                .iterator();
    }

    private StoredRange locateEntry(ChunkKey key, long segmentId, long startOffset, long endOffset) {
        Optional<? extends StoredRange> range;
        if (key instanceof LogKey slot) {
            range = new RangeReader(store, scheduler).findSection(slot, segmentId);
        } else {
            range = new ChunkReader(store, scheduler)
                    .readFooter(key).stream()
                            .filter(extent -> extent.segmentId() == segmentId
                                    && extent.startOffset() <= startOffset
                                    && extent.getEndOffset() >= endOffset)
                            .findFirst()
                            .map(StoredRange.Checkpointed::new);
        }
        return range.orElseThrow(() -> CorruptObjectException.forMissingObject(key, "lost+found lists it"));
    }
}
