package io.epochstore.server.host;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerFactory;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.layout.Checksums;
import io.epochstore.core.layout.ClusterRecord;
import io.epochstore.core.layout.Parallel;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Runs a container through a failover and a handoff on a private in-memory store, so that a node loads and links that
 * code before it joins, and not during its first takeover while clients wait. It also reads the cluster record
 * many times, which compiles the store client and opens the connections that a takeover's parallel reads need.
 */
public final class WarmUp {
    private static final int APPENDS_PER_BATCH = 200;
    private static final int APPEND_BYTES = 4096;
    private static final int STORE_READ_COUNT = 384;
    private static final int STORE_READ_CONCURRENCY = 128;

    private final Scheduler scheduler;
    private final ContainerFactory factory;
    private long sequence;

    private WarmUp(Environment environment, ByteBufAllocator allocator) {
        this.scheduler = environment.scheduler();
        var cluster = new ClusterRecord(new UUID(0, 0), 1, List.of("warm-up"));
        this.factory = new ContainerRuntime(
                environment, new InMemoryObjectStore(), allocator, cluster, "warm-up", ContainerConfig.DEFAULT);
    }

    /** Starts the warm-up in a task of {@code environment}. It has released its memory when the result completes. */
    public static CompletableFuture<Void> startWarmUp(
            Environment environment, List<ObjectStore> buckets, ByteBufAllocator allocator) {
        // A slow or failing store must not delay or prevent the start; the store monitor reports it.
        var _ = environment
                .scheduler()
                .forkAction("warm-up", () -> readClusterRecord(buckets, environment.scheduler()));
        return environment.scheduler().forkAction("warm-up", () -> new WarmUp(environment, allocator).runTakeovers());
    }

    private static void readClusterRecord(List<ObjectStore> buckets, Scheduler scheduler) {
        List<ObjectStore> targets = IntStream.range(0, STORE_READ_COUNT)
                .mapToObj(index -> buckets.get(index % buckets.size()))
                .toList();
        Parallel.forEach(
                scheduler, "warm-up", STORE_READ_CONCURRENCY, targets, bucket -> bucket.exists(ClusterRecord.KEY));
    }

    private void runTakeovers() {
        Container first = factory.createContainer(0);
        scheduler.await(first.open(TakeoverHint.NONE));
        long segmentId = scheduler
                .await(first.createSegment("warm-up", RetentionPolicy.KEEP_ALL, 0))
                .segmentId();
        var writer = new WriterKey(segmentId, new UUID(0, 1));
        long generation = scheduler
                .await(first.openWriters(List.of(writer)))
                .getFirst()
                .getOrThrow()
                .generation();
        appendAndRead(first, writer, generation);
        first.close();

        Container second = factory.createContainer(0);
        scheduler.await(second.open(first.getStatus().hint()));
        scheduler.await(second.checkpointNow());
        appendAndRead(second, writer, generation);

        Container third = factory.createContainer(0);
        scheduler.await(third.prefetch(second.getStatus().hint()));
        scheduler.await(third.open(scheduler.await(second.handOff())));
        appendAndRead(third, writer, generation);
        scheduler.await(third.handOff());
    }

    private void appendAndRead(Container container, WriterKey writer, long generation) {
        byte[] payload = new byte[APPEND_BYTES];
        int crc32c = Checksums.computeCrc32c(payload, 0, payload.length);
        List<Append> appends = new ArrayList<>();
        while (appends.size() < APPENDS_PER_BATCH) {
            appends.add(new Append(
                    writer.segmentId(),
                    writer.writerId(),
                    generation,
                    ++sequence,
                    0,
                    Append.ANY_OFFSET,
                    crc32c,
                    Unpooled.wrappedBuffer(payload)));
        }
        scheduler.await(container.append(appends, () -> {})).forEach(Outcome::getOrThrow);
        try (RangeRead read = scheduler.await(container.openRead(writer.segmentId(), 0, APPEND_BYTES))) {
            scheduler.await(read.readNext()).orElseThrow().release();
        }
    }
}
