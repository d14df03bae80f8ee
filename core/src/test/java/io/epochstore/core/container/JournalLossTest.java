package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.Termination;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreRequest.Operation;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store loses one journal object, and no later object shows that it existed. */
class JournalLossTest {
    private static final String JOURNAL_PREFIX = "c3/E1/journal/O";

    /** A checkpoint marks log chunks in the journal, and compaction marks packs in the tables. */
    @ParameterizedTest
    @ValueSource(strings = {"/log/", "/pack/"})
    void lossOfTheLastRecordAfterACollectionLosesNoData(String collectedKeyPart) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "acknowledged"));
            cluster.sleepMillis(1000);
            cluster.store.addObserver(request -> {
                if (request.operation() == Operation.DELETE
                        && request.keys().stream().anyMatch(key -> key.contains(collectedKeyPart))) {
                    first.close();
                }
            });
            cluster.await(collectedKeyPart.equals("/log/") ? first.checkpointNow() : first.compactNow());
            cluster.await(first.getTermination());
            assertThat(cluster.findKeys(collectedKeyPart)).isEmpty();
            loseJournalSlot(cluster, cluster.findKeys(JOURNAL_PREFIX).size());

            Container second = cluster.openContainer("b");
            cluster.await(second.auditNow(1));

            assertThat(cluster.readAll(second, writer)).isEqualTo("acknowledged");
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void lossOfEitherSealLetsAPausedOwnerDeleteNothing(int sealIndex) {
        runScenario(cluster -> {
            SimulatedProcess node = cluster.simulation.startProcess("a");
            Container first = cluster.openContainer(node);
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "acknowledged"));
            cluster.sleepMillis(1000);
            node.pause();
            int recordCount = cluster.findKeys(JOURNAL_PREFIX).size();
            CompletableFuture<Void> release = cluster.holdCreates("b", "/pack/");
            Container second = cluster.openContainer("b");
            cluster.sleepMillis(30_000);
            loseJournalSlot(cluster, recordCount + 1 + sealIndex);

            node.resume();

            assertThat(cluster.await(first.getTermination()).reason()).isEqualTo(Termination.Reason.FENCED);
            assertThat(cluster.readAll(second, writer)).isEqualTo("acknowledged");
            release.complete(null);
        });
    }

    @Test
    void failingDeletionsCauseOneEmptyRecord() {
        runScenario(cluster -> {
            cluster.injectFault(request -> request.operation() == Operation.DELETE, TestCluster.REJECTION);
            Container container = cluster.openContainer("a");
            cluster.createSegment(container, "truck");
            cluster.sleepMillis(60_000);
            int recordCount = cluster.findKeys(JOURNAL_PREFIX).size();
            long deleteCount = cluster.store.getRequestCount(Operation.DELETE);

            cluster.sleepMillis(120_000);

            assertThat(cluster.store.getRequestCount(Operation.DELETE)).isGreaterThan(deleteCount);
            assertThat(cluster.findKeys(JOURNAL_PREFIX)).hasSize(recordCount);
        });
    }

    private static void loseJournalSlot(TestCluster cluster, int offset) {
        assertThat(cluster.getObjects().remove(JOURNAL_PREFIX + offset)).isNotNull();
    }
}
