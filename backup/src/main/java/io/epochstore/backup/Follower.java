package io.epochstore.backup;

import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a repository current with one backup after another, each of which replaces an earlier one of this instance. */
public final class Follower {
    private static final Logger LOGGER = LoggerFactory.getLogger(Follower.class);

    /** A user who selects a backup from the list has two intervals to start its restore. */
    private static final int KEPT_BACKUP_COUNT = 3;

    private final Repository repository;
    private final BackupCreator creator;
    private final Runnable verifyBucket;
    private final Clock clock;
    private final Deque<Backup> ownBackups = new ArrayDeque<>();
    private volatile long coveredTimeMillis;
    private CompletableFuture<Void> sweep = CompletableFuture.completedFuture(null);

    /** Reads the catalog. Blocks. {@code verifyBucket} runs before each backup, and throws to fail it. */
    public Follower(Repository repository, BackupCreator creator, Runnable verifyBucket) {
        this.verifyBucket = verifyBucket;
        this.repository = repository;
        this.creator = creator;
        clock = repository.getEnvironment().clock();
        coveredTimeMillis = repository.readCatalog().backups().reversed().stream()
                .filter(backup -> backup.damagedChunkCount() == 0)
                .findFirst()
                .map(Backup::startTimeMillis)
                .orElseGet(clock::currentTimeMillis);
    }

    /** Returns the age of the oldest operation that the repository may lack: the age of the latest backup without damage, or else of this instance. Thread-safe. */
    public Duration getLag() {
        return Duration.ofMillis(Math.max(0, clock.currentTimeMillis() - coveredTimeMillis));
    }

    /** Starts a backup every {@code interval}, or when the previous one ends. Repeats a failed one, and returns once the repository is promoted. */
    public void followCluster(Duration interval, Consumer<Backup> onPublished) {
        while (true) {
            long startNanos = clock.nanoTime();
            Optional<Backup> published;
            try {
                if (repository.readCatalog().isPromoted()) {
                    return;
                }
                verifyBucket.run();
                published = Optional.of(creator.createOwnBackup());
            } catch (CancellationException | ForeignRepositoryException failure) {
                throw failure;
            } catch (RuntimeException failure) {
                LOGGER.warn(
                        "The backup failed and will be repeated; the lag is {} s: {}",
                        getLag().toSeconds(),
                        failure.getMessage());
                published = Optional.empty();
            }
            published.ifPresent(backup -> {
                if (backup.damagedChunkCount() == 0) {
                    coveredTimeMillis = backup.startTimeMillis();
                }
                creator.getLastReport()
                        .failuresByContainerId()
                        .forEach((containerId, failure) -> LOGGER.warn(
                                "Backup {} has container {} only as in the previous one: {}",
                                backup.backupId(),
                                containerId,
                                failure.getMessage()));
                ownBackups.addLast(backup);
                onPublished.accept(backup);
                dropReplacedBackups();
                startSweep(interval);
            });
            repository
                    .getEnvironment()
                    .scheduler()
                    .sleep(Duration.ofNanos(Math.max(0, startNanos + interval.toNanos() - clock.nanoTime())));
        }
    }

    /** The sweep runs in a task of its own, since its listing would delay the next backup. */
    private void startSweep(Duration interval) {
        if (sweep.isDone()) {
            sweep = repository.getEnvironment().scheduler().forkAction("sweep", () -> {
                try {
                    new Pruner(repository).sweepBesideBackups(interval);
                } catch (ObjectStoreException | CorruptObjectException failure) {
                    LOGGER.warn("The sweep failed and will be repeated: {}", failure.getMessage());
                }
            });
        }
    }

    private void dropReplacedBackups() {
        List<Backup> replaced = ownBackups.stream()
                .limit(Math.max(0, ownBackups.size() - KEPT_BACKUP_COUNT))
                .toList();
        var guard = new PruneGuard(repository, creator.getSource()::readHolds);
        try {
            new Pruner(repository)
                    .pruneBackups(
                            backups -> guard.selectDroppable(
                                    backups,
                                    backups.stream().filter(replaced::contains).toList()),
                            Pruner.Sweep.NEVER);
            for (Backup backup : replaced) {
                PruneGuard.Reason reason = guard.getReasonsByBackupId().get(backup.backupId());
                if (reason == PruneGuard.Reason.READER
                        || reason == PruneGuard.Reason.UNKNOWN_HOLDS
                        || reason == PruneGuard.Reason.REPEATED_CONTAINERS) {
                    continue;
                }
                // A comparison can scan whole tables, so it is not repeated for each later backup.
                ownBackups.remove(backup);
                if (reason != null) {
                    LOGGER.warn(
                            "Backup {} stays until 'epochstore backup prune': {}",
                            backup.backupId(),
                            reason.getDescription());
                }
            }
        } catch (ObjectStoreException | CorruptObjectException | IllegalArgumentException failure) {
            LOGGER.warn("The prune failed and will be repeated: {}", failure.getMessage());
        }
    }
}
