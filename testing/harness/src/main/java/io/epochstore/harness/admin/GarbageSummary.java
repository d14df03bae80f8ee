package io.epochstore.harness.admin;

import org.jspecify.annotations.Nullable;

/**
 * The collector's behaviour under load.
 *
 * @param collectedChunksPerSecond null if no backlog was observed
 * @param peakOverdueBytes the largest backlog of compaction
 */
public record GarbageSummary(
        @Nullable Double collectedChunksPerSecond, long peakBytes, long maxAgeMillis, long peakOverdueBytes) {}
