package io.epochstore.server.host;

import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.protocol.v1.peer.HandOffRequest;
import io.epochstore.protocol.v1.peer.Member;
import java.util.concurrent.CompletableFuture;

/** The call from the target of a planned handoff to the container's owner. */
public interface HandoffTransport {
    /** Returns where {@code owner} sealed the container. Fails after a short deadline. */
    CompletableFuture<EpochPosition> requestHandoff(Member owner, HandOffRequest request);
}
