package io.epochstore.backup;

import com.google.common.collect.Lists;
import io.epochstore.backup.copy.ChunkReference;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Catalog;
import io.epochstore.backup.repository.ChunkDirectory;
import io.epochstore.backup.repository.Repository;
import io.epochstore.backup.repository.Repository.StoredChunk;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Drops backups, and deletes the objects that no other needs. It may run beside backups and other prunes. Methods block.
 *
 * <p>A chunk is deleted only if no retained backup references it, and a published one proves that no later backup can. A DELETE
 * is therefore safe at any later time.
 */
public final class Pruner {
    private final Repository repository;
    private final Scheduler scheduler;
    private final AtomicLong deletedChunkCount = new AtomicLong();
    private final Set<Integer> unpromotedGenerations = ConcurrentHashMap.newKeySet();

    /** {@code sweepPending} is true if uploads of interrupted backups may remain until a prune that follows the next backup. */
    public record Result(List<Long> droppedBackupIds, long deletedChunkCount, boolean sweepPending) {}

    /** When a prune lists the repository. */
    public enum Sweep {
        NEVER,
        /** If the catalog shows an interrupted backup or prune. */
        IF_NEEDED,
        ALWAYS
    }

    public Pruner(Repository repository) {
        this.repository = repository;
        scheduler = repository.getEnvironment().scheduler();
    }

    /** Returns the number of chunks deleted so far. Thread-safe; does not block. */
    public long getDeletedChunkCount() {
        return deletedChunkCount.get();
    }

    /**
     * Drops the backups that {@code selectObsolete} returns for the retained ones, and completes any interrupted prune.
     */
    public Result pruneBackups(UnaryOperator<List<Backup>> selectObsolete, Sweep sweep) {
        // The catalog changes first, so that no retained backup ever lacks an object.
        Catalog catalog = repository
                .updateCatalog(current -> Optional.of(selectObsolete.apply(current.backups()))
                        .filter(obsolete -> !obsolete.isEmpty())
                        .map(current::dropBackups))
                .orElseGet(repository::readCatalog);
        catalog.verifyNotPromoted();
        boolean areDiffsComplete = catalog.dropped().isEmpty()
                || !Parallel.map(
                                scheduler,
                                "prune-container",
                                BackupCreator.MAX_CONCURRENT_CONTAINERS,
                                repository.listContainerIds(),
                                containerId -> tryDeleteDropped(catalog, containerId))
                        .contains(false);
        boolean needsSweep = sweep == Sweep.ALWAYS
                || !areDiffsComplete
                || !catalog.attemptNumbers().isEmpty();
        boolean isSwept = needsSweep
                && sweep != Sweep.NEVER
                && catalog.supersedesAttempts(catalog.attemptNumbers())
                && new Sweeper(repository, catalog, this::deleteListedChunks).trySweep(() -> false);
        if (isSwept || !catalog.dropped().isEmpty()) {
            catalog.dropped()
                    .forEach(backup -> repository.deleteObjects(repository.listContainerIds().stream()
                            .map(containerId -> Repository.formatManifestKey(backup.attemptNumber(), containerId))
                            .toList()));
            // What an incomplete diff has left is like the uploads of an interrupted attempt.
            List<Integer> unswept = areDiffsComplete || isSwept
                    ? List.of()
                    : catalog.dropped().stream().map(Backup::attemptNumber).toList();
            var _ = repository.updateCatalog(current -> Optional.of(current)
                    .filter(latest -> !latest.isPromoted())
                    .map(latest -> latest.completePrune(
                            catalog.dropped(), isSwept ? catalog.attemptNumbers() : List.of(), unswept)));
        }
        return new Result(
                catalog.dropped().stream().map(Backup::backupId).toList(),
                deletedChunkCount.get(),
                needsSweep && !isSwept);
    }

    /**
     * Deletes what interrupted backups and prunes have left, if the catalog shows any. Unlike the sweep of {@link #pruneBackups}, it waits
     * for the backups that are in progress, and reads the catalog again every {@code pollInterval}.
     */
    public void sweepBesideBackups(Duration pollInterval) {
        Catalog catalog = repository.readCatalog();
        List<Integer> interrupted = catalog.attemptNumbers().stream()
                .filter(attempt -> catalog.supersedesAttempts(List.of(attempt)))
                .toList();
        BooleanSupplier awaitNextBackup = () -> {
            scheduler.sleep(pollInterval);
            return true;
        };
        if (!interrupted.isEmpty()
                && new Sweeper(repository, catalog, this::deleteListedChunks).trySweep(awaitNextBackup)) {
            var _ = repository.updateCatalog(current -> Optional.of(current)
                    .filter(latest -> !latest.isPromoted())
                    .map(latest -> latest.completePrune(List.of(), interrupted, List.of())));
        }
    }

