package io.epochstore.server.assignment;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.core.witness.NodeWitness;
import io.epochstore.core.witness.WitnessPeers;
import io.epochstore.core.witness.WitnessUnavailableException;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.assignment.ZooKeeperSession.Update;
import io.epochstore.server.security.ZooKeeperSecurity;
import io.epochstore.server.zookeeper.EmbeddedZooKeeper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransactionConnectionTest {
    private static final String PATH = "/epochstore/position";
    private static final ZooKeeperSecurity OWNER = new ZooKeeperSecurity(null, "owner:password");

    /** The proxy then refuses a third connection, which would overtake a write that it holds for over a second. */
    private static final int NO_REPLACEMENT_CONNECTION_COUNT = 2;

    private final EventLoopPool eventLoops = new EventLoopPool("test-loop", 1);
    private final Scheduler tasks = SystemEnvironment.create().scheduler();
    private final AtomicInteger taskCount = new AtomicInteger();
    private final AtomicInteger connectionEventCount = new AtomicInteger();

    @TempDir
    private Path directory;

    private EmbeddedZooKeeper server;
    private CuratorSession session;

    @BeforeEach
    void startSession() throws Exception {
        server = startServer(0);
        session = new CuratorSession(server.getAddress() + "/chroot", OWNER, eventLoops);
        session.start();
        session.create(PATH, CreateMode.PERSISTENT, ByteString.EMPTY);
        session.addWriteConnectionListener(connectionEventCount::incrementAndGet);
    }

    @AfterEach
    void closeSession() {
        session.close();
        server.close();
        eventLoops.close();
    }

    @Test
    void transactionsStartNoTaskAndAreAtomic() throws Exception {
        int version = writeUntilNoTaskStarts();
        int previousTaskCount = taskCount.get();

        assertThat(connectionEventCount.get()).isPositive();
        assertThatThrownBy(() -> write(createUpdate("lost", version), new Update(PATH, null, version))
                        .join())
                .hasCauseInstanceOf(KeeperException.BadVersionException.class);
        assertThatThrownBy(() -> write(new Update(PATH + "/absent", null, 0)).join())
                .hasCauseInstanceOf(KeeperException.NoNodeException.class);
        write(createUpdate("stored", version)).join();

        assertThat(session.getData(PATH, null))
                .isEqualTo(new ZooKeeperSession.Znode(ByteString.copyFromUtf8("stored"), version + 1));
        assertThat(taskCount).hasValue(previousTaskCount);
    }

    @Test
    void transactionsFailWithoutTheServerAndReconnectAfterItsRestart() throws Exception {
        int version = writeUntilNoTaskStarts();
        int port = server.getAddress().getPort();
        server.close();
        assertThatThrownBy(() -> write(createUpdate("lost", version)).join())
                .hasCauseInstanceOf(KeeperException.ConnectionLossException.class);

        server = startServer(port);
        while (!session.isConnected()) {
            Thread.sleep(10);
        }
        assertThat(writeUntilNoTaskStarts()).isGreaterThan(version);
    }

    /** No commit or ownership probe follows the reconnection, so nothing else would write the position again. */
    @Test
    void positionThatZooKeeperHasLostIsRestoredAfterTheReconnection() throws Exception {
        var position = new TakeoverHint(1, 2, 7, new UUID(0, 1));
        var positions = new PositionZnodes(session, "cluster", () -> ClusterView.createEmpty(1), new ResponseMonitor());
        try (var witness =
                NodeWitness.start(positions, new NoPeers(), SystemEnvironment.create(), () -> Long.MIN_VALUE)) {
            witness.openContainer(0).recordPosition(position).join();
            awaitPosition(positions, position);
            session.setData(List.of(new Update(
                    ClusterZnodes.getClusterPath("cluster") + "/positions/0",
                    ByteString.EMPTY,
                    ZooKeeperSession.ANY_VERSION)));

            int port = server.getAddress().getPort();
            server.close();
            server = startServer(port);

            awaitPosition(positions, position);
        }
    }

    private static void awaitPosition(PositionZnodes positions, TakeoverHint expected) throws InterruptedException {
        while (!hasPosition(positions, expected)) {
            Thread.sleep(10);
        }
    }

    private static boolean hasPosition(PositionZnodes positions, TakeoverHint expected) {
        try {
            return positions.readRegister(0).content().position().equals(expected);
        } catch (WitnessUnavailableException _) {
            return false;
        }
    }

    @Test
    void pendingWritesDelayNoRead() throws Exception {
        try (var proxy = new ZooKeeperProxy(server.getAddress().getPort(), NO_REPLACEMENT_CONNECTION_COUNT);
                CuratorSession proxied = startProxiedSession(proxy)) {
            var received = new CompletableFuture<Boolean>();
            var released = new CompletableFuture<Boolean>();
            proxy.setTransactionFilter(() -> {
                received.complete(true);
                return released.join();
            });
            CompletableFuture<Void> write = proxied.setDataAsync(List.of(createUpdate("stored", 0)), tasks);
            received.join();

            assertThat(proxied.getData(PATH, null).version()).isZero();

            released.complete(true);
            write.join();
            assertThat(proxied.getData(PATH, null).version()).isOne();
        }
    }

    @Test
    void memberIsNotStaleWhileItsFirstWriteOfTheAssignmentIsPending() throws Exception {
        try (var proxy = new ZooKeeperProxy(server.getAddress().getPort(), NO_REPLACEMENT_CONNECTION_COUNT);
                var coordinator = new Coordinator(
                        new CuratorSession("127.0.0.1:" + proxy.getPort(), OWNER, eventLoops),
                        SystemEnvironment.create(),
                        "cluster",
                        1,
                        Member.newBuilder().setIncarnation(1).build())) {
            coordinator.start(RetentionPause.INITIAL);
            coordinator.setRegistrationsWatched(true);
            ClusterView view = coordinator
                    .awaitView(ClusterView::hasRegistrations, Duration.ofSeconds(30))
                    .orElseThrow();
            var received = new CompletableFuture<Boolean>();
            var released = new CompletableFuture<Boolean>();
            proxy.setTransactionFilter(() -> {
                received.complete(true);
                return released.join();
            });
            CompletableFuture<Boolean> write = coordinator.compareAndSetAssignment(view, view.assignment());
            received.join();

            for (int tick = 0; tick < 40; tick++) {
                coordinator.onTick();
            }
            while (coordinator.isStale()) {
                Thread.sleep(10);
            }

            assertThat(write).isNotDone();
            released.complete(true);
            assertThat(write.join()).isTrue();
        }
    }

    @Test
    void writesThatBreakTheirConnectionLeaveTheSessionConnected() throws Exception {
        try (var proxy = new ZooKeeperProxy(server.getAddress().getPort(), Integer.MAX_VALUE);
                CuratorSession proxied = startProxiedSession(proxy)) {
            var transactionCount = new AtomicInteger();
            proxy.setTransactionFilter(() -> transactionCount.incrementAndGet() % 2 == 0);

            assertThatThrownBy(() -> proxied.setData(List.of(createUpdate("lost", 0))))
                    .isInstanceOf(KeeperException.ConnectionLossException.class);
            for (int version = 0; version < 5; version++) {
                assertThat(proxied.isConnected()).isTrue();
                proxied.setDataAsync(List.of(createUpdate("stored", version)), tasks)
                        .join();
            }

            assertThat(proxied.getData(PATH, null).version()).isEqualTo(5);
        }
    }

    /** Without a replacement, the write fails when its connection times out. */
    @Test
    void writeOnASilentConnectionIsRepeated() throws Exception {
        writeOnSilentConnection(() -> {}, write -> assertThat(write).succeedsWithin(Duration.ofSeconds(30)));

        assertThat(session.getData(PATH, null))
                .isEqualTo(new ZooKeeperSession.Znode(ByteString.copyFromUtf8("stored"), 1));
    }

    /** A slow machine can delay the replacement's session, so one of three writes must meet the limit. */
    @Test
    void writeOnASilentConnectionCompletesWithinThreeSeconds() throws Exception {
        var isTimely = new AtomicBoolean();
        for (int attemptCount = 0; attemptCount < 3 && !isTimely.get(); attemptCount++) {
            writeOnSilentConnection(() -> {}, write -> {
                isTimely.set(catchThrowable(() -> write.get(3, SECONDS)) == null);
                assertThat(write).succeedsWithin(Duration.ofSeconds(30));
            });
        }

        assertThat(isTimely).isTrue();
    }

    /** The other session has the effect of a first attempt whose response is dropped. */
    @Test
    void conflictOfARepeatedWriteIsAnUnknownOutcome() throws Exception {
        writeOnSilentConnection(
                () -> write(createUpdate("stored", 0)).join(),
                write -> assertThatThrownBy(write::get)
                        .cause()
                        .isInstanceOf(KeeperException.ConnectionLossException.class)
                        .satisfies(loss -> assertThat(loss.getSuppressed())
                                .hasExactlyElementsOfTypes(KeeperException.BadVersionException.class)));
    }

    /** The proxy establishes each session at once and delays each write, like a slow server with local sessions. */
    @Test
    void consecutiveSlowWritesReplaceTheConnectionOnlyOnce() throws Exception {
        try (var proxy = new ZooKeeperProxy(server.getAddress().getPort(), Integer.MAX_VALUE);
                CuratorSession proxied = startProxiedSession(proxy)) {
            var transactionCount = new AtomicInteger();
            proxy.setTransactionFilter(() -> {
                transactionCount.incrementAndGet();
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1500));
                return true;
            });

            for (int index = 0; index < 2; index++) {
                proxied.setData(List.of(createUpdate("stored", ZooKeeperSession.ANY_VERSION)));
            }

            assertThat(transactionCount).hasValueBetween(2, 3);
        }
    }

    /** Drops the first transaction and all later packets of its connection, runs {@code onDrop}, and checks the write's result. */
    private void writeOnSilentConnection(Runnable onDrop, Consumer<Future<Boolean>> resultCheck) throws Exception {
        try (var proxy = new ZooKeeperProxy(server.getAddress().getPort(), Integer.MAX_VALUE);
                CuratorSession proxied = startProxiedSession(proxy)) {
            var received = new CompletableFuture<Boolean>();
            var dropHandled = new CompletableFuture<Boolean>();
            var released = new CompletableFuture<Boolean>();
            proxy.setTransactionFilter(() -> received.complete(true) ? released.join() : dropHandled.join());
            int version = session.getData(PATH, null).version();
            var write = new FutureTask<Boolean>(() -> {
                proxied.setData(List.of(createUpdate("stored", version)));
                return true;
            });
            tasks.start("write", write);
            received.join();
            try {
                onDrop.run();
                dropHandled.complete(true);
                resultCheck.accept(write);
            } finally {
                released.complete(false);
            }
        }
    }

    @Test
    void transactionsUseTheSessionIfTheServerAcceptsNoSecondConnection() throws Exception {
        try (var proxy = new ZooKeeperProxy(server.getAddress().getPort(), /* maxConnectionCount= */ 1);
                CuratorSession proxied = startProxiedSession(proxy)) {
            proxied.setData(List.of(createUpdate("first", 0)));
            proxied.setDataAsync(List.of(createUpdate("second", 1)), tasks).join();

            assertThat(proxied.getData(PATH, null).version()).isEqualTo(2);
        }
    }

    @Test
    void otherCredentialsCannotWrite() throws Exception {
        var address = new InetSocketAddress(
                InetAddress.getLoopbackAddress(), server.getAddress().getPort());
        var connection =
                new TransactionConnection(address, new ZooKeeperSecurity(null, "other:password"), eventLoops.next());
        connection.whenEstablished().get(30, SECONDS);

        assertThatThrownBy(() -> connection
                        .sendTransaction(List.of(Op.setData("/chroot" + PATH, new byte[1], 0)))
                        .join())
                .hasCauseInstanceOf(KeeperException.NoAuthException.class);
    }

    @Test
    void silentServerClosesTheConnection() throws Exception {
        try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var connection = new TransactionConnection(
                    (InetSocketAddress) silent.getLocalSocketAddress(), ZooKeeperSecurity.NONE, eventLoops.next());

            assertThatThrownBy(() -> connection.whenEstablished().join()).hasCauseInstanceOf(Exception.class);
            assertThatThrownBy(() -> connection.sendTransaction(List.of()).join())
                    .hasCauseInstanceOf(IOException.class);
        }
    }

    private CuratorSession startProxiedSession(ZooKeeperProxy proxy) throws InterruptedException {
        var proxied = new CuratorSession("127.0.0.1:" + proxy.getPort() + "/chroot", OWNER, eventLoops);
        var connected = new CountDownLatch(1);
        proxied.addConnectionListener(connected::countDown);
        proxied.start();
        connected.await();
        return proxied;
    }

    /** Returns the znode's version after the first write that has used the transaction connection. */
    private int writeUntilNoTaskStarts() throws Exception {
        int version = session.getData(PATH, null).version();
        int previousTaskCount;
        do {
            previousTaskCount = taskCount.get();
            write(createUpdate("data", version++)).join();
        } while (taskCount.get() > previousTaskCount);
        return version;
    }

    private CompletableFuture<Void> write(Update... updates) {
        return session.setDataAsync(List.of(updates), new CountingScheduler());
    }

    private static Update createUpdate(String data, int expectedVersion) {
        return new Update(PATH, ByteString.copyFromUtf8(data), expectedVersion);
    }

    private EmbeddedZooKeeper startServer(int port) throws IOException {
        return EmbeddedZooKeeper.start(
                HostAndPort.fromParts("127.0.0.1", port),
                directory,
                EmbeddedZooKeeper.Ensemble.STANDALONE,
                Optional.empty());
    }

    private static final class NoPeers implements WitnessPeers {
        @Override
        public List<Peer> listPeers(int maxCount) {
            return List.of();
        }

        @Override
        public TakeoverHint getAssignedPosition(int containerId) {
            return TakeoverHint.NONE;
        }
    }

    private final class CountingScheduler implements Scheduler {
        @Override
        public void start(String name, Runnable task) {
            taskCount.incrementAndGet();
            tasks.start(name, task);
        }

        @Override
        public boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
            return tasks.awaitCompletion(future, timeout);
        }

        @Override
        public void awaitCompletion(CompletableFuture<?> future) {
            tasks.awaitCompletion(future);
        }

        @Override
        public SerialExecutor newSerialExecutor() {
            return tasks.newSerialExecutor();
        }
    }
}
