package io.epochstore.server.heartbeat;

import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Cancellable;
import io.grpc.Status;
import java.util.function.Consumer;

/** Opens heartbeat streams from other members. */
public interface HeartbeatTransport {
    /** Connects without backoff. Callbacks run on any thread; {@code onClosed} runs once, when the stream ends. */
    Cancellable watchHeartbeats(Member peer, Consumer<Heartbeat> onHeartbeat, Consumer<Status> onClosed);
}
