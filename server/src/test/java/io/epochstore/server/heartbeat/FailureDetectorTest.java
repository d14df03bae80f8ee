package io.epochstore.server.heartbeat;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.grpc.Status;
import io.netty.channel.ConnectTimeoutException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailureDetectorTest {
    private static final long PEER = 7;
    private static final int MAX_NEW_PEERS_PER_TICK = 64;

    private final List<OpenStream> streams = new ArrayList<>();
    private final AtomicInteger changeCount = new AtomicInteger();
    private final FailureDetector detector = new FailureDetector(
            (_, onHeartbeat, onClosed) -> {
                streams.add(new OpenStream(onHeartbeat, onClosed));
                return () -> onClosed.accept(Status.CANCELLED);
            },
            _ -> pollRelay(),
            Runnable::run,
            changeCount::incrementAndGet);

    private boolean zooKeeperReachable = true;
    private boolean peersAreRegistered = true;
    private boolean peersAnswerRelay;
    private boolean peersHearPeer;
    private long relayedSequence = 5;

    private record OpenStream(Consumer<Heartbeat> onHeartbeat, Consumer<Status> onClosed) {
        void failWith(IOException cause) {
            onClosed.accept(Status.UNAVAILABLE.withCause(cause));
        }

        void resetConnection() {
            failWith(new SocketException("Connection reset"));
        }

        void refuseConnection() {
            failWith(new ConnectException("finishConnect(..) failed: Connection refused"));
        }
    }

    @BeforeEach
    void receiveFirstHeartbeat() {
        detector.setMonitoredPeers(
                List.of(Member.newBuilder().setIncarnation(PEER).build()), MAX_NEW_PEERS_PER_TICK);
        sendHeartbeat(PEER, 0);
    }

    @Test
    void resetIsRetriedAndRefusalFailsPeerThatDoesNotAnswerRelay() {
        streams.getLast().resetConnection();
        assertThat(detector.getHealth(PEER).isFailed()).isFalse();

        streams.getLast().refuseConnection();
        runTicks(2);
        assertThat(detector.getHealth(PEER)).isEqualTo(PeerHealth.Missing.UNKNOWN);

        runTicks(1);
        assertThat(detector.getHealth(PEER)).isEqualTo(PeerHealth.Missing.REFUSED);
        assertThat(streams).hasSize(2);
    }

    static Stream<IOException> listObserverErrors() {
        return Stream.of(
                new UnknownHostException("node-7"),
                new NoRouteToHostException("No route to host"),
                new ConnectException("Network is unreachable"),
                new ConnectTimeoutException("connection timed out"),
                new SocketException("Too many open files"),
                new SocketException("Connection reset"));
    }

    @ParameterizedTest
    @MethodSource("listObserverErrors")
    void errorOtherThanRefusalProvesNoCrash(IOException error) {
        for (int tick = 0; tick < FailureDetector.SILENCE_TICKS; tick++) {
            IntStream.range(0, 3).forEach(_ -> streams.getLast().failWith(error));
            assertThat(detector.getHealth(PEER).isFailed()).isFalse();
            detector.onTick();
        }

        assertThat(detector.getHealth(PEER)).isEqualTo(PeerHealth.Missing.SILENT);
    }

    @Test
    void silenceFailsPeerUntilNextHeartbeat() {
        IntStream.range(1, FailureDetector.SILENCE_TICKS).forEach(_ -> detector.onTick());
        assertThat(detector.getHealth(PEER).isFailed()).isFalse();

        detector.onTick();
        assertThat(detector.getHealth(PEER)).isEqualTo(PeerHealth.Missing.SILENT);

        sendHeartbeat(PEER, 0);
        assertThat(detector.getHealth(PEER)).isInstanceOf(PeerHealth.Alive.class);
    }

    @Test
    void anotherIncarnationAtSameAddressFailsPeer() {
        sendHeartbeat(PEER + 1, 0);
        sendHeartbeat(PEER + 1, 0);

        assertThat(detector.getHealth(PEER)).isEqualTo(PeerHealth.Missing.REFUSED);
    }

    @Test
    void changedLoadAloneIsNotSignalled() {
        sendHeartbeat(PEER, 1_000);

        assertThat(changeCount).hasValue(1);
    }

    @Test
    void slowStreamEndsSilenceAlthoughNewerStreamsWereOpened() {
        IntStream.range(0, 3 * FailureDetector.SILENCE_TICKS).forEach(_ -> detector.onTick());
        assertThat(streams).hasSize(4);

        streams.getFirst()
                .onHeartbeat()
                .accept(Heartbeat.newBuilder().setIncarnation(PEER).build());
        streams.subList(1, 4).forEach(cancelled -> cancelled.resetConnection());

        assertThat(detector.getHealth(PEER)).isInstanceOf(PeerHealth.Alive.class);
    }

    @Test
    void resetOfAllStreamsAfterPartitionIsNoRefusal() {
        IntStream.range(0, 3 * FailureDetector.SILENCE_TICKS).forEach(_ -> detector.onTick());

        List.copyOf(streams).forEach(stream -> stream.resetConnection());

        assertThat(detector.getHealth(PEER)).isEqualTo(PeerHealth.Missing.SILENT);
    }

    @Test
    void connectionsToManyNewPeersAreSpreadOverTicks() {
        int limit = MAX_NEW_PEERS_PER_TICK;
        List<Member> peers = IntStream.rangeClosed(1, 3 * limit)
                .mapToObj(incarnation ->
                        Member.newBuilder().setIncarnation(incarnation).build())
                .toList();
        for (int tick = 1; tick <= 3; tick++) {
            detector.setMonitoredPeers(peers, limit);
            assertThat(streams).hasSize(tick * limit);
            detector.onTick();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isolatedObserverSuspectsItselfAndNoPeer(boolean refused) {
        monitorPeers(5);
        peersAnswerRelay = true;
        if (refused) {
            List.copyOf(streams).forEach(OpenStream::refuseConnection);
        }

        assertNoPeerFails(5);

        assertThat(detector.getHealth(PEER).heartbeat().getSequence()).isGreaterThan(100);
        assertThat(detector.suspectsSelf()).isTrue();
    }

    @Test
    void observerWithoutZooKeeperFailsNoPeerUntilPeersHadTimeToReconnect() {
        zooKeeperReachable = false;
        streams.getLast().refuseConnection();
        assertNoPeerFails(1);

        zooKeeperReachable = true;
        assertFailsAfterSilenceTimeout();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unstableZooKeeperConnectionFailsOnlyPeerThatDoesNotAnswer(boolean answers) {
        peersAnswerRelay = answers;
        streams.getLast().refuseConnection();
        for (int tick = 0; tick <= 2 * FailureDetector.SILENCE_TICKS; tick++) {
            zooKeeperReachable = tick % 2 == 1;
            detector.onTick();
        }

        assertThat(detector.getHealth(PEER).isFailed()).isEqualTo(!answers);
    }

    @ParameterizedTest
    @CsvSource({"true, false, true", "true, true, false", "false, false, false"})
    void oneSuccessfulPollFailsOnlyRefusedPeerWithoutRegistration(
            boolean refused, boolean registered, boolean expectedFailure) {
        peersAreRegistered = registered;
        if (refused) {
            streams.getLast().refuseConnection();
        }
        zooKeeperReachable = false;
        runTicks(2 * FailureDetector.SILENCE_TICKS);
        assertThat(detector.getHealth(PEER).isFailed()).isFalse();

        zooKeeperReachable = true;
        runTicks(1);

        assertThat(detector.getHealth(PEER).isFailed()).isEqualTo(expectedFailure);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyFailedPollIsRepeatedBeforeNextTick(boolean pollFails) {
        streams.getLast().refuseConnection();
        zooKeeperReachable = !pollFails;
        runTicks(1);

        zooKeeperReachable = true;
        peersAreRegistered = false;
        detector.repeatFailedPolls();

        assertThat(detector.getHealth(PEER).isFailed()).isEqualTo(pollFails);
    }

    @Test
    void relayedPeerHasWholeSilenceTimeout() {
        peersAnswerRelay = true;
        assertNoPeerFails(1);

        peersAnswerRelay = false;
        assertFailsAfterSilenceTimeout();
    }

    @Test
    void refusalThatAnotherMonitorConfirmsFailsPeerWithoutTick() {
        monitorPeers(2);
        streams.getFirst().refuseConnection();
        assertThat(detector.getLostPeers()).containsExactly(PEER);
        assertThat(detector.getHealth(PEER).isFailed()).isFalse();

        reportPeerLost();

        assertThat(detector.getHealth(PEER)).isEqualTo(PeerHealth.Missing.REFUSED);
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void secondMonitorCountsOnlyOnLargerSideOfPartition(int peerCount, boolean expectedFailed) {
        monitorPeers(peerCount);
        peersAnswerRelay = true;

        for (int tick = 0; tick < FailureDetector.SILENCE_TICKS; tick++) {
            reportPeerLost();
            detector.onTick();
        }

        assertThat(detector.getHealth(PEER).isFailed()).isEqualTo(expectedFailed);
        assertThat(detector.suspectsSelf()).isEqualTo(!expectedFailed);
    }

    @Test
    void peerThatAnswersRelayAndHearsAnotherOutlastsTwoSilentStreams() {
        monitorPeers(2);
        peersAnswerRelay = true;
        peersHearPeer = true;

        for (int tick = 0; tick < 3 * FailureDetector.SILENCE_TICKS; tick++) {
            reportPeerLost();
            detector.onTick();
            assertThat(detector.getHealth(PEER).isAlive()).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false, true", "true, false, false", "false, true, false"})
    void newPeerContinuesTimeoutOfAnotherMonitorUnlessItAnswers(
            boolean sendsHeartbeat, boolean answersRelay, boolean expectedFailure) {
        long newPeer = PEER + 1;
        peersAnswerRelay = answersRelay;
        peersHearPeer = true;
        detector.setMonitoredPeers(
                List.of(
                        Member.newBuilder().setIncarnation(PEER).build(),
                        Member.newBuilder().setIncarnation(newPeer).build()),
                MAX_NEW_PEERS_PER_TICK);
        if (sendsHeartbeat) {
            sendHeartbeat(newPeer, 0);
        }

        for (int tick = 0; tick < 4; tick++) {
            assertThat(detector.getHealth(newPeer).isFailed()).isFalse();
            streams.getFirst()
                    .onHeartbeat()
                    .accept(Heartbeat.newBuilder()
                            .setIncarnation(PEER)
                            .addLostPeers(newPeer)
                            .build());
            detector.adoptReportedLosses();
            detector.onTick();
        }

        assertThat(detector.getHealth(newPeer).isFailed()).isEqualTo(expectedFailure);
    }

    private void assertNoPeerFails(int peerCount) {
        for (int tick = 0; tick < 300; tick++) {
            assertThat(LongStream.range(PEER, PEER + peerCount))
                    .map(detector::getHealth)
                    .noneMatch(PeerHealth::isFailed);
            detector.onTick();
        }
    }

    private void assertFailsAfterSilenceTimeout() {
        runTicks(FailureDetector.SILENCE_TICKS - 1);
        assertThat(detector.getHealth(PEER).isFailed()).isFalse();
        runTicks(1);
        assertThat(detector.getHealth(PEER).isFailed()).isTrue();
    }

    private CompletableFuture<Optional<Heartbeat>> pollRelay() {
        relayedSequence += peersAnswerRelay ? 1 : 0;
        return zooKeeperReachable
                ? CompletableFuture.completedFuture(Optional.of(Heartbeat.newBuilder()
                                .setSequence(relayedSequence)
                                .setHearsPeer(peersHearPeer)
                                .build())
                        .filter(_ -> peersAreRegistered))
                : CompletableFuture.failedFuture(new IOException("ZooKeeper is unreachable"));
    }

    private void runTicks(int tickCount) {
        IntStream.range(0, tickCount).forEach(_ -> detector.onTick());
    }

    /** Monitors consecutive incarnations from {@link #PEER}, each of which sends one heartbeat. */
    private void monitorPeers(int peerCount) {
        detector.setMonitoredPeers(
                LongStream.range(PEER, PEER + peerCount)
                        .mapToObj(incarnation ->
                                Member.newBuilder().setIncarnation(incarnation).build())
                        .toList(),
                MAX_NEW_PEERS_PER_TICK);
        for (int index = 0; index < peerCount; index++) {
            streams.get(index)
                    .onHeartbeat()
                    .accept(Heartbeat.newBuilder().setIncarnation(PEER + index).build());
        }
    }

    private void reportPeerLost() {
        streams.get(1)
                .onHeartbeat()
                .accept(Heartbeat.newBuilder()
                        .setIncarnation(PEER + 1)
                        .addLostPeers(PEER)
                        .build());
    }

    private void sendHeartbeat(long incarnation, long loadBytesPerSecond) {
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder().setIncarnation(incarnation);
        heartbeat.addContainersBuilder().setLoadBytesPerSecond(loadBytesPerSecond);
        streams.getLast().onHeartbeat().accept(heartbeat.build());
    }
}
