package io.epochstore.objectstore.scheduler;

import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A node's scheduler for each bucket. Each has its own connections, so a stalled bucket delays no other. Thread-safe. */
public final class StoreSchedulers {
    private static final int MIN_CONNECTIONS_PER_BUCKET = 56;

    private final IntFunction<? extends ObjectStore> buckets;
    private final Environment environment;
    private final @Nullable Duration hedgeDelay;
    private final Map<Integer, StoreScheduler> schedulers = new ConcurrentHashMap<>();

    /** See {@link StoreScheduler#StoreScheduler}. {@code buckets} returns a bucket by its index, without blocking. */
    public StoreSchedulers(
            IntFunction<? extends ObjectStore> buckets, Environment environment, @Nullable Duration hedgeDelay) {
        this.buckets = buckets;
        this.environment = environment;
        this.hedgeDelay = hedgeDelay;
    }

    public StoreScheduler getScheduler(int bucketIndex) {
        return schedulers.computeIfAbsent(
                bucketIndex,
                index -> new StoreScheduler(buckets.apply(index), environment, this::getMaxConnections, hedgeDelay));
    }

    /** Returns the load of each bucket that has been used. */
    public List<StoreScheduler.Load> getLoads() {
        return schedulers.values().stream().map(StoreScheduler::getLoad).toList();
    }

    private int getMaxConnections() {
        return Math.max(MIN_CONNECTIONS_PER_BUCKET, StoreScheduler.MAX_CONNECTIONS / Math.max(1, schedulers.size()));
    }
}
