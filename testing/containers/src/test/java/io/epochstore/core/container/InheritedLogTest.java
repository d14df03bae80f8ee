package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.epochstore.core.api.Container;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class InheritedLogTest {
    private static final int CHUNK_COUNT = 32;
    private static final String PAYLOAD = "x".repeat(1 << 20);
    private static final long COMMIT_INTERVAL_MILLIS = 160;
    private static final long TRANSFER_MILLIS = 40;
    private static final Duration ROUND_TRIP = Duration.ofMillis(30);

    @Test
    void commitsDoNotQueueBehindTheReadsOfTheInheritedLog() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container owner = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(owner, "truck");
                    long sequence = 0;
                    while (sequence < CHUNK_COUNT) {
                        var _ = cluster.startAppend(owner, writer.newAppend(++sequence, PAYLOAD));
                        cluster.sleepMillis(COMMIT_INTERVAL_MILLIS);
                    }
                    cluster.sleepMillis(COMMIT_INTERVAL_MILLIS);
                    owner.close();
                    Container successor = cluster.openContainer("b");
                    assertThat(successor.getStatus().backlog().liveLogBytes())
                            .isGreaterThan((long) CHUNK_COUNT * PAYLOAD.length());
                    shareOneLink(cluster);

                    long maxLatencyMillis = 0;
                    long endMillis = cluster.simulation.getTimeMillis() + CHUNK_COUNT * COMMIT_INTERVAL_MILLIS;
                    while (cluster.simulation.getTimeMillis() < endMillis) {
                        long startMillis = cluster.simulation.getTimeMillis();
                        cluster.append(successor, writer.newAppend(++sequence, "y"));
                        maxLatencyMillis = Math.max(maxLatencyMillis, cluster.simulation.getTimeMillis() - startMillis);
                    }

                    assertThat(maxLatencyMillis).isLessThan(400);
                    assertThat(successor.getStatus().backlog().liveLogBytes())
                            .as("live log, once as much time has passed as the inherited log spans")
                            .isLessThan(PAYLOAD.length());
                });
    }

    /** Queues every request behind the earlier reads of the first epoch's log. */
    private static void shareOneLink(TestCluster cluster) {
        List<String> logKeys = cluster.findKeys("/E1/log/");
        var idleTime = new AtomicReference<>(Duration.ZERO);
        cluster.store.setLatencyModel(request -> {
            Duration now = cluster.simulation.getElapsedTime();
            boolean isReadBack = request.operation() == StoreRequest.Operation.READ && logKeys.contains(request.key());
            return idleTime.updateAndGet(
                            time -> Comparators.max(time, now).plusMillis(isReadBack ? TRANSFER_MILLIS : 0))
                    .minus(now)
                    .plus(ROUND_TRIP);
        });
    }
}
