package io.epochstore.objectstore.scheduler;

import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** A node's scheduler for each bucket. Each has its own connections, so a stalled bucket delays no other. They share one {@link NodeLink}. Thread-safe. */
public final class StoreSchedulers {
    /** Further buckets add connections, since a smaller part would slow a takeover. */
    private static final int MAX_PART_COUNT = 8;

    private final IntFunction<? extends ObjectStore> buckets;
    private final Environment environment;
    private final SchedulerSettings settings;
    private final NodeLink link;
    private final Map<Integer, StoreScheduler> schedulers = new ConcurrentHashMap<>();

    /** See {@link StoreScheduler#StoreScheduler}. {@code buckets} returns a bucket by its index, without blocking. */
    public StoreSchedulers(
            IntFunction<? extends ObjectStore> buckets, Environment environment, SchedulerSettings settings) {
        this.buckets = buckets;
        this.environment = environment;
        this.settings = settings;
        this.link = NodeLink.create(environment.clock());
    }

    public StoreScheduler getScheduler(int bucketIndex) {
        return schedulers.computeIfAbsent(
                bucketIndex,
                index -> new StoreScheduler(
                        buckets.apply(index), environment, this::getMaxConnections, settings.hedgeDelay(), link));
    }

    /** Returns the load of each bucket that has been used. */
    public List<StoreScheduler.Load> getLoads() {
        return schedulers.values().stream().map(StoreScheduler::getLoad).toList();
    }

    private int getMaxConnections() {
        return Math.ceilDiv(settings.maxConnections(), Math.clamp(schedulers.size(), 1, MAX_PART_COUNT));
    }
}
