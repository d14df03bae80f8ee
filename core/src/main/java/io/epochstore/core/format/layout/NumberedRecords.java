package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.BinarySearch;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;

/** Objects of one kind, with consecutive numbers from 1. Thread-safe; every call blocks. */
public record NumberedRecords(ObjectStore objects, UUID clusterId, ObjectKind kind, String keyPrefix) {
    public String formatKey(int number) {
        return keyPrefix + number;
    }

    /**
     * Returns 0 if there is no record. One 404 proves nothing, and a record may be lost, so the end of the sequence is
     * read again, and so is the number after it.
     */
    public int findLatestNumber() {
        return findLatestNumber(0);
    }

    /** Like {@link #findLatestNumber()}, but searches only above {@code knownNumber}, which has existed. */
    public int findLatestNumber(int knownNumber) {
        IntPredicate exists = number -> objects.exists(formatKey(number));
        int latestNumber = knownNumber;
        while (true) {
            int distance = 1;
            while (exists.test(Math.addExact(latestNumber, distance))) {
                distance = Math.multiplyExact(distance, 2);
            }
            int absentNumber =
                    BinarySearch.findPartitionPoint(latestNumber + distance / 2 + 1, latestNumber + distance, exists);
            if (exists.test(absentNumber + 1)) {
                latestNumber = absentNumber + 1;
            } else if (exists.test(absentNumber)) {
                latestNumber = absentNumber;
            } else {
                return absentNumber - 1;
            }
        }
    }

    /** Returns 0 if there is no record. Unlike {@link #findLatestNumber}, it lists, and so passes a gap of any length. */
    public int findHighestListedNumber() {
        List<Integer> numbers = listNumbers();
        return numbers.isEmpty() ? 0 : numbers.getLast();
    }

    /** Returns the numbers of the existing records in ascending order. */
    List<Integer> listNumbers() {
        return KeyListing.streamKeys(objects, keyPrefix.substring(0, keyPrefix.lastIndexOf('/') + 1))
                .filter(key -> key.matches(Pattern.quote(keyPrefix) + "[1-9][0-9]{0,8}"))
                .map(key -> Integer.parseInt(key.substring(keyPrefix.length())))
                .sorted()
                .toList();
    }

    public void createIfAbsent(int number, BinaryWriter body) {
        String key = formatKey(number);
        objects.create(key, Unpooled.wrappedBuffer(Envelope.encode(kind, clusterId, key, body.toByteArray())));
    }

    /** Returns the verified body of the record at {@code key}, or empty if it is absent. */
    public Optional<BinaryReader> readBody(String key) {
        return objects.readBytes(key, ByteRange.all()).map(bytes -> Envelope.decode(kind, clusterId, key, bytes));
    }
}
