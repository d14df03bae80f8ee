package io.epochstore.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.epochstore.client.ClusterStatus;
import io.epochstore.protocol.v1.GetClusterStatusResponse;
import io.epochstore.protocol.v1.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six nodes, of which the first five serve one container each. */
class StopCheckTest {
    private final GetClusterStatusResponse.Builder topology =
            GetClusterStatusResponse.newBuilder().setContainerCount(5);
    private final Map<String, NodeReport.Builder> reports = new HashMap<>();

    @BeforeEach
    void describeCluster() {
        for (int index = 0; index < 6; index++) {
            String nodeId = "node-" + index;
            topology.addNodesBuilder().setNodeId(nodeId).setWeightPercent(100);
            reports.put(nodeId, NodeReport.newBuilder().setNodeId(nodeId));
            if (index < 5) {
                topology.addRoutesBuilder()
                        .setContainerId(index)
                        .setNodeId(nodeId)
                        .setServing(true);
                reports.get(nodeId).addContainersBuilder().setContainerId(index);
            }
        }
    }

    @Test
    void thirdOfNodesMayStop() {
        assertThat(findProblems("node-0", "node-1")).isEmpty();
        assertThat(findProblems("node-0", "node-1", "node-2"))
                .singleElement()
                .asString()
                .startsWith("3 nodes");
        assertThatThrownBy(() -> findProblems("node-9")).hasMessage("no node has the id node-9");
    }

    @Test
    void impairedNodesCountAsStoppedButMayStopIfTheyServeNothing() {
        topology.addFailedNodesBuilder().setNodeId("node-6");
        topology.getNodesBuilder(4).setWeightPercent(30);
        topology.getNodesBuilder(5).setExclusion("slow");

        assertThat(findProblems("node-0")).singleElement().asString().endsWith("node-0, node-4, node-5, node-6");
        assertThat(findProblems()).hasSize(1);
        assertThat(findProblems("node-5", "node-6")).isEmpty();
    }

    @Test
    void nodeWithoutZooKeeperReplacesNoOther() {
        reports.get("node-5").setZookeeperUnreachable(true);

        assertThat(findProblems("node-0", "node-1")).singleElement().asString().endsWith("node-0, node-1, node-5");
        assertThat(ClusterStatusFormatter.formatStatus(createStatus())).contains("up,no-zookeeper");
    }

    @Test
    void unservedContainerOrUnreachableBucketForbidsEveryStop() {
        topology.getRoutesBuilder(3).setServing(false);
        reports.get("node-2").addUnreachableBuckets(1);

        assertThat(findProblems("node-5"))
                .containsExactly(
                        "only 4 of 5 containers are serving",
                        "node node-2 cannot reach a bucket, which a takeover may need");
    }

    @Test
    void onlyNodeOfNewestFormatMustNotStop() {
        reports.get("node-0").setFormatVersion(7);
        assertThat(findProblems("node-0")).singleElement().asString().contains("stored format");

        reports.get("node-5").setFormatVersion(7);
        assertThat(findProblems("node-0")).isEmpty();
    }

    @Test
    void otherZonesNeedProcessorsForLoadOfLostZone() {
        for (int index = 0; index < 6; index++) {
            topology.getNodesBuilder(index).setZone("zone-" + index % 3);
        }
        reports.values().forEach(report -> report.setProcessorCount(4).setCpuMillisPerSecond(2600));
        assertThat(new CpuHeadroom(createStatus()).findZoneProblems(100)).isEmpty();

        topology.getNodesBuilder(0).setWeightPercent(50);
        assertThat(new CpuHeadroom(createStatus()).findZoneProblems(100))
                .containsExactly(
                        "without zone zone-1, the other nodes would need 111% of their processors",
                        "without zone zone-2, the other nodes would need 111% of their processors");
        assertThat(ClusterStatusFormatter.formatStatus(createStatus()))
                .containsPattern("zone-0 +2 +2 +[0-9.]+ +98%")
                .containsPattern("zone-2 +2 +1 +[0-9.]+ +111%")
                .contains("No room: without zone zone-1,");
    }

    private List<String> findProblems(String... nodeIds) {
        return new StopCheck(createStatus(), Set.of(nodeIds)).findProblems(Optional.empty());
    }

    private ClusterStatus createStatus() {
        return new ClusterStatus(topology.build(), Maps.transformValues(reports, NodeReport.Builder::build));
    }
}
