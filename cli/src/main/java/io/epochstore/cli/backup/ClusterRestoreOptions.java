package io.epochstore.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import io.epochstore.backup.ClusterRestore;
import io.epochstore.backup.Promotion;
import io.epochstore.backup.RestoreTarget;
import io.epochstore.backup.repository.Catalog;
import io.epochstore.backup.repository.Repository;
import io.epochstore.cli.config.BucketSafetyOption;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.core.history.HistoryReport;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.Environment;
import io.netty.buffer.ByteBufAllocator;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The buckets into which {@code restore} writes a whole cluster. */
final class ClusterRestoreOptions {
    @Option(
            names = "--store",
            paramLabel = "URI",
            description = "The new cluster's comma-separated format buckets: as many as the original has, and empty.")
    private @Nullable String formatUris;

    @Option(
            names = "--added-store",
            paramLabel = "URI",
            description = "An empty bucket for each added chunk bucket of the original, comma-separated.")
    private @Nullable String addedUris;

    @Option(
            names = "--promote",
            description =
                    "Instead of --store: copy nothing, and make the repository itself the store. It then accepts no further backup.")
    private boolean promote;

    @Option(
            names = "--log-store",
            paramLabel = "URI",
            description =
                    "One or three comma-separated empty buckets for the log. By default it is in the chunk buckets.")
    private @Nullable String logUris;

    void validateOptions() {
        checkArgument(
                promote ? formatUris == null && addedUris == null : formatUris != null,
                "specify either --store, with any --added-store, or --promote");
    }

    void restoreCluster(
            Repository repository,
            StoreUri repositoryUri,
            BackupSelection selection,
            BucketSafetyOption safety,
            CopyOptions copy,
            ResultPrinter printer) {
        if (promote) {
            Catalog catalog = repository.renewCatalog();
            var promotion = new Promotion(
                    repository,
                    selection.selectBackup(
                            repository, Optional.of(catalog.promotedBackupId()).filter(_ -> catalog.isPromoted())));
            useTarget(
                    repository.getEnvironment(),
                    promotion.listFormatPrefixes().stream()
                            .map(repositoryUri::appendPrefix)
                            .toList(),
                    promotion.listAddedPrefixes().stream()
                            .map(repositoryUri::appendPrefix)
                            .toList(),
                    safety,
                    printer,
                    target -> promotion.promoteBackup(target, copy.toSettings()));
        } else {
            try (var _ = copy.startReporter()) {
                useTarget(
                        repository.getEnvironment(),
                        parseUris(formatUris),
                        parseUris(addedUris),
                        safety,
                        printer,
                        target -> {
                            var restore = new ClusterRestore(repository, target, copy.toSettings(), copy.getProgress());
                            return LeasedRestore.runRestore(
                                    repository,
                                    () -> selection.selectBackup(repository, restore.findBegunBackupId()),
                                    parseUris(formatUris).toString(),
                                    copy.getProgress(),
                                    restore::restoreBackup);
                        });
            }
        }
    }

    private void useTarget(
            Environment environment,
            List<StoreUri> formatBuckets,
            List<StoreUri> addedBuckets,
            BucketSafetyOption safety,
            ResultPrinter printer,
            Function<RestoreTarget, ClusterRestore.Result> restore) {
        List<StoreUri> logBuckets = parseUris(logUris);
        try (S3Stores stores = S3Stores.open(formatBuckets, environment, ByteBufAllocator.DEFAULT, "restore")) {
            BucketSafetyOption.verifyNewStore(stores);
            ClusterRestore.Result result = restore.apply(new RestoreTarget(
                    stores.getBuckets(),
                    addedBuckets.stream().map(StoreUri::toString).toList(),
                    logBuckets.stream().map(StoreUri::toString).toList(),
                    stores::openBucket,
                    editor -> safety.verifyNewBuckets(
                            editor,
                            Stream.concat(addedBuckets.stream(), logBuckets.stream())
                                    .toList(),
                            environment)));
            printResult(
                    result, formatBuckets.stream().map(StoreUri::toString).collect(Collectors.joining(",")), printer);
            BackupCommands.throwIfDamaged(result.backup());
        }
    }

    private void printResult(ClusterRestore.Result result, String store, ResultPrinter printer) {
        List<HistoryReport.ForkedSegment> segments = result.containers().stream()
                .flatMap(container -> container.segments().stream())
                .toList();
        if (printer.isJson()) {
            segments.forEach(segment -> printer.printResult(segment, ""));
        }
        Instant startTime = Instant.ofEpochMilli(result.backup().startTimeMillis());
        printer.printResult(
                ImmutableMap.of(
                        "backupId",
                        result.backup().backupId(),
                        "startTime",
                        startTime.toString(),
                        "segmentCount",
                        segments.size(),
                        "store",
                        store),
                """
                Restored backup %s of %s, with %s segments. Every segment has a new id.
                Start the nodes with an empty ZooKeeper and the store %s
                Retention is paused until 'epochstore cluster resume-retention'.%s""".formatted(
                                result.backup().backupId(),
                                startTime,
                                segments.size(),
                                store,
                                promote
                                        ? "\nNo inherited chunk is deleted until 'epochstore pin release "
                                                + ClusterRestore.PROMOTION_PIN_ID
                                                + "', which ends the backups. 'backup prune --sweep --force' then deletes their remaining chunks."
                                        : ""));
    }

    private static List<StoreUri> parseUris(@Nullable String uris) {
        return uris == null ? List.of() : StoreUri.parseList(uris);
    }
}
