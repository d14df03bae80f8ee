package io.epochstore.backup.repository;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.TaggedFields;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One version of a repository's state. Each change creates the next {@code number}, so all changes are serializable.
 *
 * @param number 0 for the empty version, which is not stored
 * @param backups the retained backups, oldest first. The latest one is never dropped
 * @param dropped the backups that a prune has dropped, and whose objects it may still have to delete
 * @param attemptNumbers the attempts that may have uploaded objects, and have not published a backup
 */
public record Catalog(int number, List<Backup> backups, List<Backup> dropped, List<Integer> attemptNumbers) {
    static final Catalog EMPTY = new Catalog(0, List.of(), List.of(), List.of());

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

    /** Returns whether every attempt that has uploaded an object pinned its versions no later than the latest backup did. */
    public boolean areAttemptsSuperseded() {
        return !backups.isEmpty()
                && attemptNumbers.stream()
                        .allMatch(attempt -> attempt <= backups.getLast().baseNumber());
    }

    /** Returns the successor that registers an attempt under its own number. */
    public Catalog addAttempt() {
        return new Catalog(
                number + 1,
                backups,
                dropped,
                Stream.concat(attemptNumbers.stream(), Stream.of(number + 1))
                        .skip(Math.max(0, attemptNumbers.size() + 1 - MAX_ATTEMPT_NUMBERS))
                        .toList());
    }

    public Catalog addBackup(Backup backup) {
        return new Catalog(
                number + 1,
                Stream.concat(backups.stream(), Stream.of(backup)).toList(),
                dropped,
                omitElements(attemptNumbers, List.of(backup.attemptNumber())));
    }

    /** Returns the successor that drops {@code obsolete}, which must not contain the latest backup. */
    public Catalog dropBackups(List<Backup> obsolete) {
        checkArgument(
                findLatest().filter(obsolete::contains).isEmpty(), "obsolete %s contains the latest backup", obsolete);
        return new Catalog(
                number + 1,
                omitElements(backups, obsolete),
                Stream.concat(dropped.stream(), obsolete.stream()).toList(),
                attemptNumbers);
    }

    /** Returns the successor without the dropped backups {@code deleted} and the attempts {@code swept}. */
    public Catalog completePrune(List<Backup> deleted, List<Integer> swept) {
        return new Catalog(number + 1, backups, omitElements(dropped, deleted), omitElements(attemptNumbers, swept));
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
    }

    static Catalog readFrom(BinaryReader reader, int number) {
        var catalog = new Catalog(
                number,
                reader.readList(Backup::readFrom),
                reader.readList(Backup::readFrom),
                reader.readList(BinaryReader::readVarInt));
        var _ = TaggedFields.readFrom(reader);
        return catalog;
    }
}
