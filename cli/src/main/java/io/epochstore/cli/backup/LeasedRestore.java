package io.epochstore.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.epochstore.backup.ReaderLease;
import io.epochstore.backup.copy.Progress;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Repository;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs a restore with a {@link ReaderLease} on its backup. */
final class LeasedRestore {
    /** An interrupted restore can only continue with the same backup, and an operator has to start it again. */
    private static final Duration LEASE_TIMEOUT = Duration.ofDays(1);

    private LeasedRestore() {}

    /**
     * The lease outlasts a failure if {@code progress} shows restored bytes. Only a success ends the leases of earlier runs.
     * {@code target} identifies the runs of one restore.
     */
    static <T> T runRestore(
            Repository repository,
            Supplier<Backup> selectBackup,
            String target,
            Progress progress,
            Function<Backup, T> restore) {
        long readerId = Hashing.sha256().hashString(target, UTF_8).asLong();
        try (ReaderLease lease = ReaderLease.acquire(repository, selectBackup, readerId, LEASE_TIMEOUT)) {
            try {
                return restore.apply(lease.getBackup());
            } catch (RuntimeException failure) {
                if (progress.getTotals().finishedBytes() > 0) {
                    lease.keepUntilTimeout();
                } else {
                    lease.keepOtherLeases();
                }
                lease.explainFailure(failure);
                throw failure;
            }
        }
    }
}
