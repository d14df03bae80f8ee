package io.epochstore.harness.workload;

import static com.google.common.base.Preconditions.checkArgument;

/** One of {@code count} disjoint parts of a workload's segments, readers and churn. */
public record Shard(int index, int count) {
    public static final Shard ALL = new Shard(0, 1);

    public Shard {
        checkArgument(index >= 0 && index < count, "shard index %s is not in [0, shard count %s)", index, count);
    }

    public boolean contains(int itemIndex) {
        return itemIndex % count == index;
    }

    /** Returns one of {@code partCount} shards that partition this one. */
    public Shard split(int partIndex, int partCount) {
        return new Shard(index + partIndex * count, count * partCount);
    }
}
