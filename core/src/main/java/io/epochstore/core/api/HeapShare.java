package io.epochstore.core.api;

import java.util.Arrays;

/** A partition of the heap. Each holder gets its weight's fraction, so the limits add up to the heap whatever the weights are. */
public enum HeapShare {
    /** Waiting mutations and the headers of live logs. The append budget enforces it. */
    MUTATIONS(9),
    /** The segment, name and writer rows that mutations have used. */
    ROWS(3),
    /** The rows and table chunks of publications and merges. */
    TABLE_WRITES(3),
    /** The plans and extents of checkpoints that are uploading. */
    CHECKPOINTS(2),
    /** The table blocks that cache misses are fetching. */
    TABLE_READS(1),
    /** Takeovers, and the headers of inherited logs until their checkpoint. */
    TAKEOVERS(3),
    /** Authorized calls, with their subscriptions, queries and range reads. */
    CALLS(5),
    /** Connections and calls without credentials. */
    ANONYMOUS(2),
    /** The tasks of catch-ups and of read-ahead, whose number the read path limits. */
    READ_TASKS(1),
    /** Fixed structures, and room for allocation. */
    UNBUDGETED(3);

    private static final int TOTAL_WEIGHT =
            Arrays.stream(values()).mapToInt(share -> share.weight).sum();

    private final int weight;

    HeapShare(int weight) {
        this.weight = weight;
    }

    public long computeBytes(long heapBytes) {
        return heapBytes / TOTAL_WEIGHT * weight;
    }
}
