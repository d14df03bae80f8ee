package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.CONTAINER_ID;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A container whose last log slot has been damaged for five minutes. */
class DamagedBackoffTest {
    private static final class Fixture {
        final TestCluster cluster;
        final SimulatedBuckets buckets;
        final Writer writer;
        final Container container;
        final Map<String, byte[]> intactCopies = new HashMap<>();

        Fixture(TestCluster cluster, int logBucketCount, boolean isCorrupt) {
            this.cluster = cluster;
            buckets = cluster.useBuckets(1, logBucketCount);
            cluster.useWitness();
            Container owner = cluster.openContainer("owner");
            writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "x"));
            owner.close();
            cluster.sleepMillis(1000);
            for (String key : cluster.findKeys("/log/O2")) {
                intactCopies.put(key, cluster.getObjects().remove(key));
                if (isCorrupt) {
                    cluster.getObjects().put(key, new byte[100]);
                }
            }
            container = cluster.createContainer("next", CONTAINER_ID);
            var _ = container.open(TakeoverHint.NONE);
            cluster.sleepMillis(300_000);
            assertThat(container.getStatus().state()).isEqualTo(ContainerStatus.State.DAMAGED);
        }

        void assertServesSoon() {
            cluster.sleepMillis(5000);
            assertThat(container.getStatus().state()).isEqualTo(ContainerStatus.State.SERVING);
        }
    }

    private static void runWithDamage(int logBucketCount, boolean isCorrupt, Consumer<Fixture> scenario) {
        runScenario(
                ContainerConfig.DEFAULT,
                1,
                cluster -> scenario.accept(new Fixture(cluster, logBucketCount, isCorrupt)));
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "3, false", "3, true"})
    void sendsFewRequestsWhileItRefusesQueries(int logBucketCount, boolean isCorrupt) {
        runWithDamage(logBucketCount, isCorrupt, fixture -> {
            TestCluster cluster = fixture.cluster;
            var requestCount = new AtomicLong();
            cluster.store.addObserver(request -> {
                if (request.key().startsWith("c3/")) {
                    requestCount.incrementAndGet();
                }
            });
            long startMillis = cluster.simulation.getTimeMillis();

            for (int index = 0; index < 250; index++) {
                var _ = cluster.assertFailure(
                        ErrorCode.DATA_CORRUPTED, fixture.container.getSegmentInfo(fixture.writer.segmentId()));
            }

            double requestsPerSecond = 1000.0 * requestCount.get() / (cluster.simulation.getTimeMillis() - startMillis);
            assertThat(requestsPerSecond).isLessThan(20);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void opensSoonAfterTheRestoreOfAnyCopy(boolean isCorrupt) {
        runWithDamage(3, isCorrupt, fixture -> {
            fixture.intactCopies.forEach((key, content) -> {
                if (!key.endsWith(".b1")) {
                    fixture.cluster.getObjects().put(key, content);
                }
            });

            fixture.assertServesSoon();
            assertThat(fixture.cluster.readAll(fixture.container, fixture.writer))
                    .isEqualTo("x");
        });
    }

    @Test
    void opensSoonAfterARepair() {
        runWithDamage(
                0,
                /* isCorrupt= */ true,
                fixture -> {
                    fixture.cluster.repairContainer(fixture.buckets);

                    fixture.assertServesSoon();
                });
    }
}
