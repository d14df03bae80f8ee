package io.epochstore.core.simulation;

import io.epochstore.core.checkpoint.CheckpointSettings;
import io.epochstore.core.commit.CommitPolicy;
import io.epochstore.core.commit.CommitSettings;
import io.epochstore.core.compaction.CompactionSettings;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.MemorySettings;
import io.epochstore.core.gc.GcSettings;
import io.epochstore.core.read.ReadSettings;
import io.epochstore.core.table.TableSettings;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** The random decisions of one run. */
record RandomChoices(RandomGenerator random) {
    boolean drawOneIn(int count) {
        return random.nextInt(count) == 0;
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns a log-uniform value from {@code min} to {@code max}, so that every order of magnitude is equally likely. */
    int drawMagnitude(int min, int max) {
        return (int) (min * StrictMath.pow((max + 1.0) / min, random.nextDouble()));
    }

    Duration drawDuration(int minMillis, int maxMillis) {
        return Duration.ofMillis(drawMagnitude(minMillis, maxMillis));
    }

    /** Returns limits so small that a short run crosses each of them many times. */
    ContainerConfig drawConfig() {
        int targetChunkBytes = drawMagnitude(500, 200_000);
        return new ContainerConfig(
                new MemorySettings(
                        drawMagnitude(50_000, 2_000_000),
                        drawMagnitude(20_000, 1_000_000),
                        drawMagnitude(1000, 100_000),
                        drawMagnitude(5000, 100_000),
                        drawMagnitude(1000, 500_000),
                        drawMagnitude(10_000, 4_000_000),
                        drawMagnitude(100, 100_000),
                        drawMagnitude(10_000, 10_000_000)),
                new CommitSettings(
                        new CommitPolicy(
                                Duration.ofMillis(1), drawDuration(1, 200), Duration.ofMillis(200), 10_000, 50),
                        drawMagnitude(100, 4000),
                        drawMagnitude(4000, 20_000),
                        drawMagnitude(4, 64),
                        drawMagnitude(10_000, 1_000_000),
                        drawMagnitude(1, 32) - 1),
                new CheckpointSettings(
                        drawMagnitude(1000, 50_000),
                        drawMagnitude(2, 32),
                        drawDuration(200, 5000),
                        drawMagnitude(300, 10_000),
                        drawMagnitude(1, 4)),
                new TableSettings(
                        drawMagnitude(64, 512),
                        drawMagnitude(512, 4096),
                        drawMagnitude(2, 4),
                        drawMagnitude(512, 4096),
                        drawMagnitude(2, 4)),
                new ReadSettings(drawMagnitude(1000, 16_000), drawMagnitude(16_000, 100_000), drawMagnitude(1, 16)),
                new CompactionSettings(
                        drawDuration(300, 5000),
                        targetChunkBytes,
                        targetChunkBytes / drawMagnitude(1, 8),
                        drawDuration(5000, 100_000),
                        drawDuration(1000, 30_000),
                        drawDuration(100, 5000),
                        drawDuration(1, 3000)),
                new GcSettings(
                        drawDuration(300, 3000),
                        drawMagnitude(2, 50),
                        Duration.ofSeconds(30),
                        drawOneIn(2) ? GcSettings.DEFAULT.writerIdleTimeout() : drawDuration(500, 10_000),
                        List.of(drawDuration(200, 2000), Duration.ofSeconds(10), Duration.ofMinutes(1)),
                        drawDuration(500, 4000)),
                drawMagnitude(24, 400));
    }
}
