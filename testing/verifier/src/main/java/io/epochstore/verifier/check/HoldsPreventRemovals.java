package io.epochstore.verifier.check;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** While a hold is in force, no request and no retention limit removes a byte. Only a hold refuses a removal. */
final class HoldsPreventRemovals implements Guarantee {
    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        for (SegmentHistory segment : history.segments()) {
            List<Call> settings = history.findCalls(new Request.SetHold(segment.segmentId));
            List<Call> releases = history.findCalls(new Request.ReleaseHold(segment.segmentId));
            List<Call> calls = Stream.concat(
                            segment.calls.stream(), history.findCalls(new Request.Erase(segment.segmentId)).stream())
                    .toList();
            long releaseMicros =
                    releases.stream().mapToLong(Call::startMicros).min().orElse(Long.MAX_VALUE);
            settings.stream()
                    .filter(Call::hasSucceeded)
                    .forEach(setting -> checkHeldCalls(
                            calls.stream()
                                    .filter(call -> call.startMicros() > setting.endMicros()
                                            && call.endMicros() < releaseMicros)
                                    .toList(),
                            violations));
            calls.stream()
                    .filter(call -> call.wasRefusedWith(ErrorReason.SEGMENT_HELD))
                    .filter(call -> settings.stream().noneMatch(setting -> mayBeInForce(setting, releases, call)))
                    .forEach(call -> violations.accept("no hold explains " + call));
        }
    }

    private static void checkHeldCalls(List<Call> calls, Consumer<String> violations) {
        Set<Long> startOffsets = new HashSet<>();
        for (Call call : calls) {
            if (call.result() instanceof Result.Description description
                    && startOffsets.add(description.startOffset())
                    && startOffsets.size() > 1) {
                violations.accept("the start offset changed under a hold before " + call);
            }
            if (call.hasSucceeded()
                    && (call.request() instanceof Request.Delete || call.request() instanceof Request.Erase)) {
                violations.accept("a hold did not prevent " + call);
            }
        }
    }

    private static boolean mayBeInForce(Call setting, List<Call> releases, Call call) {
        return setting.mayHaveEffect()
                && setting.startMicros() <= call.endMicros()
                && releases.stream()
                        .noneMatch(release -> release.hasSucceeded() && release.endMicros() < call.startMicros());
    }
}
