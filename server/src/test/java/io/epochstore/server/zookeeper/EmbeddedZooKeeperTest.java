package io.epochstore.server.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.net.HostAndPort;
import io.epochstore.server.zookeeper.EmbeddedZooKeeper.Ensemble;
import java.io.File;
import java.io.IOException;
import java.net.BindException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class EmbeddedZooKeeperTest {
    private static final HostAndPort EPHEMERAL_ADDRESS = HostAndPort.fromParts("127.0.0.1", 0);

    @TempDir
    Path directory;

    @Test
    void reportsPortInUse() throws IOException {
        try (EmbeddedZooKeeper first = startStandalone(EPHEMERAL_ADDRESS, "first")) {
            assertThatIOException()
                    .isThrownBy(() -> startStandalone(first.getAddress(), "second"))
                    .withMessageContaining(first.getAddress().toString())
                    .withRootCauseInstanceOf(BindException.class);
        }
    }

    @Test
    void standaloneServerReportsCorruptSnapshot() throws IOException {
        assertCorruptSnapshotIsReported(Ensemble.STANDALONE);
    }

    @Test
    void ensembleMemberReportsCorruptSnapshot() throws IOException {
        // The member fails before it binds or connects to any of these ports.
        assertCorruptSnapshotIsReported(new Ensemble(1, List.of("127.0.0.1:32001:32002", "127.0.0.1:32003:32004")));
    }

    @Test
    void awaitTerminationReturnsAfterServerStops() throws IOException {
        EmbeddedZooKeeper server = startStandalone(EPHEMERAL_ADDRESS, "server");
        server.close();

        assertThatCode(server::awaitTermination).doesNotThrowAnyException();
    }

    /** Each start writes a snapshot. */
    @Test
    @Timeout(120)
    void oldSnapshotsArePurgedAndNoWriteIsLost() throws Exception {
        int startCount = 7;
        for (int index = 0; index < startCount; index++) {
            try (EmbeddedZooKeeper server = startStandalone(EPHEMERAL_ADDRESS, "server");
                    CuratorFramework client = startClient(server)) {
                client.create().forPath("/parent-" + index);
            }
        }

        try (EmbeddedZooKeeper server = startStandalone(EPHEMERAL_ADDRESS, "server");
                CuratorFramework client = startClient(server)) {
            assertThat(client.getChildren().forPath("/"))
                    .filteredOn(name -> name.startsWith("parent-"))
                    .hasSize(startCount);
            File dataDirectory = directory.resolve("server/data/version-2").toFile();
            while (dataDirectory.list((_, name) -> name.startsWith("snapshot.")).length > 4) {
                Thread.sleep(50);
            }
        }
    }

    @Test
    void logIsReplayedAfterPowerLossTruncatedInitialSnapshot() throws Exception {
        try (EmbeddedZooKeeper server = startStandalone(EPHEMERAL_ADDRESS, "server");
                CuratorFramework client = startClient(server)) {
            client.create().forPath("/znode", new byte[] {7});
        }
        Files.write(directory.resolve("server/data/version-2/snapshot.0"), new byte[0]);

        try (EmbeddedZooKeeper server = startStandalone(EPHEMERAL_ADDRESS, "server");
                CuratorFramework client = startClient(server)) {
            assertThat(client.getData().forPath("/znode")).containsExactly(7);
        }
    }

    private static CuratorFramework startClient(EmbeddedZooKeeper server) {
        CuratorFramework client =
                CuratorFrameworkFactory.newClient(server.getAddress().toString(), new RetryNTimes(0, 0));
        client.start();
        return client;
    }

    private void assertCorruptSnapshotIsReported(Ensemble ensemble) throws IOException {
        Path snapshotDirectory = Files.createDirectories(directory.resolve("data/version-2"));
        // ZooKeeper skips a snapshot that lacks the trailer: the string "/" with its length.
        Files.writeString(snapshotDirectory.resolve("snapshot.1"), "an invalid file header\0\0\0\1/");

        assertThatIOException()
                .isThrownBy(() -> EmbeddedZooKeeper.start(EPHEMERAL_ADDRESS, directory, ensemble, Optional.empty()))
                .withMessageContaining("valid snapshots");
    }

    private EmbeddedZooKeeper startStandalone(HostAndPort address, String name) throws IOException {
        return EmbeddedZooKeeper.start(address, directory.resolve(name), Ensemble.STANDALONE, Optional.empty());
    }
}
