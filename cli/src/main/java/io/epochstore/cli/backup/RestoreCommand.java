package io.epochstore.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.backup.repository.Repository;
import io.epochstore.cli.client.ConnectionOptions;
import io.epochstore.cli.config.BucketSafetyOption;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.recovery.RepositoryOption;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code epochstore restore}. */
@Command(
        name = "restore",
        description =
                "Restore a backup into empty buckets, or some of its segments into a running cluster. Run it again to continue after an interruption.")
public final class RestoreCommand implements Runnable {
    @Mixin
    private RepositoryOption repositoryOption;

    @Mixin
    private BackupSelection selection;

    @ArgGroup(exclusive = false, heading = "To restore the cluster:%n")
    private @Nullable ClusterRestoreOptions cluster;

    @ArgGroup(exclusive = false, heading = "To restore segments:%n")
    private @Nullable SegmentRestoreOptions segments;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private BucketSafetyOption safety;

    @Mixin
    private CopyOptions copy;

    @Mixin
    private ResultPrinter printer;

    @Override
    public void run() {
        checkArgument((cluster == null) != (segments == null), "specify one of --store, --promote and --segment");
        if (cluster != null) {
            cluster.validateOptions();
        }
        repositoryOption.useRepository(repository -> {
            if (cluster != null) {
                cluster.restoreCluster(repository, repositoryOption.parseUri(), selection, safety, copy, printer);
            } else if (segments != null) {
                restoreSegments(repository, segments);
            }
        });
    }

    private void restoreSegments(Repository repository, SegmentRestoreOptions options) {
        var _ = LeasedRestore.runRestore(
                repository,
                () -> selection.selectBackup(repository),
                options.describeTarget(),
                copy.getProgress(),
                backup -> {
                    options.restoreSegments(repository, backup, connection, copy, printer);
                    return backup;
                });
    }
}
