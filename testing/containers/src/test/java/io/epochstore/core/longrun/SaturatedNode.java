package io.epochstore.core.longrun;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.container.MemorySettings;
import io.epochstore.core.format.layout.Checksums;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * A node with many containers under the load of the workload {@code saturation}. Simulated time has no CPU cost, so the result is
 * the limit that memory, connections and the store's latency set.
 */
final class SaturatedNode {
    private static final int[] APPEND_SIZES = {256, 256, 256, 2048, 2048, 2048, 8192, 8192, 8192, 49_152};
    private static final double ZIPF_EXPONENT = 0.9;
    private static final int TICK_MILLIS = 5;
    private static final int REPORT_COUNT = 10;

    private final LongRunFixture fixture;
    private final ContainerRuntime node;
    private final List<Container> containers;
    private final List<Writer> writers = new ArrayList<>();
    private final double[] cumulativeWeights;
    private final Random random = new Random(1);
    private final ByteBuf zeros = Unpooled.directBuffer().writeZero(Ints.max(APPEND_SIZES));
    private final int[] checksums = IntStream.of(APPEND_SIZES)
            .map(size -> Checksums.computeCrc32c(new byte[size], 0, size))
            .toArray();
    private final Histogram latencyMillis = new Histogram(3);
    private final Deque<CompletableFuture<?>> requests = new ArrayDeque<>();
    private long sentBytes;

    private static final class Writer {
        final int containerId;
        final WriterKey key;
        final long generation;
        long sequence;

        Writer(int containerId, WriterKey key, long generation) {
            this.containerId = containerId;
            this.key = key;
            this.generation = generation;
        }
    }

    SaturatedNode(LongRunFixture fixture) {
        this.fixture = fixture;
        fixture.findOption("poolMiB")
                .ifPresent(poolMiB -> fixture.config = fixture.config.withMemory(MemorySettings.derive(
                        poolMiB.longValue() << 20,
                        Math.max(MemorySettings.DEFAULT_HEAP_BYTES, poolMiB.longValue() << 19))));
        int containerCount = (int) fixture.getOption("containers");
        node = fixture.createNode(containerCount);
        containers = IntStream.range(0, containerCount)
                .mapToObj(node::createContainer)
                .toList();
        containers.forEach(container -> fixture.await(container.open(TakeoverHint.NONE)));
        int segmentCount = (int) fixture.getOption("segments");
        IntStream.range(0, segmentCount)
                .mapToObj(this::createWriter)
                .toList()
                .forEach(writer -> writers.add(fixture.await(writer)));
        Collections.shuffle(writers, random);
        cumulativeWeights = new double[segmentCount];
        for (int index = 0; index < segmentCount; index++) {
            cumulativeWeights[index] =
                    (index == 0 ? 0 : cumulativeWeights[index - 1]) + Math.pow(index + 1, -ZIPF_EXPONENT);
        }
    }

    /** Offers {@code rateMBps} for {@code seconds}, and compacts everything. Both together must reach {@code minSustainedMBps}. */
    void verifySustainedRate() {
        fixture.store.resetCounters();
        long startMillis = fixture.getTimeMillis();
        long reportMillis = (long) (1000 * fixture.getOption("seconds") / REPORT_COUNT);
        for (int report = 1; report <= REPORT_COUNT; report++) {
            long previousBytes = sentBytes;
            runLoad(startMillis, startMillis + report * reportMillis);
            System.out.printf(
                    "%,d MB/s; %,d MB packed; append budget %,d MB%n",
                    (sentBytes - previousBytes) / reportMillis / 1000,
                    containers.stream()
                                    .mapToLong(container ->
                                            container.getStatus().backlog().packedBytes())
                                    .sum()
                            / 1_000_000,
                    node.getAppendBudget().getCapacityBytes() / 1_000_000);
        }
        requests.forEach(fixture::await);
        containers.stream()
                .map(container -> container.compactNow().thenCompose(_ -> container.collectNow()))
                .toList()
                .forEach(fixture::await);

        double sustainedMBps = sentBytes / 1e3 / (fixture.getTimeMillis() - startMillis);
        System.out.printf("p99 %d ms; sustained %.0f MB/s%n", latencyMillis.getValueAtPercentile(99), sustainedMBps);
        for (String name : List.of("PUT pack", "GET pack", "PUT segment", "PUT table", "PUT journal")) {
            ModelStore.Traffic traffic = fixture.store.getTraffic(name);
            System.out.printf(
                    "%s: %.0f per GB, %.3f of the bytes%n",
                    name, traffic.requestCount() * 1e9 / sentBytes, (double) traffic.size() / sentBytes);
        }
        assertThat(sustainedMBps).isGreaterThanOrEqualTo(fixture.getOption("minSustainedMBps"));
    }

    private CompletableFuture<Writer> createWriter(int index) {
        int containerId = random.nextInt(containers.size());
        Container container = containers.get(containerId);
        return container
                .createSegment("truck-" + index, RetentionPolicy.KEEP_ALL, 0)
                .thenCompose(segment -> {
                    var key = new WriterKey(segment.segmentId(), new UUID(1, index));
                    return container
                            .openWriters(List.of(key))
                            .thenApply(opened -> new Writer(
                                    containerId,
                                    key,
                                    opened.getFirst().getOrThrow().generation()));
                });
    }

    /** Sends in an open loop that began at {@code startMillis}, and waits for the append budget as a listener does. */
    private void runLoad(long startMillis, long endMillis) {
        long bytesPerMilli = (long) (fixture.getOption("rateMBps") * 1000);
        while (fixture.getTimeMillis() < endMillis) {
            long scheduledMillis = startMillis + sentBytes / bytesPerMilli;
            fixture.sleepMillis(Math.max(0, scheduledMillis - fixture.getTimeMillis()));
            fixture.await(node.getAppendBudget().whenAvailable());
            Map<Integer, List<Append>> appendsByContainer = new TreeMap<>();
            for (long endBytes = sentBytes + TICK_MILLIS * bytesPerMilli; sentBytes < endBytes; ) {
                double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
                Writer writer = writers.get(-Arrays.binarySearch(cumulativeWeights, weight) - 1);
                appendsByContainer
                        .computeIfAbsent(writer.containerId, _ -> new ArrayList<>())
                        .add(createAppend(writer));
            }
            appendsByContainer.forEach(
                    (containerId, appends) -> sendAppends(containers.get(containerId), appends, scheduledMillis));
        }
    }

    private Append createAppend(Writer writer) {
        int sizeIndex = random.nextInt(APPEND_SIZES.length);
        sentBytes += APPEND_SIZES[sizeIndex];
        writer.sequence++;
        return new Append(
                writer.key,
                writer.generation,
                writer.sequence,
                writer.sequence - 1,
                Append.ANY_OFFSET,
                checksums[sizeIndex],
                zeros,
                0,
                APPEND_SIZES[sizeIndex]);
    }

    /** A container refuses a request for lack of memory at once, so the retry keeps the order of sequences. */
    private void sendAppends(Container container, List<Append> appends, long scheduledMillis) {
        var outcomes = container.append(appends, () -> {});
        while (outcomes.isDone()) {
            fixture.sleepMillis(TICK_MILLIS);
            outcomes = container.append(appends, () -> {});
        }
        requests.add(outcomes.thenAccept(results -> {
            results.forEach(Outcome::getOrThrow);
            latencyMillis.recordValueWithCount(fixture.getTimeMillis() - scheduledMillis, results.size());
        }));
        while (requests.getFirst().isDone()) {
            fixture.await(requests.removeFirst());
        }
    }
}
