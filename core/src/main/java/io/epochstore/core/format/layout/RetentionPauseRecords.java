package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ObjectStore;
import java.util.Optional;
import java.util.UUID;

/**
 * The stored history of the {@link RetentionPause}: permanent objects with consecutive numbers from 1, each of which
 * supersedes the previous one. Thread-safe; every call blocks, and only {@link #fillGaps} lists.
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
        for (int number = records.findLatestNumber(); setting.supersedes(readExisting(number)); number++) {
            createRecord(number + 1, setting);
        }
    }

    /** Stores the last listed setting under each absent number that hides it from {@link #readLatest}, as in a backup. */
    public void fillGaps(Rereader rereader) {
        int lastNumber = records.findHighestListedNumber();
        int latestNumber = records.findLatestNumber();
        if (lastNumber > latestNumber) {
            readIfIntact(lastNumber, rereader).ifPresent(last -> {
                for (int number = lastNumber - 1; number > latestNumber; number--) {
                    createRecord(number, last);
                }
            });
        }
    }

    /** Returns the damage of the latest record, if it outlasts the rereads. */
    public Optional<CorruptObjectException> findDamage(Rereader rereader) {
        try {
            var _ = rereader.rereadOnFailure(this::readLatest);
            return Optional.empty();
        } catch (CorruptObjectException damage) {
            return Optional.of(damage);
        }
    }

    /** Appends a pause after the damaged latest records, which may have held one. Does nothing if the latest is intact. */
    public void replaceDamagedRecord(Rereader rereader) {
        int latestNumber = records.findLatestNumber();
        int number = latestNumber;
        Optional<RetentionPause> intact = readIfIntact(number, rereader);
        while (intact.isEmpty()) {
            intact = readIfIntact(--number, rereader);
        }
        if (number < latestNumber) {
            createRecord(
                    latestNumber + 1, new RetentionPause(true, intact.get().updateCount() + latestNumber - number));
        }
    }

    private Optional<RetentionPause> readIfIntact(int number, Rereader rereader) {
        try {
            return Optional.of(rereader.rereadOnFailure(() -> readExisting(number)));
        } catch (CorruptObjectException damage) {
            if (damage.isRefused()) {
                throw damage;
            }
            return Optional.empty();
        }
    }

    private void createRecord(int number, RetentionPause setting) {
        records.createIfAbsent(
                number, new BinaryWriter().writeBoolean(setting.paused()).writeVarLong(setting.updateCount()));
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
