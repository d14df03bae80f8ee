package io.epochstore.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.runtime.Cancellable;
import io.epochstore.server.health.MemberHealth;
import io.epochstore.server.simulation.History.Failover;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow nodes and shared faults on the simulated cluster, which only the probes detect. */
class HealthScenarioTest {
    private static final Duration SETTLING_PERIOD = Duration.ofSeconds(40);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatStopsInEverySecondLosesItsContainersUntilItRecovers(boolean isController) {
        History history = ClusterSimulation.runScript(0, 3, run -> {
            run.getScheduler().sleep(SETTLING_PERIOD);
            AssignmentObserver assignments = run.getCluster().getAssignments();
            String controller = assignments.getHost(assignments.getAssignment().getController());
            String victim = run.getCluster().getNodeHosts().stream()
                    .filter(host -> host.equals(controller) == isController && assignments.countContainers(host) > 0)
                    .findFirst()
                    .orElseThrow();

            slowDownNodes(run, List.of(victim), 3);
            assertThat(assignments.countContainers(victim)).isZero();
            slowDownNodes(run, List.of(victim), 2);
            assertThat(assignments.getHost(assignments.getAssignment().getController()))
                    .isNotEqualTo(victim);
            long writeCount = assignments.getAssignment().getWriteCount();
            slowDownNodes(run, List.of(victim), 100);
            assertThat(assignments.getAssignment().getWriteCount()).isLessThan(writeCount + 5);
            assertThat(listReducedNodes(run)).containsExactly(victim);

            assertThat(run.waitUntil(() -> listReducedNodes(run).isEmpty())).isTrue();
        });

        assertThat(history.getEvents(Failover.class)).hasSize(1);
    }

    @Test
    void singlePauseReducesNoWeight() {
        assertAssignmentIsUnchanged(run -> {
            SimulatedProcess process = getProcess(run, run.getFirstSegmentOwner());
            process.pause();
            run.getScheduler().sleep(Duration.ofSeconds(1));
            process.resume();
        });
    }

