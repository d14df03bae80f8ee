package io.epochstore.core.simulation;

import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.MemorySettings;
import io.epochstore.core.format.chunk.SegmentChunkSettings;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.maintenance.compaction.CompactionSettings;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.core.read.range.ReadSettings;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.core.write.checkpoint.InlineSettings;
import io.epochstore.core.write.commit.CommitPolicy;
import io.epochstore.core.write.commit.CommitSettings;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.objectstore.scheduler.SchedulerSettings;
import io.epochstore.simulator.RandomChoices;
import java.time.Duration;
import java.util.List;

/** The container settings of one run. */
final class RandomConfig {
    private RandomConfig() {}

    /** Returns limits so small that a short run crosses each of them many times. */
    static ContainerConfig drawConfig(RandomChoices choices, int bucketCount) {
        int targetChunkBytes = choices.drawMagnitude(500, 200_000);
        return new ContainerConfig(
                new MemorySettings(
                        choices.drawMagnitude(50_000, 2_000_000),
                        choices.drawMagnitude(20_000, 1_000_000),
                        choices.drawMagnitude(1000, 100_000),
                        choices.drawMagnitude(5000, 100_000),
                        choices.drawMagnitude(1000, 500_000),
                        choices.drawMagnitude(10_000, 4_000_000),
                        choices.drawMagnitude(100, 100_000),
                        choices.drawMagnitude(10_000, 10_000_000),
                        choices.drawMagnitude(300_000, 64_000_000)),
                new CommitSettings(
                        new CommitPolicy(
                                Duration.ofMillis(1), choices.drawDuration(1, 200), Duration.ofMillis(200), 10_000, 50),
                        choices.drawMagnitude(100, 4000),
                        choices.drawMagnitude(4000, 20_000),
                        choices.drawMagnitude(4, 64),
                        choices.drawMagnitude(10_000, 1_000_000),
                        choices.drawMagnitude(1, 32) - 1),
                new CheckpointSettings(
                        choices.drawMagnitude(1000, 50_000),
                        choices.drawMagnitude(2, 32),
                        choices.drawDuration(200, 5000),
                        choices.drawMagnitude(300, 10_000),
                        choices.drawMagnitude(1, 4),
                        deriveInlineSettings(targetChunkBytes)),
                deriveDeletionBudget(new TableSettings(
                        choices.drawMagnitude(64, 512),
                        choices.drawMagnitude(512, 4096),
                        choices.drawMagnitude(2, 4),
                        choices.drawMagnitude(512, 4096),
                        choices.drawMagnitude(2, 4))),
                new ReadSettings(
                        choices.drawMagnitude(1000, 16_000),
                        choices.drawMagnitude(16_000, 100_000),
                        choices.drawMagnitude(1, 16)),
                new CompactionSettings(
                        choices.drawDuration(300, 5000),
                        targetChunkBytes,
                        targetChunkBytes / choices.drawMagnitude(1, 8),
                        choices.drawDuration(5000, 100_000),
                        choices.drawDuration(1000, 30_000),
                        choices.drawDuration(100, 5000),
                        choices.drawDuration(1, 3000)),
                deriveChunkSettings(targetChunkBytes),
                new GcSettings(
                        choices.drawDuration(300, 3000),
                        choices.drawMagnitude(2, 50),
                        Duration.ofSeconds(30),
                        List.of(choices.drawDuration(200, 2000), Duration.ofSeconds(10), Duration.ofMinutes(1)),
                        choices.drawDuration(500, 4000),
                        deriveGracePeriod(targetChunkBytes)),
                choices.drawMagnitude(24, 400),
                new SchedulerSettings(bucketCount * choices.drawMagnitude(16, 448), null));
    }

    /** A third of the runs have a grace period, of 2 to 21 s. */
    private static Duration deriveGracePeriod(int targetChunkBytes) {
        return targetChunkBytes % 3 == 0 ? Duration.ofSeconds(2 + targetChunkBytes / 3 % 20) : Duration.ZERO;
    }

    /** Two runs in three have inline extents. */
    private static InlineSettings deriveInlineSettings(int randomNumber) {
        return new InlineSettings(
                randomNumber / 3 % 3 == 0 ? 0 : 250 << (randomNumber % 7),
                1 + randomNumber / 2 % 2,
                2 + randomNumber % 5,
                1 + randomNumber % 11);
    }

    /** A chunk has several blocks. In half of the runs, the compressor is defective. */
    private static SegmentChunkSettings deriveChunkSettings(int targetChunkBytes) {
        return new SegmentChunkSettings(
                targetChunkBytes % 2 == 0 ? new DefectiveCompressor() : SegmentChunkSettings.DEFAULT.compressor(),
                Math.clamp(targetChunkBytes / 32, 200, 4000),
                StorageClass.STANDARD);
    }

    /** Makes most runs defer the deletion of a few attributes. */
    private static TableSettings deriveDeletionBudget(TableSettings settings) {
        return settings.withDeletionBudgetBytes(
                List.of(0L, 200L, 500L, settings.deletionBudgetBytes()).get(settings.chunkSizeBytes() % 4));
    }
}
