package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Payload;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;

/** Opening a writer id returns its current last sequence, and earlier generations can apply nothing after that one. */
final class OpeningFencesEarlierWriters implements SegmentGuarantee {
    @Override
    public void checkSegment(SegmentHistory segment, Consumer<String> violations) {
        Map<UUID, List<Call>> callsByWriter = new HashMap<>();
        for (Call call : segment.calls) {
            if (call.request() instanceof Request.OpenWriter(UUID writerId)) {
                callsByWriter.computeIfAbsent(writerId, _ -> new ArrayList<>()).add(call);
            } else if (call.request() instanceof Request.Append append) {
                callsByWriter
                        .computeIfAbsent(append.writerId(), _ -> new ArrayList<>())
                        .add(call);
            }
        }
        Set<Payload> unfencedPayloads = new HashSet<>();
        callsByWriter.values().forEach(calls -> checkWriter(calls, unfencedPayloads, violations));
        segment.appliedAppends.stream()
                .filter(append -> !unfencedPayloads.contains(append.getRequest().payload()))
                .forEach(append -> violations.accept("only a fenced generation sent " + append));
    }

    private static void checkWriter(List<Call> calls, Set<Payload> unfencedPayloads, Consumer<String> violations) {
        var lastSequence = new MonotonicValue("the last sequence");
        NavigableMap<Long, Call> opensByStart = new TreeMap<>();
        for (Call call : calls) {
            if (call.result() instanceof Result.Opened(long sequence)) {
                opensByStart.put(call.startMicros(), call);
                lastSequence.addObservation(call, sequence);
            }
        }
        for (Call call : calls) {
            if (!(call.request() instanceof Request.Append append)) {
                continue;
            }
            Map.Entry<Long, Call> nextOpen = opensByStart.higherEntry(append.openedMicros());
            boolean fenced = nextOpen != null && precedesAppend(nextOpen.getValue(), call, append.sequence());
            if (!fenced && call.mayHaveEffect()) {
                unfencedPayloads.add(append.payload());
            }
            if (fenced && call.hasSucceeded()) {
                violations.accept("a fenced generation got the acknowledgement " + call);
            }
            if (call.hasSucceeded()) {
                lastSequence.addLowerBound(call, append.sequence());
            }
        }
        lastSequence.checkBounds(violations);
    }

    private static boolean precedesAppend(Call open, Call append, long sequence) {
        return open.endMicros() < append.startMicros() || ((Result.Opened) open.result()).lastSequence() < sequence;
    }
}
