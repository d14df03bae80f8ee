package io.epochstore.server.rpc;

import io.epochstore.core.api.ClockPeriod;
import io.epochstore.core.api.ContainerFactory;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.VerifyJoinRequest;
import io.epochstore.protocol.v1.peer.VerifyJoinResponse;
import io.epochstore.server.identity.JoinTransport;
import java.util.concurrent.CompletableFuture;

/** Passes the clock steps that a member knows to each node whose join it verifies, before that node can own a container. */
public record ClockHistoryExchange(ContainerFactory containers, JoinTransport delegate) implements JoinTransport {
    @Override
    public CompletableFuture<VerifyJoinResponse> requestVerification(Member verifier, VerifyJoinRequest request) {
        return delegate.requestVerification(verifier, request).thenApply(response -> {
            // A member that has no history yet leaves this node to read the stored one.
            if (response.getClockPeriodsCount() > 0) {
                containers.mergeClockPeriods(response.getClockPeriodsList().stream()
                        .map(period -> new ClockPeriod(period.getEndAgeMillis(), period.getTimeMillis()))
                        .toList());
            }
            return response;
        });
    }

    VerifyJoinResponse addClockPeriods(VerifyJoinResponse response) {
        VerifyJoinResponse.Builder builder = response.toBuilder();
        for (ClockPeriod period : containers.getClockPeriods()) {
            builder.addClockPeriodsBuilder()
                    .setEndAgeMillis(period.endAgeMillis())
                    .setTimeMillis(period.timeMillis());
        }
        return builder.build();
    }
}