    /** Each node loses about 40% of its time, in independent pauses with a median of 100 ms and a maximum of 900 ms. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void shortageOfCpuTimeOnAllNodesFailsNothingOver(long seed) {
        History history = ClusterSimulation.runScript(seed, 6, run -> {
            run.getScheduler().sleep(SETTLING_PERIOD);
            var random = new Random(seed);
            run.getCluster().getNodeHosts().stream()
                    .map(host -> run.getScheduler().forkAction("steal", () -> {
                        for (int pauseCount = 0; pauseCount < 600; pauseCount++) {
                            getProcess(run, host).pause();
                            double pauseMillis = Math.min(900, 100 * Math.exp(random.nextGaussian()));
                            run.getScheduler().sleep(Duration.ofMillis((long) pauseMillis));
                            getProcess(run, host).resume();
                            run.getScheduler().sleep(Duration.ofMillis((long) (240 * random.nextExponential())));
                        }
                    }))
                    .toList()
                    .forEach(run.getScheduler()::await);
        });

        assertThat(history.getEvents(Failover.class)).isEmpty();
    }

    @Test
    void slowdownOfAllNodesChangesNothing() {
        assertAssignmentIsUnchanged(run -> slowDownNodes(run, run.getCluster().getNodeHosts(), 30));
    }

    @ParameterizedTest
    @ValueSource(longs = {800, 1_500, 5_000})
    void slowStoreChangesNothing(long delayMillis) {
        assertAssignmentIsUnchanged(run -> {
            injectLargeUploadFault(
                    run,
                    run.getCluster().getNodeHosts(),
                    () -> new StoreFault.Defer(run.getScheduler().fork("delay", () -> {
                        run.getScheduler().sleep(Duration.ofMillis(delayMillis));
                        return new StoreFault.None();
                    })));
            run.getScheduler().sleep(Duration.ofSeconds(30));
            run.getCluster().getStore().setFaultInjector(_ -> new StoreFault.None());
        });
    }

    @Test
    void slowLinksBetweenAllNodesReduceNoWeight() {
        ClusterSimulation.runScript(0, 4, run -> {
            List<String> hosts = run.getCluster().getNodeHosts();
            Cancellable fault =
                    run.getCluster().getNetwork().addFault(new LinkFault(LinkFault.Kind.SLOW, hosts, hosts));

            assertThat(run.waitUntil(() -> !listReducedNodes(run).isEmpty())).isFalse();
            fault.cancel();
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"TRANSIENT", "THROTTLED"})
    void twoNodesWhoseLargeUploadsFailLoseTheirContainers(ObjectStoreException.Kind kind) {
        ClusterSimulation.runScript(
                0,
                5,
                run -> run.getScheduler().await(run.getWorkload().startOperatorTask((client, scheduler) -> {
                    RecordingWriter writer = run.getWorkload().openFirstSegmentWriter();
                    List<String> victims = new ArrayList<>(List.of(run.getFirstSegmentOwner()));
                    injectLargeUploadFault(run, victims, () -> new StoreFault.Fail(kind));
                    CompletableFuture<Duration> latency = run.measureLatency(writer.appendPayload(100));
                    // The fault of the second node starts before it can commit.
                    while (victims.contains(run.getFirstSegmentOwner())) {
                        scheduler.sleep(Duration.ofMillis(1));
                    }
                    victims.add(run.getFirstSegmentOwner());

                    assertThat(scheduler.await(latency)).isLessThan(Duration.ofSeconds(30));
                    assertThat(run.getFirstSegmentOwner()).isNotIn(victims);
                    scheduler.sleep(Duration.ofSeconds(15));
                    assertThat(listReducedNodes(run)).hasSameElementsAs(victims);
                    run.getCluster().getStore().setFaultInjector(_ -> new StoreFault.None());
                })));
    }

    /** No container is used, so only the probes can show the fault and its end. */
    @ParameterizedTest
    @CsvSource({"log, TRANSIENT", "pack, TRANSIENT", "pack, THROTTLED"})
    void nodeWhosePutsOfOneKindFailIsExcludedUntilTheySucceed(String chunkKind, ObjectStoreException.Kind errorKind) {
        ClusterSimulation.runScript(0, 3, run -> {
            run.getScheduler().sleep(SETTLING_PERIOD);
            AssignmentObserver assignments = run.getCluster().getAssignments();
            String victim = run.getFirstSegmentOwner();
            failPuts(run, List.of(victim), chunkKind, errorKind);

            run.getScheduler().sleep(Duration.ofSeconds(15));
            for (int second = 0; second < 400; second++) {
                assertThat(assignments.countContainers(victim)).isZero();
                run.getScheduler().sleep(Duration.ofSeconds(1));
            }
            assertThat(listReducedNodes(run)).containsExactly(victim);

            run.getCluster().getStore().setFaultInjector(_ -> new StoreFault.None());
            assertThat(run.waitUntil(() -> listReducedNodes(run).isEmpty())).isTrue();
        });
    }

