package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.write.commit.CommitPolicy;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitHoldTest {
    private static final int INTERVAL_MILLIS = 200;
    private static final int PUT_MILLIS = 60;

    /** Every append loads its rows from the store. */
    private static final ContainerConfig CONFIG = TestConfigs.WITHOUT_CACHES.withCommit(TestConfigs.WITHOUT_CACHES
            .commit()
            .withPolicy(CommitPolicy.ofFixedInterval(Duration.ofMillis(INTERVAL_MILLIS))));

    @ParameterizedTest
    @CsvSource({"1, true, true", "70, false, true", "1000, false, false"})
    void dueChunkWaitsOnlyBrieflyForAnAppendWhoseRowsAreLoading(
            int tableGetMillis, boolean joinsChunk, boolean precedesNextTick) {
        runScenario(CONFIG, 1, cluster -> {
            Container container = cluster.openContainer("a");
            Writer early = cluster.createSegment(container, "early");
            Writer late = cluster.createSegment(container, "late");
            cluster.await(container.checkpointNow());
            var getMillis = new AtomicInteger(1);
            var lastPutMillis = new AtomicLong();
            cluster.store.setLatencyModel(request -> {
                if (request.operation() == StoreRequest.Operation.CREATE
                        && request.key().contains("/log/")) {
                    lastPutMillis.set(cluster.environment.clock().currentTimeMillis());
                    return Duration.ofMillis(PUT_MILLIS);
                }
                return Duration.ofMillis(request.key().contains("/table/") ? getMillis.get() : 1);
            });
            int sequence = 0;
            while (sequence < 20) {
                cluster.append(container, early.newAppend(++sequence, "x"));
            }

            CompletableFuture<Long> earlyAppend = cluster.startAppend(container, early.newAppend(++sequence, "x"));
            cluster.sleepMillis(lastPutMillis.get()
                    + INTERVAL_MILLIS
                    - 1
                    - cluster.environment.clock().currentTimeMillis());
            getMillis.set(tableGetMillis);
            CompletableFuture<Long> lateAppend = cluster.startAppend(container, late.newAppend(1, "x"));
            cluster.sleepMillis(PUT_MILLIS + INTERVAL_MILLIS / 4);

            assertThat(earlyAppend).isCompleted();
            assertThat(lateAppend.isDone()).isEqualTo(joinsChunk);
            cluster.sleepMillis(INTERVAL_MILLIS / 2);
            assertThat(lateAppend.isDone()).isEqualTo(precedesNextTick);
            cluster.await(lateAppend);
        });
    }
}
