package io.epochstore.server.simulation;

import com.google.common.collect.Multimaps;
import io.epochstore.client.AppendResult;
import io.epochstore.client.OutcomeUnknownException;
import io.epochstore.server.simulation.History.Append;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A segment consists of whole appends, each at most once, and holds a prefix of each writer's appends in order. An
 * acknowledged append is stored at its offset, and one whose failure was reported as definite is not stored.
 */
final class AppendsAreStoredExactlyOnce implements Invariant {
    @Override
    public void checkHistory(History history) {
        history.getFinalContents()
                .forEach((segmentId, content) -> require(
                        content.getValidBytes() == content.getLength(),
                        "segment %d has no whole append at offset %d",
                        segmentId,
                        content.getValidBytes()));
        Set<List<?>> storedSequences = new HashSet<>();
        Multimaps.index(history.getEvents(Append.class), Append::payload)
                .asMap()
                .forEach((payload, appends) -> {
                    SegmentContent content = history.getFinalContent(payload.segmentId());
                    List<Long> offsets = content.getOffsets(payload.id());
                    require(offsets.size() <= 1, "%s is stored at offsets %s", payload, offsets);
                    appends.stream()
                            .filter(Append::isAcknowledged)
                            .forEach(append -> checkAcknowledgement(append, offsets));
                    if (!offsets.isEmpty()) {
                        checkStoredPayload(payload, appends, content);
                        require(
                                storedSequences.add(
                                        List.of(payload.segmentId(), payload.writerId(), payload.sequence())),
                                "another append is stored with the sequence of %s",
                                payload);
                    }
                });
    }

    private void checkAcknowledgement(Append append, List<Long> offsets) {
        AppendResult result = append.call().result;
        boolean offsetUnknown = append.resent() && result.offset() == AppendResult.UNKNOWN_OFFSET;
        require(
                result.sequence() == append.payload().sequence()
                        && (offsetUnknown ? !offsets.isEmpty() : offsets.contains(result.offset())),
                "%s returned %s, but is stored at offsets %s",
                append.call(),
                result,
                offsets);
    }

    private void checkStoredPayload(Payload payload, Collection<Append> appends, SegmentContent content) {
        long offset = content.getOffsets(payload.id()).getFirst();
        require(
                payload.predecessorId() == Payload.NO_PREDECESSOR
                        || content.getOffsets(payload.predecessorId()).stream().anyMatch(earlier -> earlier < offset),
                "%s is stored at offset %d, but its predecessor is not stored before it",
                payload,
                offset);
        require(
                !appends.stream().allMatch(AppendsAreStoredExactlyOnce::hasFailedDefinitely),
                "%s is stored at offset %d despite its definite failure",
                appends,
                offset);
    }

    private static boolean hasFailedDefinitely(Append append) {
        return append.call() != null
                && append.call().failure != null
                && !(append.call().failure instanceof OutcomeUnknownException);
    }
}
