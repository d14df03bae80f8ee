package io.epochstore.kafka.partition;

import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The origins of all ids that a partition's segment has had, latest first. They are one attribute of the segment. */
public record PartitionOrigins(List<PartitionOrigin> origins) {
    static final AttributeKey KEY = new AttributeKey(1, 1);

    private static final int FIELD_COUNT = 3;
    private static final int MAX_ORIGIN_COUNT = 64;

    public PartitionOrigins {
        origins = List.copyOf(origins);
    }

    /** Reads them from the values of {@link Partition#STATE_RANGE}, by their indexes. */
    static PartitionOrigins findIn(Map<Long, AttributeValue> values) {
        AttributeValue value = values.getOrDefault(KEY.index(), AttributeValue.ofLongs());
        return new PartitionOrigins(IntStream.range(0, value.getSizeBytes() / Long.BYTES / FIELD_COUNT)
                .map(index -> index * FIELD_COUNT)
                .mapToObj(field ->
                        new PartitionOrigin(value.getLong(field), value.getLong(field + 1), value.getLong(field + 2)))
                .toList());
    }

    /** Returns empty if nothing was appended under {@code segmentId}, which is the current id. */
    Optional<PartitionOrigin> findCurrent(long segmentId) {
        return origins.stream().findFirst().filter(origin -> origin.segmentId() == segmentId);
    }

    /** Beyond the limit the two oldest are merged, so that a group may repeat records but skips none. */
    PartitionOrigins addLatest(PartitionOrigin origin) {
        List<PartitionOrigin> next = new ArrayList<>(origins);
        next.addFirst(origin);
        if (next.size() > MAX_ORIGIN_COUNT) {
            PartitionOrigin oldest = next.removeLast();
            PartitionOrigin second = next.removeLast();
            next.add(new PartitionOrigin(
                    second.segmentId(),
                    Math.min(oldest.firstOffset(), second.firstOffset()),
                    Math.max(oldest.timeMillis(), second.timeMillis())));
        }
        return new PartitionOrigins(next);
    }

    AttributeUpdate.Put toPut() {
        return new AttributeUpdate.Put(
                KEY,
                AttributeValue.ofLongs(origins.stream()
                        .flatMapToLong(
                                origin -> LongStream.of(origin.segmentId(), origin.firstOffset(), origin.timeMillis()))
                        .toArray()));
    }
}
