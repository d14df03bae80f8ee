package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/** Each sequence of a writer is applied once, in order, and at its expected offset if it has one. */
final class AppendsApplyExactlyOnce implements SegmentGuarantee {
    @Override
    public void checkSegment(SegmentHistory segment, Consumer<String> violations) {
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
}
