package io.epochstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.AdminClient;
import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.DrainNodeRequest;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.MoveContainerRequest;
import io.epochstore.protocol.v1.SetRetentionPausedRequest;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A copy of an operator's request that arrives after a later request has no effect. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DelayedAdminRequestTest {
    @Test
    void outdatedRequestsAreRefused(@TempDir Path directory) throws Exception {
        try (var cluster = new TestCluster(directory, 2)) {
            AdminClient admin = cluster.getClient().getAdmin();
            long oldEpoch = admin.moveContainer(0, "node-0").join().getEpoch();
            admin.moveContainer(0, "node-1").join();
            admin.moveContainer(0, "node-0").join();
            admin.setRetentionPaused(true).join();

            ManagedChannel channel = NettyChannelBuilder.forTarget(
                            cluster.getNode("node-0").getAddress())
                    .usePlaintext()
                    .build();
            try {
                var stub = AdminServiceGrpc.newBlockingV2Stub(channel);
                assertThat(List.of(
                                stub.setRetentionPaused(SetRetentionPausedRequest.newBuilder()
                                                .setExpectedVersion(1)
                                                .build())
                                        .getError(),
                                stub.moveContainer(MoveContainerRequest.newBuilder()
                                                .setTargetNodeId("node-1")
                                                .setExpectedVersion(oldEpoch)
                                                .build())
                                        .getError(),
                                stub.drainNode(DrainNodeRequest.newBuilder()
                                                .setNodeId("node-0")
                                                .setExpectedVersion(1)
                                                .build())
                                        .getError()))
                        .extracting(ErrorDetail::getReason)
                        .containsOnly(ErrorReason.VERSION_MISMATCH);
            } finally {
                channel.shutdownNow();
            }
        }
    }
}
