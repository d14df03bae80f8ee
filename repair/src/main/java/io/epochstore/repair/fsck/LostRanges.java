package io.epochstore.repair.fsck;

import io.epochstore.core.api.Damage;
import io.epochstore.core.format.metadata.ExtentRow;
import java.util.List;

/** Describes lost extents in reports. */
public final class LostRanges {
    private LostRanges() {}

    /** Appends the lost {@code extent} to {@code ranges}, or extends the last one if it is adjacent and has the same cause. */
    public static void appendExtent(List<Damage.DamagedRange> ranges, ExtentRow extent) {
        String key = extent.chunk().format();
        boolean adjacent = !ranges.isEmpty()
                && ranges.getLast().segmentId() == extent.segmentId()
                && ranges.getLast().endOffset() == extent.startOffset()
                && ranges.getLast().key().equals(key);
        long startOffset = adjacent ? ranges.removeLast().startOffset() : extent.startOffset();
        ranges.add(new Damage.DamagedRange(extent.segmentId(), startOffset, extent.getEndOffset(), key));
    }
}
