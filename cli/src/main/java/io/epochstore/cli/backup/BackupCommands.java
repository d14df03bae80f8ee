package io.epochstore.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstore.backup.BackupCreator;
import io.epochstore.backup.BackupVerifier;
import io.epochstore.backup.Follower;
import io.epochstore.backup.PinSettings;
import io.epochstore.backup.Promotion;
import io.epochstore.backup.PruneGuard;
import io.epochstore.backup.Pruner;
import io.epochstore.backup.ReaderLease;
import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Repository;
import io.epochstore.cli.client.ConnectionOptions;
import io.epochstore.cli.config.BucketSafetyOption;
import io.epochstore.cli.config.Quantities;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.output.TextTable;
import io.epochstore.cli.recovery.RepositoryOption;
import io.epochstore.cli.store.ClusterStore;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code backup} subcommands. */
@Command(name = "backup", description = "Create, list, verify and prune backups of a running cluster.")
public final class BackupCommands {
    /** A process that was told to exit must not wait for an unreachable cluster, whose pins expire anyway. */
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration VERIFY_LEASE_TIMEOUT = Duration.ofMinutes(15);

    @Spec
    private CommandSpec spec;

    /** The fields of a {@link Backup} that users see. */
    record Summary(
            long backupId,
            String startTime,
            double durationSeconds,
            long addedChunkCount,
            long addedBytes,
            long damagedChunkCount,
            int addedChunkBucketCount) {
        /** The duration counts from the backup's start time, which is that of its last pins. */
        static Summary of(Backup backup) {
            return of(backup, Duration.ofMillis(backup.endTimeMillis() - backup.startTimeMillis()));
        }

        static Summary of(Backup backup, Duration duration) {
            return new Summary(
                    backup.backupId(),
                    Instant.ofEpochMilli(backup.startTimeMillis()).toString(),
                    duration.toMillis() / 1000.0,
                    backup.addedChunkCount(),
                    backup.addedBytes(),
                    backup.damagedChunkCount(),
                    backup.addedChunkBuckets().size());
        }

        List<Object> toRow() {
            return List.of(
                    backupId,
                    startTime,
                    durationSeconds,
                    addedChunkCount,
                    TextTable.formatMegabytes(addedBytes),
                    damagedChunkCount,
                    addedChunkBucketCount);
        }
    }

    @Command(
            name = "create",
            description =
                    "Copy what has changed since the latest backup. It holds every append that was acknowledged before the command."
                            + " Exits with 7 if the store has a damaged chunk.")
    void createBackup(
            @Mixin StoreOption storeOption,
            @Mixin RepositoryOption repositoryOption,
            @Option(
                            names = "--pin-timeout",
                            paramLabel = "DURATION",
                            defaultValue = "15m",
                            converter = Quantities.DurationConverter.class,
                            description =
                                    "How long the cluster keeps chunks for a backup that was killed or has lost contact.")
                    Duration pinTimeout,
            @Option(
                            names = "--take-over",
                            description =
                                    "Continue the repository of the cluster that this one replaces, whose backups are then refused.")
                    boolean takeOver,
            @Option(
                            names = "--recheck",
                            paramLabel = "SIZE",
                            converter = Quantities.SizeConverter.class,
                            description =
                                    "Verify about this many bytes that earlier backups have copied, and replace damaged chunks; by default 1GiB, or 16MiB with --follow.")
                    @Nullable
                    Long recheckBytes,
            @Mixin BucketSafetyOption safety,
            @ArgGroup(exclusive = false, heading = "To keep a replica:%n") @Nullable FollowOptions follow,
            @Mixin CopyOptions copy,
            @Mixin ConnectionOptions connection,
            @Mixin ResultPrinter printer) {
        try (ClusterStore store = ClusterStore.open(storeOption, "backup");
                S3Stores bucket = repositoryOption.openBucket(store.environment());
                EpochstoreClient client = connection.connectClient();
                var _ = copy.startReporter()) {
            String servedId = client.getAdmin().getTopology().join().getClusterId();
            checkArgument(
                    servedId.equals(store.cluster().clusterId().toString()),
                    "--server is a node of cluster %s, but --store holds cluster %s",
                    servedId,
                    store.cluster().clusterId());
            safety.verifyLifecycleRules(bucket);
            Repository repository = Repository.openOrCreate(
                    bucket.getRetryingStore(),
                    store.cluster(),
                    store.environment(),
                    () -> BucketSafetyOption.verifyNewStore(bucket));
            var creator = new BackupCreator(
                    repository,
                    new ConnectedCluster(client.getAdmin().getPins(), client.getRules(), store),
                    copy.toSettings(),
                    PinSettings.ofTimeout(pinTimeout),
                    copy.getProgress());
            if (takeOver) {
                creator.allowTakeover();
            }
            if (recheckBytes != null) {
                creator.setRecheckBytes(recheckBytes);
            }
            releasePinsOnExit(creator);
            if (follow == null) {
                Backup backup = creator.createBackup();
                printCreation(Summary.of(backup, creator.getLastReport().duration()), printer);
                throwIfRepeated(backup, creator.getLastReport().failuresByContainerId());
                throwIfDamaged(backup);
            } else {
                var follower = new Follower(repository, creator, () -> safety.verifyLifecycleRules(bucket));
                follow.followCluster(follower, backup -> {
                    printCreation(Summary.of(backup, creator.getLastReport().duration()), printer);
                    // After a failed report, the status shows a higher lag or none.
                    var _ = client.getAdmin().reportReplicaLag(follower.getLag());
                });
                throw new CommandFailedException(
                        ExitCodes.CONFLICT, "the repository has been promoted to a cluster, and accepts no backup");
            }
        }
    }

