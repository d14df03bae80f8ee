package io.epochstore.server.identity;

import com.google.common.collect.Maps;
import io.epochstore.core.format.layout.GenerationRecords;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreSession;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a snapshot of the first format bucket from its original, without ZooKeeper. The controller raises a counter in that bucket, and
 * then in each added bucket. An added bucket with a higher counter has therefore been used by a later state of the store. Methods block.
 */
final class GenerationCheck {
    private static final Logger LOG = LoggerFactory.getLogger(GenerationCheck.class);
    private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(4);

    /** Every added bucket receives each generation, so one of two has the latest even if the other was down. */
    private static final int SUFFICIENT_LISTING_COUNT = 2;

    private final IdentityContext context;

    /** By bucket index, the latest write. Confined to the task that calls {@link #advanceGeneration}, like the next field. */
    private final Map<Integer, CompletableFuture<GenerationRecords>> writes = new HashMap<>();

    private @Nullable GenerationRecords formatRecords;

    GenerationCheck(IdentityContext context) {
        this.context = context;
    }

    /**
     * Throws {@link IdentityConflictException} if an added bucket is ahead of the first format bucket. Thread-safe.
     *
     * @param unreachable the indexes of the buckets that are not asked
     * @param hasPositions whether ZooKeeper would expose an outdated store too, so that a slow listing need not be awaited
     */
    void verifyGeneration(List<Integer> unreachable, boolean hasPositions) {
        Map<Integer, Integer> added = readAddedGenerations(unreachable, /* awaitsSlowListings= */ !hasPositions);
        // The format bucket is read last, so that a running controller cannot make it seem older.
        int generation = added.isEmpty() ? 0 : listFormatRecords().getGeneration();
        added.forEach((index, addedGeneration) -> {
            if (addedGeneration > generation) {
                throw new IdentityConflictException(
                        ("the store %s is older than its added bucket %d (generation %d against %d),"
                                        + " so it is a snapshot, or another cluster has used that bucket. Correct the setting 'store'"
                                        + " or its DNS record. Only if no other store will use that bucket again, run 'epochstore cluster accept-restore'")
                                .formatted(context.getBucketNames(), index, generation, addedGeneration));
            }
        });
    }

    /** Makes the store pass {@link #verifyGeneration}. Thread-safe. */
    void acceptGeneration(List<Integer> unreachable) {
        readAddedGenerations(unreachable, /* awaitsSlowListings= */ false).values().stream()
                .max(Integer::compare)
                .filter(generation -> generation > 0)
                .ifPresent(generation -> listFormatRecords().raiseGeneration(generation + 1));
    }

    /** Raises the counters if this node is the controller. It does not wait for an added bucket. */
    void advanceGeneration() {
        List<Integer> indexes = listAddedBuckets();
        if (indexes.isEmpty()
                || context.coordinator().getView().assignment().getController()
                        != context.self().getIncarnation()) {
            formatRecords = null;
            writes.clear();
            return;
        }
        GenerationRecords format = formatRecords == null ? listFormatRecords() : formatRecords;
        formatRecords = format;
        int generation = format.getGeneration();
        for (CompletableFuture<GenerationRecords> write : writes.values()) {
            // The bucket was unreachable during an acceptance, or another controller has written meanwhile.
            if (write.state() == Future.State.SUCCESS) {
                generation = Math.max(generation, write.resultNow().getGeneration());
            }
        }
        format.raiseGeneration(generation + 1);
        // An added bucket stays one behind, so that the loss of one record is no conflict.
        for (int index : indexes) {
            startWrite(index, generation);
        }
    }

    private void startWrite(int index, int generation) {
        CompletableFuture<GenerationRecords> previous = writes.get(index);
        if (previous != null && !previous.isDone()) {
            return;
        }
        writes.put(index, context.getScheduler().fork("write-generation", () -> {
            GenerationRecords records = previous != null && previous.state() == Future.State.SUCCESS
                    ? previous.resultNow()
                    : listAddedRecords(index);
            records.raiseGeneration(generation);
            return records;
        }));
    }

    /** Omits a bucket that does not answer, which must not keep a cluster from starting. */
    private Map<Integer, Integer> readAddedGenerations(List<Integer> unreachable, boolean awaitsSlowListings) {
        Map<Integer, CompletableFuture<GenerationRecords>> listings = Maps.toMap(
                listAddedBuckets().stream()
                        .filter(index -> !unreachable.contains(index))
                        .toList(),
                index -> context.getScheduler().fork("read-generation", () -> listAddedRecords(index)));
        var allListings = CompletableFuture.allOf(listings.values().toArray(CompletableFuture<?>[]::new));
        while (!context.getScheduler().awaitCompletion(allListings, LISTING_TIMEOUT)
                && awaitsSlowListings
                && countSuccesses(listings.values()) < SUFFICIENT_LISTING_COUNT) {
            LOG.warn(
                    "The verification of the store waits for listings of the added buckets {}",
                    Maps.filterValues(listings, listing -> !listing.isDone()).keySet());
        }
        Map<Integer, Integer> generations = new HashMap<>();
        listings.forEach((index, listing) -> {
            if (listing.state() == Future.State.SUCCESS) {
                generations.put(index, listing.resultNow().getGeneration());
            }
        });
        return generations;
    }

    private static long countSuccesses(Collection<? extends Future<?>> futures) {
        return futures.stream()
                .filter(future -> future.state() == Future.State.SUCCESS)
                .count();
    }

    private List<Integer> listAddedBuckets() {
        return AddedBucketArbiters.listAddedBuckets(context.directory().getRecord());
    }

    private GenerationRecords listFormatRecords() {
        return GenerationRecords.listRecords(context.buckets().getFirst(), context.clusterId());
    }

    private GenerationRecords listAddedRecords(int index) {
        return GenerationRecords.listRecords(
                StoreSession.openStandalone(
                        context.directory().getBucket(index), context.environment(), RetryPolicy.BOUNDED),
                context.clusterId());
    }
}
