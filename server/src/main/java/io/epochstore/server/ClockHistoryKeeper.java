package io.epochstore.server;

import io.epochstore.core.api.ClockPeriod;
import io.epochstore.core.api.ContainerFactory;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ClockRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.TaskScope;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the clock history across a restart of all nodes, through the store. Thread-safe.
 *
 * <p>No process measures the time in which none runs, and a clock step looks the same. That time therefore does not count as age.
 */
final class ClockHistoryKeeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClockHistoryKeeper.class);

    /** A restart of all nodes delays expiry by up to this much more than its downtime. */
    private static final Duration WRITE_INTERVAL = Duration.ofMinutes(1);

    private final ContainerFactory containers;
    private final TaskScope tasks;
    private final ClockRecords records;
    private final Rereader rereader;

    /** Whether a member or the store has supplied the history from before this process. Confined to the task. */
    private boolean historyLoaded;

    /** Suspends age retention on {@code containers} until they have a history. */
    ClockHistoryKeeper(
            ContainerFactory containers, BucketDirectory buckets, ClusterRecord cluster, Environment environment) {
        this.containers = containers;
        this.tasks = new TaskScope(environment.scheduler());
        this.rereader = Rereader.withBackoff(environment.withScheduler(tasks));
        // A listing of the whole store would depend on every added bucket.
        ObjectStore store = BucketRouter.of(
                IntStream.range(0, cluster.bucketNames().size())
                        .mapToObj(buckets::getBucket)
                        .toList(),
                tasks);
        this.records = new ClockRecords(
                StoreSession.openStandalone(store, environment.withScheduler(tasks), RetryPolicy.BOUNDED),
                cluster.clusterId());
        containers.requireClockPeriods();
    }

    /** Call it after the join check, which has supplied a member's history if one answered. */
    void start() {
        tasks.start("clock-history", () -> {
            while (!tasks.isCancelled()) {
                updateRecords();
                tasks.sleep(WRITE_INTERVAL);
            }
        });
    }

    @Override
    public void close() {
        tasks.cancel();
    }

    private void updateRecords() {
        try {
            if (!historyLoaded && containers.getClockPeriods().isEmpty()) {
                containers.mergeClockPeriods(records.readLatest(rereader));
            }
            historyLoaded = true;
            containers.recordWallClock();
            List<ClockPeriod> periods = containers.getClockPeriods();
            if (!periods.isEmpty()) {
                records.writeRecord(periods);
            }
        } catch (ObjectStoreException | CorruptObjectException failure) {
            LOG.warn(
                    historyLoaded
                            ? "The clock history was not stored: {}"
                            : "Age retention waits for the stored clock history: {}",
                    failure.getMessage());
        }
    }
}
