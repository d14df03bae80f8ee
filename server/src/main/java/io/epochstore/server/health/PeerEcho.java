package io.epochstore.server.health;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sends {@code payload} to a random peer and back. If that is slow, the fastest of several peers counts instead, so that
 * the result describes this node's link and not a peer's. With one peer it could not, so there is no sample.
 */
record PeerEcho(Supplier<List<Member>> peers, PeerTransfer transport, ByteString payload, Environment environment)
        implements TransferProbe.Transfer {
    private static final int RETRY_PEER_COUNT = 3;
    private static final int FIRST_FORMAT_WITH_ECHO = 6;

    @Override
    public Optional<Duration> measureLatency() {
        List<Member> candidates = new ArrayList<>(peers.get());
        candidates.removeIf(peer -> peer.getFormatVersion() < FIRST_FORMAT_WITH_ECHO);
        if (candidates.size() < 2) {
            return Optional.empty();
        }
        Collections.shuffle(candidates, environment.random());
        Duration latency = measureFastestEcho(List.of(candidates.getLast()), ProbeComparison.TRANSFER_TOLERANCE);
        return Optional.of(
                latency.equals(TransferProbe.FAILURE_LATENCY)
                        ? measureFastestEcho(
                                candidates.stream().limit(RETRY_PEER_COUNT).toList(), TransferProbe.TIMEOUT)
                        : latency);
    }

    private Duration measureFastestEcho(List<Member> targets, Duration timeout) {
        var firstResponse = new CompletableFuture<Member>();
        for (Member peer : targets) {
            Futures.addCallback(
                    transport.echoPayload(peer, payload, timeout), _ -> firstResponse.complete(peer), _ -> {});
        }
        return TransferProbe.awaitSuccess(firstResponse, timeout, environment);
    }
}
