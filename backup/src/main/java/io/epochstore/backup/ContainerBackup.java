package io.epochstore.backup;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.epochstore.backup.copy.ChunkCopier;
import io.epochstore.backup.copy.ChunkReference;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Manifest;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.HistoryRecords;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinnedVersion;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.HistoryBoundary;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Copies one pinned version into a repository: first its tables, from which it then finds the new chunks. One task uses it; methods block. */
final class ContainerBackup {
    private final Repository repository;
    private final SourceCluster source;
    private final PinLease lease;
    private final ChunkCopier copier;
    private final Optional<Backup> latestBackup;
    private final ContainerStore sourceStore;
    private final Optional<Manifest> latestManifest;
    private final StoredVersion version;
    private final int generation;
    private final Map<String, ChunkKey> damagedKeys = new ConcurrentSkipListMap<>();
    private final Set<Integer> copiedBuckets = new ConcurrentSkipListSet<>();
    private final Set<ChunkKey> sampledKeys = ConcurrentHashMap.newKeySet();
    private Optional<PartialCopy> base;
    private List<ChunkReference> changedTables = List.of();
    private List<ChunkReference> changedChunks = List.of();

    /**
     * @param latestBackup the latest published one, which was read before {@code pinned} was pinned
     * @param earlierCopy the result of an earlier attempt with the same {@code latestBackup}
     */
    ContainerBackup(
            Repository repository,
            SourceCluster source,
            PinLease lease,
            ChunkCopier copier,
            int containerId,
            PinnedVersion pinned,
            Optional<Backup> latestBackup,
            Optional<PartialCopy> earlierCopy) {
        this.repository = repository;
        this.source = source;
        this.lease = lease;
        this.copier = copier;
        sourceStore = new ContainerStore(
                source.getObjects(),
                repository.getIdentity().clusterId(),
                containerId,
                Rereader.withBackoff(repository.getEnvironment()));
        Lineage lineage = Format.isSameHistory(Format.FIRST_EPOCH, pinned.epoch())
                ? Lineage.ROOT
                : readSourceRows(sourceStore, pinned, Lineage::load);
        // A history that may reference a key again which a prune is deleting shares no directory with its predecessor.
        Predicate<Manifest> isContinued = earlier -> earlier.historyEpoch() == lineage.getFirstEpoch()
                ? pinned.compareTo(earlier.version()) >= 0
                : readSourceRows(
                        sourceStore,
                        pinned,
                        rows -> lineage.continuesVersion(earlier.historyEpoch(), earlier.version(), rows));
        this.latestBackup = latestBackup;
        latestManifest = latestBackup.flatMap(backup -> {
            try {
                return Optional.of(repository.readManifest(backup, containerId));
            } catch (CorruptObjectException failure) {
                reportBaseDamage(failure);
                return Optional.empty();
            }
        });
        base = earlierCopy
                .or(() -> latestManifest.map(PartialCopy::ofComplete))
                .filter(copy -> isContinued.test(copy.manifest()));
        // Attempts with one base share a new generation, so they resume each other. None chooses it after the next
        // backup.
        generation = base.map(copy -> copy.manifest().generation())
                .orElse(latestBackup
                        .map(backup -> Math.toIntExact(backup.backupId()))
                        .orElse(0));
        version = new StoredVersion(repository, new Manifest(containerId, generation, lineage.getFirstEpoch(), pinned));
    }

    /** Returns whether the latest backup is of a store from which the source was restored or copied, or of such a copy of the source. */
    boolean isLatestBackupForeign() {
        long historyEpoch = version.getManifest().historyEpoch();
        long latestEpoch = latestManifest.map(Manifest::historyEpoch).orElse(historyEpoch);
        if (latestEpoch == historyEpoch) {
            return false;
        }
        List<EpochRecord> firstRecords = HistoryBoundary.readFirstRecords(sourceStore);
        List<HistoryRecords.Start> starts = new HistoryRecords(sourceStore).readAll();
        return (latestEpoch != Format.FIRST_EPOCH
                        && starts.stream().noneMatch(start -> start.firstEpoch() == latestEpoch))
                || starts.stream().anyMatch(start -> start.firstEpoch() > latestEpoch && start.importId() != 0)
                || firstRecords.stream()
                        .anyMatch(first -> first.getKey().epoch() > latestEpoch
                                && first.ownerId().equals(ClusterRestore.AUTHOR));
    }

    /** Must precede the registration of the attempt, so that a promotion knows each history of which the repository can get a chunk. */
    void recordHistory() {
        Manifest manifest = version.getManifest();
        if (manifest.historyEpoch()
                != latestManifest.map(Manifest::historyEpoch).orElse(Format.FIRST_EPOCH)) {
            repository.createHistoryMarker(manifest.containerId(), manifest.historyEpoch());
        }
    }

    /** Returns whether the pinned version has the Kafka partitions of the latest backup and no others, with the same settings. */
    boolean hasUnchangedPartitions() {
        List<?> partitions =
                readSourceRows(sourceStore, version.getManifest().version(), ContainerBackup::listPartitionVersions);
        return latestManifest
                .map(manifest -> listPartitionVersions(new StoredVersion(repository, manifest).getRows()))
                .filter(partitions::equals)
                .isPresent();
    }

