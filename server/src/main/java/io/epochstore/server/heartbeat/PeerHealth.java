package io.epochstore.server.heartbeat;

import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.StoreHealth;
import java.util.List;

/** What one member has observed of another. */
public sealed interface PeerHealth {
    long CONGESTED_LATENCY_MILLIS = 1_000;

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

    /** Returns whether the peer is alive, but its appends or store requests have recently been slow. */
    default boolean isCongested() {
        return hasStoreHealth(StoreHealth.SUSPECT, StoreHealth.UNREACHABLE)
                || getAppendLatencyMillis() > CONGESTED_LATENCY_MILLIS;
    }

    /** Returns the latency of the peer's slowest recent append, or 0 if there is none or the peer is missing. */
    default long getAppendLatencyMillis() {
        return this instanceof Alive(Heartbeat heartbeat) ? heartbeat.getMaxAppendLatencyMillis() : 0;
    }

    /** Returns the total load of the containers that the peer serves, or 0 if it is missing. */
    default long getLoadBytesPerSecond() {
        return this instanceof Alive(Heartbeat heartbeat)
                ? heartbeat.getContainersList().stream()
                        .mapToLong(HostedContainer::getLoadBytesPerSecond)
                        .sum()
                : 0;
    }

    default boolean isFailed() {
        return this instanceof Missing missing && missing != Missing.UNKNOWN;
    }
}
