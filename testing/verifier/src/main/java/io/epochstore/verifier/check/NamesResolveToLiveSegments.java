package io.epochstore.verifier.check;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** While a segment exists, its name resolves to it, cannot be created again, and is in every listing. No listing has a deleted segment. */
final class NamesResolveToLiveSegments implements Guarantee {
    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        for (SegmentHistory segment : history.segments()) {
            Call creation = segment.findFirstDescription();
            String name = segment.findName();
            long deletionMicros = segment.findEarliestEffectMicros(Request.Delete.class);
            Stream.of(new Request.Create(name), new Request.Lookup(name), new Request.ListSegments())
                    .flatMap(request -> history.findCalls(request).stream())
                    .filter(call -> call.startMicros() > creation.endMicros() && call.endMicros() < deletionMicros)
                    .filter(call -> omitsSegment(call, segment.segmentId))
                    .forEach(call ->
                            violations.accept("segment %s existed throughout %s".formatted(segment.segmentId, call)));
            checkListingsAfterDeletion(segment, history.findCalls(new Request.ListSegments()), violations);
        }
    }

    private static void checkListingsAfterDeletion(
            SegmentHistory segment, List<Call> listings, Consumer<String> violations) {
        long deletedMicros = SealsAndDeletionsAreFinal.findObservedDeletionMicros(segment);
        listings.stream()
                .filter(call -> call.startMicros() > deletedMicros
                        && call.hasSucceeded()
                        && !omitsSegment(call, segment.segmentId))
                .forEach(call ->
                        violations.accept("segment %s was deleted before %s".formatted(segment.segmentId, call)));
    }

    private static boolean omitsSegment(Call call, long segmentId) {
        return switch (call.result()) {
            case Result.Description description -> description.segmentId() != segmentId;
            case Result.SegmentIds listing -> !listing.segmentIds().contains(segmentId);
            default -> call.wasRefusedWith(ErrorReason.SEGMENT_NOT_FOUND);
        };
    }
}
