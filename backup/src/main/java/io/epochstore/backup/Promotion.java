package io.epochstore.backup;

import io.epochstore.backup.copy.CopySettings;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Repository;
import io.epochstore.runtime.Parallel;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

    /** Throws {@link BackupFailedException} if the chunks of {@code backup} are not all in one directory for each bucket. */
    public Promotion(Repository repository, Backup backup) {
        this.repository = repository;
        this.backup = backup;
        List<Integer> generations = Parallel.map(
                repository.getEnvironment().scheduler(),
                "read-manifest",
                BackupCreator.MAX_CONCURRENT_CONTAINERS,
                repository.listContainerIds(),
                containerId -> repository.readManifest(backup, containerId).generation());
        if (Set.copyOf(generations).size() > 1) {
            throw new BackupFailedException(
                    "backup " + backup.backupId()
                            + " cannot be promoted, because a repair of lost metadata has moved some containers to another directory; use 'epochstore restore --store'");
        }
        generation = generations.getFirst();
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

    private void sealCatalog() {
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
    }

    private List<String> formatPrefixes(List<Integer> bucketIndexes) {
        return bucketIndexes.stream()
                .map(repository.openChunks(generation)::formatBucketPrefix)
                .toList();
    }
}
