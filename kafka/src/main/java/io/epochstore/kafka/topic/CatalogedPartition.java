package io.epochstore.kafka.topic;

import java.util.concurrent.CompletableFuture;

/** The catalog's view of one partition. Its futures fail with a Kafka error unless an active topic lists the partition. Thread-safe. */
public interface CatalogedPartition {
    /** Succeeds if the partition was listed at an instant during the call. The result is that of {@link Topic#mayHaveLostRecords}. */
    CompletableFuture<Boolean> confirmListing();

    /** Creates the missing segment, unless a deleted one can be recovered. */
    CompletableFuture<?> createSegment();

    /** Starts to raise the topic's leader epoch to at least {@code minEpoch}. The caller repeats it while clients state a lower one. */
    void raiseLeaderEpoch(int minEpoch);
}
