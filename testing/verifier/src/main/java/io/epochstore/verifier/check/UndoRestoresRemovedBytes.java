package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Fragment;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A deleted segment stays recoverable until its erasure. Its copy has all its appends at their offsets, also the truncated ones, and their attributes. */
final class UndoRestoresRemovedBytes implements Guarantee {
    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        for (SegmentHistory segment : history.segments()) {
            long deletedMicros = SealsAndDeletionsAreFinal.findObservedDeletionMicros(segment);
            for (Call recovery : history.findCalls(new Request.Recover(segment.segmentId))) {
                if (recovery.result() instanceof Result.Copy copy) {
                    checkCopy(segment, copy, message -> violations.accept("%s %s".formatted(recovery, message)));
                } else if (recovery.startMicros() > deletedMicros && !(recovery.result() instanceof Result.Unknown)) {
                    violations.accept("a deleted segment was not recovered by " + recovery);
                }
            }
            boolean mayBeErased = history.findCalls(new Request.Erase(segment.segmentId)).stream()
                    .anyMatch(Call::mayHaveEffect);
            for (Call listing : history.findCalls(new Request.ListDeleted())) {
                if (listing.result() instanceof Result.SegmentIds(List<Long> segmentIds)
                        && listing.startMicros() > deletedMicros
                        && !mayBeErased
                        && !segmentIds.contains(segment.segmentId)) {
                    violations.accept("the deleted segment %s is not recoverable".formatted(segment.segmentId));
                }
            }
        }
    }

    private static void checkCopy(SegmentHistory segment, Result.Copy copy, Consumer<String> violations) {
        List<SegmentHistory.AppliedAppend> copied = segment.locateAppends(copy.data());
        List<Fragment> wholeAppends = copied.stream()
                .map(append -> append.getRequest().payload())
                .map(payload -> new Fragment(payload.id(), 0, payload.length()))
                .distinct()
                .toList();
        if (!copied.containsAll(segment.appliedAppends)
                || !wholeAppends.equals(copy.data().fragments())) {
            violations.accept("has other bytes than its source");
        }
        if (!copy.attributes()
                .valuesByIndex()
                .equals(wholeAppends.stream()
                        .collect(Collectors.toMap(append -> (long) append.payloadId(), Fragment::payloadId)))) {
            violations.accept("has other attributes than its source");
        }
    }
}
