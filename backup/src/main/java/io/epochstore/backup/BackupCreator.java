package io.epochstore.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.math.LongMath;
import io.epochstore.backup.copy.ChunkCopier;
import io.epochstore.backup.copy.ChunkReference;
import io.epochstore.backup.copy.CopySettings;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Catalog;
import io.epochstore.backup.repository.Manifest;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.metadata.PinnedVersion;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Adds one backup to a repository. {@code model/backup.pml} models the protocol. One task calls {@link #createBackup}. */
public final class BackupCreator {
    /** The containers share the copier's budget, so this only has to hide the latency of their metadata requests. */
    static final int MAX_CONCURRENT_CONTAINERS = 64;

    /** How often another process may publish a backup first. From the second on, that backup has pinned after this one began. */
    private static final int MAX_CONFLICTS = 8;

    /** The bytes of earlier backups that a backup reads again by default, and one of a {@link Follower}. */
    private static final long DEFAULT_RECHECK_BYTES = 1L << 30;

    private static final long FOLLOWER_RECHECK_BYTES = 16L << 20;

    /** A limit on the rate lowers those defaults to this many seconds of it. */
    private static final int MAX_RECHECK_SECONDS = 2;

    private final Repository repository;
    private final SourceCluster source;
    private final Environment environment;
    private final PinSettings pinSettings;
    private final Progress progress;
    private final ChunkCopier copier;
    private final long maxDefaultRecheckBytes;
    private volatile @Nullable PinLease currentLease;
    private volatile boolean cancelled;
    private boolean isTakeoverAllowed;
    private Report lastReport = new Report(Duration.ZERO, ImmutableSortedMap.of());
    private OptionalLong recheckBytes = OptionalLong.empty();

    public BackupCreator(
            Repository repository,
            SourceCluster source,
            CopySettings settings,
            PinSettings pinSettings,
            Progress progress) {
        this.repository = repository;
        this.source = source;
        this.pinSettings = pinSettings;
        this.progress = progress;
        environment = repository.getEnvironment();
        maxDefaultRecheckBytes = settings.maxBytesPerSecond() == 0
                ? Long.MAX_VALUE
                : LongMath.saturatedMultiply(settings.maxBytesPerSecond(), MAX_RECHECK_SECONDS);
        copier = new ChunkCopier(repository.getIdentity().clusterId(), environment, settings, progress);
    }

    /**
     * What a {@link Backup} does not record.
     *
     * @param duration of all attempts
     * @param failuresByContainerId why the backup has these containers only as they were in the previous one
     */
    public record Report(Duration duration, NavigableMap<Integer, RuntimeException> failuresByContainerId) {}

    /** What the attempts that follow one latest backup have copied. After another backup, a prune may delete it. */
    private record Work(
            Optional<Backup> latestBackup, Map<Integer, PartialCopy> copies, Set<Integer> buckets, Progress added) {
        Work(Catalog catalog) {
            this(catalog.findLatest(), new ConcurrentHashMap<>(), new ConcurrentSkipListSet<>(), new Progress());
            latestBackup.ifPresent(backup -> buckets.addAll(backup.addedChunkBuckets()));
        }
    }

    /** Lets the next backup follow one of another store of the cluster, which otherwise throws {@link ForeignRepositoryException}. */
    public void allowTakeover() {
        isTakeoverAllowed = true;
    }

    /** Sets how many bytes of the chunks that it shares with the previous backup each backup verifies, on average. */
    public void setRecheckBytes(long byteCount) {
        recheckBytes = OptionalLong.of(byteCount);
    }

    /** Returns the report of the last {@link #createBackup()} that has returned a backup. */
    public Report getLastReport() {
        return lastReport;
    }

    SourceCluster getSource() {
        return source;
    }

    /**
     * Returns a published backup that holds every operation that was acknowledged before the call. If other processes keep publishing
     * first, it is one of theirs. If {@link #getLastReport} names containers, it has the start time of the previous backup. Blocks.
     */
    public Backup createBackup() {
        return createBackup(/* mayShare= */ true);
    }

    /** Like {@link #createBackup()}, but fails instead of returning the backup of another process. */
    Backup createOwnBackup() {
        return createBackup(/* mayShare= */ false);
    }

    private Backup createBackup(boolean mayShare) {
        long startNanos = environment.clock().nanoTime();
        // The base is read before the pins are created, so that no pinned version precedes it.
        Catalog base = repository.readCatalog();
        int firstBaseNumber = base.number();
        var work = new Work(base);
        var recheck = new RecheckSample(
                recheckBytes.orElse(
                        Math.min(maxDefaultRecheckBytes, mayShare ? DEFAULT_RECHECK_BYTES : FOLLOWER_RECHECK_BYTES)),
                environment.random());
        for (int conflictCount = 0; mayShare || conflictCount < MAX_CONFLICTS; ) {
            base.verifyNotPromoted();
            try (var lease =
                    new PinLease(source, environment, pinSettings.timeout(), "backup " + base.getNextBackupId())) {
                currentLease = lease;
                if (cancelled) {
                    throw new CancellationException("the backup was cancelled");
                }
                boolean sharesLatest = conflictCount >= MAX_CONFLICTS
                        && base.backups().getLast().baseNumber() > firstBaseNumber;
                Optional<Backup> backup = runAttempt(lease, base, work, recheck, sharesLatest);
                if (backup.isPresent()) {
                    isTakeoverAllowed = false;
                    lastReport = new Report(
                            Duration.ofNanos(environment.clock().nanoTime() - startNanos),
                            ImmutableSortedMap.copyOf(lease.getFailures()));
                    return backup.get();
                }
            }
            base = repository.readCatalog();
            if (!base.findLatest().equals(work.latestBackup())) {
                work = new Work(base);
                conflictCount++;
            }
        }
        throw new BackupFailedException(
                "other processes published a backup during each of " + MAX_CONFLICTS + " attempts");
    }

    /** Releases the pins of the running attempt and prevents another, for a process that is about to exit. Thread-safe; blocks. */
    public void releasePins() {
        cancelled = true;
        PinLease lease = currentLease;
        if (lease != null) {
            lease.close();
        }
    }

    /**
     * Returns empty if another backup was published first, or a full copy continues with new pins.
     *
     * @param sharesLatest whether to return the latest backup, which has pinned after the start of {@link #createBackup()}
     */
    private Optional<Backup> runAttempt(
            PinLease lease, Catalog base, Work work, RecheckSample recheck, boolean sharesLatest) {
        long startTimeMillis = environment.clock().currentTimeMillis();
        Map<Integer, Manifest> repeatedManifests = new ConcurrentHashMap<>();
        Map<Integer, PinnedVersion> versions = lease.pinContainers(repository.listContainerIds(), containerId -> {
            work.latestBackup()
                    .flatMap(latest -> findRepeatableManifest(latest, containerId))
                    .ifPresent(manifest -> repeatedManifests.put(containerId, manifest));
            return repeatedManifests.containsKey(containerId);
        });
        List<Manifest> manifests;
        List<Integer> addedChunkBuckets;
        int attemptNumber;
        int sourceNumber;
        try {
            List<ContainerBackup> containers = prepareContainers(lease, versions, work);
            verifyRepeatedCatalog(lease, containers);
            if (sharesLatest
                    && !mapContainers(containers, ContainerBackup::isLatestBackupForeign)
                            .contains(true)) {
                return work.latestBackup();
            }
            // The registration follows the pins and precedes every upload, which is what a sweep relies on.
            Optional<Catalog> registration = updateUnlessSuperseded(base, Catalog::addAttempt);
            if (registration.isEmpty()) {
                return Optional.empty();
            }
            attemptNumber = registration.get().number();
            sourceNumber = repository.getSources().addCandidate(source.getStoreUris());
            BucketRecord buckets = source.readBuckets();
            if (!copyContainers(lease, containers, work, recheck)) {
                return Optional.empty();
            }
            manifests = repository.listContainerIds().stream()
                    .map(containerId -> requireNonNullElseGet(
                            repeatedManifests.get(containerId),
                            () -> requireNonNull(work.copies().get(containerId)).manifest()))
                    .toList();
            addedChunkBuckets = listAddedChunkBuckets(buckets, work, manifests);
        } catch (CorruptObjectException failure) {
            // A prune may have deleted the base after a later backup.
            if (repository.readCatalog().findLatest().equals(base.findLatest())) {
                throw failure;
            }
            return Optional.empty();
        }
        Parallel.forEach(
                environment.scheduler(),
                "backup-container",
                MAX_CONCURRENT_CONTAINERS,
                manifests,
                manifest -> repository.createManifest(attemptNumber, manifest));
        // A repeated version proves nothing about later operations, or about the uploads of later attempts.
        Optional<Backup> repeated = work.latestBackup().filter(_ -> !repeatedManifests.isEmpty());
        var backup = new Backup(
                base.getNextBackupId(),
                attemptNumber,
                repeated.map(Backup::baseNumber).orElse(base.number()),
                repeated.map(Backup::startTimeMillis).orElse(startTimeMillis),
                environment.clock().currentTimeMillis(),
                addedChunkBuckets,
                work.added().getTotals().plannedChunkCount(),
                work.added().getTotals().plannedBytes(),
                manifests.stream()
                        .mapToLong(manifest -> manifest.damagedKeys().size())
                        .sum());
        if (updateUnlessSuperseded(base, catalog -> catalog.addBackup(backup)).isEmpty()) {
            return Optional.empty();
        }
        try {
            repository.getSources().confirmCandidate(sourceNumber);
        } catch (ObjectStoreException | CorruptObjectException failure) {
            LoggerFactory.getLogger(BackupCreator.class)
                    .warn(
                            "Until the next backup, a prune also reads the holds of earlier stores: {}",
                            failure.getMessage());
        }
        return Optional.of(backup);
    }

    /** Returns the manifest that can stand for a container without a pin. One store's containers must not be mixed with another's. */
    private Optional<Manifest> findRepeatableManifest(Backup latest, int containerId) {
        try {
            return isTakeoverAllowed ? Optional.empty() : Optional.of(repository.readManifest(latest, containerId));
        } catch (CorruptObjectException _) {
            return Optional.empty();
        }
    }

    /** Throws why the container of Kafka's catalog has no pin, unless its version in the latest backup still describes the partitions. */
    private void verifyRepeatedCatalog(PinLease lease, List<ContainerBackup> containers) {
        lease.getFailures().forEach((containerId, failure) -> {
            if (source.isPinnedLast(containerId)
                    && mapContainers(containers, ContainerBackup::hasUnchangedPartitions)
                            .contains(false)) {
                LoggerFactory.getLogger(BackupCreator.class)
                        .warn(
                                "A backup needs container {}, because its catalog of Kafka topics has changed since the previous one",
                                containerId);
                throw failure;
            }
        });
    }

    private List<ContainerBackup> prepareContainers(PinLease lease, Map<Integer, PinnedVersion> versions, Work work) {
        List<ContainerBackup> containers = mapContainers(
                versions.keySet().stream().sorted().toList(),
                containerId -> new ContainerBackup(
                        repository,
                        source,
                        lease,
                        copier,
                        containerId,
                        requireNonNull(versions.get(containerId)),
                        work.latestBackup(),
                        Optional.ofNullable(work.copies().get(containerId))));
        if (!isTakeoverAllowed
                && mapContainers(containers, ContainerBackup::isLatestBackupForeign)
                        .contains(true)) {
            throw new ForeignRepositoryException();
        }
        IntStream.concat(
                        containers.stream().mapToInt(ContainerBackup::getGeneration),
                        IntStream.of(Promotion.UNUSED_GENERATION))
                .distinct()
                .forEach(generation -> Promotion.verifyNotBegun(repository, generation));
        forEachContainer(containers, ContainerBackup::recordHistory);
        return containers;
    }

    /** The versions reference a bucket that was retired as lost until their repair, and the repository may have its chunks. */
    private List<Integer> listAddedChunkBuckets(BucketRecord buckets, Work work, List<Manifest> manifests) {
        return IntStream.range(buckets.formatBucketCount(), buckets.getBucketCount())
                .filter(index -> buckets.getRole(index) == BucketRecord.Role.CHUNK)
                .filter(index -> !buckets.isRetired(index)
                        || (work.buckets().contains(index)
                                && manifests.stream()
                                        .anyMatch(
                                                manifest -> new StoredVersion(repository, manifest).hasChunkOf(index))))
                .boxed()
                .toList();
    }

    /** Returns whether all of {@code containers} are copied completely. */
    private boolean copyContainers(PinLease lease, List<ContainerBackup> containers, Work work, RecheckSample recheck) {
        Consumer<ChunkReference> onPlanned = chunk -> {
            progress.addPlanned(chunk.sizeBytes());
            work.added().addPlanned(chunk.sizeBytes());
        };
        progress.discardUnfinished();
        forEachContainer(containers, container -> container.copyTables(onPlanned));
        Parallel.forEach(
                environment.scheduler(),
                "recheck-container",
                recheck.getConcurrency(),
                recheck.shuffleElements(containers),
                container -> container.recheckSharedChunks(recheck));
        var deadline = new ScanDeadline(environment.clock(), pinSettings.maxScanDuration());
        return !mapContainers(containers, container -> {
                    PartialCopy copy = container.copyDataChunks(deadline);
                    int containerId = copy.manifest().containerId();
                    work.copies().put(containerId, copy);
                    work.buckets().addAll(container.getCopiedBuckets());
                    lease.releasePin(containerId);
                    return copy.isComplete();
                })
                .contains(false);
    }

    /** After another backup, a prune may have deleted chunks of this attempt, and the next diff would have the wrong base. */
    private Optional<Catalog> updateUnlessSuperseded(Catalog base, UnaryOperator<Catalog> change) {
        return repository.updateCatalog(current ->
                current.findLatest().equals(base.findLatest()) ? Optional.of(change.apply(current)) : Optional.empty());
    }

    private void forEachContainer(List<ContainerBackup> containers, Consumer<ContainerBackup> action) {
        Parallel.forEach(environment.scheduler(), "backup-container", MAX_CONCURRENT_CONTAINERS, containers, action);
    }

    private <T, R> List<R> mapContainers(List<T> inputs, Function<T, R> function) {
        return Parallel.map(environment.scheduler(), "backup-container", MAX_CONCURRENT_CONTAINERS, inputs, function);
    }
}
