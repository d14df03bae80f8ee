package io.epochstore.core.write.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.runtime.TickInput;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommitScheduleTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "light container,      1,     1,  70,  160",
        "average container,    8,  5900,  70,  160",
        "small PUTs,           8,    10,  30,  160",
        "busy container,       1, 20000, 100,   80",
        "hot container,        1, 99000, 200,   20",
        "fast log,             8,  5900,  10,   20",
        "degraded fast log,   11,  5900,  19,   20",
        "many containers,     64,   400,  45,  320",
        "very many,          200,     1,  70, 1000",
        "maximum interval,   400,     1,  70, 1280"
    })
    void periodFollowsLoadAndLatency(
            String name, int containerCount, int bytesPerMilli, int latencyMillis, double expectedPeriodMillis) {
        runNode(
                CommitPolicy.ADAPTIVE,
                node -> assertThat(node.measurePeriodMillis(containerCount, bytesPerMilli, latencyMillis))
                        .as(name)
                        .isCloseTo(expectedPeriodMillis, withinPercentage(3)));
    }

    @ParameterizedTest
    @CsvSource({"256, true, 1280", "1024, false, 1280", "2048, false, 2560", "512, true, 2560", "4096, true, 10240"})
    void cycleLimitsTheCommitRateOfManyContainers(int containerCount, boolean hasQueuedTakeovers, long expectedMillis) {
        runNode(CommitPolicy.ADAPTIVE, node -> {
            node.hasQueuedTakeovers = hasQueuedTakeovers;
            List<TestContainer> containers = IntStream.range(0, containerCount)
                    .mapToObj(_ -> new TestContainer(node, 1, 70))
                    .toList();
            containers.forEach(TestContainer::submitRequest);
            node.sleep(Duration.ofMillis(20 * expectedMillis));
            containers.forEach(container -> container.writeCount = 0);
            node.sleep(Duration.ofMillis(5 * expectedMillis));

            assertThat(containers).allMatch(container -> container.writeCount == 5);
        });
    }

    @Test
    void fixedIntervalIgnoresLoadAndLatency() {
        runNode(
                CommitPolicy.ofFixedInterval(Duration.ofMillis(100)),
                node -> assertThat(node.measurePeriodMillis(50, 20_000, 1)).isCloseTo(100, withinPercentage(3)));
    }

    @Test
    void logWithFastReadsIsFastAlthoughItsLargeChunksAreSlow() {
        runNode(CommitPolicy.ADAPTIVE, node -> {
            node.hasFastReads = true;

            assertThat(node.measurePeriodMillis(8, 5900, 50)).isCloseTo(20, withinPercentage(3));
        });
    }

    @Test
    void fastLogWritesHalfAsOftenWhileItsCommitsWaitForTheJournal() {
        runNode(CommitPolicy.ADAPTIVE, node -> {
            node.hasFastReads = true;

            assertThat(node.measurePeriodMillis(8, 5900, 110)).isCloseTo(40, withinPercentage(3));
        });
    }

    @Test
    void containersShareTicks() {
        runNode(CommitPolicy.ADAPTIVE, node -> {
            node.measurePeriodMillis(30, 1000, 70);
            long elapsedNanos = node.environment.clock().nanoTime() - node.startNanos;

            assertThat(node.tickCount)
                    .isLessThanOrEqualTo(
                            elapsedNanos / CommitPolicy.ADAPTIVE.baseInterval().toNanos() + 5);
        });
    }

    @Test
    void manyContainersWriteInPhasesOfEqualSize() {
        runNode(CommitPolicy.ADAPTIVE, node -> {
            List<TestContainer> containers = IntStream.range(0, 64)
                    .mapToObj(_ -> new TestContainer(node, 400, 45))
                    .toList();
            containers.forEach(TestContainer::submitRequest);
            node.sleep(Duration.ofSeconds(10));

            assertThat(containers.stream()
                            .collect(
                                    Collectors.groupingBy(container -> container.lastWriteNanos, Collectors.counting()))
                            .values())
                    .containsExactly(16L, 16L, 16L, 16L);
        });
    }

    /** Most of these containers are idle at any time, and an idle one writes at once. */
    @ParameterizedTest
    @ValueSource(ints = {50, 300, 1000, 3000})
    void lightContainersStayWithinTheCommitRateOfTheNode(int meanRequestIntervalMillis) {
        runNode(CommitPolicy.ADAPTIVE, node -> {
            List<TestContainer> containers = IntStream.range(0, 256)
                    .mapToObj(_ -> new TestContainer(node, 0, 35))
                    .toList();
            for (int millis = 0; millis < 60_000; millis += 10) {
                for (TestContainer container : containers) {
                    container.writeCount = millis <= 30_000 ? 0 : container.writeCount;
                    if (node.environment.random().nextInt(meanRequestIntervalMillis) < 10) {
                        container.submitRequest();
                    }
                }
                node.sleep(Duration.ofMillis(10));
            }

            assertThat(containers.stream()
                                    .mapToInt(container -> container.writeCount)
                                    .sum()
                            / 30.0)
                    .isBetween(70.0, 1.03 * CommitPolicy.ADAPTIVE.nodeCommitsPerSecond());
        });
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "minimum interval,     1,   0, 50,  57",
        "node's commit rate,   8,   0, 200, 250",
        "many containers,    100,   0, 200, 400",
        "fixed interval,       8, 100,  79,  81"
    })
    void expeditedWritesStayWithinThePolicy(
            String name, int containerCount, int fixedIntervalMillis, double minRate, double maxRate) {
        CommitPolicy policy = fixedIntervalMillis == 0
                ? CommitPolicy.ADAPTIVE
                : CommitPolicy.ofFixedInterval(Duration.ofMillis(fixedIntervalMillis));
        runNode(policy, node -> {
            List<TestContainer> containers = IntStream.range(0, containerCount)
                    .mapToObj(_ -> new TestContainer(node, 1, 70))
                    .toList();
            containers.forEach(TestContainer::submitRequest);
            node.sleep(Duration.ofSeconds(5));
            containers.forEach(container -> container.writeCount = 0);
            for (int millis = 0; millis < 10_000; millis += 5) {
                containers.forEach(container -> container.executor.execute(container.entry::expediteWrite));
                node.sleep(Duration.ofMillis(5));
            }

            assertThat(containers.stream()
                                    .mapToInt(container -> container.writeCount)
                                    .sum()
                            / 10.0)
                    .as(name)
                    .isBetween(0.97 * minRate, 1.03 * maxRate);
        });
    }

    @Test
    void briefOutageKeepsAFastLogFast() {
        runNode(CommitPolicy.ADAPTIVE, node -> {
            var container = new TestContainer(node, 1, 12);
            container.submitRequest();
            node.sleep(Duration.ofSeconds(2));

            container.executor.execute(() -> IntStream.range(0, 10)
                    .forEach(_ ->
                            container.entry.recordLatency(Duration.ofMillis(300).toNanos())));
            container.writeCount = 0;
            node.sleep(Duration.ofSeconds(1));

            assertThat(container.writeCount).isBetween(49, 51);
        });
    }

    @Test
    void inputThatATickReadsJoinsTheDueChunk() {
        runNode(CommitPolicy.ADAPTIVE, node -> {
            var container = new TestContainer(node, 0, 70);
            container.submitRequest();
            node.unreadInput.add(container::submitRequest);
            node.sleep(CommitPolicy.ADAPTIVE.minInterval().plusMillis(10));

            assertThat(node.tickCount).isOne();
            assertThat(container.writeCount).isEqualTo(2);
        });
    }

    @Test
    void idleNodeHasNoTickAndWritesAtOnceEvenAfterAnOutage() {
        runNode(CommitPolicy.ADAPTIVE, node -> {
            var container = new TestContainer(node, 0, 3_600_000);
            container.submitRequest();
            node.sleep(Duration.ofMillis(1));
            assertThat(container.writeCount).isOne();
            assertThat(container.entry.isDue()).isFalse();

            node.sleep(CommitPolicy.ADAPTIVE.baseInterval().plusMillis(30));
            assertThat(container.entry.isDue()).isTrue();
            assertThat(node.readsOnArrival).isTrue();
            node.sleep(Duration.ofHours(1));
            assertThat(node.tickCount).isOne();
        });
    }

    @Test
    void closingTheLastActiveEntryResumesReadingOnArrival() {
        runNode(CommitPolicy.ADAPTIVE, node -> {
            var container = new TestContainer(node, 1, 70);
            container.submitRequest();
            node.sleep(Duration.ofSeconds(1));
            assertThat(node.readsOnArrival).isFalse();

            container.executor.execute(container.entry::close);
            node.sleep(Duration.ofMillis(1));
            assertThat(node.readsOnArrival).isTrue();
        });
    }

    private static void runNode(CommitPolicy policy, Consumer<TestNode> scenario) {
        new Simulation(1).run(environment -> scenario.accept(new TestNode(policy, environment)));
    }

    private static final class TestNode implements TickInput {
        final Environment environment;
        final CommitSchedule schedule;
        final long startNanos;
        final List<Runnable> unreadInput = new ArrayList<>();
        long tickCount;
        boolean readsOnArrival = true;
        boolean hasFastReads;
        boolean hasQueuedTakeovers;

        TestNode(CommitPolicy policy, Environment environment) {
            this.environment = environment;
            this.startNanos = environment.clock().nanoTime();
            this.schedule = new CommitSchedule(policy, environment, this, () -> hasQueuedTakeovers);
        }

        @Override
        public void readSockets(Runnable onRead) {
            tickCount++;
            readsOnArrival = false;
            unreadInput.forEach(Runnable::run);
            unreadInput.clear();
            onRead.run();
        }

        @Override
        public void resumeReadingOnArrival() {
            readsOnArrival = true;
        }

        /** Starts the containers a millisecond apart, and returns their mean period once it is steady. */
        double measurePeriodMillis(int containerCount, int bytesPerMilli, int latencyMillis) {
            Duration duration = Duration.ofSeconds(64);
            List<TestContainer> containers = IntStream.range(0, containerCount)
                    .mapToObj(_ -> new TestContainer(this, bytesPerMilli, latencyMillis))
                    .toList();
            for (TestContainer container : containers) {
                container.submitRequest();
                sleep(Duration.ofMillis(1));
            }
            sleep(duration);
            containers.forEach(container -> container.writeCount = 0);
            sleep(duration);
            return (double) duration.toMillis()
                    * containerCount
                    / containers.stream()
                            .mapToInt(container -> container.writeCount)
                            .sum();
        }

        void sleep(Duration duration) {
            environment.scheduler().sleep(duration);
        }
    }

    /** After its first request, it has {@code bytesPerMilli} to write whenever it is due. */
    private static final class TestContainer {
        final SerialExecutor executor;
        final CommitSchedule.Entry entry;
        final TestNode node;
        final int bytesPerMilli;
        final Duration latency;
        long lastWriteNanos;
        boolean hasRequest;
        int writeCount;

        TestContainer(TestNode node, int bytesPerMilli, int latencyMillis) {
            this.node = node;
            this.bytesPerMilli = bytesPerMilli;
            latency = Duration.ofMillis(latencyMillis);
            lastWriteNanos = node.environment.clock().nanoTime();
            executor = node.environment.scheduler().newSerialExecutor();
            entry = node.schedule.createEntry(executor, this::writeIfDue);
        }

        void submitRequest() {
            executor.execute(() -> {
                hasRequest = true;
                writeIfDue();
            });
        }

        private void writeIfDue() {
            if (entry.isDue() && (hasRequest || bytesPerMilli > 0)) {
                long nowNanos = node.environment.clock().nanoTime();
                entry.recordLatency(latency.toNanos());
                entry.recordWrite(
                        bytesPerMilli
                                * Duration.ofNanos(nowNanos - lastWriteNanos).toMillis(),
                        node.hasFastReads);
                lastWriteNanos = nowNanos;
                hasRequest = false;
                writeCount++;
            }
        }
    }
}
