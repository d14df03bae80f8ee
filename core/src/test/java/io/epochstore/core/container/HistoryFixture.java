package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.CLUSTER;
import static io.epochstore.core.container.TestCluster.CONTAINER_ID;

import com.google.common.collect.ImmutableMap;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.history.HistoryReport;
import io.epochstore.core.history.IdRenewal;
import io.epochstore.core.history.NewHistory;
import java.util.Map;

/** Copies, restores and new histories of a {@link TestCluster} with one bucket. */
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
