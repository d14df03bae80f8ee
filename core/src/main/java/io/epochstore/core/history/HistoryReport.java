package io.epochstore.core.history;

import java.util.List;

/**
 * The start of a container's history.
 *
 * @param parentEpoch the epoch whose state it continues, or 0
 * @param segments those with a new public id, in the order of their ids
 */
public record HistoryReport(int containerId, long firstEpoch, long parentEpoch, List<ForkedSegment> segments) {
    /**
     * A segment whose id was renewed. Whatever {@code previousId} had from {@code forkLength} on is unknown.
     *
     * @param lastCommitTimeMillis the commit time of the last inherited append, or 0
     */
    public record ForkedSegment(
            String name, long previousId, long segmentId, long forkLength, long lastCommitTimeMillis) {}
}
