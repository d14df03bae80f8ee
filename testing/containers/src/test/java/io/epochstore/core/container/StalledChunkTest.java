package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.Format;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest.Operation;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Checkpoints and compaction when the bucket directory reports that their bucket has stopped answering. */
class StalledChunkTest {
    @Test
    void stalledUploadsAreRepeatedUnderNewKeysAndTheirIntentsAbandoned() {
        runScenario(cluster -> {
            Container container = openContainer(cluster, Map.of("hasBetterAlternative", true));
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "telemetry"));
            var release = new CompletableFuture<Void>();
            cluster.injectFault(
                    request -> request.operation() == Operation.CREATE
                            && request.key().matches(".*/(pack/O0|O0-0)"),
                    new StoreFault.Hold(release));

            cluster.await(container.compactNow());
            release.complete(null);
            cluster.sleepMillis(1000);
            cluster.await(container.auditNow(Format.FIRST_EPOCH));

            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertThat(cluster.findKeys("/segment/")).singleElement().asString().endsWith("/O0-1");
            assertThat(cluster.readAll(container, writer)).isEqualTo("telemetry");
            container.close();
        });
    }

    @Test
    void compactionDoesNotWaitForAnUnreachableBucket() {
        runScenario(cluster -> {
            Map<String, Boolean> health = new HashMap<>();
            Container container = openContainer(cluster, health);
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "telemetry"));
            var release = new CompletableFuture<Void>();
            cluster.injectFault(
                    request -> request.operation() == Operation.READ
                            && request.key().contains("/pack/"),
                    new StoreFault.Hold(release));
            CompletableFuture<Void> compaction = container.compactNow();
            cluster.sleepMillis(3000);

            health.put("isReachable", false);
            cluster.assertFailure(ErrorCode.OVERLOADED, compaction);

            health.clear();
            release.complete(null);
            cluster.await(container.compactNow());
            assertThat(cluster.findKeys("/segment/")).hasSize(1);
            assertThat(cluster.readAll(container, writer)).isEqualTo("telemetry");
            container.close();
        });
    }

    /** Opens a container whose directory answers the methods named in {@code health} with the values there. */
    private static Container openContainer(TestCluster cluster, Map<String, Boolean> health) {
        SimulatedProcess node = cluster.simulation.startProcess("a");
        BucketDirectory healthy = BucketDirectory.ofSingleBucket(cluster.store.connect(node, cluster.allocator));
        BucketDirectory buckets = Reflection.newProxy(
                BucketDirectory.class,
                (_, method, arguments) -> health.containsKey(method.getName())
                        ? health.get(method.getName())
                        : method.invoke(healthy, arguments));
        Container container = new ContainerRuntime(
                        node.getEnvironment(),
                        buckets,
                        cluster.allocator,
                        TestCluster.CLUSTER,
                        "a",
                        ContainerConfig.DEFAULT)
                .createContainer(TestCluster.CONTAINER_ID);
        cluster.await(container.open(TakeoverHint.NONE));
        return container;
    }
}
