package io.epochstore.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import io.epochstore.backup.copy.ChunkCopier;
import io.epochstore.backup.copy.ChunkReference;
import io.epochstore.backup.copy.CopySettings;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.ChunkDirectory;
import io.epochstore.backup.repository.Manifest;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.bucket.BucketEditor;
import io.epochstore.core.bucket.MonitoredBuckets;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.KeyListing;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.RestoreMarkers;
import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.core.format.metadata.DamagedExtentRow;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.GarbageRow;
import io.epochstore.core.format.metadata.KnownDamageRow;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.PinSelector;
import io.epochstore.core.format.metadata.PinnedKeyRow;
import io.epochstore.core.format.metadata.PinnedVersion;
import io.epochstore.core.format.metadata.QuarantineRow;
import io.epochstore.core.history.HistoryReport;
import io.epochstore.core.history.IdRenewal;
import io.epochstore.core.history.NewHistory;
import io.epochstore.core.recovery.HistoryBoundary;
import io.epochstore.core.recovery.RecoveredState;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Turns empty buckets into a cluster with the content of a backup. Every container starts a new history. One task uses it;
 * methods block.
 *
 * <p>No node or tool opens the store until the last container is committed. The containers are also reserved before the cluster
 * record exists, and committed only after all chunks are copied. An interrupted restore is continued by another, which changes no committed container.
 */
public final class ClusterRestore {
    /** The pin of a promoted cluster on all inherited keys, which the backups of its repository still reference. */
    public static final long PROMOTION_PIN_ID = PinRow.PROMOTION_ID;

    static final String AUTHOR = "restore";

    private static final Duration BUCKET_TIMEOUT = Duration.ofSeconds(30);

    private final Repository repository;
    private final RestoreTarget target;
    private final Environment environment;
    private final List<ObjectStore> retryingBuckets;
    private final ClusterRecord cluster;
    private final Progress progress;
    private final ChunkCopier copier;

    /** {@code containers} omits those that an earlier attempt has committed. */
    public record Result(Backup backup, List<HistoryReport> containers) {}

    private record PendingContainer(StoredVersion version, NewHistory history) {}

    /** The chunk buckets are the directories of {@code generation}, which may also have keys of the backups {@code laterBackups}. */
    record InPlace(int generation, List<Backup> laterBackups) {}

    public ClusterRestore(Repository repository, RestoreTarget target, CopySettings settings, Progress progress) {
        Repository.Identity identity = repository.getIdentity();
        checkArgument(
                target.formatBuckets().size() == identity.formatBucketCount(),
                "the cluster has %s format buckets, but --store lists %s; several may be prefixes of one bucket",
                identity.formatBucketCount(),
                target.formatBuckets().size());
        checkArgument(
                BucketEditor.LOG_BUCKET_COUNTS.contains(target.logUris().size()),
                "--log-store must list 1 or 3 buckets, but lists %s",
                target.logUris().size());
        this.repository = repository;
        this.target = target;
        this.progress = progress;
        environment = repository.getEnvironment();
        retryingBuckets = target.formatBuckets().stream()
                .<ObjectStore>map(bucket -> StoreSession.openStandalone(bucket, environment, RetryPolicy.BOUNDED))
                .toList();
        cluster = new ClusterRecord(
                identity.clusterId(),
                identity.containerCount(),
                target.formatBuckets().stream().map(ObjectStore::getUri).toList());
        copier = new ChunkCopier(identity.clusterId(), environment, settings, progress);
    }

    /** Returns the id of the backup whose restore into the target has begun. */
    public Optional<Long> findBegunBackupId() {
        return RestoreIntent.read(retryingBuckets.getFirst(), cluster.clusterId(), environment)
                .map(RestoreIntent::backupId);
    }

    /** Restores {@code backup}, with retention paused so that its oldest bytes do not expire at once. */
    public Result restoreBackup(Backup backup) {
        verifyTarget(backup, /* inPlace= */ false);
        return createCluster(backup, Optional.empty());
    }

