package io.epochstore.server.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.epochstore.client.DeliveryError;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.PrefixListener;
import io.epochstore.client.PrefixPosition;
import io.epochstore.client.PrefixSegment;
import io.epochstore.client.PrefixSubscription;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.SegmentWriter;
import io.epochstore.client.Subscription;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.SealSegmentRequest;
import io.epochstore.protocol.v1.SegmentResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.simulation.SimulatedZooKeeper.Snapshot;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.assertj.core.api.Condition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Losses of objects in the simulated cluster, which only a record outside the store exposes. */
class WitnessScenarioTest {
    /** One client with a writer of one segment. Its methods run on the client's task. */
    private record Scenario(
            ClusterSimulation run, EpochstoreClient client, Scheduler scheduler, long segmentId, SegmentWriter writer) {
        long append(String text) {
            return scheduler.await(writer.append(text.getBytes(UTF_8))).offset();
        }

        long readLength() {
            return scheduler.await(client.getSegmentInfo(segmentId)).length();
        }

        int getContainerId() {
            return Routing.getContainerOfSegment(segmentId);
        }

        String getOwner() {
            AssignmentObserver assignments = run.getCluster().getAssignments();
            return assignments.getHost(
                    assignments.getAssignment().getContainers(getContainerId()).getOwner());
        }

        Map<String, byte[]> getObjects() {
            return run.getCluster().getStore().getBackingStore().getObjects();
        }

        Map<String, byte[]> copyContainerObjects() {
            return Map.copyOf(Maps.filterKeys(getObjects(), this::isContainerKey));
        }

        void replaceContainerObjects(Map<String, byte[]> objects) {
            getObjects().keySet().removeIf(this::isContainerKey);
            getObjects().putAll(objects);
        }

        private boolean isContainerKey(String key) {
            return key.startsWith("c" + getContainerId() + "/");
        }

        Future<SegmentResponse> sealSegmentThrough(String host) {
            return SegmentServiceGrpc.newFutureStub(run.getCluster()
                            .openChannel(
                                    run.getWorkload().getClientEndpoints().getFirst(),
                                    SimulatedCluster.getAddress(host),
                                    new Connection.Timeouts(Duration.ofMinutes(1), Duration.ofMinutes(1))))
                    .sealSegment(SealSegmentRequest.newBuilder()
                            .setSegmentId(segmentId)
                            .build());
        }

        LogKey findLastLogSlot() {
            return getObjects().keySet().stream()
                    .flatMap(key -> ChunkKey.parse(key).stream())
                    .filter(key -> key instanceof LogKey && key.containerId() == getContainerId())
                    .map(LogKey.class::cast)
                    .max(Comparator.comparingLong(LogKey::epoch).thenComparingLong(LogKey::offset))
                    .orElseThrow();
        }

        /** Keeps the current owner's log live, so that a takeover needs all of it. */
        void blockCheckpoints() {
            String owner = getOwner();
            run.getCluster()
                    .getStore()
                    .setFaultInjector(request -> request.clientName().equals(owner)
                                    && request.operation() == StoreRequest.Operation.CREATE
                                    && request.key().contains("/table/")
                            ? new StoreFault.Hold(new CompletableFuture<>())
                            : new StoreFault.None());
        }

        void assertRefused(ErrorReason expectedReason, CompletableFuture<?> call) {
            assertThatThrownBy(() -> scheduler.await(call))
                    .isInstanceOfSatisfying(
                            RequestRefusedException.class,
                            refusal -> assertThat(refusal.getReason()).isEqualTo(expectedReason));
        }

        /** All nodes crash, ZooKeeper loses its data, and the store its last log chunk. */
        void loseTailAndWitness() {
            SimulatedCluster cluster = run.getCluster();
            List<Cancellable> crashes = crashAllNodes();
            cluster.getZooKeeper().stopServer();
            getObjects().remove(findLastLogSlot().format());
            cluster.getZooKeeper().startServer(Snapshot.EMPTY);
            crashes.forEach(Cancellable::cancel);
        }

        private List<Cancellable> crashAllNodes() {
            return run.getCluster().getNodeHosts().stream().map(run::crashNode).toList();
        }

        EpochstoreClient connectClient() {
            return scheduler.await(
                    run.getWorkload().connectClient(run.getWorkload().getOperatorEndpoint()));
        }

        /** Appends {@code text} by a client that has no receipt. */
        void appendByNewClient(String text) {
            EpochstoreClient other = connectClient();
            SegmentWriter otherWriter = scheduler.await(other.openWriter(segmentId));
            scheduler.await(otherWriter.append(text.getBytes(UTF_8)));
            other.abort();
        }

        /**
         * Crashes all nodes, so that no controller remembers a position, and removes the last log chunk. That must stop the
         * container until the chunk is put back.
         */
        void assertLostTailIsReported() {
            long length = readLength();
            List<Cancellable> crashes = crashAllNodes();
            String key = findLastLogSlot().format();
            byte[] content = getObjects().remove(key);
            run.getCluster().getStore().setFaultInjector(_ -> new StoreFault.None());
            crashes.forEach(Cancellable::cancel);

            assertRefused(ErrorReason.DATA_CORRUPTED, client.getSegmentInfo(segmentId));

            getObjects().put(key, content);
            assertThat(readLength()).isEqualTo(length);
        }
    }

