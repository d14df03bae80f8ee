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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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
            Runnable::run,
            changeCount::incrementAndGet);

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
    void resetIsRetriedAndRefusalFailsPeerWithoutTick() {
        streams.getLast().resetConnection();
        assertThat(detector.getHealth(PEER).isFailed()).isFalse();

        streams.getLast().refuseConnection();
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

        assertThat(detector.getHealth(PEER))
                .isEqualTo(
                        error instanceof UnknownHostException
                                ? PeerHealth.Missing.UNRESOLVED
                                : PeerHealth.Missing.SILENT);
    }

    @Test
    void refusalProvesCrashOnlyIfAnotherPeerReportsIt() {
        detector.setConfirmationRequired(true);
        monitorSecondPeer();
        streams.getFirst().refuseConnection();
        assertThat(detector.getRefusingPeers()).containsExactly(PEER);
        assertThat(detector.getHealth(PEER).isFailed()).isFalse();

        streams.getLast()
                .onHeartbeat()
                .accept(Heartbeat.newBuilder()
                        .setIncarnation(PEER + 1)
                        .addRefusingPeers(PEER)
                        .build());
        assertThat(detector.getHealth(PEER)).isEqualTo(PeerHealth.Missing.REFUSED);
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

    @Test
    void partitionedObserverSuspectsAllPeersInOneTick() {
        detector.onTick();
        detector.setMonitoredPeers(
                Stream.of(PEER, PEER + 1)
                        .map(incarnation ->
                                Member.newBuilder().setIncarnation(incarnation).build())
                        .toList(),
                MAX_NEW_PEERS_PER_TICK);
        sendHeartbeat(PEER + 1, 0);

        IntStream.range(1, FailureDetector.SILENCE_TICKS).forEach(_ -> detector.onTick());

        assertThat(List.of(PEER, PEER + 1)).map(detector::getHealth).containsOnly(PeerHealth.Missing.SILENT);
    }

    @Test
    void silentPeerThatStandbyHearsIsOnlyUnreachable() {
        monitorSecondPeer();
        IntStream.range(0, FailureDetector.SILENCE_TICKS).forEach(_ -> detector.onTick());
        Heartbeat.Builder standby =
                Heartbeat.newBuilder().setIncarnation(PEER + 1).setMonitorsAll(true);

        streams.get(1).onHeartbeat().accept(standby.build());
        assertThat(detector.getHealth(PEER)).isEqualTo(PeerHealth.Missing.UNREACHABLE);

        streams.get(1).onHeartbeat().accept(standby.addUnheardPeers(PEER).build());
        assertThat(detector.getHealth(PEER)).isEqualTo(PeerHealth.Missing.SILENT);
    }

    private void monitorSecondPeer() {
        detector.setMonitoredPeers(
                List.of(
                        Member.newBuilder().setIncarnation(PEER).build(),
                        Member.newBuilder().setIncarnation(PEER + 1).build()),
                MAX_NEW_PEERS_PER_TICK);
    }

    private void sendHeartbeat(long incarnation, long loadBytesPerSecond) {
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder().setIncarnation(incarnation);
        heartbeat.addContainersBuilder().setLoadBytesPerSecond(loadBytesPerSecond);
        streams.getLast().onHeartbeat().accept(heartbeat.build());
    }
}
