package io.epochstore.core.container;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.StoreFault;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObjectVerificationTest {
    @Test
    void objectOfEachKindIsIntactUnlessItIsAbsentOrCorrupt() {
        TestCluster.runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            Container container = cluster.openContainer("a");
            for (int index = 0; cluster.findKeys("/table/").isEmpty(); index++) {
                Writer writer = cluster.createSegment(container, "a".repeat(200) + index);
                cluster.append(container, writer.newAppend(1, "payload"));
                cluster.await(container.checkpointNow());
            }
            cluster.append(container, cluster.createSegment(container, "last").newAppend(1, "payload"));
            container.close();
            ContainerRuntime runtime = cluster.getRuntime("a");

            for (String keyPart : List.of("/epoch/", "/journal/", "/log/", "/table/", "/pack/")) {
                String key = cluster.findKeys(keyPart).getLast();
                assertThat(cluster.await(runtime.isObjectIntact(key))).as(key).isTrue();
                for (StoreFault fault : List.of(new StoreFault.ReportAbsent(), new StoreFault.CorruptResponse())) {
                    cluster.injectFault(request -> request.key().equals(key), fault);
                    assertThat(cluster.await(runtime.isObjectIntact(key)))
                            .as("%s with %s", key, fault)
                            .isFalse();
                    cluster.clearFaults();
                }
            }
            assertThat(cluster.await(runtime.isObjectIntact("cluster"))).isFalse();
        });
    }
}
