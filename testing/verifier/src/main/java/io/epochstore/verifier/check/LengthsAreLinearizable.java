package io.epochstore.verifier.check;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Every length that a result or an error implies was current at some instant of its call. A sealed length is final. */
final class LengthsAreLinearizable implements SegmentGuarantee {
    @Override
    public void checkSegment(SegmentHistory segment, Consumer<String> violations) {
        var length = new MonotonicValue("length");
        segment.appliedAppends.forEach(append -> length.addUpperBound(append.firstAttempt(), append.offset()));
        for (Call call : segment.calls) {
            findObservedLength(call).ifPresent(value -> {
                length.addObservation(call, value);
                if (SealsAndDeletionsAreFinal.observesSeal(call)) {
                    length.addUpperBoundAt(Long.MAX_VALUE, value, call);
                }
            });
            if (call.result() instanceof Result.Data data && !data.fragments().isEmpty()) {
                length.addLowerBound(call, data.computeEndOffset());
            }
            boolean outOfRange = call.wasRefusedWith(ErrorReason.OFFSET_OUT_OF_RANGE);
            switch (call.request()) {
                case Request.Append append
                when call.result() instanceof Result.Offset(long offset) ->
                    length.addLowerBound(call, offset + append.payload().length());
                case Request.Append append
                when call.wasRefusedWith(ErrorReason.OFFSET_MISMATCH) ->
                    length.addLowerBound(call, append.expectedOffset() + 1);
                case Request.FindOffset _
                when call.result() instanceof Result.Offset(long offset) -> length.addLowerBound(call, offset);
                case Request.Read read when outOfRange -> length.addUpperBound(call, read.offset() - 1);
                case Request.Tail tail when outOfRange -> length.addUpperBound(call, tail.offset() - 1);
                case Request.Truncate truncate when outOfRange -> length.addUpperBound(call, truncate.offset() - 1);
                default -> {}
            }
        }
        length.checkBounds(violations);
    }

    /** Returns the exact length that {@code call} observed, if any. */
    static OptionalLong findObservedLength(Call call) {
        return switch (call.result()) {
            case Result.Description description -> OptionalLong.of(description.length());
            case Result.Data data
            when data.endOfSegment() || isShortRead(call, data) -> OptionalLong.of(data.computeEndOffset());
            default -> OptionalLong.empty();
        };
    }

    private static boolean isShortRead(Call call, Result.Data data) {
        return call.request() instanceof Request.Read read
                && data.computeEndOffset() < read.offset() + read.maxLength();
    }
}
