package io.epochstore.kafka.partition;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeRange;
import io.netty.util.collection.LongObjectHashMap;
import java.util.List;
import java.util.Optional;

/**
 * Durable states of the producers of one partition. It never drops an entry, so a producer that is absent from the scanned ids has stored
 * nothing. Not thread-safe.
 */
final class ProducerTable {
    // Estimated heap sizes. An entry has up to 8/3 slots of the map, and the header and padding of its array.
    private static final int FIXED_BYTES = 256;
    private static final int ENTRY_BYTES = 48;

    private static final int INITIAL_CAPACITY = 2;
    private static final float LOAD_FACTOR = 0.75f;

    private final LongObjectHashMap<byte[]> states = new LongObjectHashMap<>(INITIAL_CAPACITY, LOAD_FACTOR);
    private int heapBytes = FIXED_BYTES;

    /** Scans proceed from the highest id down. Negative once they have covered all ids. */
    private long lastUnscannedId = Long.MAX_VALUE;

    int getHeapBytes() {
        return heapBytes;
    }

    /** Returns empty if only a query can tell. */
    Optional<ProducerState> findState(long producerId) {
        byte[] state = states.get(producerId);
        if (state != null) {
            return Optional.of(ProducerState.decodeCompact(state));
        }
        return producerId > lastUnscannedId ? Optional.of(ProducerState.UNKNOWN) : Optional.empty();
    }

    void putState(long producerId, ProducerState state) {
        byte[] encoded = state.encodeCompact();
        byte[] previous = states.put(producerId, encoded);
        heapBytes += encoded.length + (previous == null ? ENTRY_BYTES : -previous.length);
    }

    Optional<AttributeRange> findUnscannedRange() {
        return lastUnscannedId < 0
                ? Optional.empty()
                : Optional.of(new AttributeRange(PartitionTail.PRODUCER_NAMESPACE, 0, lastUnscannedId));
    }

    /** Adds the result of a scan of {@link #findUnscannedRange} for {@code limit} states. An existing entry is at least as recent. */
    void addPage(List<Attribute> page, int limit) {
        for (Attribute stored : page) {
            if (!states.containsKey(stored.key().index())) {
                putState(stored.key().index(), ProducerState.decode(stored.value()));
            }
        }
        lastUnscannedId = page.size() < limit ? -1 : page.getLast().key().index() - 1;
    }
}
