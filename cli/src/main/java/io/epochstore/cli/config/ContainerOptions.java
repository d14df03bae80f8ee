package io.epochstore.cli.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.MemorySettings;
import io.epochstore.core.segment.CommitSettings;
import io.netty.util.internal.PlatformDependent;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The thresholds of {@link ContainerConfig} that an operator may change. */
public final class ContainerOptions {
    /** A budget must hold the largest chunk. */
    private static final long MIN_BUDGET_BYTES = 128 << 20;

    @Option(
            names = "--append-memory",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Direct memory for appends, from arrival to checkpoint.")
    private long appendBytes = MemorySettings.DEFAULT.appendBytes();

    @Option(
            names = "--recovery-memory",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Direct memory for the log that takeovers inherit.")
    private long recoveryBytes = MemorySettings.DEFAULT.recoveryBytes();

    @Option(
            names = "--read-memory",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Direct memory for read-ahead.")
    private long readBytes = MemorySettings.DEFAULT.readBytes();

    @Option(
            names = "--compaction-memory",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Direct memory for compaction.")
    private long compactionBytes = MemorySettings.DEFAULT.compactionBytes();

    @Option(
            names = "--metadata-cache-memory",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Heap for cached table blocks.")
    private long blockCacheBytes = MemorySettings.DEFAULT.blockCacheBytes();

    @Option(
            names = "--commit-interval",
            paramLabel = "DURATION",
            converter = Quantities.DurationConverter.class,
            description = "Minimum time between a container's log chunks. It trades latency for PUT requests.")
    private Duration commitInterval = CommitSettings.DEFAULT.interval();

    public ContainerConfig createConfig() {
        validateBudget("append-memory", appendBytes);
        validateBudget("recovery-memory", recoveryBytes);
        validateBudget("read-memory", readBytes);
        validateBudget("compaction-memory", compactionBytes);
        checkArgument(
                blockCacheBytes <= Runtime.getRuntime().maxMemory() / 2,
                "metadata-cache-memory of %s bytes exceeds half of the heap; raise -Xmx in EPOCHSTORE_JAVA_OPTIONS",
                blockCacheBytes);
        return ContainerConfig.DEFAULT
                .withMemory(new MemorySettings(
                        PlatformDependent.maxDirectMemory(),
                        appendBytes,
                        recoveryBytes,
                        readBytes,
                        compactionBytes,
                        blockCacheBytes))
                .withCommit(CommitSettings.DEFAULT.withInterval(commitInterval));
    }

    private static void validateBudget(String key, long sizeBytes) {
        checkArgument(
                sizeBytes >= MIN_BUDGET_BYTES, "%s is %s bytes; the minimum is %s", key, sizeBytes, MIN_BUDGET_BYTES);
        checkArgument(
                sizeBytes <= PlatformDependent.maxDirectMemory(),
                "%s is %s bytes, but -XX:MaxDirectMemorySize is %s; raise it in EPOCHSTORE_JAVA_OPTIONS",
                key,
                sizeBytes,
                PlatformDependent.maxDirectMemory());
    }
}
