package io.epochstore.kafka.partition;

import io.epochstore.kafka.topic.CatalogedPartition;
import java.util.concurrent.CompletableFuture;

/** A partition that the catalog always lists, and whose segment the test creates. */
record ListedPartition() implements CatalogedPartition {
    @Override
    public CompletableFuture<Boolean> confirmListing() {
        return CompletableFuture.completedFuture(false);
    }

    @Override
    public CompletableFuture<?> createSegment() {
        return CompletableFuture.failedFuture(new AssertionError("the partition's segment is missing"));
    }

    @Override
    public void raiseLeaderEpoch(int minEpoch) {
        throw new AssertionError("the partition's segment has had another id");
    }
}
