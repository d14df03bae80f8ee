package io.epochstore.kafka.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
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
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SeedRunner;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.epochstore.simulator.TrackingAllocator;
import io.grpc.Deadline;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Idempotent producers with five batches in flight, on real containers in the deterministic simulator. Old owners keep running and
 * get requests, appends are refused in the middle of a pipeline, callers time out, and all caches evict.
 */
class PartitionSimulationTest {
    private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 60);

    @Test
    void eachBatchIsStoredOnceInOrderAtItsAcknowledgedOffset() {
        SeedRunner.assertNoFailures(SeedRunner.findFailures("seed", LongStream.rangeClosed(1, SEED_COUNT), seed -> {
            var simulation = new Simulation(seed, 5_000_000);
            simulation.run(environment -> new Run(simulation, environment).runScenario());
        }));
    }

    /** Scans of the producers' states overlap their appends, and the cache drops a table at a size that depends on the seed. */
    @Test
    void scannedStatesRecognizeTheRetriesOfManyProducers() {
        SeedRunner.assertNoFailures(SeedRunner.findFailures("seed", LongStream.rangeClosed(1, SEED_COUNT), seed -> {
            var simulation = new Simulation(seed, 5_000_000);
            int cacheBytes = 4000 + 1000 * (int) (seed % 20);
            simulation.run(environment -> new Run(simulation, environment, 16, 10, cacheBytes, 1 << 20).runScenario());
        }));
    }

    @Test
    void newLeaderKnowsAllProducersAfterAFewQueries() {
        var simulation = new Simulation(1);
        simulation.run(environment -> {
            var run = new Run(simulation, environment, 0, 0, 1 << 20, 1 << 20);
            run.createSegment();
            run.takeOverWithoutRefusals();
            long[] producerIds =
                    environment.random().longs(600, 0, Long.MAX_VALUE).toArray();
            for (int index = 0; index < 500; index++) {
                run.scheduler.await(run.sendBatch(run.partitions.getLast(), producerIds[index], 0));
            }
            run.takeOver();
            var queryCount = new AtomicInteger();
            Container counted = Reflection.newProxy(Container.class, (_, method, arguments) -> {
                queryCount.addAndGet(method.getName().startsWith("scan") ? 1 : 0);
                return method.invoke(run.containers.getLast(), arguments);
            });
            var partition = new Partition(
                    counted, Run.SEGMENT_NAME, new ListedPartition(), environment, run.producerCache, run.loads);

            for (int index = 0; index < producerIds.length; index++) {
                assertThat(run.scheduler
                                .await(run.sendBatch(partition, producerIds[index], 0))
                                .baseOffset())
                        .isEqualTo(2L * index);
            }

            assertThat(run.scheduler.await(partition.readState()).tail().endOffset())
                    .isEqualTo(2L * producerIds.length);
            assertThat(queryCount.get()).isLessThan(50);
        });
    }

    /** Producer 0 sends a batch each hour, and the others only one. The container is closed during the week, which saves steps. */
    @Test
    void statesOfFormerProducersExpire() {
        var simulation = new Simulation(1, 20_000_000);
        simulation.run(environment -> {
            var run = new Run(simulation, environment, 0, 0, 1 << 20, 1 << 20);
            run.createSegment();
            run.takeOverWithoutRefusals();
            for (int producerId = 1; producerId <= 300; producerId++) {
                run.scheduler.await(run.sendBatch(run.partitions.getLast(), producerId, 0));
            }
            for (int batchIndex = 0; batchIndex < 2; batchIndex++) {
                run.scheduler.sleep(ProducerExpiry.CHECK_INTERVAL);
                run.scheduler.await(run.sendToOwner(batchIndex));
            }
            run.scheduler.await(run.sendBatch(run.partitions.getLast(), 301, 0));
            run.containers.forEach(Container::close);
            run.scheduler.sleep(ProducerExpiry.RETENTION);
            run.takeOverWithoutRefusals();
            assertThat(run.scheduler
                            .await(run.sendBatch(run.partitions.getLast(), 1, 0))
                            .baseOffset())
                    .as("offset of a retry that has waited for the new leader")
                    .isZero();
            run.scheduler.await(run.sendBatch(run.partitions.getLast(), 2, 1));

            run.scheduler.sleep(ProducerExpiry.CHECK_INTERVAL);
            AppendReceipt receipt = run.scheduler.await(run.sendToOwner(2));
            run.scheduler.sleep(Duration.ofMinutes(1));

            run.takeOverWithoutRefusals();
            assertThat(run.scheduler
                            .await(run.containers
                                    .getLast()
                                    .scanUnconfirmedAttributes(
                                            Run.SEGMENT_NAME,
                                            AttributeRange.upTo(PartitionTail.PRODUCER_NAMESPACE, Long.MAX_VALUE),
                                            256))
                            .attributes())
                    .extracting(state -> state.key().index())
                    .containsExactly(301L, 2L, 0L);
            assertThat(run.scheduler.await(run.sendToOwner(2))).isEqualTo(receipt);
            assertThatThrownBy(() -> run.scheduler.await(run.sendBatch(run.partitions.getLast(), 3, 1)))
                    .as("the retriable answer to a producer that continues")
                    .isInstanceOf(UnprovedSequenceException.class);
        });
    }

    /** The page has the first state of producer 1, which stores another batch after the cache has dropped its table. */
    @Test
    void scanThatOutlastsItsTableIsDiscarded() {
        var simulation = new Simulation(1);
        simulation.run(environment -> {
            var run = new Run(simulation, environment, 0, 0, 8000, 1 << 20);
            run.createSegment();
            run.takeOverWithoutRefusals();
            run.scheduler.await(run.sendBatch(run.partitions.getLast(), 1, 0));
            var release = new CompletableFuture<Void>();
            Container delaying = Reflection.newProxy(Container.class, (_, method, arguments) -> {
                Object result = method.invoke(run.containers.getLast(), arguments);
                return method.getName().startsWith("scan") && (int) arguments[2] > Partition.STATE_ATTRIBUTE_COUNT
                        ? ((CompletableFuture<?>) result).thenCombine(release, (scan, _) -> scan)
                        : result;
            });
            var partition = new Partition(
                    delaying, Run.SEGMENT_NAME, new ListedPartition(), environment, run.producerCache, run.loads);
            for (long producerId = 2; producerId < 4; producerId++) {
                run.scheduler.await(run.sendBatch(partition, producerId, 0));
            }
            for (int count = 0; count < 40; count++) {
                run.producerCache.putTable(run.producerCache.createKey(), new ProducerTable());
            }
            long offset = run.scheduler.await(run.sendBatch(partition, 1, 1)).baseOffset();

            release.complete(null);
            run.scheduler.sleep(Duration.ofSeconds(1));

            assertThat(run.scheduler.await(run.sendBatch(partition, 1, 1)).baseOffset())
                    .isEqualTo(offset);
        });
    }

    @Test
    void retryWaitsForTheCommitOfItsOriginal() {
        runOnOneOwner(run -> {
            run.scheduler.await(run.sendToOwner(0));
            var release = new CompletableFuture<Void>();
            run.store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.CREATE
                    ? new StoreFault.Hold(release)
                    : new StoreFault.None());
            var _ = run.sendToOwner(1);
            CompletableFuture<AppendReceipt> retry = run.sendToOwner(1);

            assertThat(run.scheduler.awaitCompletion(retry, Duration.ofSeconds(2)))
                    .isFalse();
            release.complete(null);
            assertThat(run.scheduler.await(retry).baseOffset()).isEqualTo(2);
        });
    }

    @Test
    void windowsOfThreeFormerLeadersAreRecognizedUntilTheyExpire() {
        runOnOneOwner(run -> {
            List<Integer> unansweredIndexes = new ArrayList<>();
            for (int batchIndex = 0; batchIndex < 40; batchIndex++) {
                if (batchIndex > 0 && batchIndex % 10 == 0) {
                    IntStream.range(batchIndex - 5, batchIndex).forEach(unansweredIndexes::add);
                    run.takeOverWithoutRefusals();
                }
                run.scheduler.await(run.sendToOwner(batchIndex));
            }

            assertThat(unansweredIndexes)
                    .allSatisfy(index -> assertThat(
                                    run.scheduler.await(run.sendToOwner(index)).baseOffset())
                            .isEqualTo(2 * index));
            run.scheduler.sleep(Duration.ofMinutes(6));
            run.scheduler.await(run.sendToOwner(40));
            assertThat(run.scheduler.await(run.sendToOwner(36)).baseOffset()).isEqualTo(72);
            for (int index : List.of(29, 35)) {
                assertThatThrownBy(() -> run.scheduler.await(run.sendToOwner(index)))
                        .isInstanceOf(OutOfOrderSequenceException.class);
            }
        });
    }

    /** Otherwise the retry of a failed first batch would be refused, and its records lost. */
    @Test
    void secondBatchCannotOvertakeTheFirst() {
        runOnOneOwner(run -> {
            assertThatThrownBy(() -> run.scheduler.await(run.sendToOwner(1)))
                    .isInstanceOf(UnprovedSequenceException.class);
            assertThat(run.scheduler.await(run.sendToOwner(0)).baseOffset()).isZero();
        });
    }

    /** The node's cycle is 160 ms. A client that has exceeded five requests is not blocked by them. */
    @ParameterizedTest
    @CsvSource({"5, 5, 30, 120", "4, 4, 150, 320", "8, 5, 150, 320"})
    void onlyAFullWindowCommitsBeforeTheTick(int firstRequestCount, int requestCount, int minMillis, int maxMillis) {
        runOnOneOwner(run -> {
            var window = new ProduceWindow();
            var batchIndex = new AtomicInteger();
            IntConsumer sendRequests = count -> IntStream.range(0, count)
                    .mapToObj(_ -> {
                        window.addBatch(run.partitions.getLast());
                        CompletableFuture<AppendReceipt> result = run.sendToOwner(batchIndex.getAndIncrement());
                        window.addRequest(result);
                        return result;
                    })
                    .toList()
                    .forEach(run.scheduler::await);
            IntStream.range(0, 20).forEach(_ -> sendRequests.accept(firstRequestCount));
            long startNanos = run.environment.clock().nanoTime();

            IntStream.range(0, 20).forEach(_ -> sendRequests.accept(requestCount));

            assertThat(Duration.ofNanos(run.environment.clock().nanoTime() - startNanos)
                            .dividedBy(20))
                    .isBetween(Duration.ofMillis(minMillis), Duration.ofMillis(maxMillis));
        });
    }

    @Test
    void refusedBatchesWaitForTheContainerUntilItCountsAsStalled() {
        runOnOneOwner(run -> {
            var isRefusing = new AtomicBoolean(true);
            Container refusing = Reflection.newProxy(
                    Container.class,
                    (_, method, arguments) -> method.getName().equals("append") && isRefusing.get()
                            ? refuseAppend(arguments[0])
                            : method.invoke(run.containers.getLast(), arguments));
            run.partitions.add(new Partition(
                    refusing, Run.SEGMENT_NAME, new ListedPartition(), run.environment, run.producerCache, run.loads));
            List<CompletableFuture<AppendReceipt>> results =
                    IntStream.range(0, 3).mapToObj(run::sendToOwner).toList();

            run.scheduler.sleep(Duration.ofSeconds(4));
            isRefusing.set(false);

            assertThat(results)
                    .map(result -> run.scheduler.await(result).baseOffset())
                    .containsExactly(0L, 2L, 4L);
            isRefusing.set(true);
            assertThatThrownBy(() -> run.scheduler.await(run.sendToOwner(3))).hasMessage("injected");
            assertThat(run.unreleasedBatchCount).isZero();
        });
    }

    private static CompletableFuture<?> refuseAppend(Object appends) {
        ((AppendColumns) appends).close();
        return CompletableFuture.failedFuture(new ContainerException(ErrorCode.OVERLOADED, "injected"));
    }

    private static void runOnOneOwner(Consumer<Run> scenario) {
        var simulation = new Simulation(1);
        simulation.run(environment -> {
            var run = new Run(simulation, environment);
            run.createSegment();
            run.partitions.add(new Partition(
                    run.containers.getLast(),
                    Run.SEGMENT_NAME,
                    new ListedPartition(),
                    environment,
                    run.producerCache,
                    run.loads));
            scenario.accept(run);
        });
    }

    private static final class Run {
        private static final String SEGMENT_NAME = "kafka/topic/0/0";
        private static final ClusterRecord CLUSTER = new ClusterRecord(new UUID(1, 2), 1, List.of("bucket"));
        private static final int MAX_IN_FLIGHT = 5;

        private final Environment environment;
        private final Scheduler scheduler;
        private final RandomChoices choices;
        private final SimulatedObjectStore store;
        private final TrackingAllocator allocator = new TrackingAllocator();
        private final LoadLimiter loads;
        private final ProducerCache producerCache;
        private final int producerCount;
        private final int batchCount;
        private final ChargedMemory memory;
        private final List<Container> containers = new ArrayList<>();

        /** The last one belongs to the current owner. */
        private final List<Partition> partitions = new ArrayList<>();

        private final NavigableMap<Long, String> acknowledgedBatches = new TreeMap<>();
        private int unreleasedBatchCount;

        /** The cache drops a table at its third producer, and the budget is so small that loads queue. */
        Run(Simulation simulation, Environment environment) {
            this(simulation, environment, 3, 40, 3400, 3 * LoadLimiter.LOAD_BYTES);
        }

        Run(
                Simulation simulation,
                Environment environment,
                int producerCount,
                int batchCount,
                int cacheBytes,
                int loadBytes) {
            this.producerCount = producerCount;
            this.batchCount = batchCount;
            producerCache = new ProducerCache(cacheBytes);
            this.environment = environment;
            scheduler = environment.scheduler();
            choices = new RandomChoices(environment.random());
            store = new SimulatedObjectStore(simulation);
            var budget =
                    new EvictingBudget("deliveries", MemoryBudget.createStandalone(1 << 30), Duration.ZERO, () -> 0);
            loads = new LoadLimiter(MemoryBudget.createStandalone(loadBytes), 0, environment.scheduler());
            memory = new ChargedMemory(allocator, budget.openAccount("tenant", MemoryBudget.Urgency.CONTROL, () -> {}));
        }

        void createSegment() {
            takeOver();
            scheduler.await(containers.getLast().createSegment(SEGMENT_NAME, RetentionPolicy.KEEP_ALL, 0));
        }

        CompletableFuture<AppendReceipt> sendToOwner(int batchIndex) {
            return sendBatch(partitions.getLast(), 0, batchIndex);
        }

        void runScenario() {
            createSegment();
            store.setFaultInjector(_ -> choices.drawOneIn(20)
                    ? new StoreFault.Delay(choices.drawDuration(10, 1500))
                    : new StoreFault.None());
            CompletableFuture<Void> producers = CompletableFuture.allOf(LongStream.range(0, producerCount)
                    .mapToObj(producerId -> scheduler.forkAction("producer", () -> runProducer(producerId)))
                    .toArray(CompletableFuture<?>[]::new));
            while (!scheduler.awaitCompletion(producers, choices.drawDuration(500, 6000))) {
                switch (choices.random().nextInt(4)) {
                    case 0 -> takeOver();
                    case 1 -> {
                        containers.getLast().close();
                        takeOver();
                    }
                    case 2 -> addPartition();
                    default -> scheduler.awaitCompletion(containers.getLast().checkpointNow());
                }
            }
            scheduler.await(producers);
            takeOver();
            assertStoredBatches();
            containers.forEach(Container::close);
            scheduler.sleep(Duration.ofMinutes(1));
            assertThat(unreleasedBatchCount).isZero();
            assertThat(memory.account().getChargedBytes()).isZero();
            allocator.assertNoLeaks();
        }

        private void takeOver() {
            String nodeId = "node-" + containers.size();
            var buckets = BucketDirectory.ofSingleBucket(store.connect(nodeId, environment, allocator));
            Container container = new ContainerRuntime(
                            environment, buckets, Witness.NONE, allocator, CLUSTER, nodeId, ContainerConfig.DEFAULT)
                    .createContainer(0);
            scheduler.await(container.open(TakeoverHint.NONE));
            containers.add(container);
            addPartition();
        }

        void takeOverWithoutRefusals() {
            takeOver();
            partitions.add(new Partition(
                    containers.getLast(), SEGMENT_NAME, new ListedPartition(), environment, producerCache, loads));
        }

        /** As after an eviction from the node's cache, the earlier instance keeps its requests. */
        private void addPartition() {
            Container container = containers.getLast();
            Container overloaded = Reflection.newProxy(Container.class, (_, method, arguments) -> {
                if (method.getName().equals("append") && choices.drawOneIn(25)) {
                    ((AppendColumns) arguments[0]).close();
                    // Only a refusal that is known when the call returns is retried.
                    return scheduler.forkAction("refusal", () -> {
                        throw new ContainerException(ErrorCode.OVERLOADED, "injected");
                    });
                }
                if (method.getName().equals("append") && choices.drawOneIn(25)) {
                    return refuseAppend(arguments[0]);
                }
                return method.invoke(container, arguments);
            });
            partitions.add(
                    new Partition(overloaded, SEGMENT_NAME, new ListedPartition(), environment, producerCache, loads));
        }

        /** Resends all unacknowledged batches after any failure. A refusal of the oldest would be fatal for a real client. */
        private void runProducer(long producerId) {
            int acknowledgedCount = 0;
            while (acknowledgedCount < batchCount) {
                int age = choices.drawOneIn(4) ? choices.random().nextInt(Math.min(3, partitions.size())) : 0;
                Partition partition = partitions.reversed().get(age);
                List<CompletableFuture<AppendReceipt>> results = IntStream.range(
                                acknowledgedCount, Math.min(batchCount, acknowledgedCount + MAX_IN_FLIGHT))
                        .mapToObj(batchIndex -> sendBatch(partition, producerId, batchIndex))
                        .toList();
                for (CompletableFuture<AppendReceipt> result : results) {
                    if (!scheduler.awaitCompletion(result, choices.drawDuration(100, 5000))) {
                        results.reversed().forEach(pending -> pending.completeExceptionally(new TimeoutException()));
                    }
                    if (result.isCompletedExceptionally()) {
                        assertThat(result.exceptionNow())
                                .isInstanceOfAny(ContainerException.class, TimeoutException.class);
                        break;
                    }
                    assertThat(acknowledgedBatches.put(
                                    result.resultNow().baseOffset(), producerId + "/" + 2 * acknowledgedCount++))
                            .isNull();
                }
                scheduler.sleep(choices.drawDuration(1, 300));
            }
        }

        private CompletableFuture<AppendReceipt> sendBatch(Partition partition, long producerId, int batchIndex) {
            ByteBuffer bytes = MemoryRecords.withIdempotentRecords(
                            Compression.NONE,
                            producerId,
                            (short) 0,
                            2 * batchIndex,
                            new SimpleRecord(batchIndex, new byte[100 * batchIndex]),
                            new SimpleRecord(batchIndex, new byte[100 * batchIndex]))
                    .buffer();
            ByteBuf buffer = allocator.buffer(bytes.remaining()).writeBytes(bytes);
            unreleasedBatchCount++;
            return partition
                    .getWriter()
                    .appendBatch(
                            new BatchView(buffer, 0),
                            /* isOldest= */ false,
                            () -> {
                                unreleasedBatchCount--;
                                buffer.release();
                            });
        }

        /** Reads from the middle of each batch, so that each read needs the index. */
        private void assertStoredBatches() {
            Partition partition = partitions.getLast();
            var reader = new PartitionReader(
                    partition,
                    "tenant",
                    memory,
                    new ReadAhead(memory, "tenant", environment),
                    scheduler,
                    Deadline.after(1, TimeUnit.DAYS));
            Partition.State state = scheduler.await(partition.readState());
            assertThat(reader.findEndOffset()).isEqualTo(2L * producerCount * batchCount);
            assertThat(acknowledgedBatches).hasSize(producerCount * batchCount);
            acknowledgedBatches.forEach((offset, expectedBatch) -> {
                ByteBuf bytes = reader.readBatches(state, offset + 1, 0, /* mayExceedLimit= */ true)
                        .bytes();
                var batch = new BatchView(bytes, 0);
                assertThat(batch.getBaseOffset()).isEqualTo(offset);
                assertThat(batch.getProducerId() + "/" + batch.getBaseSequence())
                        .isEqualTo(expectedBatch);
                memory.releaseBuffer(bytes);
            });
            for (long producerId = 0; producerId < producerCount; producerId++) {
                String prefix = producerId + "/";
                assertThat(acknowledgedBatches.values().stream().filter(name -> name.startsWith(prefix)))
                        .isEqualTo(IntStream.range(0, batchCount)
                                .mapToObj(index -> prefix + 2 * index)
                                .toList());
            }
        }
    }
}
