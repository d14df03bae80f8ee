package io.epochstore.core.compaction;

/**
 * The packs at compaction's latest scan.
 *
 * @param packedBytes the total length of their live extents
 */
public record CompactionBacklog(long packCount, long packedBytes) {}
