package io.epochstore.core.simulation;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.PrefixBatch;
import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.DeleteRequested;
import io.epochstore.core.simulation.History.Observed;
import io.epochstore.core.simulation.History.PrefixDiscovered;
import io.epochstore.core.simulation.History.PrefixDrained;
import io.epochstore.core.simulation.History.PrefixReceived;
import io.epochstore.core.simulation.History.PrefixReported;

/**
 * A consumer of a prefix discovers each matching segment once, and receives each of its bytes once and in order, or an error that
 * a truncation, a deletion or damage explains. {@link AcknowledgedAppendsAreDurable} compares the bytes.
 */
final class PrefixesSkipNothing implements Invariant {
    private static final long UNDISCOVERED = -1;
    private static final long REMOVED = -2;

    @Override
    public void checkHistory(History history) {
        history.splitBySegment().forEach(this::checkSegment);
        for (PrefixDrained drained : history.getEvents(PrefixDrained.class)) {
            require(drained.offsets().equals(drained.lengths()), "the consumer did not catch up: %s", drained);
        }
    }

    private void checkSegment(History segment) {
        long offset = UNDISCOVERED;
        boolean isCollected = false;
        for (History.Event event : segment.getEvents(History.Event.class)) {
            switch (event) {
                case PrefixDiscovered discovered -> {
                    require(offset == UNDISCOVERED, "%s repeats a discovery", discovered);
                    String name = discovered.discovery().name();
                    isCollected = name.isEmpty();
                    require(
                            isCollected ? discovered.isLater() : name.startsWith(discovered.prefix()),
                            "%s mismatches",
                            discovered);
                    offset = discovered.discovery().offset();
                    require(
                            offset == 0 || (!discovered.isLater() && isTruncated(segment, offset)),
                            "%s skips bytes without an error",
                            discovered);
                }
                case PrefixReceived received -> {
                    require(!isCollected, "%s is for a segment without a name", received);
                    require(received.offset() == offset, "%s does not continue at offset %s", received, offset);
                    offset += received.length();
                }
                case PrefixReported reported -> {
                    require(offset >= 0, "%s is for no segment of the position", reported);
                    offset = checkReport(segment, reported, offset);
                }
                default -> {}
            }
        }
        require(
                !isCollected || offset == REMOVED,
                "no removal follows the discovery without a name: %s",
                segment.getEvents(PrefixDiscovered.class));
    }

    /** Returns the consumer's next offset after {@code reported}. */
    private long checkReport(History segment, PrefixReported reported, long offset) {
        PrefixBatch.Event event = reported.event();
        ErrorCode code = event.error().map(ContainerException::getCode).orElse(null);
        boolean isDeleted =
                segment.getEvents(DeleteRequested.class).stream().anyMatch(delete -> delete.tick() < reported.tick());
        boolean isComplete =
                segment.getEvents(Acknowledged.class).stream().allMatch(append -> append.getEndOffset() <= offset);
        boolean isExplained = switch (event.kind()) {
            case SEALED -> event.offset() == offset && isComplete;
            case REMOVED ->
                event.offset() == offset
                        && isDeleted
                        && (code == null ? isComplete : code == ErrorCode.SEGMENT_NOT_FOUND);
            case SKIPPED ->
                event.offset() > offset
                        && (code == ErrorCode.SEGMENT_NOT_FOUND
                                ? isDeleted
                                : code == ErrorCode.OFFSET_TRUNCATED && isTruncated(segment, event.offset()));
            case BLOCKED ->
                event.offset() == offset
                        && DamageIsContained.reportsDamage(
                                event.error().orElseThrow().getMessage());
        };
        require(isExplained, "nothing explains %s at offset %s", reported, offset);
        return event.kind() == PrefixBatch.Kind.REMOVED ? REMOVED : event.offset();
    }

    /** The final listing observes each start offset, except that of a deleted segment. */
    private static boolean isTruncated(History segment, long offset) {
        return !segment.getEvents(History.Absent.class).isEmpty()
                || segment.getEvents(Observed.class).stream()
                        .anyMatch(observed -> observed.info().startOffset() >= offset);
    }
}
