package io.epochstore.backup.copy;

import com.google.common.base.Throwables;
import io.epochstore.backup.repository.Repository;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.format.table.TableChunkDecoder;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Reads, verifies and writes whole chunks, within one memory budget and rate. Thread-safe; methods block. */
public final class ChunkCopier {
    /** Every chunk is charged at least the budget divided by this, which bounds the tasks and connections for small ones. */
    private static final int MAX_CONCURRENT_CHUNKS = 192;

    private static final int MAX_CONCURRENT_PARTS = 8;

    private final UUID clusterId;
    private final Environment environment;
    private final Scheduler scheduler;
    private final Rereader rereader;
    private final CopySettings settings;
    private final MemoryBudget budget;
    private final Progress progress;

    /** The time on the monotonic clock before which no further read may start. */
    private final AtomicLong nextReadNanos;

    public ChunkCopier(UUID clusterId, Environment environment, CopySettings settings, Progress progress) {
        this.clusterId = clusterId;
        this.environment = environment;
        this.settings = settings;
        this.progress = progress;
        scheduler = environment.scheduler();
        rereader = Rereader.withBackoff(environment);
        budget = MemoryBudget.createStandalone(settings.memoryBytes());
        nextReadNanos = new AtomicLong(environment.clock().nanoTime());
    }

    public void addPlanned(ChunkReference chunk) {
        progress.addPlanned(chunk.sizeBytes());
    }

    /**
     * Runs {@code action} for each of {@code chunks} in parallel, with the chunk's size charged to the budget. After a failure no
     * further one starts, and the failure is thrown once the running ones have ended.
     */
    public void forEachChunk(Stream<ChunkReference> chunks, Consumer<ChunkReference> action) {
        var failure = new AtomicReference<Throwable>();
        var runningCount = new AtomicInteger(1);
        var finished = new CompletableFuture<Void>();
        Runnable finishOne = () -> {
            if (runningCount.decrementAndGet() == 0) {
                finished.complete(null);
            }
        };
        try {
            for (Iterator<ChunkReference> remaining = chunks.iterator();
                    failure.get() == null && remaining.hasNext(); ) {
                ChunkReference chunk = remaining.next();
                long chargedBytes = Math.clamp(
                        chunk.sizeBytes(), settings.memoryBytes() / MAX_CONCURRENT_CHUNKS, settings.memoryBytes());
                budget.acquireBlocking(chargedBytes, scheduler);
                runningCount.incrementAndGet();
                CompletableFuture<Void> task = scheduler.forkAction("copy-chunk", () -> action.accept(chunk));
                Futures.addListener(task, () -> {
                    Futures.addCallback(
                            task,
                            _ -> progress.addFinished(chunk.sizeBytes()),
                            cause -> failure.compareAndSet(null, cause));
                    budget.release(chargedBytes);
                    finishOne.run();
                });
            }
        } finally {
            finishOne.run();
            scheduler.awaitCompletion(finished);
        }
        Throwable cause = failure.get();
        if (cause != null) {
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(cause);
        }
    }

    /**
     * Copies {@code key}, unless {@code target} has it from an earlier attempt.
     *
     * @throws CorruptObjectException if it stays absent or corrupt in {@code source}
     */
    public void copyChunk(ChunkKey key, ObjectStore source, ObjectStore target) {
        if (target.exists(key.format())) {
            scheduler.await(target.syncObject(key.format(), scheduler));
        } else {
            try (LoadedChunk chunk = loadCorrected(key, source)) {
                storeChunk(chunk, target);
            }
        }
    }

    /** Like {@link #copyChunk}, for a chunk that is corrupt or absent in {@code generation} of {@code repository}. */
    public void replaceChunk(ChunkKey key, ObjectStore source, Repository repository, int generation) {
        try (LoadedChunk chunk = loadCorrected(key, source)) {
            repository.replaceChunk(generation, key, chunk.bytes());
            progress.addTransferred(chunk.bytes().readableBytes());
        }
    }

    /** Copies {@code key} without verification, if it is readable. Its intact blocks then remain usable. */
    public void salvageChunk(ChunkKey key, ObjectStore source, ObjectStore target) {
        if (!target.exists(key.format())) {
            try (LoadedChunk chunk = loadChunk(key, source)) {
                storeChunk(chunk, target);
            } catch (CorruptObjectException _) {
                // The caller has already reported the key as damaged.
            }
        }
    }

    /** Copies {@code key} to {@code targetKey}, and as it is if it stays corrupt. Returns false if neither store has it. */
    public boolean copyUnlessAbsent(ChunkKey key, ObjectStore source, ObjectStore target, ChunkKey targetKey) {
        if (target.exists(targetKey.format())) {
            scheduler.await(target.syncObject(targetKey.format(), scheduler));
            return true;
        }
        try (LoadedChunk chunk = loadEvenIfCorrupt(key, source)) {
            target.create(targetKey.format(), chunk.bytes());
            progress.addTransferred(chunk.bytes().readableBytes());
            return true;
        } catch (CorruptObjectException _) {
            return false;
        }
    }

