package io.epochstore.core.simulation;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.simulation.History.Absent;
import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.DeleteRequested;
import io.epochstore.core.simulation.History.Delivered;
import io.epochstore.core.simulation.History.LiveLogRetired;
import io.epochstore.core.simulation.History.Observed;
import io.epochstore.core.simulation.History.RetentionRequested;
import io.epochstore.core.simulation.History.RetentionSet;
import io.epochstore.core.simulation.History.Span;
import io.epochstore.core.simulation.History.TruncateRequested;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.LongStream;

/** An acknowledged append keeps its offset and its bytes, until a request or a retention policy removes it. */
final class AcknowledgedAppendsAreDurable implements Invariant {
    @Override
    public void checkHistory(History history) {
        List<LiveLogRetired> retiredCopies = history.getEvents(LiveLogRetired.class);
        require(retiredCopies.isEmpty(), "a bucket was retired with live log chunks: %s", retiredCopies);
        for (History segment : history.splitBySegment()) {
            NavigableMap<Long, Acknowledged> appends = segment.indexAppendsByOffset();
            segment.getEvents(Delivered.class).forEach(delivery -> checkBytes(delivery, appends));
            for (Observed observed : segment.getEvents(Observed.class)) {
                for (Acknowledged append :
                        appends.tailMap(observed.info().length()).values()) {
                    require(!append.span().precedes(observed.span()), "%s lacks %s", observed, append);
                }
            }
            checkTruncation(segment, appends.values(), new MinCommitTimes(history, segment));
            List<DeleteRequested> deletes = segment.getEvents(DeleteRequested.class);
            for (Absent absent : segment.getEvents(Absent.class)) {
                require(
                        deletes.stream()
                                .anyMatch(
                                        delete -> delete.tick() < absent.span().endTick()),
                        "no deletion explains %s",
                        absent);
            }
        }
    }

    private void checkBytes(Delivered delivery, NavigableMap<Long, Acknowledged> appends) {
        long endOffset = delivery.offset() + delivery.bytes().length;
        long firstOffset = Objects.requireNonNullElse(appends.floorKey(delivery.offset()), 0L);
        for (Acknowledged append : appends.subMap(firstOffset, endOffset).values()) {
            long offset = Math.max(delivery.offset(), append.offset());
            int length = (int) (Math.min(endOffset, append.getEndOffset()) - offset);
            require(
                    length <= 0
                            || ByteBuffer.wrap(delivery.bytes(), (int) (offset - delivery.offset()), length)
                                    .equals(ByteBuffer.wrap(
                                            append.payload().generateBytes(),
                                            (int) (offset - append.offset()),
                                            length)),
                    "the %s bytes read at offset %s differ from %s",
                    length,
                    offset,
                    append);
        }
    }

    private void checkTruncation(History segment, Collection<Acknowledged> appends, MinCommitTimes commitTimes) {
        List<TruncateRequested> truncations = segment.getEvents(TruncateRequested.class);
        List<RetentionRequested> policies = segment.getEvents(RetentionRequested.class);
        List<RetentionSet> responses = segment.getEvents(RetentionSet.class);

        for (Observed observed : segment.getEvents(Observed.class)) {
            Span span = observed.span();
            long limit = LongStream.concat(
                            truncations.stream()
                                    .filter(request -> request.tick() < span.endTick())
                                    .mapToLong(TruncateRequested::offset),
                            policies.stream()
                                    .filter(request -> request.tick() < span.endTick())
                                    .mapToLong(request -> Math.min(
                                            computeRetentionLimit(request.policy(), appends, commitTimes, observed),
                                            findOffsetAtReplacement(request, responses))))
                    .reduce(0, Math::max);
            require(observed.info().startOffset() <= limit, "%s is truncated beyond offset %s", observed, limit);
        }
    }

    /** Returns the start offset at which a later policy certainly replaced that of {@code request}. */
    private static long findOffsetAtReplacement(RetentionRequested request, List<RetentionSet> responses) {
        return responses.stream()
                .filter(response -> response.request().equals(request))
                .flatMap(response ->
                        responses.stream().filter(later -> response.span().precedes(later.span())))
                .mapToLong(RetentionSet::startOffset)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Returns the highest start offset that {@code policy} permits in {@code observed}. */
    private static long computeRetentionLimit(
            RetentionPolicy policy, Collection<Acknowledged> appends, MinCommitTimes commitTimes, Observed observed) {
        long length = observed.info().length();
        long cutoffMillis = observed.span().endMillis() - policy.maxAgeMillis();
        long firstUnexpiredOffset = appends.stream()
                .filter(append -> commitTimes.findTimeMillis(append) > cutoffMillis)
                .mapToLong(Acknowledged::offset)
                .findFirst()
                .orElse(length);
        return Math.max(
                policy.maxAgeMillis() == 0 ? 0 : firstUnexpiredOffset,
                policy.maxSizeBytes() == 0 ? 0 : length - policy.maxSizeBytes());
    }
}
