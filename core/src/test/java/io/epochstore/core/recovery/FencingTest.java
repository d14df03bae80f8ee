package io.epochstore.core.recovery;

import static io.epochstore.core.recovery.TakeoverFixture.CONTAINER_ID;
import static io.epochstore.core.recovery.TakeoverFixture.getJournalKey;
import static io.epochstore.core.recovery.TakeoverFixture.getLogKey;
import static io.epochstore.core.recovery.TakeoverFixture.runScenario;
import static io.epochstore.core.recovery.TestNode.countOperations;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.LogRange;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Futures;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.epochstore.simulator.StoreRequest.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FencingTest {
    @Test
    void delayedPutIsFencedAfterTwoSuccessorsCollectedItsEpoch() {
        runScenario(1, fixture -> {
            TestNode zombie = runZombieScenario(fixture, () -> {});
            assertThat(zombie.getAcknowledgedCount()).isEqualTo(3);
            assertThat(zombie.getLogFailure()).hasMessageContaining("c7/E1/log/O3");
            assertThat(fixture.getObjects().keySet())
                    .filteredOn(key -> key.startsWith("c7/E1/"))
                    .containsExactly(
                            "c7/E1/fence/O0",
                            "c7/E1/fence/O1",
                            "c7/E1/journal/O1",
                            "c7/E1/journal/O3",
                            "c7/E1/journal/O4",
                            "c7/E1/log/O3");
        });
    }

    @Test
    void checkerDetectsTheLossThatDeletingASealCauses() {
        assertThatThrownBy(() -> runScenario(
                        1, fixture -> runZombieScenario(fixture, () -> fixture.deleteObject(getLogKey(1, 3)))))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("operations acknowledged before epoch 2");
    }

    /** Holds the PUT of slot 3 while the rest of the window is stored, across two takeovers with collection. */
    private static TestNode runZombieScenario(TakeoverFixture fixture, Runnable beforeRelease) {
        TestNode zombie = fixture.startOwner("zombie");
        zombie.appendSerially(3);
        zombie.writeJournalRecords(2);
        CompletableFuture<Boolean> release = fixture.holdCreate("zombie", getLogKey(1, 3));
        zombie.startAppends(100);
        fixture.awaitQuiescence();
        assertThat(fixture.getObjects())
                .containsKey(getLogKey(1, 2 + Format.LOG_WINDOW).format())
                .doesNotContainKey(getLogKey(1, 3 + Format.LOG_WINDOW).format());
        for (String name : List.of("second", "third")) {
            TestNode successor = fixture.startOwner(name);
            assertThat(successor.getAcknowledgedCount()).isEqualTo(3);
            successor.publishCheckpoint();
            successor.deleteGarbage();
        }
        beforeRelease.run();
        release.complete(true);
        fixture.awaitQuiescence();
        return zombie;
    }

    @Test
    void fencedOwnerCannotMarkTheLogThatItsSuccessorInherited() {
        runScenario(2, fixture -> {
            TestNode zombie = fixture.startOwner("zombie");
            zombie.appendSerially(5);
            fixture.startOwner("successor").deleteGarbage();
            assertThatThrownBy(zombie::publishCheckpoint).isInstanceOf(FencedException.class);
            zombie.deleteGarbage();
            assertThat(fixture.startOwner("third").getAcknowledgedCount()).isEqualTo(5);
        });
    }

    @Test
    void contenderDelayedBeforeItsJournalSealUsesTheSealedLogStart() {
        runScenario(3, fixture -> {
            TestNode owner = fixture.startOwner("owner");
            owner.appendSerially(3);
            CompletableFuture<Boolean> release = fixture.holdCreate("contender", getJournalKey(1, 1));
            CompletableFuture<RecoveredState> claim =
                    fixture.startNode("contender").startClaim(owner.getHint());
            fixture.awaitQuiescence();
            appendCheckpointAndCollect(owner);
            release.complete(true);
            assertThat(countOperations(fixture.scheduler.await(claim))).isEqualTo(owner.getAcknowledgedCount());
        });
    }

    @Test
    void prefetchedLogEndIsNotTrusted() {
        runScenario(4, fixture -> {
            TestNode owner = fixture.startOwner("owner");
            owner.appendSerially(3);
            TakeoverHint staleHint = owner.getHint();
            TestNode target = fixture.startNode("target");
            assertThat(target.recoverReadOnly(staleHint)).isPresent();
            appendCheckpointAndCollect(owner);
            assertThat(countOperations(target.claim(staleHint))).isEqualTo(owner.getAcknowledgedCount());
        });
    }

    private static void appendCheckpointAndCollect(TestNode owner) {
        owner.appendSerially(100);
        owner.publishCheckpoint();
        owner.deleteGarbage();
        owner.appendSerially(2);
    }

    @Test
    void prefetchOfASupersededEpochIsDiscarded() {
        runScenario(5, fixture -> {
            TakeoverHint staleHint = fixture.startOwner("first").getHint();
            TestNode target = fixture.startNode("target");
            assertThat(target.recoverReadOnly(staleHint)).isPresent();
            fixture.startOwner("second").appendSerially(4);
            assertThat(target.claim(staleHint).journal().inheritedLog()).containsExactly(new LogRange(2, 0, 4));
        });
    }

    @Test
    void sealAboveAFreeSlotIsNotTheEnd() {
        runScenario(6, fixture -> {
            TestNode owner = fixture.startOwner("owner");
            TestNode target = fixture.startNode("target");
            assertThat(target.recoverReadOnly(TakeoverHint.NONE)).isPresent();
            for (SystemChunkKey key : List.of(getJournalKey(1, 4), getLogKey(1, 4))) {
                fixture.getObjects().put(key.format(), Envelope.encodeSeal(TakeoverFixture.CLUSTER_ID, key));
            }
            target.claim(new TakeoverHint(1, 4, 4));
            owner.startAppends(1);
            fixture.awaitQuiescence();
            assertThat(owner.getLogFailure()).isInstanceOf(FencedException.class);
            assertThatThrownBy(owner::publishCheckpoint).isInstanceOf(FencedException.class);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"c7/E1/journal/O1", "c7/E1/journal/O2", "c7/E1/log/O3", "c7/epoch/E2"})
    void contenderDelayedAtAnyWriteLosesToALaterOne(String heldKey) {
        runScenario(7, fixture -> {
            TestNode owner = fixture.startOwner("owner");
            owner.appendSerially(3);
            CompletableFuture<Boolean> release =
                    fixture.holdCreate("slow", ChunkKey.parse(heldKey).orElseThrow());
            CompletableFuture<RecoveredState> claim = fixture.startNode("slow").startClaim(TakeoverHint.NONE);
            fixture.awaitQuiescence();
            owner.startLoad();
            TestNode winner = fixture.startOwner("winner");
            appendCheckpointAndCollect(winner);
            release.complete(true);
            assertThatThrownBy(() -> fixture.scheduler.await(claim)).isInstanceOf(FencedException.class);
            winner.appendSerially(1);
            assertThat(fixture.startOwner("last").getAcknowledgedCount()).isEqualTo(winner.getAcknowledgedCount());
        });
    }

    @Test
    void everyWriterRecognizesItsOwnObjectAfterALostResponse() {
        runScenario(8, fixture -> {
            Set<StoreRequest> attempted = new HashSet<>();
            fixture.store.setFaultInjector(
                    request -> attempted.add(request) ? new StoreFault.LoseResponse() : new StoreFault.None());
            TestNode owner = fixture.startOwner("owner");
            owner.appendSerially(5);
            owner.writeJournalRecords(20);
            RecoveredState state = fixture.startNode("successor").claim(TakeoverHint.NONE);
            assertThat(state.journal().epoch()).isEqualTo(2);
            assertThat(countOperations(state)).isEqualTo(5);
        });
    }

    @Test
    void failedTakeoversLeaveOnlyTwoFencesAndThreeSeals() {
        runScenario(9, fixture -> {
            fixture.startOwner("owner").appendSerially(3);
            int objectCount = fixture.getObjects().size();
            var _ = fixture.holdCreate("crashing", new EpochKey(CONTAINER_ID, 2));
            for (int attempt = 0; attempt < 100; attempt++) {
                TestNode contender = fixture.startNode("crashing");
                var _ = contender.startClaim(TakeoverHint.NONE);
                fixture.awaitQuiescence();
                contender.getProcess().kill();
            }
            assertThat(fixture.getObjects()).hasSize(objectCount + 5);
            assertThat(fixture.startOwner("successor").getAcknowledgedCount()).isEqualTo(3);
        });
    }

    static LongStream streamSeeds() {
        return LongStream.range(0, Long.getLong("epochstore.takeover.seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void readOnlyRecoveryOfALiveContainerIncludesEveryAcknowledgedOperation(long seed) {
        runScenario(seed, fixture -> {
            fixture.store.addObserver(request -> assertThat(
                            request.clientName().equals("reader") && request.operation() != Operation.READ)
                    .isFalse());
            assertThat(fixture.startNode("reader").recoverReadOnly(TakeoverHint.NONE))
                    .isEmpty();
            TestNode owner = fixture.startOwner("owner");
            CompletableFuture<Void> load = fixture.scheduler.forkAction("load", () -> {
                for (int round = 0; round < 10; round++) {
                    owner.appendSerially(20);
                    owner.publishCheckpoint();
                    owner.deleteGarbage();
                }
            });
            while (!load.isDone()) {
                long acknowledgedCount = owner.getAcknowledgedCount();
                RecoveredState state = fixture.startNode("reader")
                        .recoverReadOnly(TakeoverHint.NONE)
                        .orElseThrow();
                assertThat(countOperations(state)).isGreaterThanOrEqualTo(acknowledgedCount);
            }
            fixture.scheduler.await(load);
        });
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void racingContendersLoseNoAcknowledgedOperation(long seed) {
        runScenario(seed, fixture -> {
            RandomGenerator random = fixture.simulation.newRandom();
            fixture.store.setFaultInjector(request -> chooseFault(request, random));
            List<TestNode> nodes = new ArrayList<>();
            for (int index = 0; index < 12; index++) {
                TestNode node = fixture.startNode("node" + index);
                nodes.add(node);
                var hint = new TakeoverHint(random.nextInt(6), random.nextInt(60), random.nextInt(600));
                Futures.addCallback(
                        node.startClaim(hint),
                        _ -> node.startLoad(),
                        failure -> assertThat(failure).isInstanceOf(FencedException.class));
                fixture.scheduler.sleep(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 100 : 3000)));
                SimulatedProcess target =
                        nodes.get(Math.max(0, index - random.nextInt(3))).getProcess();
                if (random.nextInt(6) == 0) {
                    target.kill();
                } else if (random.nextBoolean()) {
                    target.pause();
                    fixture.simulation.schedule(Duration.ofMillis(random.nextInt(5000)), target::resume);
                }
            }
            fixture.store.setFaultInjector(_ -> new StoreFault.None());
            fixture.scheduler.sleep(Duration.ofSeconds(8));
            assertThat(fixture.startOwner("last").getAcknowledgedCount()).isPositive();
            fixture.awaitQuiescence();
        });
    }

    private static StoreFault chooseFault(StoreRequest request, RandomGenerator random) {
        Duration delay = Duration.ofMillis(random.nextInt(4000));
        int choice = random.nextInt(50);
        if (request.operation() == Operation.DELETE) {
            return choice < 10 ? new StoreFault.Duplicate(delay) : new StoreFault.None();
        }
        return switch (choice) {
            case 0 -> new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT);
            case 1 -> new StoreFault.LoseResponse();
            case 2 -> new StoreFault.ExecuteLate(delay);
            case 3 -> new StoreFault.Duplicate(delay);
            default -> new StoreFault.None();
        };
    }
}
