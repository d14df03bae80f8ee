package io.epochstore.backup;

import io.epochstore.backup.copy.ChunkCopier;
import io.epochstore.backup.copy.ChunkReference;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Manifest;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinnedVersion;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.runtime.Environment;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Copies one pinned version into a repository: first its tables, from which it then finds the new chunks. One task uses it; methods block. */
final class ContainerBackup {
    private final Repository repository;
    private final SourceCluster source;
    private final PinLease lease;
    private final ChunkCopier copier;
    private final Optional<StoredVersion> base;
    private final StoredVersion version;
    private final int generation;
    private final Map<String, ChunkKey> damagedKeys = new ConcurrentSkipListMap<>();
    private Supplier<Stream<ChunkReference>> newDataChunks = Stream::empty;

    /** {@code latestBackup} is the latest published one, and was read before {@code pinned} was pinned. */
    ContainerBackup(
            Repository repository,
            SourceCluster source,
            PinLease lease,
            ChunkCopier copier,
            int containerId,
            PinnedVersion pinned,
            Optional<Backup> latestBackup) {
        this.repository = repository;
        this.source = source;
        this.lease = lease;
        this.copier = copier;
        long historyEpoch = readHistoryEpoch(containerId, pinned);
        Optional<Manifest> latest = latestBackup.map(backup -> repository.readManifest(backup, containerId));
        // Another history may reference a key again that a prune is deleting, so it shares no directory with its
        // predecessor.
        base = latest.filter(manifest -> manifest.isContinuedBy(historyEpoch, pinned))
                .map(manifest -> new StoredVersion(repository, manifest));
        // Attempts with one base share a new generation, so they resume each other. None chooses it after the next
        // backup.
        generation = base.map(continued -> continued.getManifest().generation())
                .orElse(latestBackup
                        .map(backup -> Math.toIntExact(backup.backupId()))
                        .orElse(0));
        version = new StoredVersion(repository, new Manifest(containerId, generation, historyEpoch, pinned, List.of()));
    }

    /** Copies the new tables, and passes every chunk that the base lacks to {@code onPlanned}. */
    void copyTables(Consumer<ChunkReference> onPlanned) {
        List<ChunkReference> tables = base.map(version::listTablesNotIn).orElseGet(version::listTables);
        tables.forEach(onPlanned);
        copier.forEachChunk(
                tables.stream(),
                table -> copyChunk(table.key()).ifPresent(failure -> {
                    throw describeTableDamage(failure);
                }));
        if (base.isPresent()) {
            List<ChunkReference> chunks = version.listDataChunksNotIn(base.get());
            newDataChunks = chunks::stream;
            base.get().getManifest().damagedKeys().stream()
                    .filter(version::isReferenced)
                    .forEach(key -> damagedKeys.put(key.format(), key));
        } else {
            newDataChunks = version::scanDataChunks;
        }
        newDataChunks.get().forEach(onPlanned);
    }

    /** Copies the new chunks and retries the damaged ones of the base. Returns the manifest, whose chunks are then all stored. */
    Manifest copyDataChunks() {
        List<ChunkKey> retriedKeys = List.copyOf(damagedKeys.values());
        damagedKeys.clear();
        retriedKeys.forEach(this::copyDataChunk);
        copier.forEachChunk(newDataChunks.get(), chunk -> copyDataChunk(chunk.key()));
        return version.getManifest().withDamagedKeys(List.copyOf(damagedKeys.values()));
    }

    private long readHistoryEpoch(int containerId, PinnedVersion pinned) {
        if (Format.isSameHistory(Format.FIRST_EPOCH, pinned.epoch())) {
            return Format.FIRST_EPOCH;
        }
        Environment environment = repository.getEnvironment();
        var store = new ContainerStore(
                source.getObjects(),
                repository.getIdentity().clusterId(),
                containerId,
                Rereader.withBackoff(environment));
        var tables = new TableStore(store, environment.scheduler(), new BlockCache(0), TableSettings.DEFAULT);
        try {
            return store.rereadOnFailure(
                            () -> Lineage.load(new MetadataView(containerId, tables.openView(pinned.tables()))))
                    .getFirstEpoch();
        } catch (CorruptObjectException failure) {
            lease.verifyPin(containerId);
            throw describeTableDamage(failure);
        }
    }

    private static CorruptObjectException describeTableDamage(CorruptObjectException failure) {
        return new CorruptObjectException(
                failure.getKey(),
                "the store has no intact copy (" + failure.getDetail()
                        + "). Check that --store is that of the running cluster, and run 'epochstore fsck'");
    }

    /** A damaged chunk does not fail the backup, since it would then prevent every later one. */
    private void copyDataChunk(ChunkKey key) {
        copyChunk(key).ifPresent(failure -> {
            LoggerFactory.getLogger(ContainerBackup.class)
                    .warn("The backup lacks an intact copy of a chunk: {}", failure.getMessage());
            damagedKeys.put(key.format(), key);
            copier.salvageChunk(key, source.getObjects(), repository.openDamagedChunks(generation));
        });
    }

    /** Returns the damage of {@code key} in the source, or empty once the repository has the chunk. */
    private Optional<CorruptObjectException> copyChunk(ChunkKey key) {
        try {
            copier.copyChunk(key, source.getObjects(), repository.openChunks(generation));
            return Optional.empty();
        } catch (CorruptObjectException failure) {
            lease.verifyPin(key.containerId());
            return Optional.of(failure);
        }
    }
}
