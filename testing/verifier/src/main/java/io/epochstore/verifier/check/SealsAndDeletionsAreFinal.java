package io.epochstore.verifier.check;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.function.Consumer;

/** A segment is sealed or deleted only on request, and every later call observes that. Its id is never reused. */
final class SealsAndDeletionsAreFinal implements SegmentGuarantee {
    @Override
    public void checkSegment(SegmentHistory segment, Consumer<String> violations) {
        var sealedFlag = new MonotonicValue("the sealed flag");
        var deletedFlag = new MonotonicValue("the deleted flag");
        sealedFlag.addUpperBoundAt(segment.findEarliestEffectMicros(Request.Seal.class), 0, "the absence of a request");
        deletedFlag.addUpperBoundAt(
                segment.findEarliestEffectMicros(Request.Delete.class), 0, "the absence of a request");
        segment.appliedAppends.forEach(append -> sealedFlag.addUpperBound(append.firstAttempt(), 0));
        for (Call call : segment.calls) {
            if (observesSeal(call)) {
                sealedFlag.addLowerBound(call, 1);
            } else if (call.result() instanceof Result.Description) {
                sealedFlag.addUpperBound(call, 0);
            }
            if (observesDeletion(call)) {
                deletedFlag.addLowerBound(call, 1);
            } else if (call.hasSucceeded() && !isEmptyTail(call)) {
                deletedFlag.addUpperBound(call, 0);
            }
        }
        sealedFlag.checkBounds(violations);
        deletedFlag.checkBounds(violations);
    }

    static boolean observesSeal(Call call) {
        return switch (call.result()) {
            case Result.Description description -> description.sealed() || call.request() instanceof Request.Seal;
            case Result.Data data -> data.endOfSegment();
            default -> call.wasRefusedWith(ErrorReason.SEGMENT_SEALED);
        };
    }

    /** Returns when a call first proved the deletion of {@code segment}, or the maximum value. */
    static long findObservedDeletionMicros(SegmentHistory segment) {
        return segment.calls.stream()
                .filter(SealsAndDeletionsAreFinal::observesDeletion)
                .mapToLong(Call::endMicros)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private static boolean observesDeletion(Call call) {
        return call.wasRefusedWith(ErrorReason.SEGMENT_NOT_FOUND)
                || (call.request() instanceof Request.Delete && call.hasSucceeded());
    }

    private static boolean isEmptyTail(Call call) {
        return call.request() instanceof Request.Tail
                && call.result() instanceof Result.Data data
                && data.fragments().isEmpty();
    }
}
