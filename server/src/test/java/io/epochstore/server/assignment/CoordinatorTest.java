package io.epochstore.server.assignment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.server.security.ZooKeeperSecurity;
import io.epochstore.server.zookeeper.EmbeddedZooKeeper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorTest {
    private static final int CONTAINERS_PER_NODE = 4;

    private final Random random = new Random(1);

    private EmbeddedZooKeeper zooKeeper;

    @BeforeEach
    void startZooKeeper(@TempDir Path directory) throws IOException {
        zooKeeper = EmbeddedZooKeeper.start(
                HostAndPort.fromParts("127.0.0.1", 0),
                directory,
                EmbeddedZooKeeper.Ensemble.STANDALONE,
                Optional.empty());
    }

    @AfterEach
    void stopZooKeeper() {
        zooKeeper.close();
    }

    @Test
    void assignmentOfTheLargestClusterFitsInOneRequest() {
        try (Coordinator coordinator = startCoordinator(Coordinator.MAX_CONTAINERS, RetentionPause.INITIAL)) {
            assertThat(coordinator
                            .compareAndSetAssignment(
                                    coordinator.getView(), createAssignment(Coordinator.MAX_CONTAINERS))
                            .join())
                    .isTrue();
        }
    }

    @Test
    void moveThatWaitedForFailoverIsRefusedIfItsTargetIsThenSuspected() {
        try (Coordinator coordinator = startCoordinator(1, RetentionPause.INITIAL)) {
            Member target = createMember(1);
            coordinator.updateAssignment(coordinator::getView, assignment -> {
                assignment.addMembersBuilder().setMember(target).setLive(true);
                assignment.addMembersBuilder().setMember(createMember(2)).setLive(true);
                assignment.getContainersBuilder(0).setOwner(target.getIncarnation());
            });
            var move = new FutureTask<Void>(
                    () -> new ClusterOperations(coordinator).moveContainer(0, target.getNodeId(), OptionalLong.empty()),
                    null);
            Thread caller = Thread.startVirtualThread(move);
            while (caller.getState() != Thread.State.TIMED_WAITING && !move.isDone()) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
            }

            coordinator.updateAssignment(coordinator::getView, assignment -> {
                assignment.getMembersBuilder(0).setSuspected(true);
                assignment.getContainersBuilder(0).setOwner(2).setServing(true);
            });

            assertThatThrownBy(move::get).hasCauseExactlyInstanceOf(NodeUnsuitableException.class);
            assertThat(coordinator.getView().getContainer(0).getTarget()).isZero();
        }
    }

    @Test
    void drainThatLosesItsDestinationIsNotReportedAsRefused() {
        try (Coordinator coordinator = startCoordinator(1, RetentionPause.INITIAL)) {
            Member source = createMember(1);
            coordinator.updateAssignment(coordinator::getView, assignment -> {
                assignment.addMembersBuilder().setMember(source).setLive(true);
                assignment.addMembersBuilder().setMember(createMember(2)).setLive(true);
                assignment.getContainersBuilder(0).setOwner(source.getIncarnation());
            });
            var drain = CompletableFuture.runAsync(
                    () -> new NodeDrains(coordinator).drainNode(source.getNodeId(), List.of(), OptionalLong.empty()),
                    Thread::startVirtualThread);
            assertThat(coordinator.awaitView(
                            view -> view.assignment().getMembers(0).getDraining(), Duration.ofMinutes(1)))
                    .isPresent();

            coordinator.updateAssignment(coordinator::getView, assignment -> assignment.removeMembers(1));

            assertThatThrownBy(drain::join).hasCauseExactlyInstanceOf(CoordinationException.class);
        }
    }

    @Test
    void assignmentFromOutdatedCopyDoesNotResumeRetention() {
        try (Coordinator outdated = startCoordinator(1, new RetentionPause(false, 2));
                Coordinator current = startCoordinator(1, new RetentionPause(true, 3))) {
            outdated.updateAssignment(outdated::getView, assignment -> assignment.setController(1));

            Assignment assignment = current.readFreshView().join().assignment();
            assertThat(assignment.getController()).isOne();
            assertThat(assignment.getRetentionPaused()).isTrue();
        }
    }

    @Test
    void memberRestoresAssignmentThatZooKeeperRolledBack() throws Exception {
        String assignmentPath = "/epochstore/cluster/assignment";
        String changesPath = "/epochstore/cluster/changes";
        try (Coordinator member = startCoordinator(1, RetentionPause.INITIAL);
                CuratorFramework curator =
                        CuratorFrameworkFactory.newClient(zooKeeper.getAddress().toString(), new RetryNTimes(0, 0))) {
            curator.start();
            member.updateAssignment(member::getView, assignment -> assignment.setController(1));
            var rollback = List.of(
                    curator.transactionOp()
                            .setData()
                            .forPath(assignmentPath, curator.getData().forPath(assignmentPath)),
                    curator.transactionOp()
                            .setData()
                            .forPath(changesPath, curator.getData().forPath(changesPath)));
            member.updateAssignment(member::getView, assignment -> assignment.setController(2));

            curator.transaction().forOperations(rollback);

            assertThat(member.readFreshView().join().assignment().getController())
                    .isEqualTo(2);
            try (Coordinator newMember = startCoordinator(1, RetentionPause.INITIAL)) {
                assertThat(newMember.getView().assignment())
                        .isEqualTo(member.getView().assignment());
            }
        }
    }

    @Test
    void restoredAssignmentKeepsEnsembleIdOfZooKeeper() throws Exception {
        try (Coordinator member = startCoordinator(1, RetentionPause.INITIAL);
                CuratorFramework curator =
                        CuratorFrameworkFactory.newClient(zooKeeper.getAddress().toString(), new RetryNTimes(0, 0))) {
            curator.start();
            member.updateAssignment(
                    member::getView,
                    assignment -> assignment
                            .setController(1)
                            .getStoreIdentityBuilder()
                            .setEnsembleId(7));
            Assignment.Builder recreated = ClusterView.createEmpty(1).assignment().toBuilder();
            recreated.getStoreIdentityBuilder().setEnsembleId(8);

            curator.setData()
                    .compressed()
                    .forPath("/epochstore/cluster/assignment", recreated.build().toByteArray());
            curator.setData().compressed().forPath("/epochstore/cluster/changes", new byte[0]);

            Assignment restored = member.readFreshView().join().assignment();
            assertThat(restored.getController()).isEqualTo(1);
            assertThat(restored.getStoreIdentity().getEnsembleId()).isEqualTo(8);
        }
    }

    @Test
    void pollRequestsHeartbeatAndReturnsPreviousOne() throws Exception {
        try (Coordinator coordinator = startCoordinator(1, new RetentionPause(false, 0));
                CuratorSession session = connectSession(ZooKeeperSecurity.NONE)) {
            Member self =
                    coordinator.getView().registrations().values().iterator().next();
            var znodes = new ClusterZnodes(session, new Random(1), "cluster", self, () -> {}, () -> {});
            var requests = new Semaphore(0);
            coordinator.setHeartbeatRequestListener(requests::release);

            for (long sequence = 0; sequence < 3; sequence++) {
                // The previous heartbeat is written in the background.
                while (znodes.readHeartbeat(self).orElseThrow().getSequence() < sequence) {
                    Thread.sleep(Duration.ofMillis(10));
                }
                assertThat(coordinator.pollHeartbeat(self).join().orElseThrow().getSequence())
                        .isEqualTo(sequence);
                requests.acquire();
                coordinator.relayHeartbeat(
                        Heartbeat.newBuilder().setSequence(sequence + 1).build());
            }
            Member unregistered =
                    self.toBuilder().setIncarnation(self.getIncarnation() + 1).build();
            assertThat(coordinator.pollHeartbeat(unregistered).join()).isEmpty();
        }
    }

    @Test
    void failedSyncIsReported() throws Exception {
        try (CuratorFramework curator = CuratorFrameworkFactory.newClient(
                zooKeeper.getAddress().toString(), 6_000, 100, new RetryNTimes(0, 0))) {
            var znodes = new ClusterZnodes(
                    new CuratorSession(curator), new Random(1), "cluster", createMember(0), () -> {}, () -> {});
            curator.start();
            curator.blockUntilConnected();
            znodes.syncWithLeader();

            zooKeeper.close();

            assertThatThrownBy(znodes::syncWithLeader).isInstanceOf(KeeperException.class);
        }
    }

    @Test
    void missingChrootIsCreatedAndSharedByClustersWithDifferentIdentities() throws Exception {
        String address = zooKeeper.getAddress().toString();
        for (String user : List.of("first", "second")) {
            var security = new ZooKeeperSecurity(null, user + ":password");
            try (var chrooted = new CuratorSession(address + "/team/production", security);
                    var root = new CuratorSession(address, security)) {
                chrooted.start();
                root.start();
                chrooted.create("/epochstore/" + user, CreateMode.PERSISTENT, ByteString.copyFromUtf8(user));

                assertThat(root.getData("/team/production/epochstore/" + user, null)
                                .data()
                                .toStringUtf8())
                        .isEqualTo(user);
            }
        }
    }

    @Test
    void updateStaysInsideTheChroot() throws Exception {
        String address = zooKeeper.getAddress().toString();
        var security = new ZooKeeperSecurity(null, null);
        String path = "/epochstore/shared";
        try (var chrooted = new CuratorSession(address + "/restored", security);
                var root = new CuratorSession(address, security)) {
            for (CuratorSession session : List.of(chrooted, root)) {
                session.start();
                session.create(path, CreateMode.PERSISTENT, ByteString.copyFromUtf8("old"));
            }

            chrooted.setData(List.of(new ZooKeeperSession.Update(path, ByteString.copyFromUtf8("new"), 0)));
            chrooted.setData(List.of(new ZooKeeperSession.Update(path, null, 1)));

            assertThat(root.getData(path, null).data().toStringUtf8()).isEqualTo("old");
            assertThat(chrooted.getData(path, null).data().toStringUtf8()).isEqualTo("new");
        }
    }

    @Test
    void credentialsCloseTheZnodesOfAClusterThatRanWithoutThem() throws Exception {
        startCoordinator(1, RetentionPause.INITIAL).close();
        startCoordinator(1, RetentionPause.INITIAL, new ZooKeeperSecurity(null, "nodes:password"))
                .close();

        try (var anonymous = connectSession(ZooKeeperSecurity.NONE)) {
            for (String suffix : List.of("", "/assignment", "/changes", "/members")) {
                assertThat(isReadable(anonymous, "/epochstore/cluster" + suffix))
                        .as(suffix)
                        .isFalse();
            }
        }
    }

    @Test
    void znodesStayOpenUntilTheLastMemberWithoutCredentialsHasLeft() throws Exception {
        try (var anonymous = connectSession(ZooKeeperSecurity.NONE);
                var authenticated = connectSession(new ZooKeeperSecurity(null, "nodes:password"))) {
            try (var _ = startCoordinator(1, RetentionPause.INITIAL)) {
                assertThat(authenticated.tryRestrictOpenAcls("/epochstore/cluster", List.of()))
                        .isFalse();
                assertThat(isReadable(anonymous, "/epochstore/cluster/assignment"))
                        .isTrue();
            }
            assertThat(authenticated.tryRestrictOpenAcls(
                            "/epochstore/cluster", List.of("/epochstore/cluster/members/expired")))
                    .isFalse();

            assertThat(authenticated.tryRestrictOpenAcls("/epochstore/cluster", List.of()))
                    .isTrue();
            assertThat(isReadable(anonymous, "/epochstore/cluster/assignment")).isFalse();
            assertThat(isReadable(authenticated, "/epochstore/cluster/assignment"))
                    .isTrue();
        }
    }

    private CuratorSession connectSession(ZooKeeperSecurity security) throws InterruptedException {
        var session = new CuratorSession(zooKeeper.getAddress().toString(), security);
        var connected = new CountDownLatch(1);
        session.addConnectionListener(connected::countDown);
        session.start();
        connected.await();
        return session;
    }

    private static boolean isReadable(CuratorSession session, String path) throws Exception {
        try {
            var _ = session.getData(path, null);
            return true;
        } catch (KeeperException.NoAuthException refusal) {
            return false;
        }
    }

    @Test
    void clusterIsDownOnlyIfItHasServedAndLacksAnOwnerOrAController() {
        try (Coordinator controller = startCoordinator(1, RetentionPause.INITIAL)) {
            assertThat(isClusterDown()).as("a new cluster").isFalse();

            Member member =
                    controller.getView().registrations().values().iterator().next();
            controller.updateAssignment(
                    controller::getView,
                    next -> next.setController(member.getIncarnation())
                            .addMembers(
                                    MemberEntry.newBuilder().setMember(member).setLive(true))
                            .getContainersBuilder(0)
                            .setOwner(member.getIncarnation())
                            .setEpoch(1));
            assertThat(isClusterDown()).as("a silent controller with a session").isTrue();

            var sequence = new AtomicLong();
            controller.setHeartbeatRequestListener(() -> controller.relayHeartbeat(Heartbeat.newBuilder()
                    .setSequence(sequence.incrementAndGet())
                    .build()));
            // A loaded machine may delay the answer beyond the polls.
            assertThat(IntStream.range(0, 20).allMatch(_ -> isClusterDown()))
                    .as("a controller that answers")
                    .isFalse();

            controller.updateAssignment(
                    controller::getView, next -> next.getContainersBuilder(0).clearOwner());
            assertThat(isClusterDown()).as("a container without an owner").isTrue();
        }
    }

    private boolean isClusterDown() {
        Environment environment = SystemEnvironment.create();
        var session = new CuratorSession(zooKeeper.getAddress().toString(), ZooKeeperSecurity.NONE);
        try (var coordinator = new Coordinator(session, environment, "cluster", 1, createMember(1))) {
            var connected = new CompletableFuture<Boolean>();
            coordinator.addConnectionListener(() -> connected.complete(true));
            coordinator.connect();
            connected.join();
            return OutageCheck.isClusterDown(coordinator, environment.scheduler());
        }
    }

    private Coordinator startCoordinator(int containerCount, RetentionPause storedPause) {
        return startCoordinator(containerCount, storedPause, ZooKeeperSecurity.NONE);
    }

    private Coordinator startCoordinator(int containerCount, RetentionPause storedPause, ZooKeeperSecurity security) {
        var coordinator = new Coordinator(
                new CuratorSession(zooKeeper.getAddress().toString(), security),
                SystemEnvironment.create(),
                "cluster",
                containerCount,
                createMember(0));
        coordinator.start(storedPause);
        coordinator.setRegistrationsWatched(true);
        assertThat(coordinator.awaitView(ClusterView::hasRegistrations, Duration.ofMinutes(1)))
                .isPresent();
        return coordinator;
    }

    /** Returns the assignment of a cluster that has run for years, whose counters therefore compress badly. */
    private Assignment createAssignment(int containerCount) {
        Assignment.Builder assignment = Assignment.newBuilder();
        for (int index = 0; index < containerCount / CONTAINERS_PER_NODE; index++) {
            assignment.addMembers(
                    MemberEntry.newBuilder().setMember(createMember(index)).setLive(true));
        }
        for (int containerId = 0; containerId < containerCount; containerId++) {
            long epoch = random.nextInt(100_000);
            assignment.addContainers(ContainerEntry.newBuilder()
                    .setOwner(assignment
                            .getMembers(random.nextInt(assignment.getMembersCount()))
                            .getMember()
                            .getIncarnation())
                    .setEpoch(epoch)
                    .setServing(true)
                    .setHint(EpochPosition.newBuilder()
                            .setEpoch(epoch)
                            .setJournalOffset(random.nextInt(4000))
                            .setLogOffset(random.nextInt(300_000)))
                    .setLoadBytesPerSecond(random.nextInt(60_000_000)));
        }
        return assignment.build();
    }

    private Member createMember(int index) {
        String address = "epochstore-" + index + ".epochstore.production.svc:7400";
        return Member.newBuilder()
                .setIncarnation(random.nextLong())
                .setNodeId("epochstore-" + index)
                .setClientAddress(address)
                .setPeerAddress(address)
                .build();
    }
}
