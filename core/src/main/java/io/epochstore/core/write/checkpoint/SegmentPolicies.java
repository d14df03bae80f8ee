package io.epochstore.core.write.checkpoint;

import io.epochstore.core.api.RetentionPolicy;
import java.util.Arrays;
import java.util.List;

/** The retention policies of a checkpoint's segments, with no object for a segment whose policy equals the previous one. Not thread-safe. */
final class SegmentPolicies {
    private final long[] segmentIds;
    private final RetentionPolicy[] policies;
    private RetentionPolicy latestPolicy = RetentionPolicy.KEEP_ALL;

    /** Starts with no limit for each of the ascending {@code sortedIds}, which may repeat. */
    SegmentPolicies(List<Long> sortedIds) {
        segmentIds = sortedIds.stream().mapToLong(Long::longValue).toArray();
        policies = new RetentionPolicy[segmentIds.length];
        Arrays.fill(policies, RetentionPolicy.KEEP_ALL);
    }

    /** Ignores a segment that the checkpoint has no bytes of. */
    void putPolicy(long segmentId, RetentionPolicy policy) {
        int index = Arrays.binarySearch(segmentIds, segmentId);
        if (index >= 0) {
            latestPolicy = policy.equals(latestPolicy) ? latestPolicy : policy;
            policies[index] = latestPolicy;
        }
    }

    RetentionPolicy getPolicy(long segmentId) {
        return policies[Arrays.binarySearch(segmentIds, segmentId)];
    }
}
