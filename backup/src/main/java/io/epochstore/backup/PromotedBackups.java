package io.epochstore.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Catalog;
import io.epochstore.backup.repository.Repository;
import io.epochstore.backup.repository.Repository.StoredChunk;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Parallel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * The backups of a promoted repository. The cluster's audit deletes their chunks in its own buckets, and this deletes those in all other
 * directories. One task uses it; methods block.
 */
final class PromotedBackups {
    private final Repository repository;
    private final Promotion promotion;

    PromotedBackups(Repository repository) {
        this.repository = repository;
        promotion = Promotion.read(repository);
    }

    /** Drops all backups, passes the paths of their chunks to {@code deletePaths}, and returns the ids of the backups. */
    List<Long> deleteBackups(Consumer<List<String>> deletePaths) {
        Catalog catalog = repository
                .updateCatalog(current -> Optional.of(current)
                        .filter(latest -> !latest.backups().isEmpty())
                        .map(Catalog::dropPromotedBackups))
                .orElseGet(repository::readCatalog);
        Map<String, Boolean> isClusterBucketByPrefix = new HashMap<>();
        Iterables.concat(promotion.listFormatPrefixes(), promotion.listAddedPrefixes())
                .forEach(prefix -> isClusterBucketByPrefix.put(prefix, true));
        Iterators.partition(
                        repository
                                .listChunks()
                                .filter(chunk -> !isClusterBucketByPrefix.computeIfAbsent(
                                        chunk.getBucketPrefix(),
                                        prefix -> Promotion.isClusterBucket(repository, prefix)))
                                .map(StoredChunk::path)
                                .iterator(),
                        ObjectStore.MAX_DELETE_KEYS)
                .forEachRemaining(deletePaths);
        return catalog.dropped().stream().map(Backup::backupId).toList();
    }

    /** Throws {@link IllegalArgumentException} while a container of the promoted cluster has the pin of the promotion. */
    void verifyPinReleased(IntFunction<ContainerStore> openContainer) {
        Parallel.forEach(
                repository.getEnvironment().scheduler(),
                "read-pin",
                BackupCreator.MAX_CONCURRENT_CONTAINERS,
                repository.listContainerIds(),
                containerId -> checkArgument(
                        new ContainerInspector(
                                        openContainer.apply(containerId),
                                        repository.getEnvironment(),
                                        new BlockCache(0))
                                .runQuery(version -> version.metadata().getPin(ClusterRestore.PROMOTION_PIN_ID))
                                .filter(pin -> !pin.released())
                                .isEmpty(),
                        "the repository has been promoted to a cluster, whose container %s keeps the backups until 'epochstore pin release %s'",
                        containerId,
                        ClusterRestore.PROMOTION_PIN_ID));
    }
}
