package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** An append and its attribute update apply together, and a scan sees every update that was observed before it began. */
final class AttributesMatchAppends implements SegmentGuarantee {
    @Override
    public void checkSegment(SegmentHistory segment, Consumer<String> violations) {
        for (Call scan : segment.calls) {
            if (scan.result() instanceof Result.Attributes attributes) {
                checkScan(segment, scan, attributes, violations);
            }
        }
    }

    private static void checkScan(
            SegmentHistory segment, Call scan, Result.Attributes attributes, Consumer<String> violations) {
        attributes.valuesByIndex().forEach((index, value) -> {
            if (index != value.longValue()
                    || segment.findFirstAttempt(value)
                            .filter(attempt -> attempt.startMicros() <= scan.endMicros())
                            .isEmpty()) {
                violations.accept("no append explains attribute %s of %s".formatted(index, scan));
            }
        });
        for (Call call : segment.calls) {
            Set<Long> locatedIds = segment.locateAppends(call).stream()
                    .map(append -> (long) append.getRequest().payload().id())
                    .collect(Collectors.toSet());
            Set<Long> indexes = attributes.valuesByIndex().keySet();
            if (call.endMicros() < scan.startMicros() && !indexes.containsAll(locatedIds)) {
                violations.accept("%s lacks an attribute of the earlier %s".formatted(scan, call));
            }
            if (call.startMicros() > scan.endMicros() && isCompleteRead(call) && !locatedIds.containsAll(indexes)) {
                violations.accept("%s has an attribute whose append the later %s lacks".formatted(scan, call));
            }
        }
    }

    private static boolean isCompleteRead(Call call) {
        return call.request() instanceof Request.Read read
                && read.offset() == 0
                && LengthsAreLinearizable.findObservedLength(call).isPresent();
    }
}
