package io.epochstore.cli;

import static io.epochstore.cli.RepairEndToEndTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.protocol.v1.ChangeRulesRequest;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.RuleKey;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of {@code docs/data-protection.md}, with real processes. */
@Timeout(180)
class ProtectionEndToEndTest {
    @Test
    void holdIsSetDuringAKillAndSurvivesARestore(@TempDir Path directory) throws InterruptedException {
        try (RunningCluster cluster = RunningCluster.start(directory, 2)) {
            LocalCluster processes = cluster.processes();
            String server = "--server=" + String.join(",", processes.getNodeAddresses());
            StoreUri root = StoreUri.parse(processes.getStoreUri());
            String repository = "--repository=" + root.appendPrefix("backups/");
            runCommand(0, "defaults", "set", "trucks/", "--max-size=1000", server);
            runCommand(0, "segment", "create", "trucks/0", server);
            SegmentInfo first = cluster.client().getSegmentInfo("trucks/0").join();
            assertThat(first.retention()).isEqualTo(RetentionPolicy.ofMaxSize(1000));

            cluster.getOwner(first.segmentId()).kill();
            assertThat(runCommand(0, "hold", "set", "case-1", "--prefix=trucks/", "--segment=misspelled", server))
                    .contains("'trucks/'. Existing segments: 1", "'misspelled'. Existing segments: 0");
            for (int index = 1; index <= 8; index++) {
                cluster.client().createSegment("trucks/" + index).join();
                runCommand(ExitCodes.CONFLICT, "segment", "delete", "trucks/" + index, server);
            }
            runCommand(0, "backup", "create", repository, "--store=" + root, server);

            processes.killNodes();
            runCommand(0, "restore", repository, "--store=" + root.appendPrefix("restored/"));
            processes.getZooKeeper().restartEmpty();
            processes.setNodeStoreUri(root.appendPrefix("restored/").toString());
            processes.startNodes();
            runCommand(ExitCodes.CONFLICT, "segment", "delete", "trucks/0", server);
            assertThat(runCommand(0, "hold", "list", server)).contains("prefix 'trucks/'", "in force");

            releaseInOneContainer(processes);
            runCommand(ExitCodes.CONFLICT, "hold", "list", server);
            runCommand(ExitCodes.NOT_FOUND, "hold", "release", "case-1", "--prefix=trucks", server);
            runCommand(0, "hold", "release", "case-1", server);
            assertThat(runCommand(0, "hold", "list", "--json", server)).isEqualToIgnoringNewLines("{\"holds\":[]}");
            runCommand(0, "segment", "delete", "trucks/0", server);
            runCommand(0, "defaults", "clear", "trucks/", server);
            runCommand(ExitCodes.NOT_FOUND, "defaults", "clear", "trucks/", server);
        }
    }

    /** Leaves what an interrupted release leaves. */
    private static void releaseInOneContainer(LocalCluster processes) {
        ChangeRulesRequest request = ChangeRulesRequest.newBuilder()
                .addRemovedKeys(RuleKey.newBuilder()
                        .setHoldName("case-1")
                        .setName("trucks/")
                        .setIsPrefix(true))
                .build();
        for (String address : processes.getNodeAddresses()) {
            ManagedChannel channel = Grpc.newChannelBuilder(address, InsecureChannelCredentials.create())
                    .build();
            var _ = ProtectionServiceGrpc.newBlockingStub(channel)
                    .withWaitForReady()
                    .changeRules(request);
            channel.shutdownNow();
        }
    }
}
