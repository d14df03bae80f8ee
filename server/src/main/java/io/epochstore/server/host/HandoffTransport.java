package io.epochstore.server.host;

import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.protocol.v1.peer.HandOffRequest;
import io.epochstore.protocol.v1.peer.HandOffResponse;
import io.epochstore.protocol.v1.peer.Member;
import java.util.concurrent.CompletableFuture;

/** The calls from the target of a planned handoff to the container's owner. */
public interface HandoffTransport {
    /** Returns how far {@code owner} has committed. Fails after a short deadline. */
    CompletableFuture<EpochPosition> requestPosition(Member owner, int containerId);

    /** Returns the epoch that {@code owner} has created for the caller. Fails after a short deadline. */
    CompletableFuture<HandOffResponse> requestHandoff(Member owner, HandOffRequest request);
}