    /** Each creation, growth, deletion, recovery or change of retention of a topic changes this list in some container. */
    private static List<List<Long>> listPartitionVersions(MetadataView rows) {
        return StoredVersion.scanSegments(rows, KafkaSegments.PARTITION_PREFIX)
                .filter(segment -> KafkaSegments.isPartition(segment.name()))
                .map(segment -> List.of(segment.segmentId(), segment.retentionVersion()))
                .toList();
    }

    int getGeneration() {
        return generation;
    }

    /** Returns the indexes of the source's buckets of which this instance has copied a chunk, or found the copy. */
    Set<Integer> getCopiedBuckets() {
        return copiedBuckets;
    }

    /** Copies the new tables, and passes every chunk that the version of the base lacks to {@code onPlanned}. */
    void copyTables(Consumer<ChunkReference> onPlanned) {
        Optional<StoredVersion> baseVersion = base.map(copy -> new StoredVersion(repository, copy.manifest()));
        changedTables = baseVersion.map(version::listTablesNotIn).orElseGet(version::listTables);
        changedTables.forEach(onPlanned);
        copier.forEachChunk(
                changedTables.stream(),
                table -> copyChunk(table.key()).ifPresent(failure -> {
                    throw describeTableDamage(failure);
                }));
        if (baseVersion.isPresent()) {
            try {
                changedChunks = version.listDataChunksNotIn(baseVersion.get());
                changedChunks.forEach(onPlanned);
                base.flatMap(PartialCopy::cursor)
                        .ifPresent(cursor -> version.scanExtents(cursor.segmentId(), cursor.offset())
                                .forEach(extent -> ChunkReference.of(extent).ifPresent(copier::addPlanned)));
                return;
            } catch (CorruptObjectException failure) {
                reportBaseDamage(failure);
                replaceDamagedTables();
                // The version still continues the generation, so the scan keeps the chunks that are there.
                base = Optional.empty();
            }
        }
        version.scanDataChunks().forEach(onPlanned);
    }

    /** Throws {@code failure} if a prune can explain it. */
    private void reportBaseDamage(CorruptObjectException failure) {
        if (!repository.readCatalog().findLatest().equals(latestBackup)) {
            throw failure;
        }
        LoggerFactory.getLogger(ContainerBackup.class)
                .warn(
                        "The latest backup is damaged, so this one copies the affected chunks again: {}",
                        failure.getMessage());
    }

    private void replaceDamagedTables() {
        version.listTables().forEach(copier::addPlanned);
        copier.forEachChunk(version.listTables().stream(), table -> {
            try {
                copier.verifyChunk(table.key(), repository.openChunks(generation));
            } catch (CorruptObjectException _) {
                copier.replaceChunk(table.key(), source.getObjects(), repository, generation);
            }
        });
    }

    /** Verifies a sample of the chunks that the base has already copied, and replaces the damaged ones. Follows {@link #copyTables}. */
    void recheckSharedChunks(RecheckSample sample) {
        if (base.filter(PartialCopy::isComplete).isEmpty()) {
            return;
        }
        Set<ChunkKey> omittedKeys = new HashSet<>(base.get().manifest().damagedKeys());
        Stream.concat(changedChunks.stream(), changedTables.stream()).forEach(chunk -> omittedKeys.add(chunk.key()));
        Set<ChunkKey> lostAndFoundKeys = Set.copyOf(base.get().manifest().lostAndFoundKeys());
        List<ChunkReference> chunks;
        try {
            chunks = sample.selectChunks(version, lostAndFoundKeys, chunk -> !omittedKeys.contains(chunk.key()));
        } catch (CorruptObjectException failure) {
            reportBaseDamage(failure);
            replaceDamagedTables();
            return;
        }
        chunks.forEach(copier::addPlanned);
        copier.forEachChunk(chunks.stream(), chunk -> {
            sampledKeys.add(chunk.key());
            if (!lostAndFoundKeys.contains(chunk.key()) || version.isReferenced(chunk.key())) {
                recheckChunk(chunk.key());
            }
        });
    }

    private void recheckChunk(ChunkKey key) {
        try {
            copier.verifyChunk(key, repository.openChunks(generation));
        } catch (CorruptObjectException damage) {
            reportBaseDamage(damage);
            try {
                copier.replaceChunk(key, source.getObjects(), repository, generation);
            } catch (CorruptObjectException failure) {
                lease.verifyPin(key.containerId());
                if (key instanceof TableKey) {
                    throw describeTableDamage(failure);
                }
                recordDamage(key, failure);
                copier.salvageChunk(key, repository.openChunks(generation), repository.openDamagedChunks(generation));
            }
        }
    }

    /** The repository has a chunk under a damaged key only if a recheck has found both copies corrupt, or a verification has replaced it. */
    private void retryDamagedChunk(ChunkKey key) {
        if (repository.openChunks(generation).exists(key.format())) {
            recheckChunk(key);
            copiedBuckets.add(key.bucket());
        } else {
            copyDataChunk(key);
        }
    }

