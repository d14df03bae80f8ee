package io.epochstore.client;

import io.epochstore.client.call.UnaryMethod;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.SegmentResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SetRetentionRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A compare-and-set of one segment's retention policy. It reads the policy's version before it computes the new policy,
 * so the owner refuses a policy that was derived from a replaced one.
 *
 * @param policySupplier reads the current policy and returns its replacement
 */
record RetentionUpdate(long segmentId, Supplier<CompletableFuture<RetentionPolicy>> policySupplier, Sender sender) {
    private static final int MAX_ATTEMPTS = 32;

    /** Version 0 never matches, so the request changes nothing and its refusal has the current version. */
    private static final UnaryMethod<SetRetentionRequest, SegmentResponse> READ_VERSION = UnaryMethod.ofQuery(
            SegmentServiceGrpc.getSetRetentionMethod(),
            response -> response.getError().getReason() == ErrorReason.VERSION_MISMATCH
                    ? ErrorDetail.getDefaultInstance()
                    : response.getError());

    private static final UnaryMethod<SetRetentionRequest, SegmentResponse> COMPARE_AND_SET =
            UnaryMethod.ofMutation(SegmentServiceGrpc.getSetRetentionMethod(), SegmentResponse::getError);

    /** Sends a request to the segment's owner, with retries. */
    interface Sender {
        CompletableFuture<SegmentResponse> sendRequest(
                UnaryMethod<SetRetentionRequest, SegmentResponse> method, SetRetentionRequest request);
    }

    CompletableFuture<SegmentInfo> start() {
        return startAttempt(1);
    }

    /** Starts with one request for {@code policy}, which was derived from {@code version}, and reads only if that is outdated. */
    CompletableFuture<SegmentInfo> startAtVersion(long version, CompletableFuture<RetentionPolicy> policy) {
        return retryOnMismatch(compareAndSet(version, policy), 1);
    }

    private CompletableFuture<SegmentInfo> startAttempt(int attemptNumber) {
        return retryOnMismatch(
                sender.sendRequest(READ_VERSION, newRequest().build())
                        .thenCompose(
                                refusal -> compareAndSet(refusal.getError().getCurrentVersion(), policySupplier.get())),
                attemptNumber);
    }

    private CompletableFuture<SegmentInfo> retryOnMismatch(CompletableFuture<SegmentInfo> attempt, int attemptNumber) {
        return attempt.exceptionallyCompose(failure -> attemptNumber < MAX_ATTEMPTS
                        && failure.getCause() instanceof RequestRefusedException refusal
                        && refusal.getReason() == ErrorReason.VERSION_MISMATCH
                ? startAttempt(attemptNumber + 1)
                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<SegmentInfo> compareAndSet(
            long expectedVersion, CompletableFuture<RetentionPolicy> policy) {
        return policy.thenCompose(replacement -> sender.sendRequest(
                        COMPARE_AND_SET,
                        newRequest()
                                .setRetention(replacement.toMessage())
                                .setExpectedVersion(expectedVersion)
                                .build()))
                .thenApply(response -> SegmentInfo.fromMessage(response.getSegment()));
    }

    private SetRetentionRequest.Builder newRequest() {
        return SetRetentionRequest.newBuilder().setSegmentId(segmentId);
    }
}
