package io.epochstore.core.recovery;

import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the highest epoch of which any bucket has a key. After a restore from copies of different ages it can exceed the
 * latest epoch record, and an owner that claimed it again would take the discarded objects for its own. Methods block.
 *
 * <p>A log bucket is listed whole. A chunk bucket can have millions of keys, and a listing cannot start at one of them. If
 * they exceed a page, only the epochs that follow the highest known one are listed.
 */
public final class EpochListing {
    /** The search in a large bucket ends after this many consecutive epochs without a key. */
    private static final int MAX_EPOCH_GAP = 8;

    private static final int MAX_CONCURRENT_REQUESTS = 16;
    private static final Duration UNREACHABLE_BUCKET_DELAY = Duration.ofMillis(500);

    private final ContainerStore store;
    private final IntFunction<ObjectStore> buckets;
    private final Scheduler scheduler;
    private final AtomicLong highestEpoch = new AtomicLong();

    /** Creates a listing that calls {@code buckets} with a bucket index. */
    public EpochListing(ContainerStore store, IntFunction<ObjectStore> buckets, Scheduler scheduler) {
        this.store = store;
        this.buckets = buckets;
        this.scheduler = scheduler;
    }

    /** Makes no request for a single bucket, in which the permanent journal slot 1 shows an epoch without a record. */
    public long findHighestEpoch() {
        BucketRecord bucketRecord = store.buckets().getRecord();
        if (bucketRecord.getBucketCount() == 1) {
            return 0;
        }
        Set<Integer> largeBuckets = new ConcurrentSkipListSet<>();
        forEachInParallel(bucketRecord.listInUse().stream().filter(this::isActive), bucket -> {
            String prefix = ChunkKey.formatContainerPrefix(store.containerId());
            if (!listKeys(bucket, prefix, /* allPages= */ bucketRecord.getRole(bucket) == BucketRecord.Role.LOG)) {
                largeBuckets.add(bucket);
            }
        });
        if (!largeBuckets.isEmpty()) {
            listFollowingEpochs(largeBuckets);
        }
        return highestEpoch.get();
    }

    private void listFollowingEpochs(Set<Integer> largeBuckets) {
        long lastListedEpoch =
                highestEpoch.accumulateAndGet(new EpochSearch(store, scheduler).findRecentEpoch(), Math::max);
        while (lastListedEpoch < highestEpoch.get() + MAX_EPOCH_GAP) {
            long firstEpoch = lastListedEpoch + 1;
            lastListedEpoch = highestEpoch.get() + MAX_EPOCH_GAP;
            forEachInParallel(
                    LongStream.rangeClosed(firstEpoch, lastListedEpoch)
                            .mapToObj(epoch -> ChunkKey.formatEpochPrefix(store.containerId(), epoch))
                            .flatMap(prefix -> largeBuckets.stream().map(bucket -> Map.entry(bucket, prefix))),
                    request -> listKeys(request.getKey(), request.getValue(), /* allPages= */ false));
        }
    }

    /** Raises {@link #highestEpoch} by the keys of all pages, or of the first that has any. Returns whether it saw all keys. */
    private boolean listKeys(int bucket, String prefix, boolean allPages) {
        String cursor = null;
        ListPage page;
        do {
            page = listPage(bucket, prefix, cursor);
            page.objects()
                    .forEach(entry -> ChunkKey.parse(entry.key())
                            .ifPresent(key -> highestEpoch.accumulateAndGet(getUsedEpoch(key), Math::max)));
            cursor = page.nextCursor();
        } while (cursor != null && (allPages || page.objects().isEmpty()));
        return cursor == null;
    }

    /** An unreachable log bucket lists as empty. Only a cluster with three of them may continue without it. */
    private ListPage listPage(int bucket, String prefix, @Nullable String cursor) {
        boolean required =
                store.buckets().getRecord().listActive(BucketRecord.Role.LOG).size() == 1;
        while (true) {
            boolean wasListed = isListed(bucket);
            ListPage page = buckets.apply(bucket).list(prefix, cursor);
            if (!required || !isActive(bucket) || (wasListed && isListed(bucket))) {
                return page;
            }
            scheduler.sleep(UNREACHABLE_BUCKET_DELAY);
        }
    }

    private boolean isListed(int bucket) {
        return store.buckets().getListedBuckets().contains(bucket);
    }

    /** No new epoch uses a bucket that is being retired. */
    private boolean isActive(int bucket) {
        return store.buckets().getRecord().getState(bucket) == BucketRecord.State.ACTIVE;
    }

    /** A repair writes tables and segment chunks before its claim, so they must not make a store count as behind. */
    private long getUsedEpoch(ChunkKey key) {
        boolean mayPrecedeClaim = key instanceof TableKey || key instanceof SegmentChunkKey;
        return mayPrecedeClaim ? key.epoch() - 1 : key.epoch();
    }

    private <T> void forEachInParallel(Stream<T> inputs, Consumer<T> action) {
        Parallel.forEach(scheduler, "list-epochs", MAX_CONCURRENT_REQUESTS, inputs.toList(), action);
    }
}
