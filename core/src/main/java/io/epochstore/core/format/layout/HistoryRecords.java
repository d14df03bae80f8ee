package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The numbered records from which a search finds a container's latest history. Each repeats a terminal epoch record, so that
 * neither the loss nor the replacement of one object can return the container to an earlier history. All methods block.
 */
public final class HistoryRecords {
    public static final String KEY_PREFIX = "history/";

    private final ContainerStore store;
    private final NumberedRecords records;

    /**
     * One attempt to start a history.
     *
     * @param firstEpoch has no record while the attempt is unfinished, and a terminal one if another attempt has replaced it
     * @param endedEpoch the last epoch that had a state before the attempt, or 0
     * @param renewsAllIds whether the container is a copy, so that every segment needs a new id
     * @param importId the {@linkplain ImportRecords accepted restore} that the attempt imports, or 0
     */
    public record Start(long firstEpoch, long endedEpoch, boolean renewsAllIds, long importId) {}

    public HistoryRecords(ContainerStore store) {
        this.store = store;
        records = new NumberedRecords(
                store.objects(), store.clusterId(), ObjectKind.HISTORY, formatPrefix(store.containerId()) + "V");
    }

    public static String formatPrefix(int containerId) {
        return KEY_PREFIX + "c" + containerId + "/";
    }

    /** Returns the keys of which one exists if there is any record, even after the loss of an object. */
    public List<String> listFirstKeys() {
        return List.of(records.formatKey(1), records.formatKey(2));
    }

    /** Returns the intact record with the highest number. */
    public Optional<Start> findLatest() {
        return IntStream.iterate(records.findLatestNumber(), number -> number > 0, number -> number - 1)
                .mapToObj(this::readIfIntact)
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** Returns all intact records. Unlike {@link #findLatest}, it lists. */
    public List<Start> readAll() {
        return IntStream.rangeClosed(1, records.findHighestListedNumber())
                .mapToObj(this::readIfIntact)
                .flatMap(Optional::stream)
                .toList();
    }

    /** Returns once a record holds {@code start}. A copy may lack earlier records, so this also fills their numbers. */
    public void append(Start start) {
        BinaryWriter body = new BinaryWriter()
                .writeVarLong(start.firstEpoch())
                .writeVarLong(start.endedEpoch())
                .writeBoolean(start.renewsAllIds())
                .writeVarLong(start.importId());
        int highestNumber = records.findHighestListedNumber();
        for (int number = 1; ; number++) {
            if (number > highestNumber || !store.objects().exists(records.formatKey(number))) {
                records.createIfAbsent(number, body);
            }
            if (number > highestNumber && readIfIntact(number).equals(Optional.of(start))) {
                return;
            }
        }
    }

    /** Returns the record at {@code key}, which may be of any container, or empty if it is absent. */
    public static Optional<Start> readRecord(ObjectStore objects, UUID clusterId, String key) {
        return new NumberedRecords(objects, clusterId, ObjectKind.HISTORY, KEY_PREFIX)
                .readBody(key)
                .map(body -> {
                    var start =
                            new Start(body.readVarLong(), body.readVarLong(), body.readBoolean(), body.readVarLong());
                    var _ = TaggedFields.readFrom(body);
                    return start;
                });
    }

    private Optional<Start> readIfIntact(int number) {
        try {
            return store.rereadOnFailure(
                    () -> readRecord(store.objects(), store.clusterId(), records.formatKey(number)));
        } catch (CorruptObjectException damage) {
            if (damage.isRefused()) {
                throw damage;
            }
            return Optional.empty();
        }
    }
}
