package io.epochstore.backup;

import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Repository;
import io.epochstore.backup.repository.Repository.ReaderMarker;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Keeps {@link PruneGuard} from dropping a backup that a command reads. One task uses it; methods block.
 *
 * <p>The reader creates a marker, and then a catalog. A prune lists the markers between its read of a catalog and its creation of the
 * next, so it either finds the marker, or drops the backup before the reader starts.
 */
public final class ReaderLease implements AutoCloseable {
    private static final int RENEWALS_PER_TIMEOUT = 4;

    private final Repository repository;
    private final Scheduler scheduler;
    private final Backup backup;
    private final String readerId;
    private final Duration timeout;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private CompletableFuture<Void> renewals = CompletableFuture.completedFuture(null);
    /** Written by the renewals, and read after they have ended. */
    private final Set<ReaderMarker> createdMarkers = new HashSet<>();

    private Predicate<ReaderMarker> isDeletedOnClose = _ -> true;

    private ReaderLease(Repository repository, Backup backup, long readerId, Duration timeout) {
        this.repository = repository;
        this.backup = backup;
        this.readerId = Long.toHexString(readerId);
        this.timeout = timeout;
        scheduler = repository.getEnvironment().scheduler();
    }

    /**
     * Leases the result of {@code selectBackup}, and calls it again if that was just dropped. Only warns if the repository refuses writes.
     *
     * @param readerId equal for the runs that continue each other, so that the last one removes the markers of all
     * @param timeout how long the lease outlasts a process that is killed
     */
    public static ReaderLease acquire(
            Repository repository, Supplier<Backup> selectBackup, long readerId, Duration timeout) {
        for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
            var lease = new ReaderLease(repository, selectBackup.get(), readerId, timeout);
            // Only the creation of a catalog proves that the first selection has missed no later one.
            if (lease.tryRegister() && (!isFirstAttempt || selectBackup.get().equals(lease.backup))) {
                return lease;
            }
            lease.close();
        }
    }

    public Backup getBackup() {
        return backup;
    }

    /** Makes {@link #close} leave the lease until its timeout, for a command that is to be run again. */
    public void keepUntilTimeout() {
        isDeletedOnClose = _ -> false;
    }

    /** Makes {@link #close} leave the leases of other runs with the same reader id, for a command that has failed without an effect. */
    public void keepOtherLeases() {
        isDeletedOnClose = createdMarkers::contains;
    }

    /** Throws {@link BackupFailedException} if {@code failure} is about an object of the backup, and a prune has dropped that despite the lease. */
    public void explainFailure(RuntimeException failure) {
        if (failure instanceof CorruptObjectException
                && !repository.readIntactCatalog().backups().contains(backup)) {
            throw new BackupFailedException(
                    "backup %s was pruned during the restore; restore a later one into empty buckets or under an unused name, with credentials that can write in the repository"
                            .formatted(backup.backupId()));
        }
    }

    @Override
    public void close() {
        closed.complete(null);
        scheduler.awaitCompletion(renewals);
        warnOnFailure(() -> deleteMarkers(isDeletedOnClose));
    }

    /** Returns false if the backup has been dropped. */
    private boolean tryRegister() {
        warnOnFailure(() -> {
            renewMarker();
            var _ = repository.renewCatalog();
        });
        if (!repository.readIntactCatalog().backups().contains(backup)) {
            return false;
        }
        renewals = scheduler.forkAction("renew-reader", () -> {
            while (!scheduler.awaitCompletion(closed, timeout.dividedBy(RENEWALS_PER_TIMEOUT))) {
                warnOnFailure(this::renewMarker);
            }
        });
        return true;
    }

    /** The previous marker stays until it expires, since a listing could otherwise miss both. */
    private void renewMarker() {
        long nowMillis = repository.getEnvironment().clock().currentTimeMillis();
        var renewed = new ReaderMarker(backup.backupId(), readerId, nowMillis + timeout.toMillis());
        createdMarkers.add(renewed);
        repository.createReaderMarker(renewed);
        deleteMarkers(marker -> marker.expiryTimeMillis() < nowMillis);
    }

    private void deleteMarkers(Predicate<ReaderMarker> isSelected) {
        repository.deleteObjects(repository.listReaderMarkers().stream()
                .filter(marker -> marker.backupId() == backup.backupId()
                        && marker.readerId().equals(readerId)
                        && isSelected.test(marker))
                .map(ReaderMarker::formatPath)
                .toList());
    }

    /** A restore must work with read-only credentials, and with a corrupt last catalog. */
    private void warnOnFailure(Runnable update) {
        try {
            update.run();
        } catch (ObjectStoreException | CorruptObjectException failure) {
            LoggerFactory.getLogger(ReaderLease.class)
                    .warn(
                            "Cannot update the lease that keeps a prune from dropping backup {}: {}",
                            backup.backupId(),
                            failure.getMessage());
        }
    }
}
