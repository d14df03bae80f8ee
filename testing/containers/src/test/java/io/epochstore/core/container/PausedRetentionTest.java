package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A pause that is only in the store, as for owners that cannot reach ZooKeeper. */
class PausedRetentionTest {
    @Test
    void storedPauseStopsOwnerAndSuccessor() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            Writer writer = createExpiringSegment(cluster, owner);
            storeSetting(cluster, new RetentionPause(true, 1));
            cluster.await(owner.awaitRetentionTruncations());
            cluster.sleepMillis(60_000);
            Container successor = cluster.openContainer("b");
            cluster.sleepMillis(60_000);
            assertThat(cluster.getStartOffset(successor, writer)).isZero();

            storeSetting(cluster, new RetentionPause(false, 2));
            cluster.sleepMillis(10_000);
            assertThat(cluster.getStartOffset(successor, writer)).isEqualTo(4);
        });
    }

    @Test
    void confirmationAndStatusWaitForPendingTruncation() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            Writer writer = createExpiringSegment(cluster, owner);
            CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
            cluster.sleepMillis(60_000);

            storeSetting(cluster, new RetentionPause(true, 1));
            var _ = owner.setRetentionPaused(true);
            CompletableFuture<Void> confirmation = owner.awaitRetentionTruncations();
            cluster.sleepMillis(10_000);
            assertThat(confirmation).isNotDone();
            assertThat(owner.getStatus().backlog().gc().retentionPaused()).isFalse();

            release.complete(null);
            cluster.await(confirmation);
            assertThat(owner.getStatus().backlog().gc().retentionPaused()).isTrue();
            assertThat(cluster.getStartOffset(owner, writer)).isEqualTo(4);
        });
    }

    @Test
    void ownerThatStopsWithPendingTruncationDoesNotConfirm() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            createExpiringSegment(cluster, owner);
            CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
            cluster.sleepMillis(60_000);
            CompletableFuture<Void> confirmation = owner.awaitRetentionTruncations();
            cluster.sleepMillis(1000);
            owner.close();
            cluster.sleepMillis(1000);
            assertThat(confirmation).isCompletedExceptionally();
            release.complete(null);
        });
    }

    @Test
    void fencedOwnerDoesNotConfirm() {
        runScenario(cluster -> {
            Container fenced = cluster.openContainer("a");
            cluster.sleepMillis(10_000);
            cluster.openContainer("b");
            CompletableFuture<Void> confirmation = fenced.awaitRetentionTruncations();
            cluster.sleepMillis(10_000);
            assertThat(confirmation).isCompletedExceptionally();
        });
    }

    @Test
    void corruptPauseRecordIsReportedAsPause() {
        runScenario(cluster -> {
            storeSetting(cluster, new RetentionPause(false, 1));
            Container owner = cluster.openContainer("a");
            Writer writer = createExpiringSegment(cluster, owner);
            cluster.getObjects().get(RetentionPauseRecords.KEY_PREFIX + 1)[0]++;
            cluster.sleepMillis(60_000);
            assertThat(cluster.getStartOffset(owner, writer)).isZero();
            assertThat(owner.getStatus().backlog().gc().retentionPaused()).isTrue();

            cluster.await(owner.setRetention(writer.segmentId(), RetentionPolicy.KEEP_ALL));
            cluster.await(owner.checkpointNow());
            cluster.sleepMillis(60_000);
            assertThat(owner.getStatus().backlog().gc().retentionPaused()).isTrue();

            cluster.getObjects().get(RetentionPauseRecords.KEY_PREFIX + 1)[0]--;
            cluster.sleepMillis(60_000);
            assertThat(owner.getStatus().backlog().gc().retentionPaused()).isFalse();
        });
    }

    private static Writer createExpiringSegment(TestCluster cluster, Container owner) {
        Writer writer = cluster.createSegment(owner, new RetentionPolicy(30_000, 0));
        cluster.append(owner, writer.newAppend(1, "data"));
        return writer;
    }

    private static void storeSetting(TestCluster cluster, RetentionPause setting) {
        new RetentionPauseRecords(cluster.store.getBackingStore(), TestCluster.CLUSTER.clusterId())
                .writeIfNewer(setting);
    }
}
