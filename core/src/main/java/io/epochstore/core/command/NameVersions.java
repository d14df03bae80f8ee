package io.epochstore.core.command;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.segment.Rejections;
import java.util.Arrays;

/**
 * Recognizes a create request that may precede a deletion of its name, without a stored row for each deleted name.
 * Confined to the epoch's executor.
 *
 * <p>A version is the epoch above the number of deletions in it. A takeover outdates all versions, and a deletion
 * outdates the earlier versions of the names with the same hash. A false positive costs one round trip.
 */
final class NameVersions {
    private static final int HASH_BUCKET_COUNT = 1024;
    private static final long VERSIONS_PER_EPOCH = 1L << 32;

    private final long[] minimumVersions = new long[HASH_BUCKET_COUNT];
    private long currentVersion;

    NameVersions(long epoch) {
        currentVersion = Math.multiplyExact(epoch, VERSIONS_PER_EPOCH);
        Arrays.fill(minimumVersions, currentVersion);
    }

    void recordDeletion(String name) {
        currentVersion++;
        checkState(currentVersion % VERSIONS_PER_EPOCH != 0, "version %s belongs to the next epoch", currentVersion);
        minimumVersions[getBucketIndex(name)] = currentVersion;
    }

    void checkVersion(String name, long version) {
        if (version < minimumVersions[getBucketIndex(name)] || version > currentVersion) {
            throw Rejections.newVersionMismatch("the name '" + name + "'", version, currentVersion);
        }
    }

    private static int getBucketIndex(String name) {
        return Math.floorMod(name.hashCode(), HASH_BUCKET_COUNT);
    }
}
