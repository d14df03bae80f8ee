package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ObjectStore;
import java.util.Optional;
import java.util.UUID;

/**
 * The stored history of the {@link RetentionPause}: permanent objects with consecutive numbers from 1, each of which
 * supersedes the previous one. Thread-safe; every call blocks, and none lists.
 */
public final class RetentionPauseRecords {
    /** A record's key is this prefix and its number. */
    public static final String KEY_PREFIX = "retention-pause/V";

    private final NumberedRecords records;

    public RetentionPauseRecords(ObjectStore objects, UUID clusterId) {
        this.records = new NumberedRecords(objects, clusterId, ObjectKind.RETENTION_PAUSE, KEY_PREFIX);
    }

    /** Returns a setting that was the latest at some time during the call. */
    public RetentionPause readLatest() {
        return readExisting(records.findLatestNumber());
    }

    /** Returns once the store holds {@code setting} or one that supersedes it. */
    public void writeIfNewer(RetentionPause setting) {
        BinaryWriter body = new BinaryWriter().writeBoolean(setting.paused()).writeVarLong(setting.updateCount());
        for (int number = records.findLatestNumber(); setting.supersedes(readExisting(number)); number++) {
            records.createIfAbsent(number + 1, body);
        }
    }

    /** Reads and verifies the record at {@code key}, or returns empty if it is absent. */
    public Optional<RetentionPause> readRecord(String key) {
        return records.readBody(key).map(body -> {
            var setting = new RetentionPause(body.readBoolean(), body.readVarLong());
            body.expectEnd();
            return setting;
        });
    }

    private RetentionPause readExisting(int number) {
        String key = records.formatKey(number);
        return number == 0
                ? RetentionPause.INITIAL
                : readRecord(key)
                        .orElseThrow(() -> new CorruptObjectException(
                                key, "it is absent, but an earlier request found it present"));
    }
}
