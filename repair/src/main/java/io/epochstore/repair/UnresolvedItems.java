package io.epochstore.repair;

import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.RangeReader;
import io.epochstore.core.tools.inspect.StoredRange;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.runtime.Environment;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;

/**
 * What the repairs of one container have left for the operator to decide.
 *
 * @param pinned whether objects from before a repair, or quarantined ones, await their release
 */
public record UnresolvedItems(
        int containerId,
        List<FsckReport.SuspendedSegment> suspendedSegments,
        List<FsckReport.LostAndFoundEntry> lostAndFound,
        boolean pinned) {
    private static final int MAX_READ_BYTES = 8 << 20;

    /** Reads the container's rows, and no chunk of a segment. Blocks. */
    public static UnresolvedItems read(ContainerStore store, Environment environment) {
        return new ContainerInspector(store, environment, new BlockCache(0))
                .runQuery(version -> new UnresolvedItems(
                        store.containerId(),
                        FsckReport.SuspendedSegment.listIn(version),
                        version.metadata()
                                .scanLostAndFound()
                                .map(FsckReport.LostAndFoundEntry::of)
                                .toList(),
                        RepairPins.hasReleasablePin(version.metadata())));
    }

    public boolean isEmpty() {
        return suspendedSegments.isEmpty() && lostAndFound.isEmpty() && !pinned;
    }

    /**
     * Writes the verified bytes of {@code entry} to {@code output}. Blocks.
     *
     * @throws CorruptObjectException if they are damaged or absent
     */
    public static void exportEntry(
            ContainerStore store, Environment environment, FsckReport.LostAndFoundEntry entry, OutputStream output)
            throws IOException {
        var reader = new RangeReader(store, environment.scheduler());
        StoredRange range = store.rereadOnFailure(() -> locateEntry(reader, entry));
        for (long offset = entry.startOffset(); offset < entry.endOffset(); offset += MAX_READ_BYTES) {
            long startOffset = offset;
            int length = (int) Math.min(MAX_READ_BYTES, entry.endOffset() - offset);
            output.write(store.rereadOnFailure(() -> reader.readBytes(range, startOffset, length)));
        }
    }

    private static StoredRange locateEntry(RangeReader reader, FsckReport.LostAndFoundEntry entry) {
        ChunkKey key = ChunkKey.parse(entry.key()).orElseThrow();
        Optional<? extends StoredRange> range;
        if (key instanceof LogKey slot) {
            range = reader.findSection(slot, entry.storedId());
        } else {
            range = new ChunkReader(reader.store(), reader.scheduler())
                    .readFooter(key).stream()
                            .filter(extent -> extent.segmentId() == entry.storedId()
                                    && extent.startOffset() <= entry.startOffset()
                                    && extent.getEndOffset() >= entry.endOffset())
                            .findFirst()
                            .map(StoredRange.Checkpointed::new);
        }
        return range.orElseThrow(() -> CorruptObjectException.forMissingObject(key, "lost+found lists it"));
    }
}
