package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.ChunkKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The GETs that fetch the inputs of a batch.
 *
 * @param requests for each GET, the extents that it covers, in order of position
 * @param sizeBytes the total size of the responses
 */
record ReadPlan(List<List<ChunkExtent>> requests, long sizeBytes) {
    /** Up to this many unneeded bytes between two extents cost less than a second request. */
    private static final int MAX_GAP_BYTES = 128 << 10;

    /** The limit on all gaps, relative to the needed bytes. Gaps occupy memory until the batch ends. */
    private static final double MAX_GAP_FRACTION = 0.25;

    static ReadPlan coalesceExtents(List<ChunkExtent> extents) {
        Map<ChunkKey, List<ChunkExtent>> extentsByChunk = extents.stream()
                .sorted(Comparator.comparingInt(ChunkExtent::position))
                .collect(Collectors.groupingBy(ChunkExtent::chunk, LinkedHashMap::new, Collectors.toList()));
        long remainingGapBytes = (long) (MAX_GAP_FRACTION
                * extents.stream().mapToLong(ChunkExtent::length).sum());
        List<List<ChunkExtent>> requests = new ArrayList<>();
        for (List<ChunkExtent> sorted : extentsByChunk.values()) {
            int firstIndex = 0;
            for (int index = 1; index < sorted.size(); index++) {
                int gapBytes =
                        sorted.get(index).position() - sorted.get(index - 1).getEndPosition();
                if (gapBytes <= Math.min(MAX_GAP_BYTES, remainingGapBytes)) {
                    remainingGapBytes -= gapBytes;
                } else {
                    requests.add(sorted.subList(firstIndex, index));
                    firstIndex = index;
                }
            }
            requests.add(sorted.subList(firstIndex, sorted.size()));
        }
        long sizeBytes = requests.stream()
                .mapToLong(request ->
                        request.getLast().getEndPosition() - request.getFirst().position())
                .sum();
        return new ReadPlan(List.copyOf(requests), sizeBytes);
    }
}
