package io.epochstore.cli.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.MemorySettings;
import io.epochstore.core.format.chunk.SegmentChunkSettings;
import io.epochstore.core.format.chunk.ZstdCompressor;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.core.write.commit.CommitPolicy;
import io.epochstore.core.write.commit.CommitSettings;
import io.epochstore.objectstore.StorageClass;
import io.netty.util.internal.PlatformDependent;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The thresholds of {@link ContainerConfig} that an operator may change. */
public final class ContainerOptions {
    /** A budget must hold the largest chunk. */
    private static final long MIN_BUDGET_BYTES = 128 << 20;

    private final MemorySettings derived = MemorySettings.derive(
            PlatformDependent.maxDirectMemory(), Runtime.getRuntime().maxMemory());

    @Option(
            names = "--append-memory",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Direct memory for appends, from arrival to checkpoint.")
    private long appendBytes = Math.max(MIN_BUDGET_BYTES, derived.appendBytes());

    @Option(
            names = "--recovery-memory",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Direct memory for the log that takeovers inherit.")
    private long recoveryBytes = Math.max(MIN_BUDGET_BYTES, derived.recoveryBytes());

    @Option(
            names = "--read-memory",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Direct memory for read-ahead.")
    private long readBytes = Math.max(MIN_BUDGET_BYTES, derived.readBytes());

    @Option(
            names = "--compaction-memory",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Direct memory for compaction.")
    private long compactionBytes = Math.max(MIN_BUDGET_BYTES, derived.compactionBytes());

    @Option(
            names = "--metadata-cache-memory",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Heap for cached table blocks.")
    private long blockCacheBytes = derived.blockCacheBytes();

    // A short fixed interval lowers the latency of appends. It is off because it costs more PUTs and CPU time, and
    // does not bound the commit rate of a node with many containers. Set it where latency matters more. See
    // journal/decisions/commit-cycle.md.
    @Option(
            names = "--commit-interval",
            paramLabel = "DURATION",
            converter = Quantities.DurationConverter.class,
            description =
                    "A fixed period for a container's log chunks, which trades latency for PUT requests; by default, it adapts to the load and the store.")
    private @Nullable Duration commitInterval;

    // Levels 2 and 9 store about 3% and 8% fewer bytes of binary telemetry than the default. They are off because they
    // need 1.3 and 8 times the CPU time. Set 2 for such data that is kept for weeks, and 9 for any that is kept for a
    // year or more. See journal/decisions/compression-level.md.
    @Option(
            names = "--compression-level",
            paramLabel = "LEVEL",
            description = "The zstd level of new segment chunks, from 1 to 9; 0 stores them uncompressed.")
    private int compressionLevel = ZstdCompressor.DEFAULT_LEVEL;

    // The colder classes cost as little as a sixth of Standard. They are off because only Amazon S3 has them, and two
    // of them charge for reads. Set one for data that is kept for months. See journal/decisions/compression.md.
    @Option(
            names = "--storage-class",
            paramLabel = "CLASS",
            converter = StorageClassConverter.class,
            description = "The S3 storage class of large, long-lived segment chunks: ${COMPLETION-CANDIDATES}.")
    private StorageClass storageClass = StorageClass.STANDARD;

    @Option(
            names = "--undo-grace-period",
            paramLabel = "DURATION",
            converter = GracePeriodConverter.class,
            description =
                    "How long the bytes of a deletion, a truncation or a shortened retention limit stay recoverable; 0 turns that off.")
    private Duration undoGracePeriod = Duration.ofHours(24);

    static final class GracePeriodConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return text.matches("0+ ?[a-z]*") ? Duration.ZERO : new Quantities.DurationConverter().convert(text);
        }
    }

    static final class StorageClassConverter implements ITypeConverter<StorageClass> {
        @Override
        public StorageClass convert(String name) {
            try {
                return StorageClass.parse(name);
            } catch (IllegalArgumentException failure) {
                throw new TypeConversionException(failure.getMessage());
            }
        }
    }

    public StorageClass getStorageClass() {
        return storageClass;
    }

    public ContainerConfig createConfig() {
        checkArgument(
                0 <= compressionLevel && compressionLevel <= ZstdCompressor.MAX_LEVEL,
                "compression-level %s is outside 0 to %s",
                compressionLevel,
                ZstdCompressor.MAX_LEVEL);
        validateBudget("append-memory", appendBytes);
        validateBudget("recovery-memory", recoveryBytes);
        validateBudget("read-memory", readBytes);
        validateBudget("compaction-memory", compactionBytes);
        long heapBytes = Runtime.getRuntime().maxMemory();
        checkArgument(
                blockCacheBytes <= heapBytes / 2,
                "metadata-cache-memory of %s bytes exceeds half of the heap; raise -Xmx in EPOCHSTORE_JAVA_OPTIONS",
                blockCacheBytes);
        return ContainerConfig.DEFAULT
                .withMemory(new MemorySettings(
                        PlatformDependent.maxDirectMemory(),
                        appendBytes,
                        recoveryBytes,
                        readBytes,
                        compactionBytes,
                        blockCacheBytes,
                        derived.rowCacheBytes(),
                        derived.tableWriteBytes(),
                        derived.takeoverBytes()))
                .withGc(GcSettings.DEFAULT.withGracePeriod(undoGracePeriod))
                .withSegmentChunks(SegmentChunkSettings.DEFAULT
                        .withCompressionLevel(compressionLevel)
                        .withStorageClass(storageClass))
                .withCommit(CommitSettings.DEFAULT.withPolicy(
                        commitInterval == null ? CommitPolicy.ADAPTIVE : CommitPolicy.ofFixedInterval(commitInterval)));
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
