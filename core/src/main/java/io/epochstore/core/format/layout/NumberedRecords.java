package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.BinarySearch;
import io.netty.buffer.Unpooled;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;

/** Permanent objects of one kind, with consecutive numbers from 1. Thread-safe; every call blocks, and none lists. */
record NumberedRecords(ObjectStore objects, UUID clusterId, ObjectKind kind, String keyPrefix) {
    String formatKey(int number) {
        return keyPrefix + number;
    }

    /** Returns 0 if there is no record. */
    int findLatestNumber() {
        IntPredicate exists = number -> objects.exists(formatKey(number));
        int absentNumber = 1;
        while (exists.test(absentNumber)) {
            absentNumber = Math.multiplyExact(absentNumber, 2);
        }
        return BinarySearch.findPartitionPoint(absentNumber / 2 + 1, absentNumber, exists) - 1;
    }

    void createIfAbsent(int number, BinaryWriter body) {
        String key = formatKey(number);
        objects.create(key, Unpooled.wrappedBuffer(Envelope.encode(kind, clusterId, key, body.toByteArray())));
    }

    /** Returns the verified body of the record at {@code key}, or empty if it is absent. */
    Optional<BinaryReader> readBody(String key) {
        return objects.readBytes(key, ByteRange.all()).map(bytes -> Envelope.decode(kind, clusterId, key, bytes));
    }
}
