package io.epochstore.core.witness;

import io.epochstore.core.api.TakeoverHint;
import java.util.HashMap;
import java.util.Map;

/** The positions and revocations that this node holds in memory for its peers. Thread-safe. */
final class PeerRecords {
    private final Map<Integer, WitnessRecord> records = new HashMap<>();
    private long restoreCount;

    /**
     * Applies the position and then the revocation in {@code received}, and returns the container's record.
     *
     * @param known a committed position that this node has from another source, or {@link TakeoverHint#NONE}
     */
    synchronized WitnessRecord mergeRecord(int containerId, WitnessRecord received, TakeoverHint known) {
        if (received.restoreCount() != restoreCount) {
            restoreCount = received.restoreCount();
            records.clear();
        }
        WitnessRecord merged =
                records.getOrDefault(containerId, WitnessRecord.EMPTY).withPosition(restoreCount, known);
        if (merged.accepts(restoreCount, received.position())) {
            merged = merged.withPosition(restoreCount, received.position());
        }
        merged = merged.withRevokedEpoch(received.revokedEpoch());
        records.put(containerId, merged);
        return merged;
    }
}
