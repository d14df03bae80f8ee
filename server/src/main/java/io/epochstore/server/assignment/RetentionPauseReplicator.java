package io.epochstore.server.assignment;

import static io.epochstore.server.assignment.VersionMismatchException.checkVersion;

import com.google.common.util.concurrent.MoreExecutors;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.CoalescingTask;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.TaskScope;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link RetentionPause} equal in the assignment, which orders its updates and notifies the owners, and in the
 * store, where it survives the loss of ZooKeeper's data. Thread-safe.
 *
 * <p>Every member compares the two after each update and each reconnection. That completes the update of a member that
 * crashed between its two writes, or whose release writes only the assignment. A member that cannot reach ZooKeeper keeps
 * serving, so it polls the store.
 */
public final class RetentionPauseReplicator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RetentionPauseReplicator.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private final Coordinator coordinator;
    private final TaskScope tasks;
    private final RetentionPauseRecords records;
    private final Rereader rereader;
    private final CoalescingTask replicationTask;

    /** Confined to the coordinator's thread. */
    private RetentionPause observedSetting = RetentionPause.INITIAL;

    /** Creates a stopped replicator. {@code store} makes a single attempt for each call. */
    public RetentionPauseReplicator(
            Coordinator coordinator, ObjectStore store, UUID clusterId, Environment environment) {
        this.coordinator = coordinator;
        this.tasks = new TaskScope(environment.scheduler());
        this.rereader = Rereader.withBackoff(environment.withScheduler(tasks));
        this.records = new RetentionPauseRecords(
                StoreSession.openStandalone(store, environment.withScheduler(tasks), RetryPolicy.BOUNDED), clusterId);
        this.replicationTask = new CoalescingTask(
                MoreExecutors.newSequentialExecutor(task -> tasks.start("retention-pause", task)),
                this::replicateOrReschedule,
                this::logDefect);
    }

    /** Starts to follow the coordinator. The store must be that of the cluster, and not a copy. */
    public void start() {
        coordinator.addListener(this::onView);
        coordinator.addConnectionListener(replicationTask::schedule);
        replicationTask.schedule();
    }

    /** Returns the setting in the store, or throws if it is unreadable. Blocks. */
    public RetentionPause readStoredSetting() {
        return rereader.rereadOnFailure(records::readLatest);
    }

    /**
     * Blocks until both copies have the setting. No owner submits a truncation once a pause is stored.
     *
     * @throws CoordinationException if the outcome is unknown
     */
    public void setPaused(boolean paused, long expectedVersion) {
        try {
            replicateSetting();
            coordinator.updateAssignment(coordinator::getView, assignment -> {
                long version = assignment.getRetentionPausedUpdateCount() + 1;
                boolean alreadyApplied = expectedVersion > 0 && assignment.getRetentionPaused() == paused;
                if (!alreadyApplied) {
                    checkVersion("the retention pause", OptionalLong.of(expectedVersion), version);
                }
                assignment.setRetentionPaused(paused).setRetentionPausedUpdateCount(version);
            });
            replicateSetting();
            if (readStoredSetting().paused() != paused) {
                throw new CoordinationException(
                        "a stored setting with a higher update count supersedes paused=" + paused);
            }
        } catch (ObjectStoreException | CorruptObjectException | CancellationException failure) {
            throw new CoordinationException(
                    "the retention pause could not be stored: " + failure.getMessage(), failure);
        }
    }

    @Override
    public void close() {
        tasks.cancel();
    }

    private void onView(ClusterView view) {
        if (!view.getRetentionPause().equals(observedSetting)) {
            observedSetting = view.getRetentionPause();
            replicationTask.schedule();
        }
    }

    private void replicateOrReschedule() {
        try {
            replicateSetting();
            if (coordinator.isConnected()) {
                return;
            }
        } catch (ObjectStoreException | CorruptObjectException | CoordinationException failure) {
            LOG.warn("Replication of the retention pause failed: {}", failure.getMessage());
        }
        tasks.sleep(RETRY_DELAY);
        replicationTask.schedule();
    }

    /** Replaces the older copy with the newer one. */
    private void replicateSetting() {
        RetentionPause stored = readStoredSetting();
        RetentionPause assigned = coordinator.getView().getRetentionPause();
        if (assigned.supersedes(stored)) {
            records.writeIfNewer(assigned);
        } else if (stored.supersedes(assigned)) {
            coordinator.mergeRetentionPause(stored);
            coordinator.updateAssignment(() -> coordinator.getView().mergeRetentionPause(stored), _ -> {});
        }
    }

    private void logDefect(Throwable defect) {
        if (!tasks.isCancelled()) {
            LOG.error("Replication of the retention pause failed", defect);
        }
    }
}
