package io.epochstore.verifier.scenario;

import com.google.common.primitives.Longs;
import io.epochstore.verifier.history.Payload;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** Finds the first eight bytes of incompressible payloads in raw objects. Thread-safe. */
final class PayloadSearch {
    private static final int FILTER_MASK = (1 << 20) - 1;

    private final Map<Long, Integer> payloadIdsByFirstBytes = new HashMap<>();
    private final BitSet filter = new BitSet();
    private final Set<Integer> foundIds = new ConcurrentSkipListSet<>();

    PayloadSearch(Collection<Payload> payloads) {
        for (Payload payload : payloads) {
            long firstBytes = Longs.fromByteArray(payload.encodeBytes().toByteArray());
            payloadIdsByFirstBytes.put(firstBytes, payload.id());
            filter.set((int) firstBytes & FILTER_MASK);
        }
    }

    void searchObject(byte[] bytes) {
        long window = 0;
        for (byte value : bytes) {
            window = (window << Byte.SIZE) | Byte.toUnsignedLong(value);
            if (filter.get((int) window & FILTER_MASK) && payloadIdsByFirstBytes.containsKey(window)) {
                foundIds.add(payloadIdsByFirstBytes.get(window));
            }
        }
    }

    Set<Integer> getFoundIds() {
        return foundIds;
    }
}