    /**
     * Drops all backups of a promoted repository, and deletes the chunks outside the buckets of its cluster. Throws until that cluster has
     * released the pin of the promotion.
     *
     * @param openContainer opens a container of the promoted cluster
     */
    public Result prunePromotedBackups(IntFunction<ContainerStore> openContainer) {
        var backups = new PromotedBackups(repository);
        backups.verifyPinReleased(openContainer);
        return new Result(backups.deleteBackups(this::deletePaths), deletedChunkCount.get(), /* sweepPending= */ false);
    }

    /** Returns false if an interrupted or concurrent prune has deleted a table or manifest that a diff needs. */
    private boolean tryDeleteDropped(Catalog catalog, int containerId) {
        List<Backup> backups = Stream.concat(catalog.backups().stream(), catalog.dropped().stream())
                .sorted(Comparator.comparingLong(Backup::backupId))
                .toList();
        Set<Backup> dropped = new HashSet<>(catalog.dropped());
        Optional<Backup> previousRetained = Optional.empty();
        try {
            for (int index = 0; index < backups.size(); index++) {
                if (dropped.contains(backups.get(index))) {
                    deleteVersion(
                            StoredVersion.read(repository, backups.get(index), containerId),
                            previousRetained.map(backup -> StoredVersion.read(repository, backup, containerId)),
                            StoredVersion.read(repository, backups.get(index + 1), containerId));
                } else {
                    previousRetained = Optional.of(backups.get(index));
                }
            }
            return true;
        } catch (CorruptObjectException _) {
            return false;
        }
    }

    /**
     * Deletes the chunks whose last backup is {@code version}. The backups that reference a chunk are consecutive, so only the
     * closest retained one before it can still need any of them.
     */
    private void deleteVersion(StoredVersion version, Optional<StoredVersion> previousRetained, StoredVersion next) {
        int generation = version.getManifest().generation();
        verifyNotPromoted(generation);
        boolean isContinued = next.getManifest().generation() == generation;
        Predicate<ChunkKey> isNeeded = key -> previousRetained
                .filter(previous -> previous.getManifest().generation() == generation && previous.isReferenced(key))
                .isPresent();
        // The tables come last, since the scan reads them.
        deleteChunks(
                generation,
                isContinued ? version.listDataChunksNotIn(next).stream() : version.scanDataChunks(),
                isNeeded);
        Set<ChunkKey> neededUnverifiedKeys = Stream.concat(previousRetained.stream(), Stream.of(next))
                .map(StoredVersion::getManifest)
                .filter(manifest -> manifest.generation() == generation)
                .flatMap(manifest -> manifest.getUnverifiedKeys().stream())
                .collect(Collectors.toSet());
        repository.deleteObjects(version.getManifest().getUnverifiedKeys().stream()
                .filter(key -> !isNeeded.test(key) && !neededUnverifiedKeys.contains(key))
                .flatMap(key -> Stream.of(
                                repository.openSpareDamagedChunks(generation), repository.openDamagedChunks(generation))
                        .map(directory -> directory.formatPath(key.format())))
                .toList());
        deleteChunks(
                generation, (isContinued ? version.listTablesNotIn(next) : version.listTables()).stream(), isNeeded);
    }

    private void deleteChunks(int generation, Stream<ChunkReference> chunks, Predicate<ChunkKey> isNeeded) {
        ChunkDirectory directory = repository.openChunks(generation);
        chunks.map(ChunkReference::key)
                .filter(isNeeded.negate())
                .map(ChunkKey::format)
                .gather(Gatherers.windowFixed(ObjectStore.MAX_DELETE_KEYS))
                .forEach(keys -> {
                    if (repository.mayHaveSpareChunks(generation)) {
                        repository.deleteObjects(
                                Lists.transform(keys, repository.openSpareChunks(generation)::formatPath));
                    }
                    deletePaths(Lists.transform(keys, directory::formatPath));
                });
    }

    private void verifyNotPromoted(int generation) {
        if (!unpromotedGenerations.contains(generation)) {
            Promotion.verifyNotBegun(repository, generation);
            unpromotedGenerations.add(generation);
        }
    }

    private void deleteListedChunks(List<StoredChunk> chunks) {
        chunks.forEach(chunk -> verifyNotPromoted(chunk.generation()));
        deletePaths(Lists.transform(chunks, StoredChunk::path));
    }

    private void deletePaths(List<String> paths) {
        repository.deleteObjects(paths);
        deletedChunkCount.addAndGet(paths.size());
    }
}
