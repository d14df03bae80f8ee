package io.epochstore.server.zookeeper;

import static io.epochstore.runtime.network.LoopbackPorts.findFreePort;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.assignment.CuratorSession;
import io.epochstore.server.assignment.ZooKeeperSession.Update;
import io.epochstore.server.security.TlsIdentity;
import io.epochstore.server.security.ZooKeeperSecurity;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.CreateMode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The server and the client have certificates of two authorities with one subject, as during a rotation. */
@Isolated("ZooKeeper keeps a server's TLS settings in system properties")
class ZooKeeperTlsTest {
    private static final String HOST = "localhost";

    private final Properties systemProperties =
            (Properties) System.getProperties().clone();

    @TempDir
    private Path directory;

    private X509Bundle oldAuthority;
    private X509Bundle newAuthority;
    private Path authorityFile;

    @BeforeEach
    void createAuthorities() throws Exception {
        CertificateBuilder builder =
                new CertificateBuilder().subject("CN=authority").setIsCertificateAuthority(true);
        oldAuthority = builder.buildSelfSigned();
        newAuthority = builder.buildSelfSigned();
        authorityFile = Files.writeString(
                directory.resolve("ca.pem"), oldAuthority.getCertificatePEM() + newAuthority.getCertificatePEM());
    }

    @AfterEach
    void restoreSystemProperties() {
        System.setProperties(systemProperties);
    }

    @Test
    void clientConnectsAfterItsFilesAreRemoved() throws Exception {
        TlsIdentity identity = issueIdentity("client", oldAuthority, HOST);
        try (EmbeddedZooKeeper server = startServer(HOST)) {
            Files.delete(directory.resolve("client.pem"));
            Files.delete(authorityFile);

            assertThat(tryConnect(identity, server, 60)).isTrue();
        }
    }

    @Test
    void clientRefusesCertificateOfAnotherHost() throws Exception {
        try (EmbeddedZooKeeper server = startServer("other.invalid")) {
            assertThat(tryConnect(issueIdentity("client", oldAuthority, HOST), server, 3))
                    .isFalse();
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void frequentWritesGetATlsConnectionOfTheirOwn() throws Exception {
        var security = new ZooKeeperSecurity(issueIdentity("client", oldAuthority, HOST), null);
        try (var eventLoops = new EventLoopPool("test-loop", 1);
                EmbeddedZooKeeper server = startServer(HOST);
                var session = new CuratorSession(server.getAddress().toString(), security, eventLoops)) {
            var connected = new CountDownLatch(1);
            session.addConnectionListener(connected::countDown);
            session.start();
            connected.await();
            session.create("/position", CreateMode.PERSISTENT, ByteString.EMPTY);
            var secondConnection = new CountDownLatch(1);
            session.addWriteConnectionListener(secondConnection::countDown);

            for (int version = 0; secondConnection.getCount() > 0 || version < 64; version++) {
                session.setDataAsync(
                                List.of(new Update("/position", ByteString.EMPTY, version)),
                                SystemEnvironment.create().scheduler())
                        .join();
            }
        }
    }

    @Test
    void ensembleFormsAQuorum() throws Exception {
        List<String> servers = Stream.generate(() -> HOST + ":" + findFreePort() + ":" + findFreePort())
                .limit(2)
                .toList();
        TlsIdentity identity = issueIdentity("server", newAuthority, HOST);

        try (EmbeddedZooKeeper first = startMember(new EmbeddedZooKeeper.Ensemble(1, servers), identity);
                EmbeddedZooKeeper _ = startMember(new EmbeddedZooKeeper.Ensemble(2, servers), identity)) {
            assertThat(tryConnect(issueIdentity("client", oldAuthority, HOST), first, 60))
                    .isTrue();
        }
    }

    private EmbeddedZooKeeper startMember(EmbeddedZooKeeper.Ensemble ensemble, TlsIdentity identity)
            throws IOException {
        return EmbeddedZooKeeper.start(
                HostAndPort.fromParts(HOST, findFreePort()),
                directory.resolve("server-" + ensemble.serverId()),
                ensemble,
                Optional.of(identity));
    }

    private EmbeddedZooKeeper startServer(String certificateHost) throws Exception {
        return EmbeddedZooKeeper.start(
                HostAndPort.fromParts(HOST, 0),
                directory,
                EmbeddedZooKeeper.Ensemble.STANDALONE,
                Optional.of(issueIdentity("server", newAuthority, certificateHost)));
    }

    private static boolean tryConnect(TlsIdentity identity, EmbeddedZooKeeper server, int timeoutSeconds)
            throws InterruptedException {
        try (CuratorFramework client = new ZooKeeperSecurity(identity, null)
                .createCuratorBuilder(server.getAddress().toString())
                .retryPolicy(new RetryNTimes(0, 0))
                .build()) {
            client.start();
            return client.blockUntilConnected(timeoutSeconds, TimeUnit.SECONDS);
        }
    }

    private TlsIdentity issueIdentity(String name, X509Bundle authority, String host) throws Exception {
        X509Bundle bundle = new CertificateBuilder()
                .subject("CN=" + name)
                .addSanDnsName(host)
                .buildIssuedBy(authority);
        return TlsIdentity.load(
                Files.writeString(
                        directory.resolve(name + ".pem"), bundle.getPrivateKeyPEM() + bundle.getCertificatePEM()),
                authorityFile);
    }
}
