package io.epochstore.kafka.partition;

import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Partitions by the names of their segments. Not thread-safe.
 *
 * <p>Consumers name their partitions in a cycle, so evicting the least recently used would make every lookup a miss once one partition does
 * not fit. It evicts an idle one from a sample, or else a random one.
 */
final class PartitionCache {
    private static final long IDLE_NANOS = Duration.ofMinutes(1).toNanos();
    private static final int SAMPLE_SIZE = 16;

    private static final class Entry {
        Partition partition;
        long useNanos;

        Entry(Partition partition) {
            this.partition = partition;
        }
    }

    private final Environment environment;
    private final long maxCount;
    private final Map<String, Entry> entriesByName = new HashMap<>();
    private final List<Entry> entries = new ArrayList<>();

    PartitionCache(Environment environment, long maxCount) {
        this.environment = environment;
        this.maxCount = maxCount;
    }

    Optional<Partition> findPartition(String segmentName) {
        Entry entry = entriesByName.get(segmentName);
        if (entry == null) {
            return Optional.empty();
        }
        entry.useNanos = environment.clock().nanoTime();
        return Optional.of(entry.partition);
    }

    /** Returns the instance that {@code partition} replaces or evicts. */
    Optional<Partition> putPartition(Partition partition) {
        long nowNanos = environment.clock().nanoTime();
        Entry entry = entriesByName.get(partition.getSegmentName());
        Optional<Partition> removed = Optional.empty();
        if (entry == null && entries.size() < maxCount) {
            entry = new Entry(partition);
            entries.add(entry);
        } else {
            entry = entry == null ? selectVictim(nowNanos) : entry;
            removed = Optional.of(entry.partition);
            entriesByName.remove(entry.partition.getSegmentName());
            entry.partition = partition;
        }
        entry.useNanos = nowNanos;
        entriesByName.put(partition.getSegmentName(), entry);
        return removed;
    }

    private Entry selectVictim(long nowNanos) {
        for (int count = 1; ; count++) {
            Entry entry = entries.get(environment.random().nextInt(entries.size()));
            if (count == SAMPLE_SIZE || nowNanos - entry.useNanos > IDLE_NANOS) {
                return entry;
            }
        }
    }
}
