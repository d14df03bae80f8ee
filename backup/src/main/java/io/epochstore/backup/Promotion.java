package io.epochstore.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.backup.copy.CopySettings;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Catalog;
import io.epochstore.backup.repository.Manifest;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.runtime.Parallel;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes the chunk directories of a repository the buckets of a cluster. One task uses it; methods block.
 *
 * <p>The catalog is sealed first, so that no later prune drops the backup or takes the cluster's new chunks for garbage.
 */
public final class Promotion {
    /** No backup has this generation, so no DELETE has ever been sent for its directories. */
    static final int UNUSED_GENERATION = 999_999_999;

    private final Repository repository;
    private final Backup backup;
    private final int generation;

    /** Reads the manifests of {@code backup}. */
    public Promotion(Repository repository, Backup backup) {
        this.repository = repository;
        this.backup = backup;
        List<Manifest> manifests = Parallel.map(
                repository.getEnvironment().scheduler(),
                "read-manifest",
                BackupCreator.MAX_CONCURRENT_CONTAINERS,
                repository.listContainerIds(),
                containerId -> repository.readManifest(backup, containerId));
        // The other containers are copied. In an earlier generation, a prune may still be deleting keys that the backup
        // needs.
        int latest = manifests.stream().mapToInt(Manifest::generation).max().orElseThrow();
        // A repeated promotion continues where it began.
        generation = isBegun(repository, UNUSED_GENERATION)
                        || (!isBegun(repository, latest) && hasReplacedChunk(latest, manifests))
                ? UNUSED_GENERATION
                : latest;
    }

    /** Returns the promotion that the catalog of {@code repository} records, and throws if there is none. */
    public static Promotion read(Repository repository) {
        Catalog catalog = repository.readCatalog();
        return new Promotion(
                repository,
                Stream.concat(catalog.backups().stream(), catalog.dropped().stream())
                        .filter(backup -> backup.backupId() == catalog.promotedBackupId())
                        .findFirst()
                        .orElseThrow());
    }

    /** The catalog that records a promotion can be lost or missed, so the cluster's own objects protect its buckets too. */
    static void verifyNotBegun(Repository repository, int generation) {
        checkArgument(
                !isBegun(repository, generation),
                "generation %s of the repository has been promoted to a cluster, so the repository cannot change",
                generation);
    }

    /** Returns whether the directory {@code bucketPrefix} of {@code repository} has an object that only a cluster's bucket has. */
    static boolean isClusterBucket(Repository repository, String bucketPrefix) {
        return repository.hasObject(bucketPrefix + RestoreIntent.KEY)
                || repository.hasObject(bucketPrefix + ClusterRecord.KEY);
    }

    private static boolean isBegun(Repository repository, int generation) {
        return isClusterBucket(repository, repository.openChunks(generation).formatBucketPrefix(0));
    }

    /** A duplicate of the DELETE that removed its corrupt predecessor can still execute, and nodes read no spare copy. */
    private boolean hasReplacedChunk(int latestGeneration, List<Manifest> manifests) {
        return repository
                .listSpareChunks(latestGeneration)
                .anyMatch(key -> manifests.stream()
                        .filter(manifest -> manifest.containerId() == key.containerId()
                                && manifest.generation() == latestGeneration)
                        .anyMatch(manifest -> new StoredVersion(repository, manifest).isReferenced(key)));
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
        Catalog sealed = repository.readCatalog();
        repository.copyCatalog(sealed.number());
        return new ClusterRestore.InPlace(
                generation,
                sealed.backups().stream()
                        .filter(later -> later.backupId() > backup.backupId())
                        .toList());
    }

    private List<String> formatPrefixes(List<Integer> bucketIndexes) {
        return bucketIndexes.stream()
                .map(repository.openChunks(generation)::formatBucketPrefix)
                .toList();
    }
}
