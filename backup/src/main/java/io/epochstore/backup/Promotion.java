package io.epochstore.backup;

import io.epochstore.backup.copy.CopySettings;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Repository;
import io.epochstore.runtime.Parallel;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Makes the chunk directories of a repository the buckets of a cluster. One task uses it; methods block.
 *
 * <p>The catalog is sealed first, so that no later prune drops the backup or takes the cluster's new chunks for garbage.
 */
public final class Promotion {
    private final Repository repository;
    private final Backup backup;
    private final int generation;

    /** Reads the manifests of {@code backup}. */
    public Promotion(Repository repository, Backup backup) {
        this.repository = repository;
        this.backup = backup;
        List<Integer> generations = Parallel.map(
                repository.getEnvironment().scheduler(),
                "read-manifest",
                BackupCreator.MAX_CONCURRENT_CONTAINERS,
                repository.listContainerIds(),
                containerId -> repository.readManifest(backup, containerId).generation());
        // The other containers are copied. In an earlier generation, a prune may still be deleting keys that the backup
        // needs.
        generation = Collections.max(generations);
    }

    /** Returns the prefixes, within the repository, of the new cluster's format buckets. */
    public List<String> listFormatPrefixes() {
        return formatPrefixes(IntStream.range(0, repository.getIdentity().formatBucketCount())
                .boxed()
                .toList());
    }

    public List<String> listAddedPrefixes() {
        return formatPrefixes(backup.addedChunkBuckets());
    }

    /** Promotes the backup. The chunk buckets of {@code target} must be at the prefixes that this instance lists. */
    public ClusterRestore.Result promoteBackup(RestoreTarget target, CopySettings settings) {
        var restore = new ClusterRestore(repository, target, settings, new Progress());
        return restore.restoreInPlace(backup, this::sealCatalog);
    }

    private ClusterRestore.InPlace sealCatalog() {
        var _ = repository.updateCatalog(catalog -> {
            if (catalog.promotedBackupId() == backup.backupId()) {
                return Optional.empty();
            }
            if (!catalog.backups().contains(backup)) {
                throw new BackupFailedException(
                        "backup " + backup.backupId() + " was just pruned; run the command again");
            }
            return Optional.of(catalog.promoteBackup(backup));
        });
        return new ClusterRestore.InPlace(
                generation,
                repository.readCatalog().backups().stream()
                        .filter(later -> later.backupId() > backup.backupId())
                        .toList());
    }

    private List<String> formatPrefixes(List<Integer> bucketIndexes) {
        return bucketIndexes.stream()
                .map(repository.openChunks(generation)::formatBucketPrefix)
                .toList();
    }
}
