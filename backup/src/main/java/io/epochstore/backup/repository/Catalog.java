package io.epochstore.backup.repository;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.TaggedFields;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One version of a repository's state. Each change creates the next {@code number}, so all changes are serializable.
 *
 * @param number 0 for the empty version, which is not stored
 * @param backups the retained backups, oldest first. The latest one is dropped only by {@link #dropPromotedBackups}
 * @param dropped the backups that a prune has dropped, and whose objects it may still have to delete
 * @param attemptNumbers the attempts that may have uploaded objects, and have not published a backup
 * @param promotedBackupId the backup that has become a cluster, or 0. Only {@link #dropPromotedBackups} follows a promotion
 */
public record Catalog(
        int number, List<Backup> backups, List<Backup> dropped, List<Integer> attemptNumbers, long promotedBackupId) {
    static final Catalog EMPTY = new Catalog(0, List.of(), List.of(), List.of(), 0);

    private static final int PROMOTED_BACKUP_TAG = 1;

    /** A sweep depends only on the highest number, so the list can omit the oldest ones. */
    private static final int MAX_ATTEMPT_NUMBERS = 64;

    public Catalog {
        backups = List.copyOf(backups);
        dropped = List.copyOf(dropped);
        attemptNumbers = List.copyOf(attemptNumbers);
    }

    public Optional<Backup> findLatest() {
        return backups.isEmpty() ? Optional.empty() : Optional.of(backups.getLast());
    }

    public long getNextBackupId() {
        return findLatest().map(Backup::backupId).orElse(0L) + 1;
    }

    /** Returns whether each of {@code attempts} pinned its versions no later than the latest backup did. After a promotion, the cluster uploads too. */
    public boolean supersedesAttempts(List<Integer> attempts) {
        return !backups.isEmpty()
                && !isPromoted()
                && attempts.stream()
                        .allMatch(attempt -> attempt <= backups.getLast().baseNumber());
    }

    public boolean isPromoted() {
        return promotedBackupId != 0;
    }

    public void verifyNotPromoted() {
        checkArgument(
                !isPromoted(),
                "backup %s of the repository has been promoted to a cluster, so the repository cannot change. After 'epochstore pin release 1', 'backup prune --sweep --force' deletes all its backups",
                promotedBackupId);
    }

    /** Returns the successor that registers an attempt under its own number. */
    public Catalog addAttempt() {
        return createSuccessor(backups, dropped, Stream.concat(attemptNumbers.stream(), Stream.of(number + 1)), 0);
    }

    /** Returns an equal successor, which makes every concurrent change start again. */
    public Catalog incrementNumber() {
        return createSuccessor(backups, dropped, attemptNumbers.stream(), 0);
    }

    public Catalog addBackup(Backup backup) {
        return createSuccessor(
                Stream.concat(backups.stream(), Stream.of(backup)).toList(),
                dropped,
                omitElements(attemptNumbers, List.of(backup.attemptNumber())).stream(),
                0);
    }

    /** Returns the successor that drops {@code obsolete}, which must not contain the latest backup. */
    public Catalog dropBackups(List<Backup> obsolete) {
        checkArgument(
                findLatest().filter(obsolete::contains).isEmpty(), "obsolete %s contains the latest backup", obsolete);
        return createSuccessor(
                omitElements(backups, obsolete),
                Stream.concat(dropped.stream(), obsolete.stream()).toList(),
                attemptNumbers.stream(),
                0);
    }

    /** Returns the successor without the dropped backups {@code deleted} and the attempts {@code swept}, and with the attempts {@code unswept}. */
    public Catalog completePrune(List<Backup> deleted, List<Integer> swept, List<Integer> unswept) {
        return createSuccessor(
                backups,
                omitElements(dropped, deleted),
                Stream.concat(omitElements(attemptNumbers, swept).stream(), unswept.stream()),
                0);
    }

    public Catalog promoteBackup(Backup backup) {
        return createSuccessor(backups, dropped, attemptNumbers.stream(), backup.backupId());
    }

    /** Returns the successor of a promoted catalog that drops all its backups. */
    public Catalog dropPromotedBackups() {
        checkArgument(isPromoted(), "catalog %s records no promotion", number);
        return new Catalog(
                number + 1,
                List.of(),
                Stream.concat(dropped.stream(), backups.stream()).toList(),
                List.of(),
                promotedBackupId);
    }

    private Catalog createSuccessor(
            List<Backup> newBackups, List<Backup> newDropped, Stream<Integer> newAttempts, long newPromotedId) {
        verifyNotPromoted();
        List<Integer> highestAttempts = newAttempts
                .distinct()
                .sorted(Comparator.reverseOrder())
                .limit(MAX_ATTEMPT_NUMBERS)
                .toList();
        return new Catalog(number + 1, newBackups, newDropped, highestAttempts.reversed(), newPromotedId);
    }

    private static <T> List<T> omitElements(List<T> elements, List<T> omitted) {
        Set<T> omittedSet = new HashSet<>(omitted);
        return elements.stream()
                .filter(element -> !omittedSet.contains(element))
                .toList();
    }

    void writeTo(BinaryWriter writer) {
        writer.writeList(backups, Backup::writeTo)
                .writeList(dropped, Backup::writeTo)
                .writeList(attemptNumbers, (attempt, list) -> list.writeVarInt(attempt));
        if (isPromoted()) {
            TaggedFields.writeField(writer, PROMOTED_BACKUP_TAG, field -> field.writeVarLong(promotedBackupId));
        }
    }

    static Catalog readFrom(BinaryReader reader, int number) {
        return new Catalog(
                number,
                reader.readList(Backup::readFrom),
                reader.readList(Backup::readFrom),
                reader.readList(BinaryReader::readVarInt),
                TaggedFields.readFrom(reader, PROMOTED_BACKUP_TAG)
                        .readField(PROMOTED_BACKUP_TAG, BinaryReader::readVarLong)
                        .orElse(0L));
    }
}
