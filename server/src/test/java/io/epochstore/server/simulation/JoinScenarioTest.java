package io.epochstore.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.StoreFault;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinScenarioTest {
    @ParameterizedTest
    @ValueSource(strings = {"TRANSIENT", "REJECTED", "HANGING"})
    void restartedNodesJoinAlthoughTheOnlyOtherMemberHasLostTheStore(String faultName) {
        ClusterSimulation.runScript(0, 2, run -> {
            SimulatedCluster cluster = run.getCluster();
            run.permitLoggedException(ObjectStoreException.class.getName());
            List<String> hosts = cluster.getNodeHosts();
            var release = new CompletableFuture<Void>();
            StoreFault fault = faultName.equals("HANGING")
                    ? new StoreFault.Hold(release)
                    : new StoreFault.Fail(ObjectStoreException.Kind.valueOf(faultName));
            cluster.getStore()
                    .setFaultInjector(
                            request -> request.clientName().equals(hosts.getFirst()) ? fault : new StoreFault.None());
            run.getScheduler().sleep(Duration.ofSeconds(20));

            hosts.stream().skip(1).forEach(host -> cluster.getNode(host).kill());
            hosts.stream().skip(1).forEach(host -> cluster.startNode(host, host));
            CompletableFuture<Void> append = run.getWorkload()
                    .startOperatorTask((_, scheduler) -> scheduler.await(
                            run.getWorkload().openFirstSegmentWriter().appendPayload(100)));
            run.getScheduler().sleep(Duration.ofSeconds(20));

            assertThat(append).isCompleted();
            cluster.getStore().setFaultInjector(_ -> new StoreFault.None());
            release.complete(null);
        });
    }
}
