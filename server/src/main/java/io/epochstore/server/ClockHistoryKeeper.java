package io.epochstore.server;

import io.epochstore.core.api.ClockPeriod;
import io.epochstore.core.api.ContainerFactory;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ClockRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectContent;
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
    private final ObjectStore store;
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
        ObjectStore formatBuckets = BucketRouter.of(
                IntStream.range(0, cluster.bucketNames().size())
                        .mapToObj(buckets::getBucket)
                        .toList(),
                tasks);
        this.store = StoreSession.openStandalone(formatBuckets, environment.withScheduler(tasks), RetryPolicy.BOUNDED);
        this.records = new ClockRecords(store, cluster.clusterId());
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

    /** Without a record, no process has measured the time since {@code format}. */
    private ClockPeriod readPeriodSinceFormat() {
        return rereader.rereadOnFailure(() -> {
            try (ObjectContent content = store.read(ClusterRecord.KEY, ByteRange.of(0, 1))
                    .orElseThrow(
                            () -> CorruptObjectException.forMissingObject(ClusterRecord.KEY, "every bucket has it"))) {
                return new ClockPeriod(/* endAgeMillis= */ 0, content.creationTimeMillis());
            }
        });
    }

    private void updateRecords() {
        try {
            if (!historyLoaded && containers.getClockPeriods().isEmpty()) {
                List<ClockPeriod> stored = records.readLatest(rereader);
                containers.mergeClockPeriods(stored.isEmpty() ? List.of(readPeriodSinceFormat()) : stored);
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
