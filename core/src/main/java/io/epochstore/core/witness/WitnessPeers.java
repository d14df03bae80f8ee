package io.epochstore.core.witness;

import io.epochstore.core.api.TakeoverHint;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The other members of a node's cluster, whose memory replaces the {@link WitnessStore} during an outage. Thread-safe. */
public interface WitnessPeers {
    /** Another member. */
    interface Peer {
        /** Calls its {@link NodeWitness#exchangeRecords}. Does not block; the result fails after a few seconds without a response. */
        CompletableFuture<Map<Integer, WitnessRecord>> exchangeRecords(
                long restoreCount, Map<Integer, WitnessRecord> records);
    }

    /** Returns the first {@code maxCount} live members other than this node, in an order that all members share. Makes no request. */
    List<Peer> listPeers(int maxCount);

    /** Returns the committed position of a container in this node's copy of the assignment, or {@link TakeoverHint#NONE}. */
    TakeoverHint getAssignedPosition(int containerId);
}
