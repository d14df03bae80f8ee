package io.epochstore.kafka.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.witness.Witness;
import io.epochstore.kafka.batch.BatchView;
import io.epochstore.kafka.batch.ChargedMemory;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.memory.EvictingBudget;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.TrackingAllocator;
import io.grpc.Deadline;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Lookups by time and sequential fetches on a real container in the deterministic simulator. */
class PartitionReaderTest {
    private static final String SEGMENT_NAME = "kafka/topic/0/0";
    private static final long FAR_FUTURE = 1L << 50;
    private static final int FETCH_BYTES = 1 << 20;
    private static final Duration READ_LATENCY = Duration.ofMillis(100);

    /** The partition spans several buckets of level 1. */
    @Test
    void lookupByTimeIsExactAndReadsLittleForAnyTimestampsAndTruncation() {
        runScenario(run -> {
            var random = new Random(1);
            for (int index = 0; index < 900; index++) {
                long timestamp = index == 5 || index == 500 ? FAR_FUTURE : 10L * index + random.nextInt(300);
                run.appendBatch(timestamp, random.nextInt(10) == 0 ? 900_000 : random.nextInt(150_000));
            }
            assertThat(run.positions.getLast()).isGreaterThan(128L << 20);
            for (int startOffset : new int[] {0, 5, 6, 7, 400, 501, 899}) {
                run.scheduler.await(run.container.truncateSegment(run.segmentId, run.positions.get(startOffset)));
                for (long timestamp : LongStream.concat(
                                random.longs(30, 0, 9400), LongStream.of(0, FAR_FUTURE, FAR_FUTURE + 1))
                        .toArray()) {
                    run.readBytes = 0;
                    run.assertLookup(startOffset, timestamp);
                    assertThat(run.readBytes)
                            .as("bytes read for timestamp %d", timestamp)
                            .isLessThan(2 << 20);
                }
            }
        });
    }

    @Test
    void lookupByTimeCoversBatchesOfFormat6() {
        runScenario(run -> {
            IntStream.range(0, 20).forEach(index -> run.appendBatch(10L * index, 100_000));
            PartitionTail tail = run.scheduler.await(run.partition.readState()).tail();
            run.scheduler.await(run.container.updateAttributes(
                    run.segmentId,
                    new AttributeUpdate(
                            List.of(),
                            List.of(TimeIndex.getEntryRange(0, 0, 1000)),
                            List.of(
                                    new AttributeUpdate.Put(
                                            PartitionTail.KEY,
                                            AttributeValue.ofLongs(
                                                    tail.endOffset(),
                                                    tail.endPosition(),
                                                    tail.maxTimestamp(),
                                                    tail.indexedPosition())),
                                    new AttributeUpdate.Put(
                                            new AttributeKey(PartitionTail.FORMAT_6_TIME_NAMESPACE, 90),
                                            AttributeValue.ofLongs(run.positions.get(10)))))));
            run.partition = run.openPartition();
            IntStream.range(20, 40).forEach(index -> run.appendBatch(10L * index, 100_000));

            LongStream.range(0, 80).forEach(step -> run.assertLookup(0, 5 * step));
        });
    }

    /** Without reading ahead, each of the 100 fetches would take one latency. */
    @Test
    void sequentialFetchesOverlapTheirReadsAndReadEachByteOnce() {
        runScenario(run -> {
            IntStream.range(0, 300).forEach(index -> run.appendBatch(index, 300_000));
            long startNanos = run.environment.clock().nanoTime();
            run.fetchBatches(0, 300);

            assertThat(Duration.ofNanos(run.environment.clock().nanoTime() - startNanos))
                    .isLessThan(READ_LATENCY.multipliedBy(20));
            assertThat(run.readBytes).isLessThan(run.positions.getLast() + 5 * FETCH_BYTES);
        });
    }

    @Test
    void blocksYieldToOtherClientsAndEndWithAPauseOrASeek() {
        runScenario(run -> {
            IntStream.range(0, 300).forEach(index -> run.appendBatch(index, 300_000));
            run.fetchBatches(100, 160);
            run.fetchBatches(0, 60);
            run.scheduler.sleep(Duration.ofMillis(2500));
            assertThat(run.budgetMemory.getUsedBytes()).isGreaterThan(16 << 20);
            EvictingBudget.Account other = run.budget.openAccount("other", MemoryBudget.Urgency.INTERACTIVE, () -> {});
            assertThat(other.tryCharge(run.budgetMemory.getCapacityBytes() - run.budgetMemory.getUsedBytes()))
                    .isTrue();
            other.close();

            run.fetchBatches(60, 120);
            assertThat(run.budgetMemory.getUsedBytes()).isPositive();
            run.scheduler.sleep(Duration.ofSeconds(7));
            assertThat(run.budgetMemory.getUsedBytes()).isZero();
        });
    }

    /** The callers of these reads have all gone, as after the timeouts of their requests. */
    @Test
    void stateReadsOfAStalledContainerAreSharedAndBounded() {
        runScenario(run -> {
            run.scanGate = new CompletableFuture<>();
            List<Partition> partitions =
                    Stream.generate(run::openPartition).limit(1000).toList();
            List<CompletableFuture<Partition.State>> reads = new ArrayList<>();
            for (int round = 0; round < 5; round++) {
                partitions.forEach(partition -> reads.add(partition.readState()));
            }
            run.scheduler.sleep(Duration.ofMinutes(1));
            assertThat(run.scanCount).isBetween(1, 64);
            assertThat(run.loadBudget.countWaiters()).isEqualTo(1000);

            partitions.subList(100, 1000).forEach(Partition::markEvicted);
            assertThat(run.loadBudget.countWaiters()).isEqualTo(100);
            run.scanGate.complete(null);
            reads.forEach(run.scheduler::awaitCompletion);
            assertThat(reads)
                    .filteredOn(read -> !read.isCompletedExceptionally())
                    .hasSize(500);
            assertThat(run.loadBudget.getUsedBytes()).isZero();
        });
    }

