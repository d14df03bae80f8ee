package io.epochstore.cli.backup;

import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Repository;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects one backup. */
final class BackupSelection {
    @Option(
            names = "--backup",
            paramLabel = "ID",
            description = "An id from 'backup list'; by default, the latest backup.")
    private @Nullable Long backupId;

    boolean isGiven() {
        return backupId != null;
    }

    Backup selectBackup(Repository repository) {
        return selectBackup(repository, Optional.empty());
    }

    /** Returns the backup that the option names, or else {@code defaultId}, or else the latest one. */
    Backup selectBackup(Repository repository, Optional<Long> defaultId) {
        Optional<Long> selectedId = Optional.ofNullable(backupId).or(() -> defaultId);
        return repository.readIntactCatalog().backups().reversed().stream()
                .filter(backup -> backup.backupId() == selectedId.orElse(backup.backupId()))
                .findFirst()
                .orElseThrow(() -> new CommandFailedException(
                        ExitCodes.NOT_FOUND,
                        "the repository has no "
                                + selectedId.map(id -> "backup " + id).orElse("complete backup")));
    }
}
