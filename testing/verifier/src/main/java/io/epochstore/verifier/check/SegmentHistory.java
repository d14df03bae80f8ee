package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Fragment;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The calls on one segment id in start order, and the offsets at which they observed each payload. */
final class SegmentHistory {
    final long segmentId;
    final List<Call> calls;
    /** Sorted by offset. In a correct history they do not overlap, and no payload occurs twice. */
    final List<AppliedAppend> appliedAppends;

    private final Map<Integer, Call> firstAttempts = new HashMap<>();
    private final NavigableMap<Long, AppliedAppend> appendsByOffset = new TreeMap<>();

    /**
     * A payload that an acknowledgement or a read located at {@code offset}.
     *
     * @param firstAttempt the earliest call that can have applied it
     */
    record AppliedAppend(long offset, Call firstAttempt) {
        Request.Append getRequest() {
            return (Request.Append) firstAttempt.request();
        }

        long getEndOffset() {
            return offset + getRequest().payload().length();
        }
    }

    SegmentHistory(List<Call> calls) {
        this.segmentId = calls.getFirst().segmentId();
        this.calls = calls;
        for (Call call : calls) {
            if (call.request() instanceof Request.Append append && call.mayHaveEffect()) {
                firstAttempts.putIfAbsent(append.payload().id(), call);
            }
        }
        appliedAppends = calls.stream()
                .flatMap(call -> locateAppends(call).stream())
                .distinct()
                .sorted(Comparator.comparingLong(AppliedAppend::offset))
                .toList();
        appliedAppends.forEach(append -> appendsByOffset.put(append.offset(), append));
    }

    /** Returns the appends that {@code call} acknowledged or read. Omits fragments that no attempt explains. */
    List<AppliedAppend> locateAppends(Call call) {
        if (call.request() instanceof Request.Append append && call.result() instanceof Result.Offset(long offset)) {
            return List.of(new AppliedAppend(
                    offset, findFirstAttempt(append.payload().id()).orElseThrow()));
        }
        return call.result() instanceof Result.Data data ? locateAppends(data) : List.of();
    }

    List<AppliedAppend> locateAppends(Result.Data data) {
        List<AppliedAppend> located = new ArrayList<>();
        long offset = data.offset();
        for (Fragment fragment : data.fragments()) {
            long appendOffset = offset - fragment.payloadOffset();
            findFirstAttempt(fragment.payloadId())
                    .ifPresent(attempt -> located.add(new AppliedAppend(appendOffset, attempt)));
            offset += fragment.length();
        }
        return located;
    }

    /** Returns the call that first proved that the segment exists. */
    Call findFirstDescription() {
        return calls.stream()
                .filter(call -> call.result() instanceof Result.Description)
                .min(Comparator.comparingLong(Call::endMicros))
                .orElseThrow(() -> new IllegalArgumentException("the history never describes segment " + segmentId));
    }

    String findName() {
        return ((Result.Description) findFirstDescription().result()).name();
    }

    Optional<Call> findFirstAttempt(int payloadId) {
        return Optional.ofNullable(firstAttempts.get(payloadId));
    }

    /** Returns the last located append that starts below {@code offset}. */
    Optional<AppliedAppend> findAppendBelow(long offset) {
        return Optional.ofNullable(appendsByOffset.lowerEntry(offset)).map(Map.Entry::getValue);
    }

    /** Returns the earliest time at which a request of {@code type} can have taken effect, or the maximum value. */
    long findEarliestEffectMicros(Class<? extends Request> type) {
        return calls.stream()
                .filter(call -> type.isInstance(call.request()) && call.mayHaveEffect())
                .mapToLong(Call::startMicros)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }
}
