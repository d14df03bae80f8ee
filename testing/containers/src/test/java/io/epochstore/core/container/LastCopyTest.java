package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** When a slot with two of three copies waits for the third, and when it requests a journal record. */
class LastCopyTest {
    private static final Duration LAST_COPY_TIMEOUT = Duration.ofMillis(50);

    /** Below the timeout, and above the time of a commit with a journal record. */
    private static final Duration TIMELY_DELAY = Duration.ofMillis(40);

    @Test
    void slotWaitsForItsLastCopyUnlessThePreviousOneWasLate() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            cluster.store.setLatencyModel(_ -> Duration.ofMillis(5));
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");

            delayThirdCopies(cluster, Duration.ofMillis(200));
            assertThat(measureAppend(cluster, owner, writer, 1)).isGreaterThan(LAST_COPY_TIMEOUT);
            assertThat(measureAppend(cluster, owner, writer, 2)).isLessThan(TIMELY_DELAY);
            assertThat(measureAppend(cluster, owner, writer, 3)).isLessThan(TIMELY_DELAY);

            cluster.clearFaults();
            measureAppend(cluster, owner, writer, 4);
            delayThirdCopies(cluster, TIMELY_DELAY);
            assertThat(measureAppend(cluster, owner, writer, 5)).isGreaterThan(TIMELY_DELAY);
        });
    }

    private static void delayThirdCopies(TestCluster cluster, Duration delay) {
        cluster.injectFault(
                request -> request.operation() == StoreRequest.Operation.CREATE
                        && request.key().matches(".*/log/.*b3"),
                new StoreFault.Delay(delay));
    }

    private static Duration measureAppend(TestCluster cluster, Container owner, Writer writer, long sequence) {
        cluster.sleepMillis(300);
        Duration start = cluster.simulation.getElapsedTime();
        cluster.append(owner, writer.newAppend(sequence, "x"));
        return cluster.simulation.getElapsedTime().minus(start);
    }
}
