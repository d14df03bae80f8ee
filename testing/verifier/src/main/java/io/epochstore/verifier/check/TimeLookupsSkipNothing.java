package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.function.Consumer;

/** The offset found for a time skips no append that was sent after that time. Truncated segments are not checked. */
final class TimeLookupsSkipNothing implements SegmentGuarantee {
    @Override
    public void checkSegment(SegmentHistory segment, Consumer<String> violations) {
        if (segment.calls.stream()
                .anyMatch(call ->
                        call.result() instanceof Result.Description description && description.startOffset() > 0)) {
            return;
        }
        for (Call call : segment.calls) {
            if (call.request() instanceof Request.FindOffset(long timeMicros)
                    && call.result() instanceof Result.Offset(long offset)) {
                segment.findAppendBelow(offset)
                        .filter(append -> append.firstAttempt().startMicros() > timeMicros)
                        .ifPresent(append -> violations.accept("%s skips %s".formatted(call, append)));
            }
        }
    }
}
