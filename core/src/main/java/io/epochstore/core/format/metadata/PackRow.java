package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.PackKey;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A pack chunk and the extents that still reference it. A set, unlike a counter, makes removal idempotent and can be
 * checked against the extents.
 */
public record PackRow(PackKey key, int sizeBytes, long createTimeMillis, List<LiveExtent> liveExtents) {
    /** Identifies an extent in a pack. */
    public record LiveExtent(long segmentId, long startOffset, int length) {
        public static LiveExtent of(ExtentRow extent) {
            return new LiveExtent(extent.segmentId(), extent.startOffset(), extent.length());
        }
    }

    public PackRow {
        liveExtents = List.copyOf(liveExtents);
    }

    public long getLiveBytes() {
        return liveExtents.stream().mapToLong(LiveExtent::length).sum();
    }

    /** Returns this row without {@code extents}. */
    PackRow withoutExtents(Collection<ExtentRow> extents) {
        Set<LiveExtent> removed = extents.stream().map(LiveExtent::of).collect(Collectors.toSet());
        return new PackRow(
                key,
                sizeBytes,
                createTimeMillis,
                liveExtents.stream().filter(live -> !removed.contains(live)).toList());
    }
}