    /** Like {@link #restoreBackup}, for chunk buckets in the repository. {@code prepare} runs before the first write. */
    Result restoreInPlace(Backup backup, Supplier<InPlace> prepare) {
        verifyTarget(backup, /* inPlace= */ true);
        return createCluster(backup, Optional.of(prepare.get()));
    }

    private void verifyTarget(Backup backup, boolean inPlace) {
        checkArgument(
                target.addedChunkUris().size() == backup.addedChunkBuckets().size(),
                "backup %s has %s added chunk buckets, but --added-store lists %s",
                backup.backupId(),
                backup.addedChunkBuckets().size(),
                target.addedChunkUris().size());
        if (findBegunBackupId().isEmpty()) {
            verifyEmptyBuckets(inPlace);
        }
    }

    private Result createCluster(Backup backup, Optional<InPlace> promotion) {
        boolean inPlace = promotion.isPresent();
        claimTarget(backup);
        var markers = new RestoreMarkers(retryingBuckets.getFirst());
        if (!retryingBuckets.getFirst().exists(ClusterRecord.KEY)) {
            markers.markStarted();
        }
        var buckets = new MonitoredBuckets(cluster, target.formatBuckets(), target.connector(), environment);
        buckets.loadRecord();
        ObjectStore objects = buckets.openRetryingStore();
        List<PendingContainer> pending = mapContainers(
                        repository.listContainerIds(),
                        containerId -> reserveContainer(
                                backup,
                                promotion,
                                new ContainerStore(
                                        objects,
                                        buckets,
                                        cluster.clusterId(),
                                        containerId,
                                        Rereader.withBackoff(environment))))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        if (pending.isEmpty() && markers.isUnfinished()) {
            markers.markFinished();
            return new Result(backup, List.of());
        }
        if (pending.isEmpty()) {
            throw new BackupFailedException(
                    "the restore of backup %s into %s is already complete; another restore needs empty buckets"
                            .formatted(backup.backupId(), cluster.bucketNames().getFirst()));
        }
        recordBuckets(backup, inPlace, pending);
        buckets.loadRecord();
        List<Integer> unusableBuckets = buckets.findUnusableBuckets(BUCKET_TIMEOUT);
        checkState(unusableBuckets.isEmpty(), "the added buckets %s are unreachable", unusableBuckets);
        new RetentionPauseRecords(objects, cluster.clusterId()).writeIfNewer(new RetentionPause(true, 1));
        if (!inPlace) {
            forEachVersion(
                    pending, version -> version.scanChunks().forEach(chunk -> progress.addPlanned(chunk.sizeBytes())));
        }
        forEachVersion(
                pending,
                version -> copyChunks(
                        version.getManifest(),
                        promotion
                                        .filter(directory -> directory.generation()
                                                == version.getManifest().generation())
                                        .isPresent()
                                ? version.getManifest().damagedKeys().stream().map(key -> new ChunkReference(key, 0))
                                : version.scanChunks(),
                        objects,
                        buckets.getRecord(),
                        inPlace));
        forEachVersion(pending, version -> copyLostAndFound(version, objects, buckets.getRecord(), inPlace));
        if (!inPlace) {
            recordTargetInRepository();
        }
        List<HistoryReport> reports =
                mapContainers(pending, container -> commitContainer(container, buckets.getRecord(), inPlace));
        markers.markFinished();
        return new Result(backup, reports);
    }

    /** Makes a prune apply the holds of the new cluster. A restore must also work with read-only credentials for the repository. */
    private void recordTargetInRepository() {
        String uris = String.join(",", cluster.bucketNames());
        try {
            var _ = repository.getSources().addCandidate(uris);
        } catch (ObjectStoreException | CorruptObjectException failure) {
            LoggerFactory.getLogger(ClusterRestore.class)
                    .warn(
                            "Cannot record the new store in the repository, so 'backup prune' needs --store={} to apply its holds: {}",
                            uris,
                            failure.getMessage());
        }
    }

