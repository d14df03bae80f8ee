package io.epochstore.server;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerFactory;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.write.commit.CommitPolicy;
import io.epochstore.core.write.commit.CommitSettings;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * Runs a container through a failover and several handoffs on a private in-memory store, so that a node compiles the
 * code that runs for each append before it joins, and not during its first takeover while clients wait. It also reads
 * the cluster record many times, which compiles the store client and opens the connections that a takeover needs.
 */
final class WarmUp {
    private static final int SEGMENT_COUNT = 100;
    private static final int WRITERS_PER_SEGMENT = 3;
    private static final int HANDOFF_COUNT = 4;
    private static final int BATCHES_PER_EPOCH = 10;
    private static final int APPEND_BYTES = 1024;
    private static final int STORE_READ_COUNT = 384;
    private static final int STORE_READ_CONCURRENCY = 128;

    /** Compiled code belongs to the JVM, so only its first node runs the takeovers. */
    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private static final AtomicBoolean CLASSES_LOADED = new AtomicBoolean();

    private final int segmentCount;
    private final Scheduler scheduler;
    private final ByteBufAllocator allocator;
    private final ContainerFactory factory;
    private final Map<WriterKey, Long> generations = new LinkedHashMap<>();
    private long sequence;

    private WarmUp(Environment environment, ByteBufAllocator allocator, int segmentCount) {
        this.segmentCount = segmentCount;
        this.scheduler = environment.scheduler();
        this.allocator = allocator;
        var cluster = new ClusterRecord(new UUID(0, 0), 1, List.of("warm-up"));
        ContainerConfig config = ContainerConfig.DEFAULT.withCommit(
                CommitSettings.DEFAULT.withPolicy(CommitPolicy.ofFixedInterval(Duration.ofMillis(2))));
        this.factory =
                new ContainerRuntime(environment, new InMemoryObjectStore(), allocator, cluster, "warm-up", config);
    }

    /**
     * Starts one small failover, which only loads the classes that the node's first takeover needs in any case. It has released its
     * memory when the result completes.
     */
    static CompletableFuture<Void> startClassLoading(Environment environment, ByteBufAllocator allocator) {
        return CLASSES_LOADED.getAndSet(true)
                ? CompletableFuture.allOf()
                : environment.scheduler().forkAction("warm-up", () -> {
                    Container owner = new WarmUp(environment, allocator, 1).runFailover(1);
                    environment.scheduler().await(owner.handOff());
                });
    }

    /** Starts the warm-up in a task of {@code environment}. It has released its memory when the result completes. */
    static CompletableFuture<Void> startWarmUp(
            Environment environment, List<ObjectStore> buckets, ByteBufAllocator allocator) {
        // A slow or failing store must not delay or prevent the start; the store monitor reports it.
        var _ = environment
                .scheduler()
                .forkAction("warm-up", () -> readClusterRecord(buckets, environment.scheduler()));
        return STARTED.getAndSet(true)
                ? CompletableFuture.allOf()
                : environment
                        .scheduler()
                        .forkAction("warm-up", () -> new WarmUp(environment, allocator, SEGMENT_COUNT).runTakeovers());
    }

    private static void readClusterRecord(List<ObjectStore> buckets, Scheduler scheduler) {
        List<ObjectStore> targets = IntStream.range(0, STORE_READ_COUNT)
                .mapToObj(index -> buckets.get(index % buckets.size()))
                .toList();
        Parallel.forEach(
                scheduler, "warm-up", STORE_READ_CONCURRENCY, targets, bucket -> bucket.exists(ClusterRecord.KEY));
    }

    /** Returns the second owner. */
    private Container runFailover(int batchCount) {
        Container first = factory.createContainer(0);
        scheduler.await(first.open(TakeoverHint.NONE));
        openWriters(first);
        appendAndRead(first, batchCount);
        first.close();

        Container owner = factory.createContainer(0);
        scheduler.await(owner.open(first.getStatus().hint()));
        return owner;
    }

    private void runTakeovers() {
        Container owner = runFailover(BATCHES_PER_EPOCH);
        for (int handoff = 0; handoff < HANDOFF_COUNT; handoff++) {
            scheduler.await(owner.checkpointNow());
            appendAndRead(owner, BATCHES_PER_EPOCH);
            Container target = factory.createContainer(0);
            scheduler.await(target.prefetch(owner.getStatus().hint()));
            scheduler.await(target.open(scheduler.await(owner.handOff())));
            owner = target;
            appendBatch(owner);
        }
        scheduler.await(owner.checkpointNow());
        scheduler.await(owner.handOff());
    }

    private void openWriters(Container container) {
        List<CompletableFuture<SegmentInfo>> segments = IntStream.range(0, segmentCount)
                .mapToObj(index -> container.createSegment("warm-up/" + index, RetentionPolicy.KEEP_ALL, 0))
                .toList();
        List<WriterKey> writers = IntStream.range(0, segmentCount * WRITERS_PER_SEGMENT)
                .mapToObj(index -> new WriterKey(
                        scheduler.await(segments.get(index % segmentCount)).segmentId(), new UUID(1, index)))
                .toList();
        List<Outcome<OpenedWriter>> opened = scheduler.await(container.openWriters(writers));
        for (int index = 0; index < writers.size(); index++) {
            generations.put(writers.get(index), opened.get(index).getOrThrow().generation());
        }
    }

    private void appendAndRead(Container container, int batchCount) {
        for (int batch = 0; batch < batchCount; batch++) {
            appendBatch(container);
        }
        long segmentId = generations.keySet().iterator().next().segmentId();
        try (RangeRead read = scheduler.await(container.openRead(segmentId, 0, APPEND_BYTES))) {
            scheduler.await(read.readNext()).orElseThrow().release();
        }
    }

    private void appendBatch(Container container) {
        byte[] payload = new byte[APPEND_BYTES];
        int crc32c = Checksums.computeCrc32c(payload, 0, payload.length);
        // Requests have direct payloads, and the compiler specializes for the buffer types that it has seen.
        int count = generations.size();
        ByteBuf frame = allocator.directBuffer(count * (AppendColumns.RECORD_BYTES + APPEND_BYTES));
        sequence++;
        generations.forEach((writer, generation) -> AppendColumns.writeRecord(
                frame,
                writer.segmentId(),
                writer.writerIdHigh(),
                writer.writerIdLow(),
                generation,
                sequence,
                sequence - 1,
                Append.ANY_OFFSET,
                APPEND_BYTES,
                crc32c));
        generations.forEach((_, _) -> frame.writeBytes(payload));
        var appends = new AppendColumns(frame.slice(), 0, count, count * AppendColumns.RECORD_BYTES);
        frame.release();
        scheduler.await(container.append(appends)).toOutcomes().forEach(Outcome::getOrThrow);
    }
}
