package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.runtime.Parallel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MassTakeoverTest {
    /** The last 16 takeovers never defer their checkpoints. */
    @ParameterizedTest
    @CsvSource({"16, 16, 16", "128, 16, 64"})
    void checkpointsAreDeferredOnlyWhileManyTakeoversRun(int containerCount, int minPackCount, int maxPackCount) {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    cluster.containerCount = containerCount;
                    openContainers(cluster, "a", containerCount, container -> {
                        cluster.append(
                                container,
                                cluster.createSegment(container, "truck").newAppend(1, "x"));
                        container.close();
                    });

                    openContainers(cluster, "b", containerCount, _ -> {});

                    cluster.sleepMillis(2000);
                    assertThat(cluster.findKeys("/pack/")).hasSizeBetween(minPackCount, maxPackCount);
                    cluster.sleepMillis(CheckpointSettings.DEFAULT.maxDelay().toMillis());
                    assertThat(cluster.findKeys("/pack/")).hasSize(containerCount);
                });
    }

    @Test
    void nodeWithManyContainersCheckpointsEachLessOften() {
        int containerCount = 640;
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    cluster.containerCount = containerCount;
                    List<Container> containers = Collections.synchronizedList(new ArrayList<>());
                    openContainers(cluster, "a", containerCount, containers::add);
                    Parallel.forEach(
                            cluster.environment.scheduler(),
                            "append",
                            containerCount,
                            containers,
                            container -> cluster.append(
                                    container,
                                    cluster.createSegment(container, "truck").newAppend(1, "x")));

                    long maxDelayMillis = CheckpointSettings.DEFAULT.maxDelay().toMillis();
                    cluster.sleepMillis(maxDelayMillis);
                    assertThat(cluster.findKeys("/pack/")).hasSizeLessThan(containerCount / 2);
                    cluster.sleepMillis(maxDelayMillis + 1000);
                    assertThat(cluster.findKeys("/pack/")).hasSize(containerCount);
                });
    }

    @Test
    void concurrentTakeoversStayWithinTheBoundOfOne() {
        int containerCount = 320;
        int maxRoundTrips = 33;
        Duration roundTripTime = Duration.ofMillis(30);
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    cluster.containerCount = containerCount;
                    openContainers(cluster, "a", containerCount, container -> {
                        cluster.createSegment(container, "truck");
                        container.close();
                    });
                    cluster.store.setLatencyModel(_ -> roundTripTime);
                    Duration startTime = cluster.simulation.getElapsedTime();

                    openContainers(cluster, "b", containerCount, _ -> {});

                    long roundTripCount =
                            cluster.simulation.getElapsedTime().minus(startTime).dividedBy(roundTripTime);
                    KnownBug.expectFailure(
                            "bug-concurrent-takeovers-exceed-bound",
                            () -> assertThat(roundTripCount).isLessThanOrEqualTo(maxRoundTrips));
                });
    }

    private static void openContainers(
            TestCluster cluster, String nodeId, int containerCount, Consumer<Container> onOpened) {
        Parallel.forEach(
                cluster.environment.scheduler(),
                "open",
                containerCount,
                IntStream.range(0, containerCount).boxed().toList(),
                containerId -> {
                    Container container = cluster.createContainer(nodeId, containerId);
                    cluster.await(container.open(TakeoverHint.NONE));
                    onOpened.accept(container);
                });
    }
}