    /** Like {@link #loadVerified(ChunkKey, ObjectStore)}, but returns the original bytes of a table chunk whose parity corrects its damage. */
    private LoadedChunk loadCorrected(ChunkKey key, ObjectStore source) {
        try {
            return loadVerified(key, source);
        } catch (CorruptObjectException damage) {
            if (!(key instanceof TableKey table) || damage.isMissing()) {
                throw damage;
            }
            try (LoadedChunk damaged = loadChunk(key, source)) {
                var corrected = new LoadedChunk(
                        key,
                        Unpooled.wrappedBuffer(TableChunkDecoder.correctChunk(
                                clusterId, table, ByteBufUtil.getBytes(damaged.bytes()))));
                corrected.verifyContent(clusterId, scheduler);
                LoggerFactory.getLogger(ChunkCopier.class)
                        .warn("Copying a chunk that its parity has corrected: {}", damage.getMessage());
                return corrected;
            }
        }
    }

    private LoadedChunk loadEvenIfCorrupt(ChunkKey key, ObjectStore source) {
        try {
            return loadVerified(key, source);
        } catch (CorruptObjectException _) {
            return rereader.rereadOnFailure(() -> loadChunk(key, source));
        }
    }

    /** Throws {@link CorruptObjectException} if {@code key} stays absent or corrupt in {@code source}. */
    public void verifyChunk(ChunkKey key, ObjectStore source) {
        try (LoadedChunk chunk = loadVerified(key, source)) {
            progress.addTransferred(chunk.bytes().readableBytes());
        }
    }

    /**
     * Verifies the bytes of {@code entries} in the chunk {@code key}, and passes the whole chunk to {@code action}.
     *
     * @throws CorruptObjectException if they stay absent or corrupt in {@code source}
     */
    public void readEntries(ChunkKey key, List<LostAndFoundRow> entries, ObjectStore source, Consumer<ByteBuf> action) {
        try (LoadedChunk chunk =
                loadVerified(key, source, loaded -> loaded.verifyEntries(entries, clusterId, scheduler))) {
            action.accept(chunk.bytes());
            progress.addTransferred(chunk.bytes().readableBytes());
        }
    }

    private void storeChunk(LoadedChunk chunk, ObjectStore target) {
        target.create(chunk.key().format(), chunk.bytes());
        progress.addTransferred(chunk.bytes().readableBytes());
    }

    private LoadedChunk loadVerified(ChunkKey key, ObjectStore source) {
        return loadVerified(key, source, chunk -> chunk.verifyContent(clusterId, scheduler));
    }

    private LoadedChunk loadVerified(ChunkKey key, ObjectStore source, Consumer<LoadedChunk> verifyChunk) {
        return rereader.rereadOnFailure(() -> {
            LoadedChunk chunk = loadChunk(key, source);
            try {
                verifyChunk.accept(chunk);
                return chunk;
            } catch (RuntimeException failure) {
                chunk.close();
                throw failure;
            }
        });
    }

    private LoadedChunk loadChunk(ChunkKey key, ObjectStore source) {
        // Only the first response has the size, so that read is charged afterwards. Those of all tasks fit in one
        // second.
        int firstPartBytes = settings.maxBytesPerSecond() == 0
                ? settings.partBytes()
                : Math.clamp(settings.maxBytesPerSecond() / MAX_CONCURRENT_CHUNKS, 1, settings.partBytes());
        ObjectContent firstPart = readPart(key, source, 0, firstPartBytes);
        long remainingBytes = Math.max(0, firstPart.objectSize() - firstPartBytes);
        var parts = new ByteBuf[1 + Math.toIntExact(Math.ceilDiv(remainingBytes, settings.partBytes()))];
        parts[0] = firstPart.bytes();
        try {
            limitRate(firstPart.bytes().readableBytes());
            Parallel.forEach(
                    scheduler,
                    "read-part",
                    MAX_CONCURRENT_PARTS,
                    IntStream.range(1, parts.length).boxed().toList(),
                    index -> {
                        long offset = firstPartBytes + (index - 1L) * settings.partBytes();
                        int length = (int) Math.min(settings.partBytes(), firstPart.objectSize() - offset);
                        limitRate(length);
                        parts[index] = readPart(key, source, offset, length).bytes();
                    });
        } catch (RuntimeException failure) {
            Arrays.stream(parts).filter(Objects::nonNull).forEach(ByteBuf::release);
            throw failure;
        }
        return new LoadedChunk(key, Unpooled.wrappedBuffer(Integer.MAX_VALUE, parts));
    }

    private static ObjectContent readPart(ChunkKey key, ObjectStore source, long offset, int length) {
        return source.read(key.format(), ByteRange.of(offset, length))
                .orElseThrow(() -> CorruptObjectException.forMissingObject(key, "the version references it"));
    }

    private void limitRate(int sizeBytes) {
        if (settings.maxBytesPerSecond() > 0) {
            long nowNanos = environment.clock().nanoTime();
            long costNanos = sizeBytes * 1_000_000_000L / settings.maxBytesPerSecond();
            long endNanos = nextReadNanos.updateAndGet(previous -> Math.max(previous, nowNanos) + costNanos);
            scheduler.sleep(Duration.ofNanos(endNanos - nowNanos));
        }
    }
}
