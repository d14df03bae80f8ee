package io.epochstore.cli.backup;

import io.epochstore.cli.config.BucketSafetyOption;
import io.epochstore.cli.output.ResultPrinter;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code epochstore restore}. */
@Command(
        name = "restore",
        description = "Restore a backup into empty buckets. Run it again to continue after an interruption.")
public final class RestoreCommand implements Runnable {
    @Mixin
    private RepositoryOption repositoryOption;

    @Mixin
    private BackupSelection selection;

    @ArgGroup(exclusive = false, multiplicity = "1", heading = "To restore the cluster:%n")
    private ClusterRestoreOptions cluster;

    @Mixin
    private BucketSafetyOption safety;

    @Mixin
    private CopyOptions copy;

    @Mixin
    private ResultPrinter printer;

    @Override
    public void run() {
        repositoryOption.useRepository(
                repository -> cluster.restoreCluster(repository, selection, safety, copy, printer));
    }
}
