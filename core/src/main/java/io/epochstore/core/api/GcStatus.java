package io.epochstore.core.api;

/**
 * The state of garbage collection as of each job's latest pass.
 *
 * @param garbageChunks the marked chunks whose deletion is not yet recorded
 * @param collectedChunks the deletions that the store has confirmed in this epoch
 * @param unreferencedPackBytes the truncated, deleted or compacted extents in packs that other extents keep
 * @param pinnedBytes the chunks that only pins keep
 * @param markingPending whether truncated or deleted segments await marking
 * @param retentionPaused whether an operator, a clock disagreement, a damaged pause record or an outage of the log buckets has paused retention
 */
public record GcStatus(
        long garbageChunks,
        long garbageBytes,
        long oldestGarbageAgeMillis,
        long collectedChunks,
        long unreferencedPackBytes,
        long pinnedBytes,
        boolean markingPending,
        boolean retentionPaused,
        AuditStatus audit) {}
