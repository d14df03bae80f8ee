package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TakeoverMemoryTest {
    private static final int CONTAINER_COUNT = 6;

    /** Their header takes about 160 KB. */
    private static final int APPEND_COUNT = 5000;

    private static final ContainerConfig CONFIG = ContainerConfig.DEFAULT.withMemory(new MemorySettings(
            1 << 30, 1 << 28, 1 << 24, 1 << 24, 1 << 24, 1 << 20, 1 << 20, 1 << 24, /* takeoverBytes= */ 200_000));

    @Test
    void inheritedLogsThatCannotCheckpointTakeTurnsWithinTheBudget() {
        runScenario(
                CONFIG,
                /* seedCount= */ 2,
                cluster -> {
                    List<Writer> writers = new ArrayList<>();
                    for (int containerId = 0; containerId < CONTAINER_COUNT; containerId++) {
                        writers.add(writeLiveLog(cluster, containerId));
                    }
                    CompletableFuture<Void> release = cluster.holdCreates("b", "/pack/");
                    List<Container> successors = IntStream.range(0, CONTAINER_COUNT)
                            .mapToObj(containerId -> cluster.createContainer("b", containerId))
                            .toList();
                    List<CompletableFuture<ContainerStatus>> opened = successors.stream()
                            .map(container -> container.open(TakeoverHint.NONE))
                            .toList();
                    for (int sampleIndex = 0; sampleIndex < 600; sampleIndex++) {
                        cluster.sleepMillis(50);
                        assertThat(successors)
                                .filteredOn(container -> container.getStatus().state() == ContainerStatus.State.SERVING)
                                .as("one within the budget, and one overdraft")
                                .hasSizeLessThanOrEqualTo(2);
                    }
                    assertThat(opened).allMatch(CompletableFuture::isDone);

                    release.complete(null);

                    opened.forEach(cluster::await);
                    for (int index = 0; index < CONTAINER_COUNT; index++) {
                        assertThat(cluster.readAll(successors.get(index), writers.get(index)))
                                .isEqualTo("x".repeat(APPEND_COUNT));
                    }
                });
    }

    private static Writer writeLiveLog(TestCluster cluster, int containerId) {
        Container container = cluster.createContainer("a", containerId);
        cluster.await(container.open(TakeoverHint.NONE));
        Writer writer = cluster.createSegment(container, "truck");
        LongStream.rangeClosed(1, APPEND_COUNT)
                .mapToObj(sequence -> cluster.startAppend(container, writer.newAppend(sequence, "x")))
                .toList()
                .forEach(cluster::await);
        container.close();
        return writer;
    }
}