    /**
     * Retries the damaged chunks of the base, copies the changed ones, and continues a full copy until {@code deadline}.
     */
    PartialCopy copyDataChunks(ScanDeadline deadline) {
        base.ifPresent(copy -> copy.manifest().damagedKeys().stream()
                .filter(version::isReferenced)
                .forEach(this::retryDamagedChunk));
        copier.forEachChunk(
                base.isPresent() ? changedChunks.stream() : version.scanPacks(), chunk -> copyDataChunk(chunk.key()));
        Optional<PartialCopy.Cursor> cursor = base.map(PartialCopy::cursor)
                .orElse(Optional.of(PartialCopy.Cursor.START))
                .flatMap(start -> copyExtents(start, deadline));
        List<ChunkKey> lostAndFoundKeys = copyLostAndFound();
        return new PartialCopy(
                version.getManifest().withKeys(List.copyOf(damagedKeys.values()), lostAndFoundKeys), cursor);
    }

    /** Returns the chunks of lost+found that the repository has, and records the damaged ones. The repair's pin keeps them in the source. */
    private List<ChunkKey> copyLostAndFound() {
        Set<ChunkKey> storedKeys = ConcurrentHashMap.newKeySet();
        Set<ChunkKey> recheckedKeys = new HashSet<>(sampledKeys);
        base.ifPresent(copy -> {
            storedKeys.addAll(copy.manifest().lostAndFoundKeys());
            recheckedKeys.addAll(copy.manifest().damagedKeys());
        });
        var lostAndFound = new LostAndFoundChunks(repository, version, copier);
        List<ChunkReference> chunks = lostAndFound.listChunks();
        List<ChunkReference> selected = chunks.stream()
                .filter(chunk -> !storedKeys.contains(chunk.key()) || recheckedKeys.contains(chunk.key()))
                .toList();
        selected.forEach(copier::addPlanned);
        copier.forEachChunk(selected.stream(), chunk -> {
            ChunkKey key = chunk.key();
            if (!storedKeys.contains(key)
                    && copier.copyUnlessAbsent(
                            key, source.getObjects(), repository.openDamagedChunks(generation), key)) {
                storedKeys.add(key);
                copiedBuckets.add(key.bucket());
            }
            if (!storedKeys.contains(key)
                    || (lostAndFound.findDamage(key).isPresent()
                            && !lostAndFound.tryReplace(key, source.getObjects()))) {
                LoggerFactory.getLogger(ContainerBackup.class)
                        .warn("The backup lacks an intact copy of the chunk {} of an entry in lost+found", key);
                damagedKeys.put(key.format(), key);
            }
        });
        return chunks.stream()
                .map(ChunkReference::key)
                .filter(storedKeys::contains)
                .toList();
    }

    /** Returns the position of the first extent that {@code deadline} has left, or empty if there is none. */
    private Optional<PartialCopy.Cursor> copyExtents(PartialCopy.Cursor start, ScanDeadline deadline) {
        PeekingIterator<ExtentRow> extents = Iterators.peekingIterator(
                version.scanExtents(start.segmentId(), start.offset()).iterator());
        copier.forEachChunk(
                Stream.generate(() -> extents.hasNext() && !deadline.hasPassed()
                                ? Optional.ofNullable(extents.next())
                                : Optional.<ExtentRow>empty())
                        .takeWhile(Optional::isPresent)
                        .flatMap(extent -> extent.flatMap(ChunkReference::of).stream()),
                chunk -> copyDataChunk(chunk.key()));
        return Optional.ofNullable(extents.hasNext() ? extents.peek() : null)
                .map(next -> new PartialCopy.Cursor(next.segmentId(), next.startOffset()));
    }

    private <T> T readSourceRows(ContainerStore store, PinnedVersion pinned, Function<MetadataView, T> query) {
        var tables = new TableStore(
                store, repository.getEnvironment().scheduler(), new BlockCache(0), TableSettings.DEFAULT);
        try {
            return store.rereadOnFailure(
                    () -> query.apply(new MetadataView(store.containerId(), tables.openView(pinned.tables()))));
        } catch (CorruptObjectException failure) {
            lease.verifyPin(store.containerId());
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
        copyChunk(key).ifPresent(failure -> recordDamage(key, failure));
    }

    private void recordDamage(ChunkKey key, CorruptObjectException failure) {
        LoggerFactory.getLogger(ContainerBackup.class)
                .warn("The backup lacks an intact copy of a chunk: {}", failure.getMessage());
        damagedKeys.put(key.format(), key);
        copier.salvageChunk(key, source.getObjects(), repository.openDamagedChunks(generation));
    }

    /** Returns the damage of {@code key} in the source, or empty once the repository has the chunk. */
    private Optional<CorruptObjectException> copyChunk(ChunkKey key) {
        try {
            copier.copyChunk(key, source.getObjects(), repository.openChunks(generation));
            copiedBuckets.add(key.bucket());
            return Optional.empty();
        } catch (CorruptObjectException failure) {
            lease.verifyPin(key.containerId());
            return Optional.of(failure);
        }
    }
}
