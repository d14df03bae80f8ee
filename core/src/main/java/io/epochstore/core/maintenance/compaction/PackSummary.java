package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.PackRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The result of one scan of the packs. Packs have a maximum age, so the scan's cost does not depend on the history.
 *
 * @param segments the segments that have packed extents, in order of id
 */
record PackSummary(CompactionBacklog backlog, List<PackedSegment> segments) {
    private static final double SPARSE_LIVE_FRACTION = 0.25;

    /**
     * An extent that {@code isExcluded} belongs to no segment's summary. Its age would otherwise keep its segment due in every
     * round.
     */
    static PackSummary summarizePacks(
            Stream<PackRow> packs,
            BiPredicate<PackKey, PackRow.LiveExtent> isExcluded,
            CompactionSettings settings,
            long timeMillis) {
        Map<Long, PackedSegment> segmentsById = new HashMap<>();
        List<List<PackedSegment>> sparsePacks = new ArrayList<>();
        long packCount = 0;
        long packedBytes = 0;
        long unreferencedBytes = 0;
        long oldestCreateTimeMillis = Long.MAX_VALUE;
        for (Iterator<PackRow> iterator = packs.iterator(); iterator.hasNext(); packCount++) {
            PackRow pack = iterator.next();
            long liveBytes = pack.getLiveBytes();
            packedBytes += liveBytes;
            unreferencedBytes += pack.computeUnreferencedBytes();
            oldestCreateTimeMillis = Math.min(oldestCreateTimeMillis, pack.createTimeMillis());
            // A time in the future came from a wrong clock, and must not keep the pack until then.
            long ageMillis = Math.abs(timeMillis - pack.createTimeMillis());
            List<PackedSegment> members = new ArrayList<>(pack.liveExtents().size());
            for (PackRow.LiveExtent extent : pack.liveExtents()) {
                if (!isExcluded.test(pack.key(), extent)) {
                    members.add(
                            segmentsById.computeIfAbsent(extent.segmentId(), id -> new PackedSegment(id, settings)));
                    members.getLast().addExtent(extent, ageMillis);
                }
            }
            if (ageMillis >= settings.minSparsePackAge().toMillis()
                    && liveBytes < SPARSE_LIVE_FRACTION * pack.sizeBytes()) {
                sparsePacks.add(members);
            }
        }
        // Under steady load every pack becomes sparse. Evicting a segment that will fill a chunk in time would make
        // younger
        // packs sparse in turn, and evicting only the others would shrink their chunks without freeing the pack.
        for (List<PackedSegment> members : sparsePacks) {
            if (members.stream().noneMatch(PackedSegment::fillsChunkInTime)) {
                members.forEach(PackedSegment::requireEviction);
            }
        }
        List<PackedSegment> segments = new ArrayList<>(segmentsById.values());
        segments.sort(Comparator.comparingLong(PackedSegment::getSegmentId));
        return new PackSummary(
                new CompactionBacklog(packCount, packedBytes, unreferencedBytes, oldestCreateTimeMillis), segments);
    }
}