    private void verifyEmptyBuckets(boolean inPlace) {
        Function<String, ObjectStore> openBucket = uri -> target.connector().openRetryingBucket(uri, environment);
        List<ObjectStore> logBuckets = target.logUris().stream().map(openBucket).toList();
        List<ObjectStore> allBuckets = Streams.concat(
                        retryingBuckets.stream(),
                        target.addedChunkUris().stream().map(openBucket),
                        logBuckets.stream())
                .toList();
        checkArgument(
                allBuckets.stream().map(ObjectStore::getUri).distinct().count() == allBuckets.size(),
                "a bucket is listed twice; give each its own prefix");
        for (ObjectStore bucket : inPlace ? logBuckets : allBuckets) {
            Optional<String> key = KeyListing.streamKeys(bucket, "")
                    .filter(listed -> !ProbeObjects.isProbeKey(listed))
                    .findFirst();
            checkArgument(
                    key.isEmpty(),
                    "%s has the object '%s'; a restore needs empty buckets",
                    bucket.getName(),
                    key.orElse(""));
        }
    }

    private void claimTarget(Backup backup) {
        ObjectStore firstBucket = retryingBuckets.getFirst();
        RestoreIntent intent = RestoreIntent.of(backup).establish(firstBucket, cluster.clusterId(), environment);
        checkArgument(
                intent.equals(RestoreIntent.of(backup)),
                "%s holds a restore of another backup, with id %s; a restore needs empty buckets",
                firstBucket.getName(),
                intent.backupId());
    }

    /** Returns empty if an earlier or concurrent attempt has committed the container. */
    private Optional<PendingContainer> reserveContainer(
            Backup backup, Optional<InPlace> promotion, ContainerStore store) {
        if (!HistoryBoundary.readFirstRecords(store).isEmpty()) {
            return Optional.empty();
        }
        StoredVersion version = StoredVersion.read(repository, backup, store.containerId());
        long highestEpoch = Math.max(
                version.getManifest().version().epoch(),
                promotion
                        .map(directory -> findHighestEpoch(directory, store.containerId()))
                        .orElse(0L));
        NewHistory history = NewHistory.begin(store, environment, AUTHOR, highestEpoch);
        Optional<RecoveredState> served = history.recoverEndedEpoch();
        // The container was committed since the first read, and may already have acknowledged appends.
        served.ifPresent(state -> history.commit(state, IdRenewal.NONE, _ -> {}));
        return served.isPresent() ? Optional.empty() : Optional.of(new PendingContainer(version, history));
    }

    /** Returns an epoch of the latest history that has keys in the repository. An owner takes a key of a later epoch for a lost claim. */
    private long findHighestEpoch(InPlace promotion, int containerId) {
        long highestEpoch = repository.listHistoryEpochs(containerId).max().orElse(0);
        // The commands of format 8 and earlier have created no history markers.
        for (Backup later : promotion.laterBackups()) {
            try {
                highestEpoch = Math.max(
                        highestEpoch,
                        repository.readManifest(later, containerId).historyEpoch());
            } catch (CorruptObjectException _) {
                // The damage of a later backup must not prevent the promotion of an intact one.
            }
        }
        return highestEpoch;
    }

    /** Returns the highest bucket index in the keys that {@code version} has in its rows, and whose chunks the backup may lack. */
    private static int findHighestBucket(StoredVersion version) {
        MetadataView rows = version.getRows();
        return Streams.concat(
                        version.getManifest().damagedKeys().stream(),
                        rows.scanKnownDamage().map(KnownDamageRow::key),
                        rows.scanQuarantine().map(QuarantineRow::key),
                        rows.scanPins()
                                .flatMap(pin -> rows.scanPinnedKeys(pin.pinId()))
                                .map(PinnedKeyRow::key))
                .mapToInt(ChunkKey::bucket)
                .max()
                .orElse(ChunkKey.HASHED);
    }

