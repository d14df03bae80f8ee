package io.epochstore.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.GetClusterStatusResponse;
import io.epochstore.protocol.v1.NodeDescription;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeAdmissionTest {
    private static final GetClusterStatusResponse TOPOLOGY = GetClusterStatusResponse.newBuilder()
            .addNodes(NodeDescription.newBuilder().setNodeId("live"))
            .addNodes(NodeDescription.newBuilder().setNodeId("draining").setDraining(true))
            .build();

    @Test
    void liveNodeIsAdmitted() {
        assertThat(NodeAdmission.isPending(TOPOLOGY, "live", 0, 0)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"absent", "draining"})
    void admissionIsPendingUntilEitherLimit(String nodeId) {
        assertThat(NodeAdmission.isPending(
                        TOPOLOGY, nodeId, NodeAdmission.MAX_DELAY_MICROS - 1, NodeAdmission.TIMEOUT_MICROS - 1))
                .isTrue();
        assertThat(NodeAdmission.isPending(
                        TOPOLOGY, nodeId, NodeAdmission.TIMEOUT_MICROS, NodeAdmission.TIMEOUT_MICROS))
                .isFalse();
        assertThat(NodeAdmission.isPending(TOPOLOGY, nodeId, NodeAdmission.MAX_DELAY_MICROS, 0))
                .isFalse();
    }
}
