package io.epochstore.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private static final long PEER = 7;

    private final List<OpenStream> streams = new ArrayList<>();
    private final AtomicInteger changeCount = new AtomicInteger();
    private final FailureDetector detector = new FailureDetector(
            (_, onHeartbeat, onClosed) -> {
                streams.add(new OpenStream(onHeartbeat, onClosed));
                return onClosed::run;
            },
            Runnable::run,
            changeCount::incrementAndGet);

    private record OpenStream(Consumer<Heartbeat> onHeartbeat, Runnable onClosed) {}

    @BeforeEach
    void receiveFirstHeartbeat() {
        detector.setMonitoredPeers(
                List.of(Member.newBuilder().setIncarnation(PEER).build()));
        sendHeartbeat(PEER, 0);
    }

    @Test
    void resetIsRetriedAndRefusalFailsPeerWithoutTick() {
        streams.getLast().onClosed().run();
        assertThat(detector.getHealth(PEER).isFailed()).isFalse();

        streams.getLast().onClosed().run();
        assertThat(detector.getHealth(PEER)).isEqualTo(PeerHealth.Missing.REFUSED);
        assertThat(streams).hasSize(2);
    }

    @Test
    void silenceFailsPeerUntilNextHeartbeat() {
        IntStream.range(1, SilenceTimeout.MIN_TICKS).forEach(_ -> detector.onTick());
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
    void repeatedShortSilencesLengthenTimeoutUntilTheyCease() {
        assertThat(IntStream.range(0, 100).filter(_ -> isSuspectedAfterSilence(15)))
                .containsExactly(0, 1);

        IntStream.range(0, SilenceTimeout.EPISODE_RETENTION_TICKS).forEach(_ -> isSuspectedAfterSilence(1));
        assertThat(isSuspectedAfterSilence(SilenceTimeout.MIN_TICKS)).isTrue();
    }

    @Test
    void partitionedObserverSuspectsAllPeersInOneTick() {
        detector.onTick();
        detector.setMonitoredPeers(Stream.of(PEER, PEER + 1)
                .map(incarnation ->
                        Member.newBuilder().setIncarnation(incarnation).build())
                .toList());
        sendHeartbeat(PEER + 1, 0);

        IntStream.range(1, SilenceTimeout.MIN_TICKS).forEach(_ -> detector.onTick());

        assertThat(List.of(PEER, PEER + 1)).map(detector::getHealth).containsOnly(PeerHealth.Missing.SILENT);
    }

    @Test
    void longPausesDoNotLengthenTimeout() {
        assertThat(List.of(30, 30, 30, SilenceTimeout.MIN_TICKS)).allMatch(this::isSuspectedAfterSilence);
    }

    private boolean isSuspectedAfterSilence(int ticks) {
        IntStream.range(0, ticks).forEach(_ -> detector.onTick());
        boolean suspected = detector.getHealth(PEER).isFailed();
        sendHeartbeat(PEER, 0);
        return suspected;
    }

    private void sendHeartbeat(long incarnation, long loadBytesPerSecond) {
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder().setIncarnation(incarnation);
        heartbeat.addContainersBuilder().setLoadBytesPerSecond(loadBytesPerSecond);
        streams.getLast().onHeartbeat().accept(heartbeat.build());
    }
}
