package io.epochstore.core.layout;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.BinarySearch;
import io.netty.buffer.Unpooled;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;

/**
 * The stored history of the {@link RetentionPause}: permanent objects with consecutive numbers from 1, each of which
 * supersedes the previous one. Thread-safe; every call blocks, and none lists.
 */
public record RetentionPauseRecords(ObjectStore objects, UUID clusterId) {
    /** A record's key is this prefix and its number. */
    public static final String KEY_PREFIX = "retention-pause/V";

    /** Returns a setting that was the latest at some time during the call. */
    public RetentionPause readLatest() {
        return readExisting(findLatestNumber());
    }

    /** Returns once the store holds {@code setting} or one that supersedes it. */
    public void writeIfNewer(RetentionPause setting) {
        byte[] body = new BinaryWriter()
                .writeBoolean(setting.paused())
                .writeVarLong(setting.updateCount())
                .toByteArray();
        for (int number = findLatestNumber(); setting.supersedes(readExisting(number)); number++) {
            String key = formatKey(number + 1);
            objects.create(
                    key, Unpooled.wrappedBuffer(Envelope.encode(ObjectKind.RETENTION_PAUSE, clusterId, key, body)));
        }
    }

    /** Reads and verifies the record at {@code key}, or returns empty if it is absent. */
    public Optional<RetentionPause> readRecord(String key) {
        return objects.readBytes(key, ByteRange.all()).map(bytes -> {
            BinaryReader body = Envelope.decode(ObjectKind.RETENTION_PAUSE, clusterId, key, bytes);
            var setting = new RetentionPause(body.readBoolean(), body.readVarLong());
            body.expectEnd();
            return setting;
        });
    }

    private RetentionPause readExisting(int number) {
        String key = formatKey(number);
        return number == 0
                ? RetentionPause.INITIAL
                : readRecord(key)
                        .orElseThrow(() -> new CorruptObjectException(
                                key, "it is absent, but an earlier request found it present"));
    }

    /** Returns 0 if there is no record. */
    private int findLatestNumber() {
        IntPredicate exists = number -> objects.exists(formatKey(number));
        int absentNumber = 1;
        while (exists.test(absentNumber)) {
            absentNumber = Math.multiplyExact(absentNumber, 2);
        }
        return BinarySearch.findPartitionPoint(absentNumber / 2 + 1, absentNumber, exists) - 1;
    }

    private static String formatKey(int number) {
        return KEY_PREFIX + number;
    }
}
