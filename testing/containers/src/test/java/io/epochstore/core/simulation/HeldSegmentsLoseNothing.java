package io.epochstore.core.simulation;

import io.epochstore.core.api.SegmentInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** While a hold is in force, none of its segments is truncated or deleted, and none of their grace periods ends. */
final class HeldSegmentsLoseNothing implements Invariant {
    @Override
    public void checkHistory(History history) {
        for (History.Held hold : history.getEvents(History.Held.class)) {
            Predicate<History.Span> isWithin =
                    span -> span.startTick() > hold.startTick() && span.endTick() < hold.endTick();
            Map<Long, Long> startOffsets = new HashMap<>();
            for (History.Observed read : history.getEvents(History.Observed.class)) {
                SegmentInfo info = read.info();
                if (isWithin.test(read.span())
                        && SimulatedCluster.getContainerId(info.segmentId()) == hold.containerId()
                        && info.name().startsWith(hold.prefix())) {
                    long firstOffset = startOffsets.computeIfAbsent(info.segmentId(), _ -> info.startOffset());
                    require(
                            firstOffset == info.startOffset(),
                            "%s had the start offset %s during %s",
                            read,
                            firstOffset,
                            hold);
                }
            }
            for (History.Absent absent : history.getEvents(History.Absent.class)) {
                require(
                        !isWithin.test(absent.span()) || !startOffsets.containsKey(absent.segmentId()),
                        "%s existed during %s",
                        absent,
                        hold);
            }
            List<Map<Long, Long>> listings = history.getEvents(History.RecoverableListed.class).stream()
                    // An abandoned request of an earlier hold can still list another prefix or container.
                    .filter(listing -> listing.containerId() == hold.containerId()
                            && listing.prefix().equals(hold.prefix()))
                    .filter(listing -> isWithin.test(listing.span()))
                    .map(History.RecoverableListed::startOffsets)
                    .distinct()
                    .toList();
            require(listings.size() <= 1, "the recoverable offsets were %s during %s", listings, hold);
        }
    }
}
