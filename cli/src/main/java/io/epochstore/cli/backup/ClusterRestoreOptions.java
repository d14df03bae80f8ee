package io.epochstore.cli.backup;

import com.google.common.collect.ImmutableMap;
import io.epochstore.backup.ClusterRestore;
import io.epochstore.backup.RestoreTarget;
import io.epochstore.backup.repository.Backup;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The buckets into which {@code restore} writes a whole cluster. */
final class ClusterRestoreOptions {
    @Option(
            names = "--store",
            required = true,
            paramLabel = "URI",
            description = "The new cluster's comma-separated format buckets: as many as the original has, and empty.")
    private String formatUris;

    @Option(
            names = "--added-store",
            paramLabel = "URI",
            description = "An empty bucket for each added chunk bucket of the original, comma-separated.")
    private @Nullable String addedUris;

    @Option(
            names = "--log-store",
            paramLabel = "URI",
            description =
                    "One or three comma-separated empty buckets for the log. By default it is in those of --store.")
    private @Nullable String logUris;

    void restoreCluster(
            Repository repository,
            BackupSelection selection,
            BucketSafetyOption safety,
            CopyOptions copy,
            ResultPrinter printer) {
        Environment environment = repository.getEnvironment();
        List<StoreUri> addedBuckets = parseUris(addedUris);
        List<StoreUri> logBuckets = parseUris(logUris);
        try (S3Stores stores = S3Stores.open(parseUris(formatUris), environment, ByteBufAllocator.DEFAULT, "restore");
                var _ = copy.startReporter()) {
            var target = new RestoreTarget(
                    stores.getBuckets(),
                    addedBuckets.stream().map(StoreUri::toString).toList(),
                    logBuckets.stream().map(StoreUri::toString).toList(),
                    stores::openBucket,
                    editor -> safety.verifyNewBuckets(
                            editor,
                            Stream.concat(addedBuckets.stream(), logBuckets.stream())
                                    .toList(),
                            environment));
            var restore = new ClusterRestore(repository, target, copy.toSettings(), copy.getProgress());
            Backup backup = selection.selectBackup(repository, restore.findBegunBackupId());
            BucketSafetyOption.verifyNewStore(stores);
            printResult(restore.restoreBackup(backup), printer);
            BackupCommands.throwIfDamaged(backup);
        }
    }

    private static void printResult(ClusterRestore.Result result, ResultPrinter printer) {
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
                        segments.size()),
                """
                Restored backup %s of %s, with %s segments. Every segment has a new id.
                Start the nodes with this store and an empty ZooKeeper.
                Retention is paused until 'epochstore cluster resume-retention'.""".formatted(result.backup().backupId(), startTime, segments.size()));
    }

    private static List<StoreUri> parseUris(@Nullable String uris) {
        return uris == null ? List.of() : StoreUri.parseList(uris);
    }
}