    @Command(name = "list", description = "Print the complete backups, or the segments of one.")
    void listBackups(
            @Mixin RepositoryOption repositoryOption,
            @Option(
                            names = "--segments",
                            arity = "0..1",
                            paramLabel = "PREFIX",
                            description = "Print the segments of a backup whose names start with PREFIX.")
                    @Nullable
                    String namePrefix,
            @Option(
                            names = "--recoverable",
                            description =
                                    "With --segments, print the segments whose deletion or removed bytes were in their grace period, with their ids.")
                    boolean recoverable,
            @Mixin BackupSelection selection,
            @Mixin ResultPrinter printer) {
        checkArgument(namePrefix != null || !recoverable, "--recoverable requires --segments");
        repositoryOption.useRepository(repository -> {
            if (namePrefix != null) {
                Backup backup = selection.selectBackup(repository);
                for (int containerId : repository.listContainerIds()) {
                    StoredVersion version = StoredVersion.read(repository, backup, containerId);
                    if (recoverable) {
                        version.scanRecoverable(namePrefix).forEach(segment -> printRecoverable(segment, printer));
                    } else {
                        version.scanSegments(namePrefix).forEach(segment -> printSegment(segment, printer));
                    }
                }
                return;
            }
            List<Backup> backups = selection.isGiven()
                    ? List.of(selection.selectBackup(repository))
                    : repository.readIntactCatalog().backups();
            Repository.Identity identity = repository.getIdentity();
            printer.printResult(
                    Map.of(
                            "cluster",
                            identity,
                            "backups",
                            backups.stream().map(Summary::of).toList()),
                    "Cluster %s: %s containers, %s format buckets\n\n%s"
                            .formatted(
                                    identity.clusterId(),
                                    identity.containerCount(),
                                    identity.formatBucketCount(),
                                    TextTable.formatTable(
                                            "ID STARTED SECONDS NEW_CHUNKS NEW_MB DAMAGED_CHUNKS ADDED_BUCKETS",
                                            backups.stream()
                                                    .map(backup ->
                                                            Summary.of(backup).toRow()))));
        });
    }

