package io.epochstore.core.format.metadata;

import io.epochstore.core.format.chunk.PackFormat;
import io.epochstore.core.format.layout.PackKey;

/** Sums the live extents of one pack. Not thread-safe. */
public final class PackUsage {
    private final PackKey key;
    private final int sizeBytes;
    private int extentCount;
    private long liveBytes;
    private long storedBytes;

    public PackUsage(PackKey key, int sizeBytes) {
        this.key = key;
        this.sizeBytes = sizeBytes;
    }

    public void addExtent(PackRow.LiveExtent extent) {
        extentCount++;
        liveBytes += extent.length();
        storedBytes += PackFormat.computeExtentBytes(extent.segmentId(), extent.startOffset(), extent.length());
    }

    public int getExtentCount() {
        return extentCount;
    }

    public long getLiveBytes() {
        return liveBytes;
    }

    /** Returns the bytes of the extents that were truncated, deleted or compacted, given that all others are added. */
    public int computeUnreferencedBytes() {
        return extentCount == 0
                ? sizeBytes
                : (int) Math.max(0, sizeBytes - PackFormat.computePackSize(key, extentCount, storedBytes));
    }
}
