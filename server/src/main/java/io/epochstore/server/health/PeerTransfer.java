package io.epochstore.server.health;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.peer.Member;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends a payload to another member, which returns it. */
public interface PeerTransfer {
    /** Uses a new connection, and fails after {@code timeout}. */
    CompletableFuture<?> echoPayload(Member peer, ByteString payload, Duration timeout);
}
