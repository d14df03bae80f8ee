package io.epochstore.client;

import io.epochstore.client.call.UnaryMethod;
import io.epochstore.client.route.OwnerCalls;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.RenewGracePeriodsRequest;
import io.epochstore.protocol.v1.RenewGracePeriodsResponse;
import java.time.Duration;

/** Keeps the grace periods of one segment from ending until it is closed. Thread-safe. */
public final class GraceRenewal implements AutoCloseable {
    private static final int RENEWALS_PER_DURATION = 4;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final UnaryMethod<RenewGracePeriodsRequest, RenewGracePeriodsResponse> RENEW =
            UnaryMethod.ofMutation(
                    ProtectionServiceGrpc.getRenewGracePeriodsMethod(), RenewGracePeriodsResponse::getError);

    private final OwnerCalls calls;
    private final long segmentId;
    private volatile boolean closed;

    GraceRenewal(OwnerCalls calls, long segmentId) {
        this.calls = calls;
        this.segmentId = segmentId;
    }

    void scheduleRenewal(Duration delay) {
        calls.scheduleTask(delay, this::renewPeriods);
    }

    /** A failure needs no report: a read fails if the period has ended, and a node of format 8 has no renewal. */
    private void renewPeriods() {
        if (!closed) {
            var unused = calls.sendRequest(
                            Routing.getContainerOfSegment(segmentId),
                            RENEW,
                            RenewGracePeriodsRequest.newBuilder()
                                    .setSegmentId(segmentId)
                                    .build())
                    .whenComplete((response, failure) -> scheduleRenewal(
                            failure == null
                                    ? Duration.ofMillis(response.getDurationMillis())
                                            .dividedBy(RENEWALS_PER_DURATION)
                                    : RETRY_DELAY));
        }
    }

    @Override
    public void close() {
        closed = true;
    }
}
