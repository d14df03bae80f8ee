package io.epochstore.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.ProbeResult;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;

/** A controller, member 1, with two further members on simulated time. Tests change the fields to inject faults. */
abstract class ControllerFixture {
    static final int CONTAINER_COUNT = 12;
    static final int STARTUP_SECONDS = 5;
    private static final List<ProbeResult.Kind> PROBE_KINDS =
            List.of(ProbeResult.Kind.SCHEDULING, ProbeResult.Kind.PEER, ProbeResult.Kind.CHUNK_STORE);

    Controller controller = new Controller(1);
    final Map<Long, Member> registrations = new HashMap<>();
    final Map<Long, StoreHealth> storeHealths = new HashMap<>();
    final Map<Long, PeerHealth.Missing> failures = new HashMap<>();
    final Map<Integer, Long> loadsByContainer = new HashMap<>();
    final Map<Long, Consumer<Heartbeat.Builder>> heartbeatEdits = new HashMap<>();
    final Table<Long, ProbeResult.Kind, Long> probeMillis = HashBasedTable.create();
    Assignment assignment = ClusterView.createEmpty(CONTAINER_COUNT).assignment();
    HostedContainer.State targetState = HostedContainer.State.SERVING;
    long nowNanos;

    /** The stored format of the members that register next. */
    int formatVersion;

    /** The container limit of the members that register next; 0 for none. */
    int maxContainerCount;

    enum Stall {
        SILENCE,
        STORE
    }

    @BeforeEach
    void startMembersOneSecondApart() {
        for (long member = 1; member <= 3; member++) {
            registerMember(member, "node-" + member);
            runForSeconds(1);
        }
        runForSeconds(3);
    }

    /** Slows the probes of all members that can explain a {@code stall}. */
    void startSharedFault(Stall stall) {
        ProbeResult.Kind kind = stall == Stall.SILENCE ? ProbeResult.Kind.PEER : ProbeResult.Kind.CHUNK_STORE;
        registrations.keySet().forEach(member -> probeMillis.put(member, kind, 1_500L));
    }

    /** Suspects {@code member} for {@code seconds}, and then lets every member recover. */
    boolean causesFailover(Stall stall, long member, int seconds) {
        int liveCount = createView().getLiveMembers().size();
        switch (stall) {
            case SILENCE -> failures.put(member, PeerHealth.Missing.SILENT);
            case STORE -> storeHealths.putAll(Map.of(1L, StoreHealth.VERIFIED, member, StoreHealth.UNREACHABLE));
        }
        runForSeconds(seconds);
        boolean failedOver = createView().getLiveMembers().size() < liveCount;
        failures.clear();
        storeHealths.clear();
        runForSeconds(1);
        return failedOver;
    }

    void assertNothingMoves() {
        List<ContainerEntry> before = assignment.getContainersList();
        runForSeconds(30);
        assertThat(assignment.getContainersList()).isEqualTo(before);
    }

    void registerMember(long incarnation, String nodeId) {
        registrations.put(
                incarnation,
                Member.newBuilder()
                        .setIncarnation(incarnation)
                        .setNodeId(nodeId)
                        .setFormatVersion(formatVersion)
                        .setMaxContainerCount(maxContainerCount)
                        .build());
    }

    long countContainers(long member) {
        return assignment.getContainersList().stream()
                .filter(entry -> entry.getOwner() == member)
                .count();
    }

    void runForSeconds(int seconds) {
        for (long step = Duration.ofSeconds(seconds).dividedBy(ClusterAgent.TICK_INTERVAL); step > 0; step--) {
            runStep();
        }
    }

    void runStep() {
        nowNanos += ClusterAgent.TICK_INTERVAL.toNanos();
        assignment = controller.planAssignment(observeCluster()).orElse(assignment);
    }

    /** Returns an observation that the controller has received, as a monitor of all members. */
    Observation observeCluster() {
        var cluster = new Observation(controller.getSelf(), createView(), this::getHealth, nowNanos);
        controller.observeCluster(
                cluster,
                assignment.getMembersList().stream()
                        .map(entry -> entry.getMember().getIncarnation())
                        .filter(member -> member != controller.getSelf())
                        .toList());
        return cluster;
    }

    ClusterView createView() {
        return new ClusterView(assignment, 0, registrations);
    }

    /** Models members that complete every takeover before the next step. */
    PeerHealth getHealth(long member) {
        if (member == 0 || failures.containsKey(member)) {
            return failures.getOrDefault(member, PeerHealth.Missing.UNKNOWN);
        }
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setStoreHealth(storeHealths.getOrDefault(member, StoreHealth.REACHABLE))
                .setMaxAppendLatencyMillis(200);
        for (ProbeResult.Kind kind : PROBE_KINDS) {
            long millis = probeMillis.row(member).getOrDefault(kind, 20L);
            heartbeat
                    .addProbesBuilder()
                    .setKind(kind)
                    .setSustainedMillis(millis)
                    .setPeakMillis(millis);
        }
        for (int containerId = 0; containerId < CONTAINER_COUNT; containerId++) {
            ContainerEntry entry = assignment.getContainers(containerId);
            boolean isTarget = entry.getTarget() == member;
            if (isTarget || entry.getOwner() == member) {
                heartbeat
                        .addContainersBuilder()
                        .setContainerId(containerId)
                        .setState(isTarget ? targetState : HostedContainer.State.SERVING)
                        .setLoadBytesPerSecond(loadsByContainer.getOrDefault(containerId, 2_000L))
                        .getPositionBuilder()
                        .setEpoch(isTarget ? entry.getEpoch() + 1 : Math.max(1, entry.getEpoch()))
                        .setLogOffset(nowNanos);
            }
        }
        heartbeatEdits.getOrDefault(member, _ -> {}).accept(heartbeat);
        return new PeerHealth.Alive(heartbeat.build());
    }
}
