package io.epochstore.core.simulation;

import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.simulation.History.Created;
import io.epochstore.core.simulation.History.DeleteRequested;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A creation returns an empty segment, which only a retry can return again. A name has one segment at a time. */
final class SegmentsAreCreatedOnce implements Invariant {
    @Override
    public void checkHistory(History history) {
        List<Created> creations = history.getEvents(Created.class);
        List<DeleteRequested> deletes = history.getEvents(DeleteRequested.class);
        Map<Long, Created> firstCreations = new TreeMap<>();
        for (Created creation : creations) {
            SegmentInfo info = creation.info();
            require(info.length() == 0 && info.startOffset() == 0 && !info.sealed(), "%s is not empty", creation);
            Created first = firstCreations.putIfAbsent(creation.segmentId(), creation);
            require(
                    first == null
                            || (creation.token() != 0
                                    && creation.token() == first.token()
                                    && hasSameName(first, creation)),
                    "%s is not a retry of %s",
                    creation,
                    first);
        }
        for (Created older : firstCreations.values()) {
            for (Created newer : firstCreations.values()) {
                if (older.segmentId() < newer.segmentId() && hasSameName(older, newer)) {
                    require(
                            deletes.stream()
                                    .anyMatch(delete -> delete.segmentId() == older.segmentId()
                                            && delete.tick() < newer.span().endTick()),
                            "%s reuses the name of the undeleted %s",
                            newer,
                            older);
                }
            }
        }
    }

    private static boolean hasSameName(Created first, Created second) {
        return first.info().name().equals(second.info().name());
    }
}
