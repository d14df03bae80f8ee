package io.epochstore.cli.recovery;

import io.epochstore.backup.copy.StoredVersion;
import io.epochstore.backup.repository.Backup;
import io.epochstore.backup.repository.Catalog;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.metadata.SegmentRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.slf4j.LoggerFactory;

/** Finds the backups that an erasure does not reach. */
public final class BackupSearch {
    private static final int MAX_CONCURRENT_CONTAINERS = 16;

    private final RepositoryOption repositoryOption;

    /**
     * The ids of the backups that began before an erasure had finished.
     *
     * @param withSegment those in which a selected segment exists, is recoverable or awaits marking
     * @param withPossibleRemnants the others. A pack or a table chunk keeps parts of a segment for a while after its deletion
     * @param unfinished the id that a running or interrupted backup will get, if there is one. It is among {@code withPossibleRemnants}
     */
    public record Result(List<Long> withSegment, List<Long> withPossibleRemnants, List<Long> unfinished) {}

    /** Fails unless {@code uri} is a repository, so that a wrong one is found before the erasure. */
    public BackupSearch(String uri) {
        repositoryOption = RepositoryOption.of(uri);
        repositoryOption.useRepository(_ -> {});
    }

    /** Searches {@code containerIds} of every complete backup for a name that {@code isSelected}. */
    public Result findBackups(List<Integer> containerIds, Predicate<String> isSelected) {
        var result = new Result(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        repositoryOption.useRepository(repository -> {
            Catalog catalog = repository.readIntactCatalog();
            for (Backup backup : catalog.backups()) {
                // A backup of another cluster may have another container count.
                List<Boolean> matches = containerIds.stream()
                        .filter(containerId ->
                                containerId < repository.getIdentity().containerCount())
                        .gather(Gatherers.mapConcurrent(
                                MAX_CONCURRENT_CONTAINERS,
                                (Integer containerId) -> hasSegment(repository, backup, containerId, isSelected)))
                        .toList();
                (matches.contains(true) ? result.withSegment() : result.withPossibleRemnants()).add(backup.backupId());
            }
            // An attempt registers before it releases a pin, for which the erasure has waited.
            if (!catalog.attemptNumbers().isEmpty()
                    && !catalog.supersedesAttempts(catalog.attemptNumbers())
                    && !catalog.isPromoted()) {
                result.unfinished().add(catalog.getNextBackupId());
                result.withPossibleRemnants().add(catalog.getNextBackupId());
            }
        });
        return result;
    }

    /** A prune, or the audit of a promoted cluster, may have deleted the tables. Such a backup can still have remnants. */
    private static boolean hasSegment(
            Repository repository, Backup backup, int containerId, Predicate<String> isSelected) {
        try {
            return StoredVersion.read(repository, backup, containerId)
                    .getRows()
                    .scanSegments(0)
                    .map(SegmentRow::name)
                    .anyMatch(isSelected);
        } catch (CorruptObjectException failure) {
            LoggerFactory.getLogger(BackupSearch.class)
                    .warn(
                            "Cannot search backup {}, which may hold the whole segments: {}",
                            backup.backupId(),
                            failure.getMessage());
            return false;
        }
    }
}
