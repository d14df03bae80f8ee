package io.epochstore.server.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.witness.WitnessRecord;
import io.epochstore.core.witness.WitnessStore.Register;
import io.epochstore.server.security.ZooKeeperSecurity;
import io.epochstore.server.zookeeper.EmbeddedZooKeeper;
import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PositionZnodesTest {
    private static final WitnessRecord CONTENT =
            new WitnessRecord(2, new TakeoverHint(1L << 43, 5, 7, new UUID(-1, 9)), 3);

    @Test
    void batchAppliesOnlyIfAllWrittenAndCheckedVersionsAreCurrent(@TempDir Path directory) throws Exception {
        try (var server = EmbeddedZooKeeper.start(
                        HostAndPort.fromParts("127.0.0.1", 0),
                        directory,
                        EmbeddedZooKeeper.Ensemble.STANDALONE,
                        Optional.empty());
                var session = new CuratorSession(server.getAddress().toString(), ZooKeeperSecurity.NONE)) {
            session.start();
            while (!session.isConnected()) {
                Thread.sleep(10);
            }
            var znodes =
                    new PositionZnodes(session, "cluster", () -> ClusterView.createEmpty(2), new ResponseMonitor());
            Register first = znodes.readRegister(0);
            Register second = znodes.readRegister(1);
            assertThat(first.content()).isEqualTo(WitnessRecord.EMPTY);

            assertThat(znodes.compareAndSet(List.of(), List.of(first, second))).isTrue();
            assertThat(znodes.compareAndSet(List.of(new Register(0, CONTENT, first.version())), List.of(second)))
                    .isTrue();
            assertThat(znodes.compareAndSet(List.of(), List.of(first))).isFalse();
            assertThat(znodes.compareAndSet(List.of(first), List.of())).isFalse();
            assertThat(znodes.compareAndSet(List.of(new Register(1, CONTENT, second.version())), List.of(first)))
                    .isFalse();

            assertThat(znodes.readRegister(0)).isEqualTo(new Register(0, CONTENT, first.version() + 1));
            assertThat(znodes.readRegister(1)).isEqualTo(second);
        }
    }

    /** A znode's version wraps after 2^31 writes, and -1 would make the next write unconditional. */
    @ParameterizedTest
    @ValueSource(ints = {Integer.MAX_VALUE - 1, -3})
    void writesStayConditionalWhenTheVersionWraps(int firstVersion, @TempDir File directory) throws Exception {
        var server = new ZooKeeperServer(directory, directory, /* tickTime= */ 2000);
        ServerCnxnFactory listener =
                ServerCnxnFactory.createFactory(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 10);
        listener.startup(server);
        try (var session = new CuratorSession("127.0.0.1:" + listener.getLocalPort(), ZooKeeperSecurity.NONE)) {
            session.start();
            while (!session.isConnected()) {
                Thread.sleep(10);
            }
            var znodes =
                    new PositionZnodes(session, "cluster", () -> ClusterView.createEmpty(1), new ResponseMonitor());
            var _ = znodes.readRegister(0);
            server.getZKDatabase()
                    .getNode(ClusterZnodes.getClusterPath("cluster") + "/positions/0")
                    .stat
                    .setVersion(firstVersion);

            var register = new Register(0, CONTENT, firstVersion);
            for (int count = 0; count < 4; count++) {
                assertThat(znodes.compareAndSet(List.of(register), List.of())).isTrue();
                assertThat(znodes.compareAndSet(List.of(register), List.of()))
                        .as("second write of version %d", register.version())
                        .isFalse();
                register = register.withNextVersion();
                assertThat(znodes.readRegister(0)).isEqualTo(register);
            }
        } finally {
            listener.shutdown();
        }
    }
}
