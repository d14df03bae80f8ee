package io.epochstore.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.EpochstoreException;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.identity.WrongStoreException;
import io.epochstore.simulator.SimulatedObjectStore;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node starts on a snapshot with the original's endpoint and creation times, while the members are silent. */
class SnapshotScenarioTest {
    /** The first pause is shorter than the members' sessions. */
    @ParameterizedTest
    @ValueSource(ints = {4, 30})
    void nodeOnAnOutdatedSnapshotDoesNotReplacePausedMembers(int pauseSeconds) {
        ClusterSimulation.runScript(0, 2, run -> {
            SimulatedCluster cluster = run.getCluster();
            SimulatedObjectStore snapshot = cluster.takeStoreSnapshot();
            run.getScheduler()
                    .await(run.getWorkload()
                            .startOperatorTask((_, scheduler) -> scheduler.await(
                                    run.getWorkload().openFirstSegmentWriter().appendPayload(100))));
            List<SimulatedNode> members =
                    cluster.getNodeHosts().stream().map(cluster::getNode).toList();

            members.forEach(member -> member.getEndpoint().process().pause());
            SimulatedNode node = cluster.startNodeOnSnapshot(snapshot);
            run.getScheduler().sleep(Duration.ofSeconds(pauseSeconds));
            members.forEach(member -> member.getEndpoint().process().resume());

            assertThat(run.waitUntil(() -> !node.isRunning())).isTrue();
            assertThat(members).allMatch(SimulatedNode::isRunning);
        });
    }

    /** The members resume while the node checks the committed positions, and then answer only through ZooKeeper. */
    @Test
    void nodeOnACurrentSnapshotDoesNotReplaceMembersThatHaveResumed() {
        ClusterSimulation.runScript(0, 2, run -> {
            SimulatedCluster cluster = run.getCluster();
            Member bootstrapNode = getBootstrapNode(cluster);
            List<SimulatedNode> members = listNodes(cluster);
            members.forEach(member -> member.getEndpoint().process().pause());
            run.getScheduler().sleep(Duration.ofMillis(300));
            SimulatedObjectStore snapshot = cluster.takeStoreSnapshot();
            var isChecking = new AtomicBoolean();
            snapshot.setLatencyModel(request -> {
                boolean readsEpochRecord = request.keys().stream().anyMatch(key -> key.contains("/epoch/"));
                isChecking.compareAndSet(false, readsEpochRecord);
                return Duration.ofMillis(readsEpochRecord ? 1500 : 10);
            });
            SimulatedNode node = cluster.startNodeOnSnapshot(snapshot);
            Cancellable fault = cluster.getNetwork()
                    .addFault(new LinkFault(
                            LinkFault.Kind.DROP, List.of(node.getEndpoint().host()), cluster.getNodeHosts()));

            assertThat(run.waitUntil(isChecking::get)).isTrue();
            // The node asks the members in turn, so their timeouts end at different times.
            run.getScheduler().sleep(Duration.ofSeconds(1));
            members.forEach(member -> member.getEndpoint().process().resume());

            assertThat(run.waitUntil(() -> !getBootstrapNode(cluster).equals(bootstrapNode)))
                    .isFalse();
            fault.cancel();
            assertThat(run.waitUntil(() -> !node.isRunning())).isTrue();
            assertThat(members).allMatch(SimulatedNode::isRunning);
        });
    }

    /** Each store then has appends that the other lacks. The steps are those of docs/store-identity.md. */
    @Test
    void containerThatIsBehindInTheServingSnapshotOpensWithTheObjectsOfTheOriginal() {
        ClusterSimulation.runScript(0, 2, run -> {
            SimulatedCluster cluster = run.getCluster();
            // The other nodes restart on the original, which the running node takes for a copy.
            run.permitLoggedException(WrongStoreException.class.getName());
            run.getScheduler().await(run.getWorkload().startOperatorTask((client, scheduler) -> {
                long behindId = createSegment(cluster, client, scheduler, 0);
                long currentId = createSegment(cluster, client, scheduler, 1);
                appendText(client, scheduler, behindId, "a");
                appendText(client, scheduler, currentId, "a");
                scheduler.sleep(Duration.ofMinutes(2));
                SimulatedObjectStore snapshot = cluster.takeStoreSnapshot();
                appendText(client, scheduler, behindId, "b");
                listNodes(cluster).forEach(SimulatedNode::kill);
                cluster.restartNodeOnSnapshot(cluster.getNodeHosts().getFirst(), snapshot);

                appendText(client, scheduler, currentId, "c");
                assertThatThrownBy(() -> appendText(client, scheduler, behindId, "x"))
                        .isInstanceOf(EpochstoreException.class)
                        .hasMessageContaining("the bucket is behind");

                cluster.getStore().getBackingStore().getObjects().forEach((key, bytes) -> {
                    if (key.startsWith("c0/")) {
                        snapshot.getBackingStore().getObjects().putIfAbsent(key, bytes);
                    }
                });
                scheduler.sleep(Duration.ofMinutes(2));
                appendText(client, scheduler, behindId, "c");

                assertThat(scheduler.await(client.read(behindId, 0, 10)).toStringUtf8())
                        .isEqualTo("abc");
                assertThat(scheduler.await(client.read(currentId, 0, 10)).toStringUtf8())
                        .isEqualTo("ac");
            }));
        });
    }

    private static long createSegment(
            SimulatedCluster cluster, EpochstoreClient client, Scheduler scheduler, int containerId) {
        String name = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "snapshot/" + index)
                .filter(candidate -> Routing.getContainerOfName(
                                candidate, cluster.getRecord().containerCount())
                        == containerId)
                .findFirst()
                .orElseThrow();
        return scheduler.await(client.createSegment(name)).segmentId();
    }

    private static void appendText(EpochstoreClient client, Scheduler scheduler, long segmentId, String text) {
        scheduler.await(scheduler.await(client.openWriter(segmentId)).append(text.getBytes(StandardCharsets.UTF_8)));
    }

    private static List<SimulatedNode> listNodes(SimulatedCluster cluster) {
        return cluster.getNodeHosts().stream().map(cluster::getNode).toList();
    }

    private static Member getBootstrapNode(SimulatedCluster cluster) {
        return cluster.getAssignments().getAssignment().getStoreIdentity().getBootstrapNode();
    }
}
