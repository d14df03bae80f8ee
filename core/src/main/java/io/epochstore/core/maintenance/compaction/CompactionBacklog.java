package io.epochstore.core.maintenance.compaction;

/**
 * The packs at compaction's latest scan.
 *
 * @param packedBytes the total length of their live extents
 * @param unreferencedBytes the total size of their other extents
 * @param oldestCreateTimeMillis the creation time of the oldest one; undefined if {@code packCount} is 0
 */
public record CompactionBacklog(
        long packCount, long packedBytes, long unreferencedBytes, long oldestCreateTimeMillis) {}
