package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.CLUSTER;
import static io.epochstore.core.container.TestCluster.CONTAINER_ID;

import com.google.common.collect.ImmutableMap;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.ImportRecords;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.history.HistoryReport;
import io.epochstore.core.history.IdRenewal;
import io.epochstore.core.history.NewHistory;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Copies, restores and new histories of a {@link TestCluster}. */
final class HistoryFixture {
    private HistoryFixture() {}

    static ContainerStore openStore(TestCluster cluster) {
        return new ContainerStore(
                cluster.store.connect("tool", cluster.environment, cluster.allocator),
                CLUSTER.clusterId(),
                CONTAINER_ID,
                Rereader.withBackoff(cluster.environment));
    }

    static NewHistory beginHistory(TestCluster cluster) {
        return NewHistory.begin(openStore(cluster), cluster.environment, "tool", 0);
    }

    /** Continues the current state in a new history. */
    static HistoryReport startHistory(TestCluster cluster, IdRenewal renewal) {
        return commitEndedState(beginHistory(cluster), renewal);
    }

    static HistoryReport commitEndedState(NewHistory history, IdRenewal renewal) {
        return history.commit(history.recoverEndedEpoch().orElseThrow(), renewal, _ -> {});
    }

    static void acceptRestore(TestCluster cluster) {
        new ImportRecords(cluster.store.getBackingStore(), CLUSTER.clusterId())
                .append(cluster.environment.random().nextLong(1, Long.MAX_VALUE));
    }

    /** Does what an operator does when fsck reports that an imported copy may lack appends. */
    static void acceptUnprovedCopy(TestCluster cluster, Container owner) {
        cluster.await(owner.getPins().releasePin(PinRow.UNPROVED_COPY_ID));
    }

    static CompletableFuture<?> startImport(TestCluster cluster, String nodeId) {
        cluster.createContainer(nodeId, CONTAINER_ID).close();
        // The simulated node loads its bucket record in the background.
        cluster.sleepMillis(1000);
        return cluster.getRuntime(nodeId).importIfAccepted(CONTAINER_ID, () -> {});
    }

    /** Does what a node does with a container of which the cluster has no committed position. */
    static Container importAndStartOpening(TestCluster cluster, String nodeId) {
        Container container = cluster.createContainer(nodeId, CONTAINER_ID);
        cluster.await(startImport(cluster, nodeId));
        var _ = container.open(TakeoverHint.NONE.withListedEpoch(
                cluster.await(cluster.getRuntime(nodeId).listHighestEpoch(CONTAINER_ID))));
        return container;
    }

    static Map<String, byte[]> copyObjects(TestCluster cluster) {
        return ImmutableMap.copyOf(cluster.getObjects());
    }

    /** Replaces all objects, after the requests in flight have ended. */
    static void restoreObjects(TestCluster cluster, Map<String, byte[]> copy) {
        cluster.sleepMillis(1000);
        cluster.getObjects().clear();
        cluster.getObjects().putAll(copy);
    }
}
