package io.epochstore.kafka.partition;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** The {@link ProducerTable}s of a node. It evicts whole tables, the least recently used first. Thread-safe. */
final class ProducerCache {
    /** A larger table is dropped, so that the former producers of one partition cannot displace the others' states. */
    private static final int MAX_TABLE_DIVISOR = 8;

    private final AtomicLong keyCount = new AtomicLong();
    private final long maxTableBytes;
    private final Cache<Long, ProducerTable> tables;

    ProducerCache(long capacityBytes) {
        maxTableBytes = capacityBytes / MAX_TABLE_DIVISOR;
        tables = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(capacityBytes)
                .<Long, ProducerTable>weigher((_, table) -> table.getHeapBytes())
                .build();
    }

    long createKey() {
        return keyCount.incrementAndGet();
    }

    Optional<ProducerTable> findTable(long key) {
        return Optional.ofNullable(tables.getIfPresent(key));
    }

    /** Call it again after each change of the size of {@code table}. */
    void putTable(long key, ProducerTable table) {
        if (table.getHeapBytes() <= maxTableBytes) {
            tables.put(key, table);
        } else {
            tables.invalidate(key);
        }
    }
}
