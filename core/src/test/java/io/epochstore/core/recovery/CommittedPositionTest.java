package io.epochstore.core.recovery;

import static io.epochstore.core.recovery.TakeoverFixture.runScenario;
import static io.epochstore.core.recovery.TestNode.countOperations;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.BucketBehindException;
import io.epochstore.simulator.StoreFault;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommittedPositionTest {
    private static void assertRefusedWithoutWrites(
            TakeoverFixture fixture, TakeoverHint committed, String expectedKey) {
        Set<String> storedKeys = Set.copyOf(fixture.getObjects().keySet());
        for (Consumer<TestNode> step : List.<Consumer<TestNode>>of(
                node -> node.prefetch(committed),
                node -> node.recoverReadOnly(committed),
                node -> node.claim(committed),
                node -> {
                    node.recoverReadOnly(TakeoverHint.NONE);
                    node.claim(committed);
                })) {
            assertThatThrownBy(() -> step.accept(fixture.startNode("contender")))
                    .isInstanceOf(BucketBehindException.class)
                    .hasMessageContainingAll(expectedKey + " is missing", "the bucket is behind or has lost an object");
        }
        assertThat(fixture.getObjects().keySet()).isEqualTo(storedKeys);
    }

    @Test
    void emptyBucketIsRefused() {
        runScenario(1, fixture -> {
            TakeoverHint committed = fixture.startOwner("owner").getCommittedPosition();
            fixture.getObjects().clear();
            assertRefusedWithoutWrites(fixture, committed, "c7/epoch/E1");
        });
    }

    @Test
    void copyWithoutTheLatestEpochIsRefusedUntilItIsComplete() {
        runScenario(2, fixture -> {
            fixture.startOwner("first").appendSerially(2);
            Set<String> copiedKeys = Set.copyOf(fixture.getObjects().keySet());
            TestNode owner = fixture.startOwner("second");
            owner.appendSerially(3);
            Map<String, byte[]> original = Map.copyOf(fixture.getObjects());
            fixture.getObjects().keySet().retainAll(copiedKeys);

            assertRefusedWithoutWrites(fixture, owner.getCommittedPosition(), "c7/epoch/E2");

            fixture.getObjects().putAll(original);
            assertThat(countOperations(fixture.startNode("third").claim(owner.getCommittedPosition())))
                    .isEqualTo(5);
        });
    }

    @Test
    void recordWithAnotherAttemptIdIsRefusedEvenBelowALaterEpoch() {
        runScenario(3, fixture -> {
            fixture.startOwner("first");
            var committed = new TakeoverHint(1, 0, 0, new UUID(0, 1));
            assertRefusedWithoutWrites(fixture, committed, "c7/epoch/E1");
            fixture.startOwner("second");
            assertRefusedWithoutWrites(fixture, committed, "c7/epoch/E1");
        });
    }

    @Test
    void lostLastLogChunkIsRefused() {
        runScenario(4, fixture -> {
            TestNode owner = fixture.startOwner("owner");
            owner.appendSerially(5);
            fixture.deleteObject(TakeoverFixture.getLogKey(1, 4));
            assertRefusedWithoutWrites(fixture, owner.getCommittedPosition(), "c7/E1/log/O4");
        });
    }

    @Test
    void journalThatLacksTwoRecordsIsRefused() {
        runScenario(5, fixture -> {
            TestNode owner = fixture.startOwner("owner");
            owner.writeJournalRecords(3);
            fixture.deleteObject(TakeoverFixture.getJournalKey(1, 2));
            fixture.deleteObject(TakeoverFixture.getJournalKey(1, 3));
            assertRefusedWithoutWrites(fixture, owner.getCommittedPosition(), "c7/E1/journal/O2");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void lostLastLogChunkIsRefusedBelowLaterEpochs(int laterEpochCount) {
        runScenario(8, fixture -> {
            TestNode owner = fixture.startOwner("owner");
            owner.appendSerially(5);
            fixture.deleteObject(TakeoverFixture.getLogKey(1, 4));
            IntStream.range(0, laterEpochCount)
                    .forEach(_ -> fixture.startNode("other-cluster").claimWithoutServing());

            assertRefusedWithoutWrites(fixture, owner.getCommittedPosition(), "c7/E1/log/O4");
        });
    }

    @Test
    void journalThatLacksTwoRecordsIsRefusedBelowALaterEpoch() {
        runScenario(9, fixture -> {
            TestNode owner = fixture.startOwner("owner");
            owner.writeJournalRecords(3);
            fixture.deleteObject(TakeoverFixture.getJournalKey(1, 2));
            fixture.deleteObject(TakeoverFixture.getJournalKey(1, 3));
            fixture.startOwner("other-cluster");

            assertRefusedWithoutWrites(fixture, owner.getCommittedPosition(), "c7/E1/journal/O2");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"c7/epoch/E1", "c7/epoch/E2"})
    void wrong404sDoNotVoidTheCommittedPositionOfAnEarlierEpoch(String hiddenKey) {
        runScenario(10, fixture -> {
            UUID attemptId = fixture.startOwner("first").getCommittedPosition().attemptId();
            fixture.startOwner("second");
            fixture.startOwner("third");
            TakeoverHint committed = hiddenKey.endsWith("E1")
                    ? new TakeoverHint(1, 0, 0, new UUID(0, 1))
                    : new TakeoverHint(1, 0, 1, attemptId);
            var readCount = new AtomicInteger();
            fixture.store.setFaultInjector(request -> request.key().equals(hiddenKey) && readCount.getAndIncrement() < 4
                    ? new StoreFault.ReportAbsent()
                    : new StoreFault.None());

            assertThatThrownBy(() -> fixture.startNode("contender").claim(committed))
                    .isInstanceOf(BucketBehindException.class);
        });
    }

    @Test
    void lostRecordBelowALaterEpochStopsNothing() {
        runScenario(7, fixture -> {
            List<TakeoverHint> committed = IntStream.range(0, 12)
                    .mapToObj(_ -> fixture.startOwner("owner").getCommittedPosition())
                    .toList();
            // The search without a hint probes epochs 1 to 8, and then 16.
            fixture.getObjects().remove("c7/epoch/E8");
            assertThat(fixture.startNode("next")
                            .claim(TakeoverHint.NONE)
                            .journal()
                            .epoch())
                    .isEqualTo(13);
            assertThat(fixture.startNode("last")
                            .claim(committed.get(7))
                            .journal()
                            .epoch())
                    .isEqualTo(14);
        });
    }

    @Test
    void positionsOfCollectedSlotsAndEarlierEpochsAreAccepted() {
        runScenario(6, fixture -> {
            TestNode owner = fixture.startOwner("owner");
            owner.appendSerially(5);
            TakeoverHint committed = owner.getCommittedPosition();
            owner.publishCheckpoint();
            owner.deleteGarbage();
            for (String name : List.of("second", "third")) {
                assertThat(countOperations(fixture.startNode(name).claim(committed)))
                        .isEqualTo(5);
            }
        });
    }
}
