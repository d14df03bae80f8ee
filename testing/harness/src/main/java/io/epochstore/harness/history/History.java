package io.epochstore.harness.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.protocol.Routing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The segments that a {@link HistoryPlan} describes. Needs no store. Immutable. */
public final class History {
    /** The number of segment bytes in every chunk. */
    public static final int CHUNK_BYTES = 64_000_000;

    /** The epoch that holds the history of every container. */
    public static final long EPOCH = Format.FIRST_EPOCH;

    private final HistoryPlan plan;
    private final Map<String, HistorySegment> segmentsByName = new HashMap<>();
    private final Map<Long, HistorySegment> segmentsById = new TreeMap<>();

    public History(HistoryPlan plan) {
        this.plan = plan;
        BlockContent content = new BlockContent(plan.seed());
        plan.segmentNames().stream()
                .collect(Collectors.groupingBy(name -> Routing.getContainerOfName(name, plan.containerCount())))
                .forEach((containerId, names) -> addSegments(containerId, names, content));
    }

    private void addSegments(int containerId, List<String> names, BlockContent content) {
        for (int index = 0; index < names.size(); index++) {
            long id = (index + 1L) * Format.MAX_CONTAINERS + containerId;
            long chunkCount = Math.ceilDiv(plan.chunksPerContainer() - index, names.size());
            HistorySegment segment = new HistorySegment(names.get(index), id, chunkCount, plan, content);
            checkArgument(
                    segmentsByName.put(segment.name(), segment) == null,
                    "segmentNames contains '%s' twice",
                    segment.name());
            segmentsById.put(id, segment);
        }
    }

    public HistoryPlan getPlan() {
        return plan;
    }

    /** Returns all segments in order of id. */
    List<HistorySegment> getSegments() {
        return List.copyOf(segmentsById.values());
    }

    public HistorySegment getSegment(String name) {
        HistorySegment segment = segmentsByName.get(name);
        if (segment == null) {
            throw new IllegalArgumentException("segment '" + name + "' is not in the history plan");
        }
        return segment;
    }

    /** Returns the chunk that {@code key} names, without the store's prefix. */
    Optional<HistoryChunk> findChunk(String key) {
        if (!(ChunkKey.parse(key).orElse(null) instanceof SegmentChunkKey parsed)) {
            return Optional.empty();
        }
        long index = parsed.startOffset() / CHUNK_BYTES;
        return Optional.ofNullable(segmentsById.get(parsed.segmentId()))
                .filter(segment -> index < segment.chunkCount())
                .map(segment -> new HistoryChunk(segment, (int) index))
                .filter(chunk -> chunk.getKey().equals(parsed));
    }
}
