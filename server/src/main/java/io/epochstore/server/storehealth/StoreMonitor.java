package io.epochstore.server.storehealth;

import io.epochstore.core.bucket.BucketConnector;
import io.epochstore.core.bucket.BucketStatus;
import io.epochstore.core.bucket.MonitoredBuckets;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.runtime.Environment;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Derives this node's {@link StoreHealth} from the statuses of the buckets that it needs: every chunk bucket, and a majority
 * of the log buckets. The worst of these decides. A node is failed over only if it reports {@code UNREACHABLE} while a peer
 * reports {@code VERIFIED}, which no peer does for a bucket that is slow or down for all nodes. The same holds for
 * {@link #getLogHealth}, which such a bucket does not affect.
 *
 * <p>Thread-safe, except that {@link #onTick} is confined to one thread.
 */
public final class StoreMonitor {
    static final int UNREACHABLE_TICKS = BucketStatus.UNREACHABLE_TICKS;

    /** While other requests are answered, unanswered ones are more likely queued behind bulk transfers than lost. */
    static final int PARTIAL_STALL_TICKS = 30;

    static final int SUSPECT_TICKS = 6;

    /** Below the unreachable threshold by over a probe interval, so that no response before an outage counts. */
    private static final int VERIFIED_TICKS = 5;

    /** After an outage, the first node to recover stays suspect until the others have recovered. */
    private static final int RECOVERY_TICKS = 15;

    private final MonitoredBuckets buckets;
    private final MeterRegistry registry;

    private final HealthTracker storeHealth = new HealthTracker();
    private final HealthTracker logHealth = new HealthTracker();
    private final FailedReadTracker failedReads = new FailedReadTracker();
    private final Map<Integer, LateResponseTracker> lateResponsesByBucket = new HashMap<>();

    private int gaugeCount;

    /** Creates a monitor of {@code formatBuckets}, which make a single attempt for each call, and of the added buckets. */
    public StoreMonitor(
            ClusterRecord cluster,
            List<ObjectStore> formatBuckets,
            BucketConnector connector,
            Environment environment,
            MeterRegistry registry) {
        this.registry = registry;
        UnaryOperator<ObjectStore> addMetrics = bucket -> new MeteredBucket(bucket, registry, failedReads);
        this.buckets = new MonitoredBuckets(
                cluster,
                formatBuckets.stream().map(addMetrics).toList(),
                new MeteredConnector(connector, addMetrics),
                environment);
    }

    public MonitoredBuckets getBuckets() {
        return buckets;
    }

    /** Returns the store that consists of the monitored buckets. */
    public ObjectStore getStore() {
        return buckets.getStore();
    }

    public StoreHealth getHealth() {
        return storeHealth.health;
    }

    /** Returns the health of the fewest buckets with which this node can commit any append. */
    public StoreHealth getLogHealth() {
        return logHealth.health;
    }

    /** Returns whether the bucket of {@code key} is in use and unreachable. */
    public boolean isBucketDown(String key) {
        int index = buckets.locate(key);
        return buckets.getRecord().listInUse().contains(index)
                && !buckets.getStatus(index).isReachable();
    }

    /** Returns, once, a chunk whose GET has failed and has not succeeded for several seconds, although its bucket answers. */
    public Optional<String> pollUnreadableKey() {
        return failedReads.pollKey(PARTIAL_STALL_TICKS);
    }

    /**
     * Starts the probes that are due, and updates the health.
     *
     * @param verify whether a peer suspects the store, so that the controller needs proof that this node can use it
     */
    public void onTick(boolean verify) {
        buckets.onTick(verify);
        failedReads.onTick(this::isBucketDown);
        registerGauges();
        BucketRecord record = buckets.getRecord();
        List<Integer> chunkBuckets = record.listActive(Role.CHUNK);
        List<Integer> logBuckets = record.listActive(Role.LOG);
        List<BucketStatus> logMajority = selectBestBuckets(logBuckets, logBuckets.size() / 2 + 1);
        logHealth.update(logBuckets.isEmpty() ? selectBestBuckets(chunkBuckets, 1) : logMajority, verify);
        List<BucketStatus> needed = new ArrayList<>(logMajority);
        for (int index : chunkBuckets) {
            BucketStatus status = buckets.getStatus(index);
            BucketStatus discounted = lateResponsesByBucket
                    .computeIfAbsent(index, _ -> new LateResponseTracker())
                    .discountStall(status);
            needed.add(logHealth.health == StoreHealth.UNREACHABLE ? status : discounted);
        }
        storeHealth.update(needed, verify);
    }

    private List<BucketStatus> selectBestBuckets(List<Integer> indexes, int count) {
        return indexes.stream()
                .map(buckets::getStatus)
                .sorted(Comparator.comparing((BucketStatus status) -> !isVerified(status))
                        .thenComparingLong(BucketStatus::stalledTicks))
                .limit(count)
                .toList();
    }

    /** A slow bucket answers a busy node all the time, while the few requests of an idle node all wait. */
    private static boolean isVerified(BucketStatus status) {
        return status.ticksSinceReadAndCreate() <= VERIFIED_TICKS && !status.slow();
    }

    /** Returns whether some request was answered recently, and no bucket fails persistently. */
    private static boolean isProgressing(List<BucketStatus> statuses) {
        return statuses.stream().anyMatch(status -> status.ticksSinceReadOrCreate() < UNREACHABLE_TICKS)
                && statuses.stream().allMatch(status -> status.failingTicks() < UNREACHABLE_TICKS);
    }

    private void registerGauges() {
        while (gaugeCount < buckets.getRecord().getBucketCount()) {
            int index = gaugeCount++;
            Gauge.builder(
                            "epochstore.bucket.unhealthy",
                            () -> buckets.isHealthy(index)
                                            || buckets.getRecord().isRetired(index)
                                    ? 0
                                    : 1)
                    .description("1 if the bucket is unreachable, unverified, or much slower than the others")
                    .tag("bucket", Integer.toString(index))
                    .register(registry);
        }
    }

    private record MeteredConnector(BucketConnector delegate, UnaryOperator<ObjectStore> addMetrics)
            implements BucketConnector {
        @Override
        public ObjectStore openBucket(String uri) {
            return addMetrics.apply(delegate.openBucket(uri));
        }

        @Override
        public ObjectStore openCheckedBucket(AddedBucket entry) {
            return addMetrics.apply(delegate.openCheckedBucket(entry));
        }
    }

    /** The health of a set of buckets that are all needed. */
    private static final class HealthTracker {
        private volatile StoreHealth health = StoreHealth.REACHABLE;
        private int remainingRecoveryTicks;

        /** For how long proof has been needed. An earlier response may precede the fault, and a new process has none. */
        private long verifyTicks;

        void update(List<BucketStatus> needed, boolean verify) {
            long stalledTicks =
                    needed.stream().mapToLong(BucketStatus::stalledTicks).max().orElseThrow();
            remainingRecoveryTicks =
                    stalledTicks >= SUSPECT_TICKS ? RECOVERY_TICKS : Math.max(0, remainingRecoveryTicks - 1);
            if (stalledTicks >= PARTIAL_STALL_TICKS || (stalledTicks >= UNREACHABLE_TICKS && !isProgressing(needed))) {
                health = StoreHealth.UNREACHABLE;
            } else if (remainingRecoveryTicks > 0) {
                health = StoreHealth.SUSPECT;
            } else {
                health = verify
                                && needed.stream()
                                        .allMatch(status ->
                                                isVerified(status) && status.ticksSinceReadAndCreate() <= verifyTicks)
                        ? StoreHealth.VERIFIED
                        : StoreHealth.REACHABLE;
            }
            verifyTicks = verify ? verifyTicks + 1 : 0;
        }
    }
}