    /** The probes succeed, so the container moves only when its live log is full. Its appends commit until then. */
    @ParameterizedTest
    @CsvSource({"pack|segment, TRANSIENT", "pack|segment, THROTTLED", "table, TRANSIENT"})
    void containerWhoseCheckpointsFailOnOneNodeMoves(String chunkKinds, ObjectStoreException.Kind errorKind) {
        ClusterSimulation.runScript(0, 3, run -> {
            run.getScheduler().sleep(SETTLING_PERIOD);
            long segmentId = run.getWorkload().getFirstSegmentId();
            String victim = run.getFirstSegmentOwner();
            String keyPattern = "c%d/E\\d+/(%s)/.*".formatted(Routing.getContainerOfSegment(segmentId), chunkKinds);
            failPuts(run, List.of(victim), key -> key.matches(keyPattern), errorKind);

            run.getScheduler().await(run.getWorkload().startOperatorTask((client, scheduler) -> {
                RecordingWriter writer = run.getWorkload().openFirstSegmentWriter();
                for (int index = 0; index < 1000; index++) {
                    assertThat(scheduler.await(run.measureLatency(writer.appendPayload(2000))))
                            .isLessThan(Duration.ofSeconds(15));
                    if (!run.getFirstSegmentOwner().equals(victim)) {
                        break;
                    }
                }
            }));

            assertThat(run.getFirstSegmentOwner()).isNotEqualTo(victim);
            run.getCluster().getStore().setFaultInjector(_ -> new StoreFault.None());
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "pack"})
    void putsOfOneKindThatFailOnAllNodesChangeNothing(String chunkKind) {
        assertAssignmentIsUnchanged(run -> {
            failPuts(run, run.getCluster().getNodeHosts(), chunkKind, ObjectStoreException.Kind.THROTTLED);
            run.getScheduler().sleep(Duration.ofSeconds(60));
            run.getCluster().getStore().setFaultInjector(_ -> new StoreFault.None());
        });
    }

    @Test
    void healthyNodeSendsSixProbeRequestsInFiveSecondsAndLeavesNoObject() {
        ClusterSimulation.runScript(0, 2, run -> {
            String host = run.getFirstSegmentOwner();
            List<StoreRequest.Operation> operations = new ArrayList<>();
            run.getCluster().getStore().addObserver(request -> {
                if (request.clientName().equals(host) && request.keys().stream().anyMatch(ProbeObjects::isProbeKey)) {
                    operations.add(request.operation());
                }
            });
            run.getScheduler().sleep(Duration.ofSeconds(100));

            assertThat(operations).hasSizeBetween(6 * 18, 6 * 20);
            assertThat(run.waitUntil(() -> run.getCluster().getStore().getBackingStore().getObjects().keySet().stream()
                            .noneMatch(ProbeObjects::isProbeKey)))
                    .isTrue();
        });
    }

    private static void assertAssignmentIsUnchanged(Consumer<ClusterSimulation> fault) {
        ClusterSimulation.runScript(0, 3, run -> {
            run.getScheduler().sleep(SETTLING_PERIOD);
            Assignment before = run.getCluster().getAssignments().getAssignment();

            fault.accept(run);
            run.getScheduler().sleep(Duration.ofSeconds(15));

            assertThat(run.getCluster().getAssignments().getAssignment()).isEqualTo(before);
        });
    }

    /** Stops the processes on {@code hosts} for 700 ms of each of {@code secondCount} seconds. */
    private static void slowDownNodes(ClusterSimulation run, List<String> hosts, int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            hosts.forEach(host -> getProcess(run, host).pause());
            run.getScheduler().sleep(Duration.ofMillis(700));
            hosts.forEach(host -> getProcess(run, host).resume());
            run.getScheduler().sleep(Duration.ofMillis(300));
        }
    }

    /** A simulated request has no size, so the kind of its object decides. Control records and one-byte probes are small. */
    private static void injectLargeUploadFault(ClusterSimulation run, List<String> hosts, Supplier<StoreFault> fault) {
        run.getCluster().getStore().setFaultInjector(request -> {
            boolean affected = hosts.contains(request.clientName())
                    && request.operation() == StoreRequest.Operation.CREATE
                    && !request.key().equals(ProbeObjects.HEALTH_KEY)
                    && request.key().matches("probe/.*|.*/(log|pack|segment)/.*");
            return affected ? fault.get() : new StoreFault.None();
        });
    }

    private static void failPuts(
            ClusterSimulation run, List<String> hosts, String chunkKind, ObjectStoreException.Kind errorKind) {
        failPuts(run, hosts, key -> key.matches("c[^/]*/E\\d+/" + chunkKind + "/.*"), errorKind);
    }

    private static void failPuts(
            ClusterSimulation run,
            List<String> hosts,
            Predicate<String> isAffected,
            ObjectStoreException.Kind errorKind) {
        run.getCluster()
                .getStore()
                .setFaultInjector(request -> hosts.contains(request.clientName())
                                && request.operation() == StoreRequest.Operation.CREATE
                                && isAffected.test(request.key())
                        ? new StoreFault.Fail(errorKind)
                        : new StoreFault.None());
    }

    private static SimulatedProcess getProcess(ClusterSimulation run, String host) {
        return run.getCluster().getNode(host).getEndpoint().process();
    }

    private static List<String> listReducedNodes(ClusterSimulation run) {
        return run.getCluster().getAssignments().getAssignment().getMembersList().stream()
                .filter(entry -> !MemberHealth.readFrom(entry).equals(MemberHealth.HEALTHY))
                .map(MemberEntry::getMember)
                .map(member -> member.getNodeId())
                .toList();
    }
}
