package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ObjectStore;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * The numbered records of the accepted restores of a store. A container serves only in a history that began with or after the
 * latest one. They are in the store, so that an import continues after the loss of ZooKeeper's data. All methods block.
 */
public final class ImportRecords {
    public static final String KEY_PREFIX = "import/V";

    /** Each id is stored under this many numbers, so that it outlasts the loss of one object. */
    private static final int COPY_COUNT = 2;

    private final NumberedRecords records;

    public record Acceptance(long importId) {}

    public ImportRecords(ObjectStore objects, UUID clusterId) {
        records = new NumberedRecords(objects, clusterId, ObjectKind.IMPORT, KEY_PREFIX);
    }

    /** Records an acceptance, whose random {@code importId} is positive. */
    public void append(long importId) {
        int lastNumber = records.findLatestNumber() + COPY_COUNT;
        for (int number = lastNumber - COPY_COUNT + 1; number <= lastNumber; number++) {
            records.createIfAbsent(number, new BinaryWriter().writeVarLong(importId));
        }
    }

    /**
     * Returns the id of the latest acceptance, if there has been one.
     *
     * @throws CorruptObjectException if both of its copies are damaged
     */
    public OptionalLong findLatestId() {
        int number = records.findLatestNumber();
        if (number == 0) {
            return OptionalLong.empty();
        }
        try {
            return OptionalLong.of(readId(number));
        } catch (CorruptObjectException damage) {
            if (damage.isRefused() || number == 1) {
                throw damage;
            }
            return OptionalLong.of(readId(number - 1));
        }
    }

    /** Returns the record at {@code key}, or empty if it is absent. */
    public Optional<Acceptance> readRecord(String key) {
        return records.readBody(key).map(body -> {
            var acceptance = new Acceptance(body.readVarLong());
            var _ = TaggedFields.readFrom(body);
            return acceptance;
        });
    }

    private long readId(int number) {
        String key = records.formatKey(number);
        return readRecord(key)
                .orElseThrow(() -> CorruptObjectException.forMissingObject(key, "an earlier read found it present"))
                .importId();
    }
}
