package io.epochstore.server.heartbeat;

import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.StoreHealth;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What one member has observed of another. */
public sealed interface PeerHealth {
    long CONGESTED_LATENCY_MILLIS = 1_000;

    /** A container that has waited this long to open or to commit is stalled. */
    Duration STALL_TIMEOUT = Duration.ofSeconds(6);

    /** The peer sent {@code heartbeat} recently. */
    record Alive(Heartbeat heartbeat, long loadBytesPerSecond, long maxWaitMillis) implements PeerHealth {
        public Alive(Heartbeat heartbeat) {
            this(
                    heartbeat,
                    heartbeat.getContainersList().stream()
                            .mapToLong(HostedContainer::getLoadBytesPerSecond)
                            .sum(),
                    heartbeat.getContainersList().stream()
                            .mapToLong(HostedContainer::getWaitMillis)
                            .max()
                            .orElse(0));
        }
    }

    /** Why there is no recent heartbeat. */
    enum Missing implements PeerHealth {
        /** The peer is not monitored, its first heartbeat is not due yet, or no second source has confirmed its failure. */
        UNKNOWN,
        /** The peer is paused or partitioned. */
        SILENT,
        /** It has crashed: its address refuses connections, or belongs to another process. */
        REFUSED;

        @Override
        public Heartbeat heartbeat() {
            return Heartbeat.getDefaultInstance();
        }
    }

    /** Returns the latest heartbeat, or an empty one if the peer is missing. */
    Heartbeat heartbeat();

    default boolean isAlive() {
        return this instanceof Alive;
    }

    default boolean isSilent() {
        return equals(Missing.SILENT);
    }

    /** Returns whether the peer is alive and reports one of {@code healths}. */
    default boolean hasStoreHealth(StoreHealth... healths) {
        return isAlive() && List.of(healths).contains(heartbeat().getStoreHealth());
    }

    /** Returns whether the peer is alive, but its appends or store requests have recently been slow. */
    default boolean isCongested() {
        return hasStoreHealth(StoreHealth.SUSPECT, StoreHealth.UNREACHABLE)
                || heartbeat().getMaxAppendLatencyMillis() > CONGESTED_LATENCY_MILLIS;
    }

    /** Like {@link #isCongested}, but also true during a slow commit or takeover. */
    default boolean isWaitingForStore() {
        return isCongested() || getMaxWaitMillis() > CONGESTED_LATENCY_MILLIS;
    }

    /** Returns whether the peer has recently received a container, reaches the store and has no slow commit pending. */
    default boolean isSlowOnlyFromCatchUp() {
        return heartbeat().getCommits().getCatchingUp()
                && !hasStoreHealth(StoreHealth.SUSPECT, StoreHealth.UNREACHABLE)
                && getMaxWaitMillis() <= CONGESTED_LATENCY_MILLIS;
    }

    default boolean isStalled() {
        return getMaxWaitMillis() >= STALL_TIMEOUT.toMillis();
    }

    default Optional<HostedContainer> findContainer(int containerId) {
        return heartbeat().getContainersList().stream()
                .filter(container -> container.getContainerId() == containerId)
                .findFirst();
    }

    /** Returns the total load of the containers that the peer serves. */
    default long getLoadBytesPerSecond() {
        return this instanceof Alive alive ? alive.loadBytesPerSecond() : 0;
    }

    private long getMaxWaitMillis() {
        return this instanceof Alive alive ? alive.maxWaitMillis() : 0;
    }

    default boolean isFailed() {
        return this instanceof Missing missing && missing != Missing.UNKNOWN;
    }
}
