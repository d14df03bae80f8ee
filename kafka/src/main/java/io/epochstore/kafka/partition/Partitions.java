package io.epochstore.kafka.partition;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstore.core.api.Container;
import io.epochstore.kafka.topic.LocalContainers;
import io.epochstore.runtime.Environment;

/**
 * The partitions that this node leads and has recently used. All their state is a cache: a second instance of one partition fences
 * the writer of the first. Thread-safe.
 */
public final class Partitions {
    // Estimated heap sizes.
    private static final int PARTITION_BYTES = 1536;
    private static final int PRODUCER_BYTES = 1024;

    private final LocalContainers containers;
    private final Environment environment;
    private final Cache<String, Partition> partitions;
    private final Cache<PartitionWriter.ProducerKey, ProducerState> idleProducers;

    public Partitions(LocalContainers containers, Environment environment, long capacityBytes) {
        this.containers = containers;
        this.environment = environment;
        this.partitions = CacheBuilder.newBuilder()
                .maximumSize(capacityBytes * 2 / 3 / PARTITION_BYTES)
                .build();
        this.idleProducers = CacheBuilder.newBuilder()
                .maximumSize(capacityBytes / 3 / PRODUCER_BYTES)
                .build();
    }

    /** Returns the partition in the segment {@code segmentName}, or throws {@link RequestException} if another node leads it. */
    public Partition getPartition(String segmentName) {
        Container container = containers.getContainerOfName(segmentName);
        return requireNonNull(partitions
                .asMap()
                .compute(
                        segmentName,
                        (_, cached) -> cached != null && cached.getContainer().equals(container)
                                ? cached
                                : new Partition(container, segmentName, environment, idleProducers)));
    }
}
