package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Payload;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** The final read-back returns every append that was acknowledged or read, unless it was truncated or deleted. */
final class AcknowledgedAppendsAreDurable implements SegmentGuarantee {
    @Override
    public void checkSegment(SegmentHistory segment, Consumer<String> violations) {
        Result.Description finalState = null;
        Set<SegmentHistory.AppliedAppend> readBack = new HashSet<>();
        long readBytes = 0;
        for (Call call : segment.calls) {
            if (!call.client().equals(Call.READ_BACK_CLIENT)) {
                continue;
            }
            if (call.result() instanceof Result.Description description) {
                finalState = description;
                readBack.clear();
                readBytes = 0;
            } else if (call.result() instanceof Result.Data data) {
                readBack.addAll(segment.locateAppends(call));
                readBytes += data.computeEndOffset() - data.offset();
            }
        }
        if (finalState == null) {
            if (segment.findEarliestEffectMicros(Request.Delete.class) == Long.MAX_VALUE) {
                violations.accept("it was never deleted, but the read-back lacks it");
            }
            return;
        }
        long startOffset = Payload.alignOffset(finalState.startOffset());
        if (readBytes != finalState.length() - startOffset) {
            violations.accept("the read-back returned %s bytes of %s".formatted(readBytes, finalState));
        }
        segment.appliedAppends.stream()
                .filter(append -> append.getEndOffset() > startOffset && !readBack.contains(append))
                .forEach(append -> violations.accept("the read-back lacks " + append));
    }
}
