package io.epochstore.kafka.partition;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.kafka.topic.LocalContainers;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicCache;
import io.epochstore.runtime.Environment;
import io.epochstore.server.host.RequestException;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * The partitions that this node leads and has recently used. All their state is a cache: a second instance of one partition fences
 * the writer of the first. Thread-safe.
 */
public final class Partitions {
    /** The estimated heap size of a partition. */
    private static final int PARTITION_BYTES = 1536;

    private final LocalContainers containers;
    private final TopicCache topics;
    private final Environment environment;
    private final ProducerCache producerCache;
    private final MemoryBudget loadBudget;

    /** Guarded by this. */
    private final PartitionCache partitions;

    /** The partitions get 4/9 of {@code capacityBytes}, the producers' states 4/9, and the running queries 1/9. */
    public Partitions(LocalContainers containers, TopicCache topics, Environment environment, long capacityBytes) {
        this.containers = containers;
        this.topics = topics;
        this.environment = environment;
        this.partitions = new PartitionCache(environment, capacityBytes * 4 / 9 / PARTITION_BYTES);
        this.producerCache = new ProducerCache(capacityBytes * 4 / 9);
        this.loadBudget = MemoryBudget.createStandalone(capacityBytes / 9);
    }

    /**
     * Returns partition {@code index} of {@code topic}, or throws {@link RequestException} if another node leads it.
     *
     * @param chargeHeap receives the size of an instance that this call has evicted, since requests may still use that
     */
    public Partition getPartition(Topic topic, int index, LongConsumer chargeHeap) {
        String segmentName = topic.getSegmentName(index);
        int containerId = containers.router().getContainerOfName(segmentName);
        Container container = containers.router().getContainer(containerId);
        Partition partition;
        Optional<Partition> evicted;
        synchronized (this) {
            Optional<Partition> cached = partitions
                    .findPartition(segmentName)
                    .filter(found -> found.getContainer().equals(container));
            if (cached.isPresent()) {
                return cached.get();
            }
            var loads = new LoadLimiter(loadBudget, containerId, environment.scheduler());
            partition = new Partition(
                    container,
                    segmentName,
                    topics.getCatalogedPartition(topic, index),
                    environment,
                    producerCache,
                    loads);
            evicted = partitions.putPartition(partition);
        }
        evicted.ifPresent(victim -> {
            victim.markEvicted();
            chargeHeap.accept(PARTITION_BYTES);
        });
        return partition;
    }
}
