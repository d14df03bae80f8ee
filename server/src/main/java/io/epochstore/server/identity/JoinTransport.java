package io.epochstore.server.identity;

import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.VerifyJoinRequest;
import io.epochstore.protocol.v1.peer.VerifyJoinResponse;
import java.util.concurrent.CompletableFuture;

/** The call with which a node proves that it uses the buckets of a member. */
public interface JoinTransport {
    /** Does not block. The result fails with a gRPC status if {@code verifier} gives no answer. */
    CompletableFuture<VerifyJoinResponse> requestVerification(Member verifier, VerifyJoinRequest request);
}
