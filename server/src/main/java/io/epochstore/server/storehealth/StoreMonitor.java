package io.epochstore.server.storehealth;

import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.runtime.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/**
 * Derives this node's {@link StoreHealth} from the responses to its requests. A container stalls if any bucket fails
 * either its reads or its creates, so the worst of these decides.
 *
 * <p>Thread-safe, except that {@link #onTick} is confined to one thread.
 */
public final class StoreMonitor {
    static final int UNREACHABLE_TICKS = 11;

    /** While other requests are answered, unanswered ones are more likely queued behind bulk transfers than lost. */
    static final int PARTIAL_STALL_TICKS = 30;

    private static final int PROBE_INTERVAL_TICKS = 3;
    private static final int IDLE_PROBE_INTERVAL_TICKS = 10;
    private static final int SUSPECT_TICKS = 6;
    /** Below the unreachable threshold by over a probe interval, so that no response before an outage counts. */
    private static final int VERIFIED_TICKS = 5;
    /** After an outage, the first node to recover stays suspect until the others have recovered. */
    private static final int RECOVERY_TICKS = 15;

    private final List<MonitoredBucket> buckets;
    private final ObjectStore store;

    private volatile StoreHealth health = StoreHealth.REACHABLE;
    private int remainingRecoveryTicks;
    private long verificationTicks;

    /** Creates a monitor of {@code buckets}, which make a single attempt for each call. */
    public StoreMonitor(List<ObjectStore> buckets, Scheduler scheduler, MeterRegistry registry) {
        this.buckets = buckets.stream()
                .map(bucket -> new MonitoredBucket(bucket, scheduler, registry))
                .toList();
        this.store = BucketRouter.of(this.buckets, scheduler);
    }

    /** Returns the store that spreads keys over the monitored buckets. */
    public ObjectStore getStore() {
        return store;
    }

    public StoreHealth getHealth() {
        return health;
    }

    /**
     * Starts the probes that are due, and updates the health.
     *
     * @param verify whether a peer suspects the store, so that the controller needs proof that this node can use it
     */
    public void onTick(boolean verify) {
        verificationTicks = verify ? verificationTicks + 1 : 0;
        long stalledTicks = 0;
        boolean verified = verify;
        for (MonitoredBucket bucket : buckets) {
            bucket.onTick();
            stalledTicks = Math.max(stalledTicks, bucket.getStalledTicks());
            verified &= bucket.getTicksSinceReadAndCreate() <= VERIFIED_TICKS;
            startProbeIfDue(bucket);
        }
        remainingRecoveryTicks =
                stalledTicks >= SUSPECT_TICKS ? RECOVERY_TICKS : Math.max(0, remainingRecoveryTicks - 1);
        if (stalledTicks >= PARTIAL_STALL_TICKS || (stalledTicks >= UNREACHABLE_TICKS && !isProgressing())) {
            health = StoreHealth.UNREACHABLE;
        } else if (remainingRecoveryTicks > 0) {
            health = StoreHealth.SUSPECT;
        } else {
            health = verified ? StoreHealth.VERIFIED : StoreHealth.REACHABLE;
        }
    }

    /** Returns whether some request was answered recently, and no bucket fails persistently. */
    private boolean isProgressing() {
        return buckets.stream().anyMatch(bucket -> bucket.getTicksSinceReadOrCreate() < UNREACHABLE_TICKS)
                && buckets.stream().allMatch(bucket -> bucket.getFailingTicks() < UNREACHABLE_TICKS);
    }

    private void startProbeIfDue(MonitoredBucket bucket) {
        if (isPositiveMultiple(bucket.getStalledTicks(), PROBE_INTERVAL_TICKS)
                || verificationTicks % PROBE_INTERVAL_TICKS == 1) {
            bucket.startReadAndCreateProbe();
        } else if (isPositiveMultiple(bucket.getTicksSinceRead(), IDLE_PROBE_INTERVAL_TICKS * buckets.size())) {
            bucket.startReadProbe();
        }
    }

    private static boolean isPositiveMultiple(long ticks, int intervalTicks) {
        return ticks > 0 && ticks % intervalTicks == 0;
    }
}