    /**
     * Keys and checksums contain bucket indexes, so each added chunk bucket gets the index that it had. Every other index that a row
     * names becomes that of a retired bucket.
     */
    private void recordBuckets(Backup backup, boolean inPlace, List<PendingContainer> containers) {
        ClusterRecord stored =
                Rereader.withBackoff(environment).rereadOnFailure(() -> cluster.formatBuckets(retryingBuckets));
        checkArgument(
                stored.clusterId().equals(cluster.clusterId()),
                "the store has been formatted as cluster %s",
                stored.clusterId());
        var editor = new BucketEditor(stored, retryingBuckets, target.connector(), environment);
        editor.setChunksAccepted(inPlace);
        target.prepareEditor().accept(editor);
        for (int position = 0; position < target.addedChunkUris().size(); position++) {
            int index = backup.addedChunkBuckets().get(position);
            String uri = target.addedChunkUris().get(position);
            editor.skipIndexesBelow(index);
            BucketRecord buckets = editor.readRecord().getBucketCount() > index
                    ? editor.readRecord()
                    : editor.changeBuckets(BucketRecord.Role.CHUNK, List.of(uri), List.of());
            String recordedUri = buckets.findAddedBucket(index).orElseThrow().uri();
            checkArgument(
                    recordedUri.equals(uri),
                    "this restore began with bucket %s at %s, not at %s",
                    index,
                    recordedUri,
                    uri);
        }
        editor.setChunksAccepted(false);
        editor.skipIndexesBelow(
                Collections.max(mapContainers(containers, container -> findHighestBucket(container.version()))) + 1);
        if (!target.logUris().isEmpty()) {
            editor.changeBuckets(BucketRecord.Role.LOG, target.logUris(), List.of());
        }
    }

    private void copyChunks(
            Manifest manifest,
            Stream<ChunkReference> chunks,
            ObjectStore objects,
            BucketRecord buckets,
            boolean inPlace) {
        Set<ChunkKey> damagedKeys = new HashSet<>(manifest.damagedKeys());
        copier.forEachChunk(chunks, chunk -> {
            ChunkKey key = chunk.key();
            if (key instanceof LogKey copy) {
                var _ = copier.copyUnlessAbsent(
                        key,
                        repository.openDamagedChunks(manifest.generation()),
                        objects,
                        copy.inBucket(ChunkKey.HASHED));
                return;
            }
            if (damagedKeys.contains(key) && findRestoredKey(key, buckets).isEmpty()) {
                return;
            }
            try {
                copier.copyChunk(key, repository.openChunks(manifest.generation()), objects);
            } catch (CorruptObjectException failure) {
                if (damagedKeys.contains(key)) {
                    copier.salvageChunk(key, repository.openDamagedChunks(manifest.generation()), objects);
                } else {
                    reportDamage(failure, inPlace);
                    copier.salvageChunk(key, repository.openChunks(manifest.generation()), objects);
                }
            }
        });
    }

    /** Throws {@code damage} unless {@code inPlace}: a promotion is already final, and has damaged chunks also where it copies none. */
    private static void reportDamage(CorruptObjectException damage, boolean inPlace) {
        if (!inPlace) {
            throw damage;
        }
        LoggerFactory.getLogger(ClusterRestore.class)
                .warn("The promoted cluster has a damaged chunk; run 'epochstore fsck' on it: {}", damage.getMessage());
    }

    private void copyLostAndFound(StoredVersion version, ObjectStore objects, BucketRecord buckets, boolean inPlace) {
        Manifest manifest = version.getManifest();
        Set<ChunkKey> storedKeys = new HashSet<>(manifest.lostAndFoundKeys());
        ChunkDirectory directory = repository.openDamagedChunks(manifest.generation());
        var lostAndFound = new LostAndFoundChunks(repository, version, copier);
        List<ChunkReference> chunks = lostAndFound.listChunks().stream()
                .filter(chunk -> storedKeys.contains(chunk.key()))
                .toList();
        chunks.forEach(copier::addPlanned);
        copier.forEachChunk(
                chunks.stream(),
                chunk -> findRestoredKey(chunk.key(), buckets).ifPresent(targetKey -> {
                    if (!copier.copyUnlessAbsent(chunk.key(), directory, objects, targetKey)) {
                        reportDamage(
                                CorruptObjectException.forMissingObject(
                                        directory.formatPath(chunk.key().format()),
                                        "a manifest in the repository lists it"),
                                inPlace);
                    } else {
                        // Format 10 has recorded no damage in lost+found, and its backups must stay restorable.
                        lostAndFound
                                .findDamage(chunk.key())
                                .ifPresent(damage -> LoggerFactory.getLogger(ClusterRestore.class)
                                        .warn(
                                                "An entry of the restored lost+found is damaged: {}",
                                                damage.getMessage()));
                    }
                }));
    }

