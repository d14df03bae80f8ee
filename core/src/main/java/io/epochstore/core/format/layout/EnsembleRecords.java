package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;

/** The stored sequence of {@link EnsembleRecord}s, of which the last applies. Thread-safe; every call blocks. */
public final class EnsembleRecords {
    /** A record's key is this prefix and its number. */
    public static final String KEY_PREFIX = "ensemble/V";

    /** How long a requester waits for a refusal by the ensemble that has the store. */
    public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private final NumberedRecords records;

    public EnsembleRecords(ObjectStore objects, UUID clusterId) {
        this.records = new NumberedRecords(objects, clusterId, ObjectKind.ENSEMBLE, KEY_PREFIX);
    }

    /** Returns 0 if there is no record. */
    public int findLatestNumber() {
        return records.findLatestNumber();
    }

    /** Returns whether a cluster has moved from this store to a copy, and none has used this store since. */
    public boolean isMoved() {
        int number = findLatestNumber();
        try {
            return number > 0
                    && readRecord(number).filter(EnsembleRecord::isMove).isPresent();
        } catch (CorruptObjectException _) {
            // A corrupt ensemble record stops no node.
            return false;
        }
    }

    public void createIfAbsent(int number, EnsembleRecord content) {
        records.createIfAbsent(
                number,
                new BinaryWriter()
                        .writeLong(content.ensembleId())
                        .writeBoolean(content.granted())
                        .writeString(content.nodeId()));
    }

    public Optional<EnsembleRecord> readRecord(int number) {
        return readRecord(records.formatKey(number));
    }

    /** Like {@link #readRecord(int)}, but throws {@link CorruptObjectException} if the record is absent. */
    public EnsembleRecord requireRecord(int number) {
        return readRecord(number)
                .orElseThrow(() -> CorruptObjectException.forMissingObject(
                        records.formatKey(number), "ensemble records are permanent"));
    }

    /** Reads and verifies the record at {@code key}, or returns empty if it is absent. */
    public Optional<EnsembleRecord> readRecord(String key) {
        return records.readBody(key).map(body -> {
            var content = new EnsembleRecord(body.readLong(), body.readBoolean(), body.readString());
            body.expectEnd();
            return content;
        });
    }
}
