package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Payload;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Each sequence of a writer is applied once, in order, and at its expected offset if it has one. A resend omits the offset
 * only if an earlier attempt has returned it.
 */
final class AppendsApplyExactlyOnce implements SegmentGuarantee {
    @Override
    public void checkSegment(SegmentHistory segment, Consumer<String> violations) {
        checkOmittedOffsets(segment, violations);
        Map<UUID, SegmentHistory.AppliedAppend> previousByWriter = new HashMap<>();
        long endOffset = 0;
        long unobservedEndOffset = 0;
        for (SegmentHistory.AppliedAppend append : segment.appliedAppends) {
            Request.Append request = append.getRequest();
            if (append.offset() > endOffset) {
                unobservedEndOffset = append.offset();
            }
            endOffset = append.getEndOffset();
            SegmentHistory.AppliedAppend previous = previousByWriter.put(request.writerId(), append);
            long expectedSequence = previous == null ? 1 : previous.getRequest().sequence() + 1;
            // A range that no call observed may hold the missing sequences.
            boolean maySkip = unobservedEndOffset > (previous == null ? 0 : previous.offset());
            if (request.sequence() < expectedSequence || (request.sequence() > expectedSequence && !maySkip)) {
                violations.accept("expected sequence %s, but found %s".formatted(expectedSequence, append));
            }
            if (request.expectedOffset() != Request.Append.ANY_OFFSET && request.expectedOffset() != append.offset()) {
                violations.accept(append + " is not at its expected offset");
            }
        }
    }

    private static void checkOmittedOffsets(SegmentHistory segment, Consumer<String> violations) {
        Set<Payload> payloadsWithOffset = new HashSet<>();
        for (Call call : segment.calls) {
            if (!(call.request() instanceof Request.Append append)) {
                continue;
            }
            if (call.result() instanceof Result.Offset) {
                payloadsWithOffset.add(append.payload());
            } else if (call.result() instanceof Result.Done && !payloadsWithOffset.contains(append.payload())) {
                violations.accept(call + " omits an offset that no earlier attempt returned");
            }
        }
    }
}