    /** Log buckets are not restored, and the bytes of a log chunk do not name their bucket. Returns empty for a retired chunk bucket. */
    private static Optional<ChunkKey> findRestoredKey(ChunkKey key, BucketRecord buckets) {
        return key instanceof LogKey copy
                ? Optional.of(copy.inBucket(ChunkKey.HASHED))
                : Optional.of(key)
                        .filter(_ -> key.bucket() == ChunkKey.HASHED
                                || buckets.listInUse().contains(key.bucket()));
    }

    /** Leaves only the entries whose chunks the backup has, under their restored keys. */
    private static void rewriteLostAndFound(MetadataBatch rows, Manifest manifest, BucketRecord buckets) {
        Set<ChunkKey> storedKeys = new HashSet<>(manifest.lostAndFoundKeys());
        List<LostAndFoundRow> entries = rows.scanLostAndFound().toList();
        entries.forEach(rows::deleteLostAndFound);
        entries.stream()
                .filter(entry -> storedKeys.contains(entry.key()))
                .forEach(entry -> findRestoredKey(entry.key(), buckets)
                        .ifPresent(key -> rows.putLostAndFound(entry.withKey(key))));
    }

    /** Gives the damaged extents the restored keys of their log chunks. */
    private static void rewriteDamagedExtents(MetadataBatch rows) {
        for (DamagedExtentRow damaged : rows.scanDamagedExtents().toList()) {
            ExtentRow extent =
                    rows.findExtent(damaged.segmentId(), damaged.startOffset()).orElseThrow();
            rows.deleteExtent(extent);
            rows.putExtent(extent.withChunk(damaged.chunk().inBucket(ChunkKey.HASHED)));
        }
    }

    /** The marks and the pins of backups concern the original's buckets, so they are dropped. The audit finds what a repository has in addition. */
    private HistoryReport commitContainer(PendingContainer container, BucketRecord buckets, boolean inPlace) {
        PinnedVersion version = container.version().getManifest().version();
        return container.history().commit(version.tables(), version.epoch(), IdRenewal.ALL, rows -> {
            List<GarbageRow> marks = rows.scanGarbage().toList();
            if (!marks.isEmpty()) {
                rows.removeGarbage(marks);
            }
            rewriteLostAndFound(rows, container.version().getManifest(), buckets);
            rewriteDamagedExtents(rows);
            rows.scanPins()
                    .filter(pin -> pin.holder() == PinRow.Holder.BACKUP || pin.holder() == PinRow.Holder.RESTORE)
                    .filter(pin -> pin.pinId() != PinRow.UNPROVED_COPY_ID)
                    .toList()
                    .forEach(pin -> rows.releasePin(pin.pinId()));
            if (inPlace) {
                // Keys that are still listed under the pin of an earlier promotion stay counted.
                var selector = new PinSelector.EarlierEpochs(container.history().getFirstEpoch());
                long timeMillis = environment.clock().currentTimeMillis();
                Optional<PinRow> earlier = rows.getPin(PROMOTION_PIN_ID);
                rows.putPin(new PinRow(
                        PROMOTION_PIN_ID,
                        PinRow.Holder.RESTORE,
                        selector,
                        "the backups of the promoted repository",
                        timeMillis,
                        timeMillis,
                        0,
                        /* released= */ false,
                        earlier.map(PinRow::keyCount).orElse(0L),
                        earlier.map(PinRow::retainedBytes).orElse(0L)));
            }
        });
    }

    private void forEachVersion(List<PendingContainer> containers, Consumer<StoredVersion> action) {
        Parallel.forEach(
                environment.scheduler(),
                "restore-container",
                BackupCreator.MAX_CONCURRENT_CONTAINERS,
                containers,
                container -> action.accept(container.version()));
    }

    private <T, R> List<R> mapContainers(List<T> inputs, Function<T, R> function) {
        return Parallel.map(
                environment.scheduler(),
                "restore-container",
                BackupCreator.MAX_CONCURRENT_CONTAINERS,
                inputs,
                function);
    }
}
