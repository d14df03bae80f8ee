package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.FaultKind;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** While an operator has paused retention, the start offset of a segment that no client truncates is constant. */
final class PausedRetentionRemovesNothing implements Guarantee {
    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        for (Call pause : history.findFaults(FaultKind.RETENTION_PAUSE)) {
            history.segments().stream()
                    .filter(segment -> segment.findEarliestEffectMicros(Request.Truncate.class) > pause.endMicros())
                    .forEach(segment -> checkSegment(segment, pause, violations));
        }
    }

    private static void checkSegment(SegmentHistory segment, Call pause, Consumer<String> violations) {
        SortedSet<Long> startOffsets = new TreeSet<>();
        for (Call call : segment.calls) {
            if (call.result() instanceof Result.Description description
                    && call.startMicros() > pause.startMicros()
                    && call.endMicros() < pause.endMicros()) {
                startOffsets.add(description.startOffset());
            }
        }
        if (startOffsets.size() > 1) {
            violations.accept(
                    "segment %s had the start offsets %s during %s".formatted(segment.segmentId, startOffsets, pause));
        }
    }
}