    private static void runScenario(Consumer<Run> scenario) {
        var simulation = new Simulation(1, 20_000_000);
        simulation.run(environment -> {
            var run = new Run(simulation, environment);
            scenario.accept(run);
            run.readAhead.close();
            run.container.close();
            run.scheduler.sleep(Duration.ofMinutes(1));
            assertThat(run.budgetMemory.getUsedBytes()).isZero();
            run.allocator.assertNoLeaks();
        });
    }

    /** A partition whose batches have one record each. */
    private static final class Run {
        final Environment environment;
        final Scheduler scheduler;
        final TrackingAllocator allocator = new TrackingAllocator();
        final MemoryBudget budgetMemory = MemoryBudget.createStandalone(192 << 20);
        final EvictingBudget budget;
        final ChargedMemory memory;
        final ReadAhead readAhead;
        final Container container;
        final long segmentId;
        final List<Long> timestamps = new ArrayList<>();

        /** The position of each offset, and of the end. */
        final List<Long> positions = new ArrayList<>(List.of(0L));

        final MemoryBudget loadBudget = MemoryBudget.createStandalone(64 * LoadLimiter.LOAD_BYTES);

        Partition partition;
        long readBytes;
        int scanCount;

        /** Linearizable scans wait for it. */
        CompletableFuture<Void> scanGate = CompletableFuture.allOf();

        Run(Simulation simulation, Environment environment) {
            this.environment = environment;
            scheduler = environment.scheduler();
            budget = new EvictingBudget(
                    "deliveries", budgetMemory, Duration.ofSeconds(2), environment.clock()::nanoTime);
            memory = new ChargedMemory(
                    allocator, budget.openAccount("tenant", MemoryBudget.Urgency.INTERACTIVE, () -> {}));
            readAhead = new ReadAhead(memory, "tenant", environment);
            var buckets = BucketDirectory.ofSingleBucket(
                    new SimulatedObjectStore(simulation).connect("node", environment, allocator));
            var cluster = new ClusterRecord(new UUID(1, 2), 1, List.of("bucket"));
            container = new ContainerRuntime(
                            environment, buckets, Witness.NONE, allocator, cluster, "node", ContainerConfig.DEFAULT)
                    .createContainer(0);
            scheduler.await(container.open(TakeoverHint.NONE));
            segmentId = scheduler
                    .await(container.createSegment(SEGMENT_NAME, RetentionPolicy.KEEP_ALL, 0))
                    .segmentId();
            partition = openPartition();
        }

        /** Its reads are counted, and take {@link #READ_LATENCY} although their bytes are in memory. */
        Partition openPartition() {
            Container observed = Reflection.newProxy(Container.class, (proxy, method, arguments) -> {
                if (method.getName().equals("openUnconfirmedRead")) {
                    readBytes += (long) arguments[2];
                    scheduler.sleep(READ_LATENCY);
                }
                if (method.getName().equals("scanAttributes")) {
                    scanCount++;
                    return scanGate.thenCompose(_ -> container.scanAttributes(
                            (long) arguments[0], (AttributeRange) arguments[1], (int) arguments[2]));
                }
                return method.getName().equals("withTenant") ? proxy : method.invoke(container, arguments);
            });
            return new Partition(
                    observed,
                    SEGMENT_NAME,
                    new ListedPartition(),
                    environment,
                    new ProducerCache(1 << 20),
                    new LoadLimiter(loadBudget, 0, scheduler));
        }

        void appendBatch(long timestamp, int valueBytes) {
            ByteBuffer bytes = MemoryRecords.withRecords(
                            Compression.NONE, new SimpleRecord(timestamp, new byte[valueBytes]))
                    .buffer();
            positions.add(positions.getLast() + bytes.remaining());
            timestamps.add(timestamp);
            ByteBuf buffer = allocator.buffer(bytes.remaining()).writeBytes(bytes);
            scheduler.await(partition
                    .getWriter()
                    .appendBatch(new BatchView(buffer, 0), /* isOldest= */ false, buffer::release));
        }

        void assertLookup(int startOffset, long timestamp) {
            assertThat(openReader().findOffsetByTime(timestamp).map(PartitionReader.TimestampedOffset::offset))
                    .as("offset of timestamp %d after %d", timestamp, startOffset)
                    .isEqualTo(IntStream.range(startOffset, timestamps.size())
                            .filter(offset -> timestamps.get(offset) >= timestamp)
                            .mapToObj(Long::valueOf)
                            .findFirst());
        }

        void fetchBatches(long startOffset, long endOffset) {
            Partition.State state = scheduler.await(partition.readState());
            for (long offset = startOffset; offset < endOffset; ) {
                PartitionReader.Batches batches =
                        openReader().readBatches(state, offset, FETCH_BYTES, /* mayExceedLimit= */ true);
                for (RecordBatch batch : MemoryRecords.readableRecords(
                                batches.bytes().nioBuffer().slice())
                        .batches()) {
                    batch.ensureValid();
                    assertThat(batch.baseOffset()).isEqualTo(offset++);
                }
                readAhead.planReads(
                        List.of(new ReadAhead.Backlog(partition, state, batches.endPosition(), FETCH_BYTES)),
                        batches.bytes().readableBytes());
                memory.releaseBuffer(batches.bytes());
            }
        }

        private PartitionReader openReader() {
            return new PartitionReader(
                    partition, "tenant", memory, readAhead, scheduler, Deadline.after(1, TimeUnit.DAYS));
        }
    }
}
