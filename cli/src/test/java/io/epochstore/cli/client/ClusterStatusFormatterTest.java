package io.epochstore.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.epochstore.client.ClusterStatus;
import io.epochstore.protocol.v1.GetClusterStatusResponse;
import io.epochstore.protocol.v1.NodeReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStatusFormatterTest {
    @Test
    void showsFailedSlowAndExcludedNodes() {
        GetClusterStatusResponse.Builder topology = GetClusterStatusResponse.newBuilder();
        topology.addNodesBuilder().setNodeId("n0").setAddress("h0").setWeightPercent(100);
        topology.addNodesBuilder().setNodeId("n1").setAddress("h1").setZone("a").setWeightPercent(60);
        topology.addNodesBuilder().setNodeId("n2").setAddress("h2").setZone("b").setExclusion("slow");
        topology.addFailedNodesBuilder().setNodeId("n3").setAddress("h3").setZone("c");
        var status = new ClusterStatus(
                topology.build(), Maps.toMap(List.of("n0", "n1", "n2"), _ -> NodeReport.getDefaultInstance()));

        assertThat(ClusterStatusFormatter.formatStatus(status).replaceAll(" +", " "))
                .contains(
                        "3 nodes, 1 excluded, 1 failed, 1 slow, ",
                        "n0 h0 - up 100%",
                        "n1 h1 a slow 60%",
                        "n2 h2 b excluded:slow 0%",
                        "n3 h3 c failed 0%");
    }

    @Test
    void nodeOfAServerThatSendsNoWeightsHasNone() {
        GetClusterStatusResponse.Builder topology = GetClusterStatusResponse.newBuilder();
        topology.addNodesBuilder().setNodeId("n0").setAddress("h0");
        var status =
                new ClusterStatus(topology.build(), Maps.toMap(List.of("n0"), _ -> NodeReport.getDefaultInstance()));

        assertThat(ClusterStatusFormatter.formatStatus(status).replaceAll(" +", " "))
                .contains("n0 h0 - up - ");
    }
}
