package io.epochstore.core.format.layout;

import io.epochstore.core.api.ClockPeriod;
import io.epochstore.objectstore.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored copies of the nodes' clock history. Any record is safe to use, and an older one only delays expiry, so writers
 * do not coordinate. Thread-safe; every call blocks.
 */
public final class ClockRecords {
    /** A record's key is this prefix and its number. */
    public static final String KEY_PREFIX = "clock/V";

    private static final Logger LOG = LoggerFactory.getLogger(ClockRecords.class);

    /** A reader that has listed a record needs time to read it, and an alternative if it is damaged. */
    private static final int KEPT_RECORD_COUNT = 4;

    private final NumberedRecords records;

    /** The history of one node, oldest first, as of the time when it was written. */
    public record History(List<ClockPeriod> periods) {}

    public ClockRecords(ObjectStore objects, UUID clusterId) {
        this.records = new NumberedRecords(objects, clusterId, ObjectKind.CLOCK, KEY_PREFIX);
    }

    /** Returns the periods of the last intact record, or none if there is no such record. */
    public List<ClockPeriod> readLatest(Rereader rereader) {
        for (int number : records.listNumbers().reversed()) {
            String key = records.formatKey(number);
            try {
                return rereader.rereadOnFailure(() -> readRecord(key)
                                .orElseThrow(() -> new CorruptObjectException(key, "it is absent, but was listed")))
                        .periods();
            } catch (CorruptObjectException damage) {
                if (damage.isRefused()) {
                    throw damage;
                }
                LOG.warn("Skipping a record of the clock history: {}", damage.getMessage());
            }
        }
        return List.of();
    }

    /** Stores {@code periods}, unless a concurrent writer takes the next number, and deletes the oldest records. */
    public void writeRecord(List<ClockPeriod> periods) {
        List<Integer> numbers = records.listNumbers();
        var body = new BinaryWriter()
                .writeList(
                        periods,
                        (period, writer) ->
                                writer.writeVarLong(period.endAgeMillis()).writeLong(period.timeMillis()));
        records.createIfAbsent(numbers.isEmpty() ? 1 : numbers.getLast() + 1, body);
        int obsoleteCount = Math.clamp(numbers.size() + 1L - KEPT_RECORD_COUNT, 0, ObjectStore.MAX_DELETE_KEYS);
        if (obsoleteCount > 0) {
            // The next writer lists and deletes any key that fails here.
            var _ = records.objects()
                    .delete(numbers.stream()
                            .limit(obsoleteCount)
                            .map(records::formatKey)
                            .toList());
        }
    }

    /** Reads and verifies the record at {@code key}, or returns empty if it is absent. */
    public Optional<History> readRecord(String key) {
        return records.readBody(key).map(body -> {
            var history =
                    new History(body.readList(reader -> new ClockPeriod(reader.readVarLong(), reader.readLong())));
            body.expectEnd();
            return history;
        });
    }
}
