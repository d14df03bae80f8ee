package io.epochstore.core.api;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a container asks the Kafka protocol before it truncates or changes a {@linkplain KafkaSegments#isPartition partition}. Thread-safe and non-blocking. */
public record PartitionGuard(RetentionFilter retentionFilter, BoundaryCheck boundaryCheck, PolicyCheck policyCheck) {
    /** The guard of a node without the Kafka protocol. */
    public static final PartitionGuard NONE = new PartitionGuard(
            policies -> CompletableFuture.completedFuture(policies.keySet()),
            (_, _, _) -> CompletableFuture.completedFuture(true),
            (_, _) -> CompletableFuture.completedFuture(false));

    /** Confirms the policies of partitions. Such a policy is only a copy of its topic's settings, which another container stores. */
    @FunctionalInterface
    public interface RetentionFilter {
        /** Returns the segment names of {@code policies} whose policy had no shorter limit than its topic at an instant during the call. */
        CompletableFuture<Set<String>> selectPermitted(Map<String, RetentionPolicy> policies);
    }

    @FunctionalInterface
    public interface PolicyCheck {
        /** Returns whether the partition {@code name} belongs to an active topic whose limits differ from {@code policy}, and would replace it. */
        CompletableFuture<Boolean> conflictsWithTopic(String name, RetentionPolicy policy);
    }

    @FunctionalInterface
    public interface BoundaryCheck {
        /** Returns whether a batch starts at the retained byte {@code offset}. */
        CompletableFuture<Boolean> isBatchStart(Container container, long segmentId, long offset);
    }
}
