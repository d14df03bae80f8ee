package io.epochstore.verifier.history;

import io.epochstore.protocol.v1.ErrorReason;

/**
 * One request with its result. Times are on one monotonic clock whose origin approximates the Unix epoch.
 *
 * @param client the name of a Java client, or {@link #RAW_CLIENT_PREFIX} and the address of the node that was called
 * @param segmentId the segment that the request or else the result names, or {@link #NO_SEGMENT}
 */
public record Call(String client, long startMicros, long endMicros, long segmentId, Request request, Result result) {
    public static final long NO_SEGMENT = -1;
    public static final String RAW_CLIENT_PREFIX = "grpc:";
    public static final String READ_BACK_CLIENT = "read-back";
    public static final String SCENARIO_CLIENT = "scenario";

    /** Returns whether the call may have changed its segment. */
    public boolean mayHaveEffect() {
        return hasSucceeded() || result instanceof Result.Unknown;
    }

    public boolean hasSucceeded() {
        return !(result instanceof Result.Refused
                || result instanceof Result.NotApplied
                || result instanceof Result.Unknown);
    }

    public boolean wasSentByRawClient() {
        return client.startsWith(RAW_CLIENT_PREFIX);
    }

    public boolean wasRefusedWith(ErrorReason reason) {
        return result instanceof Result.Refused refused && refused.reason() == reason;
    }
}
