package io.epochstore.repair;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.LostAndFoundReader;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.runtime.Environment;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;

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
        Iterator<byte[]> parts = new LostAndFoundReader(store, environment.scheduler())
                .readEntry(
                        ChunkKey.parse(entry.key()).orElseThrow(),
                        entry.storedId(),
                        entry.startOffset(),
                        entry.endOffset());
        while (parts.hasNext()) {
            output.write(parts.next());
        }
    }
}
