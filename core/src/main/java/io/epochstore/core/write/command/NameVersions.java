package io.epochstore.core.write.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Longs;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.state.segment.Rejections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Recognizes a create request that may precede a deletion of its name, without a stored row for each deleted name.
 * Confined to the epoch's executor.
 *
 * <p>A version is a log slot, and is returned only when all earlier slots have committed. A deletion in that slot or a
 * later one outdates it for the names with the same hash. A version survives a takeover unless it precedes the inherited
 * log, because the successor knows no earlier deletions. A handoff transfers them, so it outdates no version.
 */
public final class NameVersions {
    private static final int HASH_BUCKET_COUNT = 1024;

    /** The limits on journal records and on the live log keep an epoch near 2^21 slots at most. */
    private static final long VERSIONS_PER_EPOCH = 1L << 28;

    /** Has one element while all buckets have the same version, because a node may serve thousands of containers. */
    private long[] minimumVersions;

    /**
     * Continues with {@code grantedVersions}, the final {@link #listMinimumVersions} of the preceding epoch. Without those,
     * recovers the deletions of {@code inheritedLog}, which has every commit from {@code logStart} on.
     */
    public NameVersions(LogKey logStart, List<LogHeader> inheritedLog, List<Long> grantedVersions) {
        if (grantedVersions.size() == HASH_BUCKET_COUNT) {
            boolean areEqual = grantedVersions.stream().allMatch(grantedVersions.getFirst()::equals);
            minimumVersions = Longs.toArray(areEqual ? grantedVersions.subList(0, 1) : grantedVersions);
            return;
        }
        minimumVersions = new long[] {toVersion(logStart)};
        for (LogHeader header : inheritedLog) {
            for (LogOperation operation : header.getControlOperations()) {
                if (operation instanceof LogOperation.DeleteSegment deletion) {
                    recordDeletion(deletion.name(), header.key());
                }
            }
        }
    }

    public List<Long> listMinimumVersions() {
        return ImmutableLongArray.copyOf(IntStream.range(0, HASH_BUCKET_COUNT).mapToLong(this::getMinimumVersion))
                .asList();
    }

    void recordDeletion(String name, LogKey slot) {
        if (minimumVersions.length < HASH_BUCKET_COUNT) {
            minimumVersions = Longs.toArray(listMinimumVersions());
        }
        minimumVersions[getBucketIndex(name)] = toVersion(slot) + 1;
    }

    private long getMinimumVersion(int bucketIndex) {
        return minimumVersions[bucketIndex % minimumVersions.length];
    }

    /**
     * Refuses an outdated {@code version}. The refusal waits for the chunk of {@code openSlot} if that holds a deletion,
     * so it can already state the version that follows the deletion.
     */
    void checkVersion(String name, long version, LogKey openSlot) {
        long minimumVersion = getMinimumVersion(getBucketIndex(name));
        long currentVersion = toVersion(openSlot) + 1 == minimumVersion ? minimumVersion : toVersion(openSlot);
        if (version <= 0
                || computeDistance(minimumVersion, version) > computeDistance(minimumVersion, currentVersion)) {
            throw Rejections.newVersionMismatch("the name '" + name + "'", version, currentVersion);
        }
    }

    private static long toVersion(LogKey slot) {
        checkArgument(slot.offset() < VERSIONS_PER_EPOCH, "offset of %s exceeds %s", slot, VERSIONS_PER_EPOCH);
        return (slot.epoch() * VERSIONS_PER_EPOCH + slot.offset()) & Long.MAX_VALUE;
    }

    /** Versions are ordered modulo 2^63, because they have only the low bits of an epoch that follows a restore. */
    private static long computeDistance(long fromVersion, long toVersion) {
        return (toVersion - fromVersion) & Long.MAX_VALUE;
    }

    private static int getBucketIndex(String name) {
        return Math.floorMod(name.hashCode(), HASH_BUCKET_COUNT);
    }
}