    @Command(name = "verify", description = "Read and check every byte of a backup. Exits with 7 if it has a problem.")
    void verifyBackup(
            @Mixin RepositoryOption repositoryOption,
            @Mixin BackupSelection selection,
            @ArgGroup(exclusive = false, heading = "To copy damaged chunks again from the cluster:%n") @Nullable
                    StoreOption storeOption,
            @Mixin CopyOptions copy,
            @Mixin ResultPrinter printer) {
        repositoryOption.useRepository(repository -> {
            try (ClusterStore store = storeOption == null ? null : ClusterStore.open(storeOption, "backup");
                    ReaderLease lease = ReaderLease.acquire(
                            repository,
                            () -> selection.selectBackup(repository),
                            repository.getEnvironment().random().nextLong(),
                            VERIFY_LEASE_TIMEOUT);
                    var _ = copy.startReporter()) {
                Optional<ClusterStore> source = Optional.ofNullable(store);
                source.map(ClusterStore::cluster).ifPresent(repository::verifyCluster);
                BackupVerifier.Report report = new BackupVerifier(
                                repository, source.map(ClusterStore::objects), copy.toSettings(), copy.getProgress())
                        .verifyBackup(lease.getBackup());
                printer.printResult(report, formatReport(report));
                if (report.problemCount() > 0) {
                    throw new CommandFailedException(
                            ExitCodes.DATA_CORRUPTED,
                            "backup %s has %s problems".formatted(report.backupId(), report.problemCount()));
                }
            }
        });
    }

    @Command(
            name = "prune",
            description =
                    "Drop old backups, and delete the objects that no other backup needs. The latest is always kept.")
    void pruneBackups(
            @Mixin RepositoryOption repositoryOption,
            @Mixin PruneOptions options,
            @Mixin HoldOptions holds,
            @Mixin ResultPrinter printer) {
        options.validateOptions();
        holds.validateOptions();
        try (holds) {
            repositoryOption.useRepository(repository -> {
                if (options.isForced()
                        && options.getSweep() == Pruner.Sweep.ALWAYS
                        && repository.readCatalog().isPromoted()) {
                    prunePromotedRepository(repository, repositoryOption.parseUri(), options, printer);
                } else {
                    pruneRepository(repository, options, holds, printer);
                }
            });
        }
    }

    private void pruneRepository(
            Repository repository, PruneOptions options, HoldOptions holds, ResultPrinter printer) {
        long nowMillis = repository.getEnvironment().clock().currentTimeMillis();
        var guard = new PruneGuard(repository, () -> holds.openHolds(repository));
        UnaryOperator<List<Backup>> selectObsolete = backups -> {
            List<Backup> obsolete = options.selectObsolete(backups, nowMillis);
            return options.isForced() ? obsolete : guard.selectDroppable(backups, obsolete);
        };
        if (options.isDryRun()) {
            printSelection(
                    selectObsolete.apply(repository.readCatalog().backups()), guard.getReasonsByBackupId(), printer);
            return;
        }
        var pruner = new Pruner(repository);
        try (var _ = startReporter(pruner)) {
            Pruner.Result result = pruner.pruneBackups(selectObsolete, options.getSweep());
            guard.deleteExpiredMarkers();
            printPrune(result, guard.getReasonsByBackupId(), printer);
        }
    }

    private void prunePromotedRepository(
            Repository repository, StoreUri repositoryUri, PruneOptions options, ResultPrinter printer) {
        if (options.isDryRun()) {
            printSelection(repository.readCatalog().backups(), Map.of(), printer);
            return;
        }
        String storeUris = Promotion.read(repository).listFormatPrefixes().stream()
                .map(prefix -> repositoryUri.appendPrefix(prefix).toString())
                .collect(Collectors.joining(","));
        var pruner = new Pruner(repository);
        try (ClusterStore store = ClusterStore.open(StoreOption.of(storeUris), "backup");
                var _ = startReporter(pruner)) {
            printPrune(pruner.prunePromotedBackups(store::openWithLiveLog), Map.of(), printer);
        }
    }

    private ProgressReporter startReporter(Pruner pruner) {
        return new ProgressReporter(spec, () -> pruner.getDeletedChunkCount() + " chunks deleted");
    }

    private static void printSelection(
            List<Backup> obsolete, Map<Long, PruneGuard.Reason> reasonsByBackupId, ResultPrinter printer) {
        List<Long> backupIds = obsolete.stream().map(Backup::backupId).toList();
        printer.printResult(
                ImmutableMap.of("obsoleteBackupIds", backupIds, "protectedBackups", reasonsByBackupId),
                "Would drop the backups " + backupIds + formatProtectedBackups(reasonsByBackupId));
    }

