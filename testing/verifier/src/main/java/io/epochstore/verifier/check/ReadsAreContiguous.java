package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Fragment;
import io.epochstore.verifier.history.Payload;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** All reads agree on one sequence of whole appends, without gaps and without bytes that were refused or never sent. */
final class ReadsAreContiguous implements SegmentGuarantee {
    @Override
    public void checkSegment(SegmentHistory segment, Consumer<String> violations) {
        long maxLength = 0;
        for (Call call : segment.calls) {
            if (call.result() instanceof Result.Data data) {
                checkFragments(segment, call, data, violations);
            }
            long length = LengthsAreLinearizable.findObservedLength(call).orElse(0);
            maxLength = Math.max(maxLength, length);
            segment.findAppendBelow(length)
                    .filter(append -> append.getEndOffset() > length)
                    .ifPresent(append -> violations.accept("%s observed a length inside %s".formatted(call, append)));
        }
        long endOffset = 0;
        for (SegmentHistory.AppliedAppend append : segment.appliedAppends) {
            if (append.offset() < endOffset) {
                violations.accept("%s overlaps an append that ends at %s".formatted(append, endOffset));
            }
            endOffset = append.getEndOffset();
        }
        // An append with an unknown outcome may be truncated before any read locates it.
        long sentBytes = segment.calls.stream()
                .filter(Call::mayHaveEffect)
                .flatMap(call ->
                        call.request() instanceof Request.Append append ? Stream.of(append.payload()) : Stream.empty())
                .distinct()
                .mapToLong(Payload::length)
                .sum();
        if (Math.max(maxLength, endOffset) > sentBytes) {
            violations.accept("length %s exceeds the %s bytes that were sent"
                    .formatted(Math.max(maxLength, endOffset), sentBytes));
        }
    }

    /** A partial append between two others needs no check here, because it overlaps one of them. */
    private static void checkFragments(
            SegmentHistory segment, Call call, Result.Data data, Consumer<String> violations) {
        if (call.request() instanceof Request.Read read && data.computeEndOffset() > read.offset() + read.maxLength()) {
            violations.accept(call + " returned more than maxLength bytes");
        }
        for (Fragment fragment : data.fragments()) {
            boolean sent = segment.findFirstAttempt(fragment.payloadId())
                    .filter(attempt -> attempt.request() instanceof Request.Append append
                            && fragment.payloadOffset() + fragment.length()
                                    <= append.payload().length())
                    .isPresent();
            if (!sent) {
                violations.accept("%s returned %s, which was refused or never sent".formatted(call, fragment));
            }
        }
    }
}
