package io.epochstore.server.cluster;

import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.StoreHealth;
import java.util.List;

/** What one member has observed of another. */
sealed interface PeerHealth {
    /** The peer sent {@code heartbeat} recently. */
    record Alive(Heartbeat heartbeat) implements PeerHealth {}

    /** Why there is no recent heartbeat. */
    enum Missing implements PeerHealth {
        /** The peer is not monitored, or its first heartbeat is not due yet. */
        UNKNOWN,
        /** The peer is paused or partitioned, or the observer is partitioned. */
        SILENT,
        /** Its address refuses connections or belongs to another process. */
        REFUSED
    }

    /** Returns whether the peer is alive and reports one of {@code healths}. */
    default boolean hasStoreHealth(StoreHealth... healths) {
        return this instanceof Alive(Heartbeat heartbeat) && List.of(healths).contains(heartbeat.getStoreHealth());
    }

    default boolean isFailed() {
        return this instanceof Missing missing && missing != Missing.UNKNOWN;
    }
}
