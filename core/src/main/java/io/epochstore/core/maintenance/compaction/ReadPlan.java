package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ExtentFetch;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.metadata.ExtentRow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The GETs that fetch the inputs of a batch.
 *
 * @param requests for each GET, the extents that it covers, in order of position
 * @param sizeBytes the total size of the responses, and of the logical bytes of compressed inputs
 */
record ReadPlan(List<List<ChunkExtent>> requests, long sizeBytes) {
    /** Up to this many unneeded bytes between two extents cost less than a second request. */
    private static final int MAX_GAP_BYTES = 512 << 10;

    /** The limit on all gaps, relative to the needed bytes. Gaps occupy memory until the batch ends. */
    private static final double MAX_GAP_FRACTION = 0.25;

    /** Omits inputs in log chunks, whose positions only their headers have. */
    static ReadPlan coalesceInputs(List<CompactionJob> jobs) {
        Map<ChunkKey, List<ChunkExtent>> extentsByChunk = new LinkedHashMap<>();
        long remainingGapBytes = 0;
        for (CompactionJob job : jobs) {
            remainingGapBytes += (long) (MAX_GAP_FRACTION * job.getLength());
            for (ExtentRow input : job.inputs()) {
                if (!input.isInLog()) {
                    extentsByChunk
                            .computeIfAbsent(input.chunk(), _ -> new ArrayList<>())
                            .add(input.getLocation());
                }
            }
        }
        List<List<ChunkExtent>> requests = new ArrayList<>();
        for (List<ChunkExtent> sorted : extentsByChunk.values()) {
            sorted.sort(Comparator.comparingInt(ChunkExtent::position));
            int firstIndex = 0;
            for (int index = 1; index < sorted.size(); index++) {
                int gapBytes =
                        sorted.get(index).position() - sorted.get(index - 1).getEndPosition();
                int requestBytes = sorted.get(index).getEndPosition()
                        - sorted.get(firstIndex).position();
                if (gapBytes <= Math.min(MAX_GAP_BYTES, remainingGapBytes)
                        && requestBytes <= ExtentFetch.MAX_REQUEST_BYTES) {
                    remainingGapBytes -= gapBytes;
                } else {
                    requests.add(sorted.subList(firstIndex, index));
                    firstIndex = index;
                }
            }
            requests.add(sorted.subList(firstIndex, sorted.size()));
        }
        long sizeBytes = requests.stream()
                .mapToLong(request -> request.getLast().getEndPosition()
                        - request.getFirst().position()
                        + request.stream()
                                .mapToLong(ExtentFetch::computeDecodingBytes)
                                .sum())
                .sum();
        return new ReadPlan(List.copyOf(requests), sizeBytes);
    }
}
