package io.epochstore.kafka.partition;

import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.Limits;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The durable states of a partition's producers, in one generation of its writer. Confined to the writer's executor.
 *
 * <p>Each miss also scans a page of the other states in the background. After a few misses, the table thus answers for every producer,
 * also for a new one. A state is outdated only if the generation is fenced. Its appends then fail, and its refusals are not confirmed.
 */
final class StoredProducers {
    /** Pages grow with the misses, so a partition with few active producers reads few states of former ones. */
    private static final int SCANNED_STATES_PER_MISS = 4;

    /** The heap size of the largest state in a page. */
    static final int SCANNED_STATE_BYTES = 640;

    private final Partition partition;
    private final long segmentId;
    private final ProducerCache cache;
    private final Executor executor;
    private final long cacheKey;
    private long missCount;

    /** False during a scan, and after an eviction: a cache that is too small would otherwise read a whole table for each batch. */
    private boolean mayScan = true;

    StoredProducers(Partition partition, long segmentId, ProducerCache cache, Executor executor) {
        this.partition = partition;
        this.segmentId = segmentId;
        this.cache = cache;
        this.executor = executor;
        this.cacheKey = cache.createKey();
        cache.putTable(cacheKey, new ProducerTable());
    }

    /** The result is outdated while the producer has batches whose state has not reached {@link #putState}. */
    Optional<ProducerState> findCachedState(long producerId) {
        return cache.findTable(cacheKey).flatMap(table -> table.findState(producerId));
    }

    /** Call it once the latest {@code state} of the producer is durable. */
    void putState(long producerId, ProducerState state) {
        ProducerTable table = cache.findTable(cacheKey).orElseGet(() -> {
            mayScan = false;
            return new ProducerTable();
        });
        table.putState(producerId, state);
        cache.putTable(cacheKey, table);
    }

    LoadLimiter.Load<ProducerState> loadState(long producerId) {
        LoadLimiter.Load<ProducerState> load = partition
                .getLoads()
                .submitQuery(
                        LoadLimiter.Kind.WRITER,
                        () -> scanUnconfirmedStates(getRange(producerId), 1).thenApply(StoredProducers::decodeState));
        if (mayScan && missCount > 0) {
            cache.findTable(cacheKey)
                    .ifPresent(table -> table.findUnscannedRange().ifPresent(range -> startScan(table, range)));
        }
        missCount++;
        return load;
    }

    /** Reads the state linearizably. Thread-safe. */
    CompletableFuture<ProducerState> readConfirmedState(long producerId) {
        return partition
                .getContainer()
                .scanAttributes(segmentId, getRange(producerId), 1)
                .thenApply(StoredProducers::decodeState);
    }

    /** The page may predate a later {@link #putState}, so only the table that has received all of those may take it. */
    private void startScan(ProducerTable table, AttributeRange range) {
        int limit = Math.clamp(missCount * SCANNED_STATES_PER_MISS, 1, Limits.MAX_ATTRIBUTE_PAGE_SIZE);
        mayScan = !partition
                .getLoads()
                .tryStartPrefetch(
                        limit * SCANNED_STATE_BYTES,
                        () -> scanUnconfirmedStates(range, limit)
                                .thenAcceptAsync(
                                        page -> {
                                            if (cache.findTable(cacheKey).equals(Optional.of(table))) {
                                                table.addPage(page.attributes(), limit);
                                                cache.putTable(cacheKey, table);
                                                mayScan = true;
                                            }
                                        },
                                        executor));
    }

    private CompletableFuture<AttributeScan> scanUnconfirmedStates(AttributeRange range, int limit) {
        return partition
                .getContainer()
                .scanUnconfirmedAttributes(partition.getSegmentName(), range, limit)
                .thenApply(scan -> {
                    Partition.checkSameSegment(segmentId, scan.segment().segmentId());
                    return scan;
                });
    }

    private static AttributeRange getRange(long producerId) {
        return new AttributeKey(PartitionTail.PRODUCER_NAMESPACE, producerId).toRange();
    }

    private static ProducerState decodeState(AttributeScan scan) {
        return scan.findFirstValue().map(ProducerState::decode).orElse(ProducerState.UNKNOWN);
    }
}
