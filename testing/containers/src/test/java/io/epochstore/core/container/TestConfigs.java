package io.epochstore.core.container;

import io.epochstore.core.format.table.TableFixture;
import io.epochstore.core.maintenance.compaction.CompactionSettings;
import io.epochstore.core.write.commit.CommitPolicy;
import io.epochstore.core.write.commit.CommitSettings;
import java.time.Duration;

/** Configurations that several tests share. */
final class TestConfigs {
    /** Small tables, no block cache and no row cache, so that every lookup reads the store. */
    static final ContainerConfig WITHOUT_CACHES = ContainerConfig.DEFAULT
            .withTable(TableFixture.SMALL_SETTINGS)
            .withMemory(new MemorySettings(1 << 30, 1 << 24, 1 << 24, 1 << 24, 1 << 24, 0, 1 << 20, 1 << 24))
            .withCommit(new CommitSettings(
                    CommitPolicy.ofFixedInterval(Duration.ofMillis(10)), 1 << 20, 1 << 20, 512, 1 << 24, 0));

    private TestConfigs() {}

    /** For a test whose repetitive payloads must keep their size in the store. */
    static ContainerConfig withoutCompression(ContainerConfig config) {
        return config.withSegmentChunks(config.segmentChunks().withCompressionLevel(0));
    }

    static ContainerConfig withChunkSizes(int targetChunkBytes, int smallChunkBytes) {
        CompactionSettings defaults = CompactionSettings.DEFAULT;
        return ContainerConfig.DEFAULT.withCompaction(new CompactionSettings(
                defaults.interval(),
                targetChunkBytes,
                smallChunkBytes,
                defaults.maxChunkTimeSpan(),
                defaults.maxPackAge(),
                defaults.minSparsePackAge(),
                defaults.retentionHorizon()));
    }
}