    private static void printPrune(
            Pruner.Result result, Map<Long, PruneGuard.Reason> reasonsByBackupId, ResultPrinter printer) {
        printer.printResult(
                ImmutableMap.of(
                        "droppedBackupIds", result.droppedBackupIds(),
                        "deletedChunkCount", result.deletedChunkCount(),
                        "sweepPending", result.sweepPending(),
                        "protectedBackups", reasonsByBackupId),
                "Dropped the backups %s, and deleted %s chunks%s%s"
                        .formatted(
                                result.droppedBackupIds(),
                                result.deletedChunkCount(),
                                formatProtectedBackups(reasonsByBackupId),
                                result.sweepPending()
                                        ? "\nThe uploads of a running or interrupted backup stay until a prune after the next complete backup"
                                        : ""));
    }

    private static String formatProtectedBackups(Map<Long, PruneGuard.Reason> reasonsByBackupId) {
        return reasonsByBackupId.entrySet().stream()
                .map(entry -> "\nBackup %s stays without --force: %s"
                        .formatted(entry.getKey(), entry.getValue().getDescription()))
                .collect(Collectors.joining());
    }

    private void throwIfRepeated(Backup backup, NavigableMap<Integer, RuntimeException> failuresByContainerId) {
        if (!failuresByContainerId.isEmpty()) {
            spec.commandLine()
                    .getErr()
                    .println(
                            "Backup %s has the containers %s only as in the previous backup, because they did not serve"
                                    .formatted(backup.backupId(), failuresByContainerId.keySet()));
            throw failuresByContainerId.firstEntry().getValue();
        }
    }

    static void throwIfDamaged(Backup backup) {
        if (backup.damagedChunkCount() > 0) {
            throw new CommandFailedException(
                    ExitCodes.DATA_CORRUPTED,
                    "backup %s lacks an intact copy of %s chunks, which were damaged in the store; 'epochstore backup verify' lists them"
                            .formatted(backup.backupId(), backup.damagedChunkCount()));
        }
    }

    private static void releasePinsOnExit(BackupCreator creator) {
        Runtime.getRuntime()
                .addShutdownHook(new Thread(() -> Uninterruptibles.joinUninterruptibly(
                        Thread.startVirtualThread(creator::releasePins), RELEASE_TIMEOUT)));
    }

    private static void printCreation(Summary backup, ResultPrinter printer) {
        printer.printResult(
                backup,
                "Created backup %s with %s new chunks (%s MB) in %s s"
                        .formatted(
                                backup.backupId(),
                                backup.addedChunkCount(),
                                TextTable.formatMegabytes(backup.addedBytes()),
                                backup.durationSeconds()));
    }

    private static void printSegment(SegmentRow segment, ResultPrinter printer) {
        printer.printResult(
                ImmutableMap.of(
                        "name", segment.name(), "startOffset", segment.startOffset(), "length", segment.length()),
                "%s\t%s\t%s".formatted(segment.name(), segment.startOffset(), segment.length()));
    }

    private static void printRecoverable(SegmentRow segment, ResultPrinter printer) {
        printer.printResult(
                ImmutableMap.of(
                        "name",
                        segment.name(),
                        "startOffset",
                        segment.getStoredStartOffset(),
                        "length",
                        segment.length(),
                        "recoverableId",
                        segment.segmentId()),
                "%s\t%s\t%s\t%s"
                        .formatted(
                                segment.name(), segment.getStoredStartOffset(), segment.length(), segment.segmentId()));
    }

    private static String formatReport(BackupVerifier.Report report) {
        return Stream.concat(
                        report.problems().stream(),
                        Stream.of(
                                "Backup %s: %s segments with %s MB, in %s chunks (%s MB); %s chunks copied again; %s problems"
                                        .formatted(
                                                report.backupId(),
                                                report.segmentCount(),
                                                TextTable.formatMegabytes(report.retainedBytes()),
                                                report.chunkCount(),
                                                TextTable.formatMegabytes(report.verifiedBytes()),
                                                report.recopiedChunkCount(),
                                                report.problemCount())))
                .collect(Collectors.joining("\n"));
    }
}
