package io.epochstore.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.backup.repository.Backup;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PruneOptionsTest {
    /** Backups 2 and 3 repeat a container of backup 1, and therefore have its start time. */
    @Test
    void backupThatRepeatsAContainerAgesFromItsEnd() {
        List<Backup> backups = List.of(
                createBackup(1, 0, 1000),
                createBackup(2, 0, 30_000),
                createBackup(3, 0, 70_000),
                createBackup(4, 100_000, 101_000));
        PruneOptions options = CommandLine.populateCommand(new PruneOptions(), "--keep-within=60s");

        assertThat(options.selectObsolete(backups, 102_000))
                .extracting(Backup::backupId)
                .containsExactly(1L, 2L);
    }

    private static Backup createBackup(int id, long startTimeMillis, long endTimeMillis) {
        return new Backup(id, id, 0, startTimeMillis, endTimeMillis, List.of(), 0, 0, 0);
    }
}
