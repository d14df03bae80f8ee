package io.epochstore.kafka.partition;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Identifies the records that a partition's offsets refer to at one time.
 *
 * @param firstOffsets for each id that the segment has had, the offset at which its appends start. The current id is first
 */
public record PartitionLineage(ImmutableMap<Long, Long> firstOffsets) {
    /** Stands for the id under which the lost records were appended. No segment has it. */
    private static final long LOST_SEGMENT_ID = -2;

    public static PartitionLineage ofEnd(PartitionEnds.End end) {
        Map<Long, Long> offsets = new LinkedHashMap<>();
        // The id has no origin before its first append.
        offsets.put(end.segment().getSegmentId(), end.endOffset());
        end.listKnownOrigins().forEach(origin -> offsets.put(origin.segmentId(), origin.firstOffset()));
        return new PartitionLineage(ImmutableMap.copyOf(offsets));
    }

    public static PartitionLineage decode(byte[] bytes) {
        ImmutableMap.Builder<Long, Long> offsets = ImmutableMap.builder();
        for (ByteBuffer input = ByteBuffer.wrap(bytes); input.hasRemaining(); ) {
            offsets.put(input.getLong(), input.getLong());
        }
        return new PartitionLineage(offsets.buildOrThrow());
    }

    public byte[] encode() {
        ByteBuffer output = ByteBuffer.allocate(firstOffsets.size() * 2 * Long.BYTES);
        firstOffsets.forEach(
                (segmentId, firstOffset) -> output.putLong(segmentId).putLong(firstOffset));
        return output.array();
    }

    /** Returns a lineage that diverges from this one at {@code maxOffset}, or earlier at the first append under the current id. */
    public PartitionLineage addLostBranch(long maxOffset) {
        return new PartitionLineage(ImmutableMap.<Long, Long>builder()
                .put(
                        LOST_SEGMENT_ID,
                        Math.min(maxOffset, firstOffsets.values().iterator().next()))
                .putAll(firstOffsets)
                .buildOrThrow());
    }

    /** Returns the offset from which the current id may have replaced lost records. Empty if this lineage already refers to those. */
    public OptionalLong findForkOffset() {
        return firstOffsets.size() > 1 && getSegmentId() != LOST_SEGMENT_ID
                ? OptionalLong.of(firstOffsets.values().iterator().next())
                : OptionalLong.empty();
    }

    /** Returns whether the record before {@code offset} is a lost one. */
    public boolean isAmongLostRecords(long offset) {
        return offset > firstOffsets.getOrDefault(LOST_SEGMENT_ID, Long.MAX_VALUE);
    }

    public long getSegmentId() {
        return firstOffsets.keySet().iterator().next();
    }

    /** Returns the lowest offset that may refer to different records in the two lineages, or {@link Long#MAX_VALUE}. */
    public long findDivergence(PartitionLineage other) {
        var difference = Maps.difference(firstOffsets, other.firstOffsets);
        return Stream.concat(
                        difference.entriesOnlyOnLeft().values().stream(),
                        difference.entriesOnlyOnRight().values().stream())
                .reduce(Long.MAX_VALUE, Math::min);
    }
}
