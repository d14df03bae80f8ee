package io.epochstore.server.heartbeat;

import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A second path for heartbeats, through ZooKeeper. It shares no address, name or firewall rule with the first. */
public interface HeartbeatRelay {
    /**
     * Returns the last heartbeat that {@code peer} has relayed, or a default one, and asks it for another. Returns empty if
     * {@code peer} has no registration. Fails if this member cannot reach ZooKeeper.
     */
    CompletableFuture<Optional<Heartbeat>> pollHeartbeat(Member peer);
}