    private static void runScenario(long seed, Consumer<Scenario> script) {
        ClusterSimulation.runScript(
                seed,
                3,
                run -> run.getScheduler().await(run.getWorkload().startOperatorTask((client, scheduler) -> {
                    long segmentId =
                            scheduler.await(client.createSegment("witnessed")).segmentId();
                    SegmentWriter writer = scheduler.await(client.openWriter(segmentId, new UUID(0, 1)));
                    script.accept(new Scenario(run, client, scheduler, segmentId, writer));
                })));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void lastLogChunkOfACrashedOwnerIsRequired(long seed) {
        runScenario(seed, scenario -> {
            scenario.append("a");

            scenario.assertLostTailIsReported();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendsDuringAnOutageOfZooKeeperAreNotDelayedAndAreRecordedAfterIt(boolean losesData) {
        runScenario(0, scenario -> {
            SimulatedZooKeeper zooKeeper = scenario.run().getCluster().getZooKeeper();
            Snapshot snapshot = losesData ? Snapshot.EMPTY : zooKeeper.takeSnapshot();
            scenario.blockCheckpoints();
            zooKeeper.stopServer();

            for (int count = 0; count < 30; count++) {
                CompletableFuture<Duration> latency =
                        scenario.run().measureLatency(scenario.writer().append(new byte[1]));
                assertThat(scenario.scheduler().await(latency)).isLessThan(Duration.ofMillis(400));
                scenario.scheduler().sleep(Duration.ofMillis(100));
            }
            zooKeeper.startServer(snapshot);
            scenario.scheduler().sleep(Duration.ofSeconds(8));

            scenario.assertLostTailIsReported();
        });
    }

    @Test
    void positionOfAnIdleContainerSurvivesTheLossOfZooKeepersData() {
        runScenario(0, scenario -> {
            scenario.blockCheckpoints();
            scenario.append("a");
            scenario.scheduler().sleep(Duration.ofSeconds(20));
            SimulatedZooKeeper zooKeeper = scenario.run().getCluster().getZooKeeper();
            zooKeeper.stopServer();
            zooKeeper.startServer(Snapshot.EMPTY);
            scenario.scheduler().sleep(Duration.ofSeconds(10));

            // The controller's copy in the assignment would expose the lost tail too.
            assertThat(zooKeeper.takeSnapshot().znodes())
                    .hasKeySatisfying(new Condition<>(
                            path -> path.endsWith("/positions/" + scenario.getContainerId()),
                            "the container's position"));
            scenario.assertLostTailIsReported();
        });
    }

    /** The pause expires the owner's session, so its first requests to ZooKeeper fail. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void pausedOwnerAcknowledgesNothingAfterTheLossOfItsSealsAndFences(long seed) {
        runScenario(seed, scenario -> {
            SimulatedCluster cluster = scenario.run().getCluster();
            scenario.append("a");
            scenario.scheduler().sleep(Duration.ofSeconds(20));
            String owner = scenario.getOwner();
            SimulatedProcess process = cluster.getNode(owner).getEndpoint().process();
            process.pause();
            scenario.scheduler().sleep(Duration.ofSeconds(15));
            assertThat(scenario.getOwner()).isNotEqualTo(owner);
            assertThat(scenario.getObjects().keySet().removeIf(key -> key.contains("/fence/")))
                    .isTrue();
            scenario.getObjects().remove(scenario.findLastLogSlot().format());

            Future<SegmentResponse> response = scenario.sealSegmentThrough(owner);
            scenario.scheduler().sleep(Duration.ofSeconds(1));
            process.resume();
            scenario.scheduler().sleep(Duration.ofSeconds(10));

            assertThat(response.resultNow().getError().getReason())
                    .isIn(ErrorReason.OUTCOME_UNKNOWN, ErrorReason.NOT_OWNER);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void pausedOwnerWithoutZooKeeperAcknowledgesNothingAfterARollbackOfTheTakeover(long seed) {
        runScenario(seed, scenario -> {
            SimulatedCluster cluster = scenario.run().getCluster();
            scenario.append("a");
            scenario.scheduler().sleep(Duration.ofSeconds(20));
            String owner = scenario.getOwner();
            SimulatedProcess process = cluster.getNode(owner).getEndpoint().process();
            process.pause();
            scenario.scheduler().sleep(Duration.ofMillis(500));
            Map<String, byte[]> snapshot = scenario.copyContainerObjects();
            scenario.scheduler().sleep(Duration.ofSeconds(15));
            assertThat(scenario.getOwner()).isNotEqualTo(owner);
            Snapshot znodes = cluster.getZooKeeper().takeSnapshot();
            cluster.getZooKeeper().stopServer();
            Map<String, byte[]> complete = scenario.copyContainerObjects();
            scenario.replaceContainerObjects(snapshot);

            Future<SegmentResponse> response = scenario.sealSegmentThrough(owner);
            scenario.scheduler().sleep(Duration.ofSeconds(1));
            process.resume();
            scenario.scheduler().sleep(Duration.ofSeconds(10));

            assertThat(response.resultNow().getError().getReason())
                    .isIn(ErrorReason.OUTCOME_UNKNOWN, ErrorReason.NOT_OWNER);
            scenario.replaceContainerObjects(complete);
            cluster.getZooKeeper().startServer(znodes);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void rollbackOfAnAppendThatZooKeeperHasMissedIsReported(long seed) {
        runScenario(seed, scenario -> {
            SimulatedCluster cluster = scenario.run().getCluster();
            scenario.append("a");
            scenario.scheduler().sleep(Duration.ofSeconds(20));
            scenario.blockCheckpoints();
            Snapshot znodes = cluster.getZooKeeper().takeSnapshot();
            cluster.getZooKeeper().stopServer();
            Map<String, byte[]> snapshot = scenario.copyContainerObjects();
            scenario.appendByNewClient("b");
            Cancellable crash = scenario.run().crashNode(scenario.getOwner());
            Map<String, byte[]> complete = scenario.copyContainerObjects();
            scenario.replaceContainerObjects(snapshot);
            cluster.getStore().setFaultInjector(_ -> new StoreFault.None());
            cluster.getZooKeeper().startServer(znodes);

            scenario.assertRefused(ErrorReason.DATA_CORRUPTED, scenario.client().getSegmentInfo(scenario.segmentId()));

            scenario.getObjects().putAll(complete);
            assertThat(scenario.readLength()).isEqualTo(2);
            crash.cancel();
        });
    }

    @Test
    void receiptsRefuseEachClientThatHasSeenALostAppend() {
        runScenario(0, scenario -> {
            Scheduler scheduler = scenario.scheduler();
            EpochstoreClient earlyReader = scenario.connectClient();
            EpochstoreClient reader = scenario.connectClient();
            scenario.append("a");
            scheduler.await(earlyReader.read(scenario.segmentId(), 0, 10));
            scenario.append("b");
            scheduler.await(reader.read(scenario.segmentId(), 0, 10));

            scenario.loseTailAndWitness();
            scenario.appendByNewClient("XY");

            scenario.assertRefused(ErrorReason.COMMIT_LOST, reader.read(scenario.segmentId(), 2, 10));
            scenario.assertRefused(ErrorReason.COMMIT_LOST, scenario.client().getSegmentInfo("witnessed"));
            scenario.assertRefused(ErrorReason.COMMIT_LOST, scenario.client().openWriter(scenario.segmentId()));
            assertThat(scheduler
                            .await(earlyReader.read(scenario.segmentId(), 0, 10))
                            .toStringUtf8())
                    .isEqualTo("aXY");
        });
    }

    @Test
    void subscriptionDoesNotContinueAfterALostAppend() {
        runScenario(0, scenario -> {
            List<String> received = new ArrayList<>();
            Subscription subscription = scenario.connectClient()
                    .subscribe(scenario.segmentId(), 0, (_, data) -> received.add(data.toStringUtf8()), Runnable::run);
            scenario.scheduler().sleep(Duration.ofSeconds(1));
            scenario.append("a");
            scenario.scheduler().sleep(Duration.ofMillis(50));

            scenario.loseTailAndWitness();
            scenario.appendByNewClient("XY");

            scenario.assertRefused(ErrorReason.COMMIT_LOST, subscription.getCompletion());
            assertThat(received).containsExactly("a");
        });
    }

    /** The second client has no receipt except that of the stored position. */
    @Test
    void prefixSubscriptionAndItsStoredPositionDoNotContinueAfterALostAppend() {
        runScenario(0, scenario -> {
            List<String> received = new ArrayList<>();
            var listener = new PrefixListener() {
                @Override
                public void onData(PrefixSegment segment, long offset, ByteString data) {
                    received.add(data.toStringUtf8());
                }

                @Override
                public void onError(DeliveryError error) {
                    received.add(error.toString());
                }
            };
            PrefixSubscription subscription = scenario.connectClient()
                    .subscribePrefix(
                            PrefixPosition.atStart("wit", scenario.client().getContainerCount()), listener);
            scenario.scheduler().await(subscription.whenStarted());
            scenario.append("a");
            scenario.scheduler().sleep(Duration.ofMillis(50));
            byte[] stored = subscription.getPosition().toByteArray();

            scenario.loseTailAndWitness();
            scenario.appendByNewClient("XY");

            scenario.assertRefused(ErrorReason.COMMIT_LOST, subscription.getCompletion());
            scenario.assertRefused(
                    ErrorReason.COMMIT_LOST,
                    scenario.connectClient()
                            .subscribePrefix(PrefixPosition.fromByteArray(stored), listener)
                            .getCompletion());
            assertThat(received).containsExactly("a");
        });
    }

    /** Its own appends are intact, so the writer's sequence shows no loss. */
    @Test
    void writerStopsSoonAfterItsClientHasSeenALostAppend() {
        runScenario(0, scenario -> {
            scenario.append("a");
            scenario.appendByNewClient("b");
            assertThat(scenario.readLength()).isEqualTo(2);

            scenario.loseTailAndWitness();
            scenario.append("c");
            scenario.scheduler().sleep(Duration.ofSeconds(1));

            scenario.assertRefused(ErrorReason.COMMIT_LOST, scenario.writer().append(new byte[1]));
        });
    }
}
