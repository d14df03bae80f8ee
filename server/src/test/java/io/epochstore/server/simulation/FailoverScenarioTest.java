package io.epochstore.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.EpochstoreException;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.simulation.History.Failover;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted faults on the simulated cluster. */
class FailoverScenarioTest {
    private static final Duration MAX_CALL_LATENCY = Duration.ofSeconds(30);
    private static final Duration CRASH_INTERVAL = Duration.ofSeconds(7);
    private static final String INJECTED_REJECTION = "injected Fail[kind=REJECTED]";

    /** The time until a real node connects to ZooKeeper, which the simulation lacks. */
    private static final Duration JVM_START_TIME = Duration.ofSeconds(6);

    /** Its peers still receive its heartbeats, so only the controller itself can detect this fault. */
    @Test
    void controllerThatHearsItsPeersOnlyThroughZooKeeperResigns() {
        History history = ClusterSimulation.runScript(0, 3, run -> {
            SimulatedCluster cluster = run.getCluster();
            AssignmentObserver assignments = cluster.getAssignments();
            long controller = assignments.getAssignment().getController();
            Cancellable fault = cluster.getNetwork()
                    .addFault(new LinkFault(
                            LinkFault.Kind.REJECT, List.of(assignments.getHost(controller)), cluster.getNodeHosts()));

            assertThat(run.waitUntil(() -> assignments.getAssignment().getController() != controller))
                    .as("another node became the controller")
                    .isTrue();
            fault.cancel();
        });

        assertThat(history.getEvents(Failover.class)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void lastNodeTakesOverAlthoughEachZooKeeperWriteBreaksItsConnection(long seed) {
        ClusterSimulation.runScript(seed, 2, run -> {
            List<String> victims = new ArrayList<>(run.getCluster().getNodeHosts());
            victims.remove(findOtherNode(run.getCluster(), run.getFirstSegmentOwner()));
            run.getCluster().getZooKeeper().setWriteResponsesLost(true);
            victims.forEach(run::crashNode);

            CompletableFuture<Duration> latency =
                    run.measureLatency(run.getWorkload().lookUpFirstSegment());
            assertThat(run.getScheduler().await(latency)).isLessThan(MAX_CALL_LATENCY);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void crashWithSlowZooKeeperWritesCausesOneFailover(long seed) {
        runCrashWithSlowZooKeeper(seed, Duration.ofMillis(2_500), /* isStandalone= */ false)
                .assertRecovered(1);
    }

    @ParameterizedTest
    @CsvSource({
        "0, false",
        "1, false",
        "2, false",
        "3, false",
        "4, false",
        "5, false",
        "0, true",
        "1, true",
        "2, true",
        "3, true",
        "4, true",
        "5, true"
    })
    void crashedOwnerIsFailedOverBetweenTwoOutagesOfZooKeeper(long seed, boolean includesController) {
        ClusterSimulation.runScript(seed, 4, run -> {
            SimulatedZooKeeper zooKeeper = run.getCluster().getZooKeeper();
            AssignmentObserver assignments = run.getCluster().getAssignments();
            run.getScheduler().sleep(Duration.ofSeconds(10));
            Set<String> victims = new TreeSet<>(List.of(run.getFirstSegmentOwner()));
            if (includesController) {
                victims.add(assignments.getHost(assignments.getAssignment().getController()));
            }
            SimulatedZooKeeper.Snapshot snapshot = zooKeeper.takeSnapshot();
            zooKeeper.stopServer();
            List<Cancellable> crashes = victims.stream().map(run::crashNode).toList();
            run.getScheduler().sleep(Duration.ofSeconds(10));

            zooKeeper.startServer(snapshot);
            run.getScheduler().sleep(Duration.ofSeconds(3));

            assertThat(assignments.getAssignment().getContainersList())
                    .allMatch(entry -> entry.getServing() && !victims.contains(assignments.getHost(entry.getOwner())));
            crashes.forEach(Cancellable::cancel);
        });
    }

    /** An idle member learns only from its first write that ZooKeeper is slow, so it may lose one container. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void takeoverThatWaitsForSlowZooKeeperWritesIsNoStall(long seed) {
        runCrashWithSlowZooKeeper(seed, Duration.ofMillis(3_500), /* isStandalone= */ false)
                .assertRecovered(2);
    }

    /** The takeover takes twice {@code PeerHealth.STALL_TIMEOUT}. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void slowZooKeeperExtendsTheTimeoutOfATakeover(long seed) {
        History history = ClusterSimulation.runScript(seed, 3, run -> {
            SimulatedCluster cluster = run.getCluster();
            cluster.getZooKeeper().setSyncDelay(Duration.ofSeconds(1));
            run.getScheduler().sleep(Duration.ofSeconds(10));
            var release = new CompletableFuture<Void>();
            cluster.getStore()
                    .setFaultInjector(request -> request.operation() == StoreRequest.Operation.CREATE
                                    && request.key().contains("/epoch/")
                            ? new StoreFault.Hold(release)
                            : new StoreFault.None());
            Cancellable crash = run.crashNode(run.getFirstSegmentOwner());
            run.getScheduler().sleep(Duration.ofSeconds(3));
            String successor = run.getFirstSegmentOwner();

            run.getScheduler().sleep(Duration.ofSeconds(9));

            assertThat(run.getFirstSegmentOwner()).isEqualTo(successor);
            release.complete(null);
            cluster.getZooKeeper().setSyncDelay(Duration.ZERO);
            crash.cancel();
        });
        assertThat(history.getEvents(Failover.class)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void crashWithSlowStandaloneZooKeeperCausesOneFailover(long seed) {
        runCrashWithSlowZooKeeper(seed, Duration.ofMillis(2_500), /* isStandalone= */ true)
                .assertRecovered(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void takeoverThatWaitsForSlowStandaloneZooKeeperIsNoStall(long seed) {
        runCrashWithSlowZooKeeper(seed, Duration.ofMillis(3_500), /* isStandalone= */ true)
                .assertRecovered(2);
    }

    /** Which seeds are recovered in time varies with the control plane's timing, so their number is checked. */
    @ParameterizedTest
    @CsvSource({"2500, 1, 3", "3500, 2, 2"})
    void everyCrashWithSlowStandaloneZooKeeperIsRecoveredInTime(
            long syncMillis, int maxFailoverCount, int minTimelyCount) {
        List<CrashOutcome> outcomes = LongStream.range(0, 16)
                .mapToObj(seed ->
                        runCrashWithSlowZooKeeper(seed, Duration.ofMillis(syncMillis), /* isStandalone= */ true))
                .toList();

        assertThat(outcomes)
                .allSatisfy(outcome ->
                        assertThat(outcome.last().getContainersList()).allMatch(ContainerEntry::getServing))
                .filteredOn(outcome -> catchThrowable(() -> outcome.assertRecovered(maxFailoverCount)) == null)
                .hasSizeGreaterThanOrEqualTo(minTimelyCount);
        KnownBug.expectFailure(
                "bug-slow-standalone-zookeeper-delays-failover",
                () -> outcomes.forEach(outcome -> outcome.assertRecovered(maxFailoverCount)));
    }

    /** {@code recovered} is the assignment 20 s after a crash, and {@code last} the one after 60 s. */
    private record CrashOutcome(Assignment recovered, Assignment last, List<Failover> failovers) {
        void assertRecovered(int maxFailoverCount) {
            assertThat(recovered.getContainersList()).allMatch(ContainerEntry::getServing);
            assertThat(last.getWriteCount()).isEqualTo(recovered.getWriteCount());
            assertThat(failovers).hasSizeBetween(1, maxFailoverCount);
        }
    }

    private static CrashOutcome runCrashWithSlowZooKeeper(long seed, Duration syncDelay, boolean isStandalone) {
        List<Assignment> assignments = new ArrayList<>();
        History history = ClusterSimulation.runScript(seed, 3, run -> {
            SimulatedCluster cluster = run.getCluster();
            cluster.getZooKeeper().setStandalone(isStandalone);
            cluster.getZooKeeper().setSyncDelay(syncDelay);
            run.getScheduler().sleep(Duration.ofSeconds(10));
            Cancellable crash = run.crashNode(run.getFirstSegmentOwner());
            run.getScheduler().sleep(Duration.ofSeconds(20));
            assignments.add(cluster.getAssignments().getAssignment());

            run.getScheduler().sleep(Duration.ofSeconds(40));

            assignments.add(cluster.getAssignments().getAssignment());
            cluster.getZooKeeper().setSyncDelay(Duration.ZERO);
            crash.cancel();
        });
        return new CrashOutcome(assignments.getFirst(), assignments.getLast(), history.getEvents(Failover.class));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownerThatAloneGetsWrongReadsLosesItsContainer(boolean reportsAbsent) {
        runWithStoredPayload((run, read) -> {
            String owner = run.getFirstSegmentOwner();
            injectWrongReads(run, List.of(owner), "/segment/", reportsAbsent);

            // A listing contradicts the 404s, so the client repeats that read until the container has moved.
            assertThat(read.getAsBoolean()).as("first read succeeds").isEqualTo(reportsAbsent);
            assertThat(run.waitUntil(read)).as("a later read succeeds").isTrue();
            assertThat(run.getFirstSegmentOwner()).isNotEqualTo(owner);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"/epoch/", "/journal/"})
    void ownerThatAloneCannotOpenItsContainerLosesIt(String keyPart) {
        runWithStoredPayload((run, read) -> {
            String successor = findOtherNode(run.getCluster(), run.getFirstSegmentOwner());
            injectWrongReads(run, List.of(successor), keyPart, /* reportsAbsent= */ false);
            List<Cancellable> crashes = run.getCluster().getNodeHosts().stream()
                    .filter(host -> !host.equals(successor))
                    .map(run::crashNode)
                    .toList();
            assertThat(read.getAsBoolean()).as("first read succeeds").isFalse();

            crashes.forEach(Cancellable::cancel);
            assertThat(run.waitUntil(read)).as("a later read succeeds").isTrue();
        });
    }

    @Test
    void faultThatAPeerSharesIntermittentlyMovesNoContainer() {
        runWithStoredPayload((run, read) -> {
            String owner = run.getFirstSegmentOwner();
            var peerReadCount = new AtomicInteger();
            run.getCluster()
                    .getStore()
                    .setFaultInjector(request -> request.key().contains("/segment/")
                                    && (request.clientName().equals(owner) || peerReadCount.getAndIncrement() % 4 == 3)
                            ? new StoreFault.CorruptResponse()
                            : new StoreFault.None());

            assertThat(run.waitUntil(read)).isFalse();
            assertThat(run.getFirstSegmentOwner()).isEqualTo(owner);
            assertThat(peerReadCount).hasPositiveValue();
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"REJECTED", "TRANSIENT"})
    void ownerWhoseReadsAloneAreRefusedLosesItsContainer(ObjectStoreException.Kind kind) {
        runWithStoredPayload((run, read) -> {
            failRequests(run, List.of(run.getFirstSegmentOwner()), "/segment/", kind);

            CompletableFuture<Boolean> succeeded = run.getScheduler().fork("read", () -> run.waitUntil(read));
            assertThat(run.getScheduler().await(run.measureLatency(succeeded)))
                    .as("the delay, which must not need a client that waits for the container's damage report")
                    .isLessThan(MAX_CALL_LATENCY.dividedBy(2));
            assertThat(succeeded).isCompletedWithValue(true);
        });
    }

    @Test
    void ownerWhoseReadsAloneTimeOutLosesItsContainerWithinTheBound() {
        runWithStoredPayload((run, read) -> {
            String owner = run.getFirstSegmentOwner();
            run.getCluster()
                    .getStore()
                    .setFaultInjector(request ->
                            request.clientName().equals(owner) && request.key().contains("/segment/")
                                    ? new StoreFault.Defer(run.getScheduler().fork("timeout", () -> {
                                        run.getScheduler().sleep(Duration.ofSeconds(10));
                                        return new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT);
                                    }))
                                    : new StoreFault.None());

            CompletableFuture<Boolean> succeeded = run.getScheduler().fork("read", () -> run.waitUntil(read));
            Duration latency = run.getScheduler().await(run.measureLatency(succeeded));

            assertThat(succeeded).isCompletedWithValue(true);
            assertThat(latency).isLessThan(MAX_CALL_LATENCY);
        });
    }

    /** The verification of a large pack takes seconds on every node. */
    @ParameterizedTest
    @ValueSource(ints = {1_500, 2_500, 7_000})
    void oneFailedReadOfAnObjectThatAllNodesReadSlowlyExcludesNoNode(int readMillis) {
        runWithStoredPayload((run, read) -> {
            var readCount = new AtomicInteger();
            run.getCluster().getStore().setFaultInjector(request -> {
                if (!request.key().contains("/segment/")) {
                    return new StoreFault.None();
                }
                // The first GET fails after its hedge has succeeded, so no later success clears the suspicion.
                boolean isLost = readCount.getAndIncrement() == 0;
                return new StoreFault.Defer(run.getScheduler().fork("transfer", () -> {
                    run.getScheduler().sleep(Duration.ofMillis(isLost ? 25_000 : readMillis));
                    return isLost ? new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT) : new StoreFault.None();
                }));
            });
            assertThat(read.getAsBoolean()).isTrue();

            assertThat(run.waitUntil(() -> hasExclusionForWrongReads(run))).isFalse();
        });
    }

    @Test
    void failedNodeIsListedByNodesThatRestartedAfterItsSessionExpired() {
        ClusterSimulation.runScript(0, 3, run -> {
            List<String> hosts = run.getCluster().getNodeHosts();
            Cancellable crash = run.crashNode(hosts.getFirst());
            run.getScheduler().sleep(Duration.ofMinutes(1));
            for (String host : hosts.subList(1, hosts.size())) {
                run.crashNode(host).cancel();
                run.getScheduler().sleep(Duration.ofSeconds(30));
            }
            assertThat(listFailedNodes(run)).containsExactly(hosts.getFirst());

            crash.cancel();
            assertThat(run.waitUntil(() -> listFailedNodes(run).isEmpty())).isTrue();
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void administrativeCallsAvoidTheNodeWithoutZooKeeper(long seed) {
        ClusterSimulation.runScript(seed, 2, run -> {
            List<String> hosts = run.getCluster().getNodeHosts();
            List<Cancellable> faults = new ArrayList<>();
            hosts.stream().skip(2).map(run::crashNode).forEach(faults::add);
            run.getScheduler().sleep(Duration.ofSeconds(20));
            faults.add(run.getCluster()
                    .getNetwork()
                    .addFault(new LinkFault(
                            LinkFault.Kind.DROP, List.of(hosts.getFirst()), List.of(SimulatedZooKeeper.HOST))));
            run.getScheduler().sleep(Duration.ofSeconds(20));

            Endpoint endpoint = run.getWorkload().getClientEndpoints().getFirst();
            for (int count = 0; count < 10; count++) {
                EpochstoreClient client =
                        run.getScheduler().await(run.getWorkload().connectClient(endpoint));
                assertThat(run.getScheduler()
                                .await(run.measureLatency(client.getAdmin().getTopology())))
                        .isLessThan(Duration.ofSeconds(2));
                run.getScheduler().await(endpoint.getScheduler().forkAction("close", client::close));
            }
            faults.forEach(Cancellable::cancel);
        });
    }

    @Test
    void idleNodeThatWasFailedOverWithoutItsKnowledgeIsNotReady() {
        ClusterSimulation.runScript(0, 3, run -> {
            String victim = run.getFirstSegmentOwner();
            SimulatedNode node = run.getCluster().getNode(victim);
            List<String> others = new ArrayList<>(run.getCluster().getNodeHosts());
            others.remove(victim);
            others.addAll(List.of(SimulatedZooKeeper.HOST, "operator"));
            run.getScheduler().sleep(Duration.ofSeconds(40));
            assertThat(node.isReady()).isTrue();

            SimulatedNetwork network = run.getCluster().getNetwork();
            List<Cancellable> faults = List.of(
                    network.addFault(new LinkFault(LinkFault.Kind.DROP, List.of(victim), others)),
                    network.addFault(new LinkFault(LinkFault.Kind.DROP, others, List.of(victim))));
            run.getScheduler().sleep(Duration.ofSeconds(15));

            assertThat(run.getFirstSegmentOwner()).isNotEqualTo(victim);
            assertThat(node.isReady()).isFalse();
            faults.forEach(Cancellable::cancel);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 1_500})
    void slowReadOfAnOwnerWhoseCommitsQueueIsNoWrongRead(int logMillis) {
        runWithStoredPayload((run, read) -> {
            String owner = run.getFirstSegmentOwner();
            Scheduler scheduler = run.getScheduler();
            var readCount = new AtomicInteger();
            BiFunction<Duration, StoreFault, StoreFault> deferFault =
                    (delay, fault) -> new StoreFault.Defer(scheduler.fork("queue", () -> {
                        scheduler.sleep(delay);
                        return fault;
                    }));
            run.getCluster().getStore().setFaultInjector(request -> {
                if (request.key().contains("/log/") && request.key().matches("c\\d.*")) {
                    return deferFault.apply(Duration.ofMillis(logMillis), new StoreFault.None());
                }
                if (!request.clientName().equals(owner) || !request.key().contains("/segment/")) {
                    return new StoreFault.None();
                }
                return readCount.getAndIncrement() == 0
                        ? new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT)
                        : deferFault.apply(Duration.ofSeconds(20), new StoreFault.None());
            });
            var appending = new AtomicBoolean(true);
            CompletableFuture<Void> appends = run.getWorkload().startOperatorTask((client, tasks) -> {
                RecordingWriter writer = run.getWorkload().openFirstSegmentWriter();
                while (appending.get()) {
                    tasks.await(writer.appendPayload(Payload.HEADER_BYTES));
                }
            });
            scheduler.sleep(Duration.ofSeconds(10));
            var _ = scheduler.fork("read", read::getAsBoolean);

            assertThat(run.waitUntil(() -> hasExclusionForWrongReads(run))).isFalse();
            assertThat(readCount).hasValueGreaterThan(2);
            appending.set(false);
            scheduler.await(appends);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"REJECTED", "TRANSIENT"})
    void readsThatAreRefusedForAllNodesExcludeNoNode(ObjectStoreException.Kind kind) {
        runWithStoredPayload((run, read) -> {
            failRequests(run, run.getCluster().getNodeHosts(), "/segment/", kind);

            assertThat(run.waitUntil(() -> read.getAsBoolean() || hasExclusionForWrongReads(run)))
                    .isFalse();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void storeOutageOfTheOwnerIsNoWrongRead(int outageSeconds) {
        runWithStoredPayload((run, read) -> {
            run.permitLoggedException(INJECTED_REJECTION);
            failRequests(run, List.of(run.getFirstSegmentOwner()), "", ObjectStoreException.Kind.REJECTED);
            var _ = run.getScheduler().fork("read", read::getAsBoolean);
            run.getScheduler().sleep(Duration.ofSeconds(outageSeconds));
            run.getCluster().getStore().setFaultInjector(_ -> new StoreFault.None());

            assertThat(run.waitUntil(() -> hasExclusionForWrongReads(run))).isFalse();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownerReopensWithoutZooKeeper(boolean firstClaimFails) {
        ClusterSimulation.runScript(
                0,
                2,
                run -> run.getScheduler().await(run.getWorkload().startOperatorTask((client, scheduler) -> {
                    long segmentId = run.getWorkload().getFirstSegmentId();
                    RecordingWriter writer = run.getWorkload().openFirstSegmentWriter();
                    SimulatedZooKeeper zooKeeper = run.getCluster().getZooKeeper();
                    SimulatedZooKeeper.Snapshot snapshot = zooKeeper.takeSnapshot();
                    zooKeeper.stopServer();
                    int containerId = Routing.getContainerOfSegment(segmentId);
                    long epoch = run.getCluster()
                            .getAssignments()
                            .getAssignment()
                            .getContainers(containerId)
                            .getEpoch();
                    run.permitLoggedException(INJECTED_REJECTION);
                    // The log's PUTs are rejected until a takeover fences it, and at most one of the journal.
                    Set<Boolean> rejections = new HashSet<>();
                    var isFenced = new AtomicBoolean();
                    run.getCluster().getStore().addObserver(request -> {
                        if (request.operation() == StoreRequest.Operation.CREATE
                                && ChunkKey.parse(request.key()).orElse(null) instanceof FenceKey fence
                                && fence.containerId() == containerId) {
                            isFenced.set(true);
                        }
                    });
                    String rejectedKeys = "c%d/E%d/log/.*".formatted(containerId, epoch)
                            + (firstClaimFails ? "|c%d/E%d/journal/.*".formatted(containerId, epoch + 1) : "");
                    run.getCluster()
                            .getStore()
                            .setFaultInjector(request -> request.operation() == StoreRequest.Operation.CREATE
                                            && request.key().matches(rejectedKeys)
                                            && (rejections.add(request.key().contains("/log/"))
                                                    || (request.key().contains("/log/") && !isFenced.get()))
                                    ? new StoreFault.Fail(ObjectStoreException.Kind.REJECTED)
                                    : new StoreFault.None());

                    CompletableFuture<?> append = writer.appendPayload(100);
                    boolean isServed = scheduler.awaitCompletion(append, MAX_CALL_LATENCY);
                    zooKeeper.startServer(snapshot);
                    scheduler.await(append);

                    assertThat(rejections).hasSize(firstClaimFails ? 2 : 1);
                    assertThat(isServed).isTrue();
                })));
    }

    @Test
    void objectThatNoNodeCanReadMovesNoContainer() {
        runWithStoredPayload((run, read) -> {
            String owner = run.getFirstSegmentOwner();
            injectWrongReads(run, run.getCluster().getNodeHosts(), "/segment/", /* reportsAbsent= */ false);

            assertThat(run.waitUntil(() ->
                            read.getAsBoolean() || !run.getFirstSegmentOwner().equals(owner)))
                    .isFalse();
        });
    }

    @Test
    void createOfDelayedClientSurvivesCheckpointAndMove() {
        ClusterSimulation.runScript(0, 2, run -> {
            SimulatedCluster cluster = run.getCluster();
            Scheduler scheduler = run.getScheduler();
            Endpoint endpoint = run.getWorkload().getClientEndpoints().getFirst();
            EpochstoreClient delayedClient = scheduler.await(run.getWorkload().connectClient(endpoint));
            long segmentId = run.getWorkload().getFirstSegmentId();
            int containerId = Routing.getContainerOfSegment(segmentId);
            String name = Stream.iterate("a", previous -> previous + "a")
                    .filter(candidate -> Routing.getContainerOfName(
                                    candidate, cluster.getRecord().containerCount())
                            == containerId)
                    .findFirst()
                    .orElseThrow();
            String owner = run.getFirstSegmentOwner();

            // The first attempt only obtains a version. The second one is delayed.
            var delay = new CompletableFuture<Cancellable>();
            Cancellable observer = cluster.addCallObserver(call -> {
                if (call.fullMethodName().endsWith("/CreateSegment")) {
                    delay.complete(cluster.getNetwork()
                            .addFault(new LinkFault(LinkFault.Kind.DROP, List.of(endpoint.host()), List.of(owner))));
                }
            });
            CompletableFuture<?> create = delayedClient.createSegment(name);
            Cancellable fault = scheduler.await(delay);
            observer.cancel();
            scheduler.await(run.getWorkload().startOperatorTask((client, operator) -> {
                operator.await(client.sealSegment(segmentId));
                operator.await(client.getAdmin().compactContainer(containerId));
                operator.await(client.getAdmin().moveContainer(containerId, findOtherNode(cluster, owner)));
            }));
            scheduler.awaitCompletion(create);
            fault.cancel();

            assertThat(create).isCompleted();
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void ownerWithSlowInboundLinkDelaysNoAppendBeyondTheBound(long seed) {
        assertThat(measureLatencyOnSlowLink(seed, /* slowsPeers= */ true)).isLessThan(MAX_CALL_LATENCY);
    }

    @Test
    void slowPathOfOneClientDelaysNoAppendBeyondTheBound() {
        Duration latency = measureLatencyOnSlowLink(0, /* slowsPeers= */ false);

        assertThat(latency).isLessThan(MAX_CALL_LATENCY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendsToAnUnreachableOwnerAreForwardedWithinSixSeconds(boolean movesToUnreachableNode) {
        ClusterSimulation.runScript(
                0,
                3,
                run -> run.getScheduler().await(run.getWorkload().startOperatorTask((client, scheduler) -> {
                    long segmentId = run.getWorkload().getFirstSegmentId();
                    RecordingWriter writer = run.getWorkload().openFirstSegmentWriter();
                    scheduler.await(writer.appendPayload(100));
                    String owner = run.getFirstSegmentOwner();
                    String victim = movesToUnreachableNode ? findOtherNode(run.getCluster(), owner) : owner;
                    Cancellable fault = run.getCluster()
                            .getNetwork()
                            .addFault(new LinkFault(LinkFault.Kind.DROP, List.of("operator"), List.of(victim)));
                    if (movesToUnreachableNode) {
                        scheduler.await(
                                client.getAdmin().moveContainer(Routing.getContainerOfSegment(segmentId), victim));
                    }

                    assertThat(scheduler.await(run.measureLatency(writer.appendPayload(100))))
                            .isLessThan(Duration.ofSeconds(6));
                    assertThat(run.getFirstSegmentOwner()).isEqualTo(victim);
                    fault.cancel();
                })));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void congestionOfAllPeerLinksFailsNoNodeOver(long seed) {
        History history = ClusterSimulation.runScript(seed, 5, run -> {
            List<String> hosts = run.getCluster().getNodeHosts();
            for (int round = 0; round < 30; round++) {
                hosts.forEach(host -> run.getCluster().getNetwork().stallConnections(host, hosts, 3000));
                run.getScheduler().sleep(Duration.ofSeconds(4));
            }
        });

        assertThat(history.getEvents(Failover.class)).isEmpty();
    }

    @Test
    void callIsServedWithinTheBoundAlthoughRestartedNodesPause() {
        assertThat(measureLatencyDuringPausedRestarts(3)).isLessThan(MAX_CALL_LATENCY);
    }

    @Test
    void callIsServedWithinTheBoundAlthoughManyRestartedNodesPause() {
        assertThat(measureLatencyDuringPausedRestarts(5)).isLessThan(MAX_CALL_LATENCY);
    }

    @Test
    void repeatedCrashesOfAllNodesDelayACallByOneStartAfterTheLast() {
        Duration singleCrashLatency = measureLatencyDuringCrashesOfAllNodes(1);
        Duration latency = measureLatencyDuringCrashesOfAllNodes(4);

        assertThat(latency.minus(CRASH_INTERVAL.multipliedBy(3))).isLessThan(singleCrashLatency.plusSeconds(1));
        // Four crashes end within 2 s of the bound, on either side of it.
        Duration longerLatency = measureLatencyDuringCrashesOfAllNodes(5);
        KnownBug.expectFailure(
                "bug-repeated-crashes-exceed-call-bound",
                () -> assertThat(longerLatency).isLessThan(MAX_CALL_LATENCY));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void coldStartAfterACrashSpreadsTheContainersAtOnce(long seed) {
        ClusterSimulation.runScript(seed, 3, run -> {
            AssignmentObserver assignments = run.getCluster().getAssignments();
            Set<Long> crashedOwners = listOwners(assignments.getAssignment());
            List<Cancellable> crashes =
                    run.getCluster().getNodeHosts().stream().map(run::crashNode).toList();
            for (Cancellable crash : crashes) {
                run.getScheduler().sleep(Duration.ofMillis(100 + 100 * seed));
                crash.cancel();
            }

            assertThat(run.waitUntil(() -> assignments.getAssignment().getContainersList().stream()
                            .allMatch(entry -> entry.getServing() && !crashedOwners.contains(entry.getOwner()))))
                    .isTrue();
            assertThat(listOwners(assignments.getAssignment()))
                    .hasSize(
                            Math.min(crashes.size(), assignments.getAssignment().getContainersCount()));
        });
    }

    private static Set<Long> listOwners(Assignment assignment) {
        return assignment.getContainersList().stream()
                .map(ContainerEntry::getOwner)
                .collect(Collectors.toSet());
    }

    /** A member that answers through ZooKeeper runs, so the node must not bypass its verification. */
    @Test
    void nodeThatReachesMembersOnlyThroughZooKeeperDoesNotBecomeTheBootstrapNode() {
        ClusterSimulation.runScript(0, 2, run -> {
            SimulatedCluster cluster = run.getCluster();
            AssignmentObserver assignments = cluster.getAssignments();
            Member bootstrapNode =
                    assignments.getAssignment().getStoreIdentity().getBootstrapNode();
            String host = findOtherNode(cluster, bootstrapNode.getNodeId());
            Cancellable crash = run.crashNode(host);
            Cancellable fault = cluster.getNetwork()
                    .addFault(new LinkFault(LinkFault.Kind.DROP, List.of(host), cluster.getNodeHosts()));
            crash.cancel();

            assertThat(run.waitUntil(() -> !assignments
                            .getAssignment()
                            .getStoreIdentity()
                            .getBootstrapNode()
                            .equals(bootstrapNode)))
                    .isFalse();
            fault.cancel();
        });
    }

    /** The new node would resign in both cases: it has restarted after a failure, or it also hears its peer only through ZooKeeper. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyNodeOfTheNewestFormatStaysTheController(boolean hasFirewall) {
        ClusterSimulation.runScript(0, 2, run -> {
            SimulatedCluster cluster = run.getCluster();
            AssignmentObserver assignments = cluster.getAssignments();
            String oldHost = cluster.getNodeHosts().get(0);
            String newHost = cluster.getNodeHosts().get(1);
            List<Cancellable> crashes =
                    cluster.getNodeHosts().stream().skip(1).map(run::crashNode).toList();
            cluster.setFormatVersion(cluster.getFormatVersion() + 1);
            crashes.getFirst().cancel();
            long newMember = cluster.getNode(newHost).getMember().getIncarnation();
            assertThat(run.waitUntil(() -> assignments.getAssignment().getController() == newMember))
                    .isTrue();
            if (hasFirewall) {
                cluster.getNetwork().addFault(new LinkFault(LinkFault.Kind.REJECT, List.of(newHost), List.of(oldHost)));
            }
            long initialWriteCount = assignments.getAssignment().getWriteCount();

            assertThat(run.waitUntil(() -> assignments.getAssignment().getWriteCount() > initialWriteCount + 50))
                    .as("the nodes claim the role in a loop")
                    .isFalse();
            assertThat(assignments.getAssignment().getController()).isEqualTo(newMember);
        });
    }

    /** Returns the latency of the slowest append, while the packets of a client, and optionally of the peers, to its owner are slow. */
    private static Duration measureLatencyOnSlowLink(long seed, boolean slowsPeers) {
        List<CompletableFuture<Duration>> latencies = new ArrayList<>();
        ClusterSimulation.runScript(
                seed,
                3,
                run -> run.getScheduler().await(run.getWorkload().startOperatorTask((client, scheduler) -> {
                    RecordingWriter writer = run.getWorkload().openFirstSegmentWriter();
                    scheduler.await(writer.appendPayload(100));
                    List<String> sources = new ArrayList<>(List.of("operator"));
                    if (slowsPeers) {
                        sources.addAll(run.getCluster().getNodeHosts());
                    }
                    Cancellable fault = run.getCluster()
                            .getNetwork()
                            .addFault(new LinkFault(LinkFault.Kind.SLOW, sources, List.of(run.getFirstSegmentOwner())));
                    for (int count = 0; count < 600; count++) {
                        latencies.add(run.measureLatency(writer.appendPayload(100)));
                        scheduler.sleep(Duration.ofMillis(100));
                    }
                    fault.cancel();
                    latencies.forEach(scheduler::awaitCompletion);
                })));
        return Collections.max(
                latencies.stream().map(CompletableFuture::resultNow).toList());
    }

    /** All nodes crash once in each {@link #CRASH_INTERVAL}, and restart within {@link #JVM_START_TIME}. */
    private static Duration measureLatencyDuringCrashesOfAllNodes(int crashCount) {
        var result = new CompletableFuture<Duration>();
        ClusterSimulation.runScript(0, 3, run -> {
            List<String> hosts = run.getCluster().getNodeHosts();
            List<Cancellable> crashes = hosts.stream().map(run::crashNode).toList();
            CompletableFuture<Duration> latency =
                    run.measureLatency(run.getWorkload().lookUpFirstSegment());
            for (int index = 0; index < crashCount; index++) {
                if (index > 0) {
                    run.getScheduler().sleep(CRASH_INTERVAL.minus(JVM_START_TIME));
                    crashes = hosts.stream().map(run::crashNode).toList();
                }
                run.getScheduler().sleep(JVM_START_TIME);
                crashes.forEach(Cancellable::cancel);
            }
            result.complete(run.getScheduler().await(latency));
        });
        return result.resultNow();
    }

    /** All nodes crash. Then a node starts whenever the previous one is paused, so that one is running at all times. */
    private static Duration measureLatencyDuringPausedRestarts(int pauseCount) {
        var result = new CompletableFuture<Duration>();
        ClusterSimulation.runScript(0, pauseCount + 1, run -> {
            SimulatedCluster cluster = run.getCluster();
            List<Cancellable> crashes =
                    cluster.getNodeHosts().stream().map(run::crashNode).toList();
            CompletableFuture<Void> lookup = run.getWorkload().lookUpFirstSegment();
            CompletableFuture<Duration> latency = run.measureLatency(lookup);
            for (int index = 0; index < pauseCount; index++) {
                crashes.get(index).cancel();
                SimulatedNode node = cluster.getNode(cluster.getNodeHosts().get(index));
                while (cluster.getAssignments().getAssignment().getController()
                        != node.getMember().getIncarnation()) {
                    run.getScheduler().sleep(Duration.ofMillis(10));
                }
                node.getEndpoint().process().pause();
            }
            crashes.get(pauseCount).cancel();
            result.complete(run.getScheduler().await(latency));
        });
        return result.resultNow();
    }

    /** Stores a payload that no node caches, and passes {@code scenario} a read that returns whether it has succeeded. */
    private static void runWithStoredPayload(BiConsumer<ClusterSimulation, BooleanSupplier> scenario) {
        ClusterSimulation.runScript(0, 2, run -> {
            Workload workload = run.getWorkload();
            long segmentId = workload.getFirstSegmentId();
            int containerId = Routing.getContainerOfSegment(segmentId);
            run.getScheduler().await(workload.startOperatorTask((client, scheduler) -> {
                // Incompressible, because a compressed block has bits whose corruption does not change its content.
                scheduler.await(workload.openFirstSegmentWriter().appendPayload(100));
                scheduler.await(client.getAdmin().compactContainer(containerId));
                scheduler.await(client.getAdmin()
                        .moveContainer(containerId, findOtherNode(run.getCluster(), run.getFirstSegmentOwner())));
            }));
            scenario.accept(run, () -> {
                var succeeded = new AtomicBoolean();
                run.getScheduler().await(workload.startOperatorTask((client, scheduler) -> {
                    CompletableFuture<ByteString> read = client.read(segmentId, 0, 100);
                    scheduler.awaitCompletion(read);
                    if (read.isCompletedExceptionally()) {
                        assertThat(read.exceptionNow()).isInstanceOf(EpochstoreException.class);
                    } else {
                        assertThat(new SegmentContent(read.resultNow()).getValidBytes())
                                .isEqualTo(100);
                        succeeded.set(true);
                    }
                }));
                return succeeded.get();
            });
            run.getCluster().getStore().setFaultInjector(_ -> new StoreFault.None());
        });
    }

    private static void injectWrongReads(
            ClusterSimulation run, List<String> hosts, String keyPart, boolean reportsAbsent) {
        injectStoreFault(
                run, hosts, keyPart, reportsAbsent ? new StoreFault.ReportAbsent() : new StoreFault.CorruptResponse());
    }

    private static void failRequests(
            ClusterSimulation run, List<String> hosts, String keyPart, ObjectStoreException.Kind kind) {
        injectStoreFault(run, hosts, keyPart, new StoreFault.Fail(kind));
    }

    private static List<String> listFailedNodes(ClusterSimulation run) {
        List<String> nodeIds = new ArrayList<>();
        run.getScheduler()
                .await(run.getWorkload()
                        .startOperatorTask((client, scheduler) -> scheduler
                                .await(client.getAdmin().getTopology())
                                .getFailedNodesList()
                                .forEach(node -> nodeIds.add(node.getNodeId()))));
        return nodeIds;
    }

    private static boolean hasExclusionForWrongReads(ClusterSimulation run) {
        return run.getCluster().getAssignments().getAssignment().getMembersList().stream()
                .anyMatch(entry -> entry.getExclusion() == Exclusion.WRONG_READS);
    }

    private static void injectStoreFault(ClusterSimulation run, List<String> hosts, String keyPart, StoreFault fault) {
        run.getCluster()
                .getStore()
                .setFaultInjector(request ->
                        hosts.contains(request.clientName()) && request.key().contains(keyPart)
                                ? fault
                                : new StoreFault.None());
    }

    private static String findOtherNode(SimulatedCluster cluster, String host) {
        return cluster.getNodeHosts().stream()
                .filter(other -> !other.equals(host))
                .findFirst()
                .orElseThrow();
    }
}
