package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Scheduler;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Decides whether the inputs of a job can be read. A store that partitions by prefix can fail all GETs of one container in a
 * bucket that is reachable. Thread-safe.
 */
final class InputReachability {
    private final ContainerStore store;
    private final Scheduler scheduler;
    private final Set<Integer> probedBuckets = ConcurrentHashMap.newKeySet();
    private final Set<Integer> failingBuckets = ConcurrentHashMap.newKeySet();

    InputReachability(ContainerStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    /** Like {@link CompactionJob#isReachable}, but also false while the probe of one of its buckets fails. Blocks. */
    boolean isReachable(CompactionJob job) {
        return streamInputBuckets(job).noneMatch(this::isFailing) && job.isReachable(store);
    }

    /** Probes the container's prefix in each bucket that has an input of {@code job}, until it answers. Does not block. */
    void startProbes(CompactionJob job) {
        streamInputBuckets(job)
                .flatMap(this::streamCopyBuckets)
                .filter(probedBuckets::add)
                .forEach(bucket -> {
                    var _ = scheduler.forkAction("compaction-probe", () -> probeBucket(bucket));
                });
    }

    /** A refusal is an answer too. Only failed attempts count, since a busy node delays the requests of compaction. */
    private void probeBucket(int bucket) {
        String key = FenceKey.ofProbe(store.containerId(), bucket).format();
        try {
            scheduler
                    .await(store.objects().readAsync(key, ByteRange.of(0, 1), scheduler))
                    .ifPresent(ObjectContent::close);
        } catch (ObjectStoreException failure) {
            if (failure.isRetryable()) {
                failingBuckets.add(bucket);
                var _ = store.objects().exists(key);
            }
        } finally {
            failingBuckets.remove(bucket);
            probedBuckets.remove(bucket);
        }
    }

    /** An input in a log bucket can also be read from a majority of its three copies. */
    private boolean isFailing(int bucket) {
        return failingBuckets.contains(bucket)
                && streamCopyBuckets(bucket)
                                .filter(copy -> !failingBuckets.contains(copy))
                                .count()
                        < 2;
    }

    private IntStream streamInputBuckets(CompactionJob job) {
        return job.inputs().stream()
                .mapToInt(input -> store.buckets().locate(input.chunk().format()));
    }

    /** Returns the buckets that may have a copy of an object in {@code bucket}, including that one. */
    private IntStream streamCopyBuckets(int bucket) {
        BucketRecord buckets = store.buckets().getRecord();
        return buckets.getRole(bucket) == BucketRecord.Role.CHUNK
                ? IntStream.of(bucket)
                : buckets.listInUse().stream()
                        .mapToInt(Integer::intValue)
                        .filter(index -> buckets.getRole(index) == BucketRecord.Role.LOG);
    }
}
