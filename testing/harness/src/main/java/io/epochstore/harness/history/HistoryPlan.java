package io.epochstore.harness.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * The parameters from which a {@link History} is computed.
 *
 * @param seed determines the content
 * @param clusterId the id of the formatted cluster
 * @param containerCount the container count of that cluster
 * @param chunksPerContainer divided evenly among the segments of each container
 * @param startTimeMillis the start of the span over which each segment's chunks are dated evenly
 * @param endTimeMillis the commit time of each segment's last chunk
 * @param storeUri the cluster's comma-separated bucket list
 * @param segmentNames the segments to create
 */
public record HistoryPlan(
        long seed,
        UUID clusterId,
        int containerCount,
        long chunksPerContainer,
        long startTimeMillis,
        long endTimeMillis,
        String storeUri,
        List<String> segmentNames) {
    private static final ObjectMapper JSON = new ObjectMapper();

    public HistoryPlan {
        requireNonNull(clusterId, "clusterId is missing");
        requireNonNull(storeUri, "storeUri is missing");
        segmentNames = List.copyOf(requireNonNull(segmentNames, "segmentNames is missing"));
        checkArgument(containerCount > 0, "containerCount %s is not positive", containerCount);
        checkArgument(
                chunksPerContainer >= 0 && chunksPerContainer < Integer.MAX_VALUE,
                "chunksPerContainer %s is not in [0, 2^31 - 1)",
                chunksPerContainer);
        checkArgument(
                startTimeMillis >= 0 && startTimeMillis <= endTimeMillis,
                "expected 0 <= startTimeMillis %s <= endTimeMillis %s",
                startTimeMillis,
                endTimeMillis);
    }

    public static HistoryPlan load(Path file) throws IOException {
        return JSON.readValue(file.toFile(), HistoryPlan.class);
    }

    public void save(Path file) throws IOException {
        JSON.writeValue(file.toFile(), this);
    }
}
