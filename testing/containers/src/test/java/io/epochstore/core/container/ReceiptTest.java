package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.epochstore.core.api.CommitReceipt;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.history.IdRenewal;
import io.epochstore.simulator.StoreFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No scenario has a witness, as after the loss of ZooKeeper's data. */
class ReceiptTest {
    private record LostAppend(CommitReceipt before, CommitReceipt after) {}

    /** An owner acknowledges an append and stops, and the store loses that append's log chunk. */
    private static LostAppend loseLastAppend(TestCluster cluster) {
        Container owner = cluster.openContainer("owner");
        Writer writer = cluster.createSegment(owner, "a");
        CommitReceipt before = owner.getReceipt().orElseThrow();
        cluster.append(owner, writer.newAppend(1, "x"));
        owner.close();
        assertThat(cluster.getObjects().remove("c3/E1/log/O2")).isNotNull();
        return new LostAppend(before, owner.getReceipt().orElseThrow());
    }

    private static CompletableFuture<Void> verifyReceipt(Container container, CommitReceipt receipt) {
        return container.verifyReceipts(List.of(receipt), /* forMutation= */ false);
    }

    private static void assertAccepted(TestCluster cluster, Container container, CommitReceipt receipt) {
        assertThatNoException().isThrownBy(() -> cluster.await(verifyReceipt(container, receipt)));
    }

    private static void assertRefused(TestCluster cluster, Container container, CommitReceipt receipt) {
        cluster.assertFailure(ErrorCode.COMMIT_LOST, verifyReceipt(container, receipt));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void onlyReceiptsOfTheLostSlotAreRefused(int laterTakeoverCount) {
        runScenario(cluster -> {
            LostAppend lost = loseLastAppend(cluster);
            for (int count = 0; count < laterTakeoverCount; count++) {
                cluster.openContainer("between").close();
            }
            Container next = cluster.openContainer("next");

            assertRefused(cluster, next, lost.after());
            assertAccepted(cluster, next, lost.before());
            assertRefused(cluster, next, lost.after());
            assertAccepted(cluster, next, next.getReceipt().orElseThrow());
            assertThat(next.getStatus().damage()).isEqualTo(Damage.NONE);
        });
    }

    /** The store then has fewer epochs than the receipt, as many, or more. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void receiptOfAnEpochThatARollbackDiscardedIsRefused(int laterTakeoverCount) {
        runScenario(cluster -> {
            cluster.openContainer("first").close();
            Map<String, byte[]> snapshot = Map.copyOf(cluster.getObjects());
            cluster.openContainer("second").close();
            Container discarded = cluster.openContainer("third");
            discarded.close();
            cluster.sleepMillis(1000);
            cluster.getObjects().keySet().retainAll(snapshot.keySet());
            for (int count = 0; count < laterTakeoverCount; count++) {
                cluster.openContainer("between").close();
            }

            assertRefused(
                    cluster,
                    cluster.openContainer("next"),
                    discarded.getReceipt().orElseThrow());
        });
    }

    @Test
    void fencedOwnerTakesItsSuccessorsReceiptForNoLoss() {
        runScenario(cluster -> {
            Container zombie = cluster.openContainer("zombie");
            cluster.sleepMillis(2000);
            CommitReceipt later = cluster.openContainer("next").getReceipt().orElseThrow();

            cluster.assertFailure(ErrorCode.NOT_OWNER, verifyReceipt(zombie, later));
        });
    }

    @Test
    void restoreMakesUpForALossButARepairThatKeepsTheIdsDoesNot() {
        runScenario(cluster -> {
            LostAppend lost = loseLastAppend(cluster);

            var _ = HistoryFixture.startHistory(cluster, IdRenewal.NONE);
            Container repaired = cluster.openContainer("repaired");
            assertAccepted(cluster, repaired, lost.before());
            assertRefused(cluster, repaired, lost.after());
            repaired.close();

            var _ = HistoryFixture.startHistory(cluster, IdRenewal.ALL);
            assertAccepted(cluster, cluster.openContainer("restored"), lost.after());
        });
    }

    @Test
    void unreadableRecordsDelayOnlyTheReceiptsOfOlderEpochsThanThePrevious() {
        runScenario(cluster -> {
            LostAppend lost = loseLastAppend(cluster);
            Container previous = cluster.openContainer("previous");
            previous.close();
            Container next = cluster.openContainer("next");
            var release = new CompletableFuture<Void>();
            cluster.injectFault(request -> request.key().matches("c3/epoch/E[123]"), new StoreFault.Hold(release));

            assertThat(verifyReceipt(next, previous.getReceipt().orElseThrow())).isCompleted();
            cluster.assertFailure(ErrorCode.UNAVAILABLE, verifyReceipt(next, lost.after()));
            cluster.assertFailure(ErrorCode.UNAVAILABLE, verifyReceipt(next, lost.before()));

            release.complete(null);
            cluster.sleepMillis(1000);
            assertRefused(cluster, next, lost.after());
        });
    }

    @Test
    void receiptsOfOneEpochShareTwoReads() {
        runScenario(cluster -> {
            CommitReceipt last = loseLastAppend(cluster).before();
            cluster.openContainer("between").close();
            Container next = cluster.openContainer("next");
            List<String> readKeys = new ArrayList<>();
            cluster.store.addObserver(request -> readKeys.add(request.key()));

            List<CompletableFuture<Void>> results = new ArrayList<>();
            for (int index = 0; index < 100; index++) {
                results.add(verifyReceipt(next, new CommitReceipt(1, last.claimId(), index % (last.logOffset() + 1))));
            }

            results.forEach(cluster::await);
            assertThat(readKeys)
                    .filteredOn(key -> key.matches("c3/epoch/E[12]"))
                    .hasSize(2);
        });
    }
}
