package io.epochstore.core.format.layout;

import io.epochstore.objectstore.ObjectStore;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;

/** A counter in one bucket, whose value is the highest number of a record. It shows which of two buckets is older. Not thread-safe; methods block. */
public final class GenerationRecords {
    /** A record's key is this prefix and its number. */
    public static final String KEY_PREFIX = "generation/V";

    private static final int KEPT_RECORD_COUNT = 4;

    /** One request deletes the surplus. */
    private static final int MAX_RECORD_COUNT = 32;

    private final NumberedRecords records;
    private final NavigableSet<Integer> numbers;

    private GenerationRecords(NumberedRecords records) {
        this.records = records;
        this.numbers = new TreeSet<>(records.listNumbers());
    }

    /** Lists the records of {@code bucket}. The result does not see those that another process creates later. */
    public static GenerationRecords listRecords(ObjectStore bucket, UUID clusterId) {
        return new GenerationRecords(new NumberedRecords(bucket, clusterId, ObjectKind.GENERATION, KEY_PREFIX));
    }

    /** The content of one record. */
    public record Generation(int number) {}

    /** Returns the verified record at {@code key}, or empty if it is absent. */
    public static Optional<Generation> readRecord(ObjectStore bucket, UUID clusterId, String key) {
        return new NumberedRecords(bucket, clusterId, ObjectKind.GENERATION, KEY_PREFIX)
                .readBody(key)
                .map(_ -> new Generation(Integer.parseInt(key.substring(KEY_PREFIX.length()))));
    }

    /** Returns 0 if there is no record. */
    public int getGeneration() {
        return numbers.isEmpty() ? 0 : numbers.getLast();
    }

    /** Makes the counter at least {@code generation}. */
    public void raiseGeneration(int generation) {
        if (generation <= getGeneration()) {
            return;
        }
        records.createIfAbsent(generation, new BinaryWriter());
        numbers.add(generation);
        if (numbers.size() > MAX_RECORD_COUNT) {
            List<Integer> obsolete = numbers.stream()
                    .limit(Math.min(numbers.size() - KEPT_RECORD_COUNT, ObjectStore.MAX_DELETE_KEYS))
                    .toList();
            // The next listing finds any key that fails here.
            var _ = records.objects()
                    .delete(obsolete.stream().map(records::formatKey).toList());
            obsolete.forEach(numbers::remove);
        }
    }
}
