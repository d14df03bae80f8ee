package io.epochstore.core.container;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An open-loop writer that ignores backpressure, on a store that is down or too slow. */
class OutageAndOverloadTest {
    private static final int BUDGET_BYTES = 200_000;
    private static final int PAYLOAD_BYTES = 4000;
    private static final int TICK_MILLIS = 100;
    private static final ContainerConfig CONFIG =
            ContainerConfig.DEFAULT.withMemory(MemorySettings.DEFAULT.withAppendBytes(BUDGET_BYTES));

    @Test
    void fiveMinuteOutageBoundsMemoryAndRetries() {
        TestCluster.runScenario(CONFIG, cluster -> {
            var load = new OpenLoopWriter(cluster);
            load.offerAppends(200, Duration.ofSeconds(20));
            long initialRequestCount = countRequests(cluster);

            cluster.store.setFaultInjector(_ -> new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT));
            load.offerAppends(600, Duration.ofMinutes(5));

            // Each slot of the log window and each background task retries about once a second.
            assertThat(countRequests(cluster) - initialRequestCount).isBetween(300L, 50 * 300L);
            cluster.store.setFaultInjector(_ -> new StoreFault.None());
            load.assertBoundedAndDrained(Duration.ofSeconds(30));
        });
    }

    @Test
    void threefoldOverloadBoundsMemoryAndKeepsThroughput() {
        TestCluster.runScenario(CONFIG, cluster -> {
            cluster.store.setLatencyModel(_ -> Duration.ofSeconds(1));
            var calibration = new OpenLoopWriter(cluster);
            calibration.offerAppends(60_000, Duration.ofSeconds(60));
            long capacityPerMinute = calibration.acknowledgedSequence;
            calibration.container.close();
            cluster.sleepMillis(10_000);

            var load = new OpenLoopWriter(cluster);
            long initialRequestCount = countRequests(cluster);
            load.offerAppends(3 * capacityPerMinute, Duration.ofSeconds(60));

            assertThat(load.acknowledgedSequence).isBetween(capacityPerMinute * 2 / 3, load.offeredSequence / 2);
            assertThat(countRequests(cluster) - initialRequestCount).isLessThan(20 * 60);
            load.assertBoundedAndDrained(Duration.ofSeconds(200));
        });
    }

    private static long countRequests(TestCluster cluster) {
        return Stream.of(StoreRequest.Operation.values())
                .mapToLong(cluster.store::getRequestCount)
                .sum();
    }

    /** Sends appends as they are offered. After a refusal it waits for those in flight, then resends the rest. */
    private static final class OpenLoopWriter {
        private static final int WINDOW_SIZE = 128;

        private final TestCluster cluster;
        private final Container container;
        private final TestCluster.Writer writer;
        private final Queue<CompletableFuture<Long>> inFlight = new ArrayDeque<>();
        private long offeredSequence;
        private long acknowledgedSequence;
        private long refusalCount;

        OpenLoopWriter(TestCluster cluster) {
            this.cluster = cluster;
            this.container = cluster.openContainer("a");
            this.writer = cluster.createSegment(
                    container, "epoch-" + container.getStatus().epoch());
            cluster.await(container.checkpointNow());
        }

        void offerAppends(long count, Duration duration) {
            long initialSequence = offeredSequence;
            long tickCount = duration.toMillis() / TICK_MILLIS;
            for (long tick = 1; tick <= tickCount; tick++) {
                offeredSequence = initialSequence + count * tick / tickCount;
                while (inFlight.size() < Math.min(WINDOW_SIZE, offeredSequence - acknowledgedSequence)) {
                    long sequence = acknowledgedSequence + inFlight.size() + 1;
                    inFlight.add(cluster.startAppend(
                            container,
                            writer.newAppend(
                                    sequence, acknowledgedSequence, Append.ANY_OFFSET, createPayload(sequence))));
                }
                cluster.sleepMillis(TICK_MILLIS);
                while (!inFlight.isEmpty() && inFlight.element().state() == Future.State.SUCCESS) {
                    assertThat(inFlight.remove().resultNow()).isEqualTo(acknowledgedSequence * PAYLOAD_BYTES);
                    acknowledgedSequence++;
                }
                if (inFlight.stream().allMatch(CompletableFuture::isDone)) {
                    refusalCount += inFlight.size();
                    inFlight.clear();
                }
            }
        }

        void assertBoundedAndDrained(Duration drainTime) {
            offerAppends(0, drainTime);
            assertThat(refusalCount).isPositive();
            assertThat(acknowledgedSequence).isEqualTo(offeredSequence);
            assertThat(cluster.allocator.getPeakBytes()).isLessThan(2L * BUDGET_BYTES);
            cluster.sleepMillis(30_000);
            assertThat(container.getStatus().backlog().liveLogBytes()).isZero();
            String expectedText = LongStream.rangeClosed(1, offeredSequence)
                    .mapToObj(OpenLoopWriter::createPayload)
                    .collect(Collectors.joining());
            assertThat(Arrays.mismatch(cluster.readAll(container, writer).toCharArray(), expectedText.toCharArray()))
                    .as("first wrong offset")
                    .isEqualTo(-1);
        }

        private static String createPayload(long sequence) {
            return Long.toString(sequence % 10).repeat(PAYLOAD_BYTES);
        }
    }
}
