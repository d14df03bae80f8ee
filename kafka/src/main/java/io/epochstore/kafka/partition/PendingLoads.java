package io.epochstore.kafka.partition;

import io.epochstore.server.memory.EvictingBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The loads of partitions' states that the latest fetch of a connection did not wait for, because other partitions had records. The next
 * fetch reports their outcomes, which a consumer of a busy partition would otherwise never learn. Thread-safe.
 */
public final class PendingLoads {
    private static final int ENTRY_BYTES = 512;

    /** An idle connection keeps its entries. The loads that do not fit follow once earlier ones have been reported. */
    private static final int MAX_ENTRY_COUNT = 256;

    public record Key(String segmentName, long fetchOffset) {}

    /** A load is linearizable if it started after a request for its key had arrived. */
    public record Load(CompletableFuture<Partition.State> state, boolean isLinearizable) {}

    private final EvictingBudget.Account heap;
    private Map<Key, Load> loads = Map.of();

    /** Its entries are charged to {@code heap}, and end with that account. */
    public PendingLoads(EvictingBudget.Account heap) {
        this.heap = heap;
    }

    /** Removes and returns all loads. */
    public synchronized Map<Key, Load> takeLoads() {
        Map<Key, Load> taken = loads;
        loads = Map.of();
        heap.release((long) taken.size() * ENTRY_BYTES);
        return taken;
    }

    /** Replaces the loads with as many of {@code unfinished} as fit. */
    public synchronized void replaceLoads(Map<Key, Load> unfinished) {
        var _ = takeLoads();
        loads = new HashMap<>();
        unfinished.forEach((key, load) -> {
            if (loads.size() < MAX_ENTRY_COUNT && heap.tryChargeSpare(ENTRY_BYTES)) {
                loads.put(key, load);
            }
        });
    }
}
