package io.epochstore.backup;

import io.epochstore.backup.copy.ChunkCopier;
import io.epochstore.backup.copy.CopySettings;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Catalog;
import io.epochstore.backup.repository.Manifest;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.metadata.PinnedVersion;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Adds one backup to a repository. {@code model/backup.pml} models the protocol. One task calls {@link #createBackup}. */
public final class BackupCreator {
    /** The containers share the copier's budget, so this only has to hide the latency of their table reads. */
    static final int MAX_CONCURRENT_CONTAINERS = 16;

    /** Only a backup that another process has published meanwhile causes a further attempt. */
    private static final int MAX_ATTEMPTS = 8;

    private final Repository repository;
    private final SourceCluster source;
    private final Environment environment;
    private final Duration pinTimeout;
    private final Progress progress;
    private final ChunkCopier copier;
    private volatile @Nullable PinLease currentLease;

    public BackupCreator(
            Repository repository,
            SourceCluster source,
            CopySettings settings,
            Duration pinTimeout,
            Progress progress) {
        this.repository = repository;
        this.source = source;
        this.pinTimeout = pinTimeout;
        this.progress = progress;
        environment = repository.getEnvironment();
        copier = new ChunkCopier(repository.getIdentity().clusterId(), environment, settings, progress);
    }

    /** Returns the published backup, which holds every operation that was acknowledged before the call. Blocks. */
    public Backup createBackup() {
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPTS; attemptCount++) {
            try (var lease = new PinLease(source, environment, pinTimeout)) {
                currentLease = lease;
                Optional<Backup> backup = runAttempt(lease);
                if (backup.isPresent()) {
                    return backup.get();
                }
            }
        }
        throw new BackupFailedException(
                "other processes published a backup during each of " + MAX_ATTEMPTS + " attempts");
    }

    /** Releases the pins of the running attempt, for a process that is about to exit. Thread-safe; blocks. */
    public void releasePins() {
        PinLease lease = currentLease;
        if (lease != null) {
            lease.close();
        }
    }

    /** Returns empty if another backup was published first. */
    private Optional<Backup> runAttempt(PinLease lease) {
        // The base is read before the pins are created, so that no pinned version precedes it.
        Catalog base = repository.readCatalog();
        long startTimeMillis = environment.clock().currentTimeMillis();
        long backupId = base.findLatest().map(Backup::backupId).orElse(0L) + 1;
        List<PinnedVersion> versions = lease.pinContainers(repository.listContainerIds(), "backup " + backupId);
        // The registration follows the pins and precedes every upload, which is what a sweep relies on.
        Optional<Catalog> registration = updateUnlessSuperseded(base, Catalog::addAttempt);
        if (registration.isEmpty()) {
            return Optional.empty();
        }
        int attemptNumber = registration.get().number();
        BucketRecord buckets = source.readBuckets();
        var added = new Progress();
        List<Manifest> manifests;
        try {
            manifests = copyContainers(lease, base, versions, attemptNumber, added);
        } catch (CorruptObjectException failure) {
            // A prune may have deleted the base after a later backup.
            if (repository.readCatalog().findLatest().equals(base.findLatest())) {
                throw failure;
            }
            return Optional.empty();
        }
        var backup = new Backup(
                backupId,
                attemptNumber,
                base.number(),
                startTimeMillis,
                environment.clock().currentTimeMillis(),
                buckets.listActive(BucketRecord.Role.CHUNK).stream()
                        .filter(index -> index >= buckets.formatBucketCount())
                        .toList(),
                added.getTotals().plannedChunkCount(),
                added.getTotals().plannedBytes(),
                manifests.stream()
                        .mapToLong(manifest -> manifest.damagedKeys().size())
                        .sum());
        return updateUnlessSuperseded(base, catalog -> catalog.addBackup(backup))
                .map(_ -> backup);
    }

    private List<Manifest> copyContainers(
            PinLease lease, Catalog base, List<PinnedVersion> versions, int attemptNumber, Progress added) {
        List<ContainerBackup> containers = mapContainers(repository.listContainerIds(), containerId -> {
            var container = new ContainerBackup(
                    repository, source, lease, copier, containerId, versions.get(containerId), base.findLatest());
            container.copyTables(chunk -> {
                progress.addPlanned(chunk.sizeBytes());
                added.addPlanned(chunk.sizeBytes());
            });
            return container;
        });
        return mapContainers(containers, container -> {
            Manifest manifest = container.copyDataChunks();
            repository.createManifest(attemptNumber, manifest);
            lease.releasePin(manifest.containerId());
            return manifest;
        });
    }

    /** After another backup, a prune may have deleted chunks of this attempt, and the next diff would have the wrong base. */
    private Optional<Catalog> updateUnlessSuperseded(Catalog base, UnaryOperator<Catalog> change) {
        return repository.updateCatalog(current ->
                current.findLatest().equals(base.findLatest()) ? Optional.of(change.apply(current)) : Optional.empty());
    }

    private <T, R> List<R> mapContainers(List<T> inputs, Function<T, R> function) {
        return Parallel.map(environment.scheduler(), "backup-container", MAX_CONCURRENT_CONTAINERS, inputs, function);
    }
}
