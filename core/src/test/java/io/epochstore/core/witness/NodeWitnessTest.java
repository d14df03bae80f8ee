package io.epochstore.core.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.witness.SimulatedWitness.Condition;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeWitnessTest {
    private static final int CONTAINER_ID = 3;

    private static final class Fixture {
        final SimulatedWitness registers = new SimulatedWitness();
        final Environment environment;
        final Scheduler scheduler;
        final SimulatedProcess ownerProcess;
        final NodeWitness ownerNode;
        final ContainerWitness owner;
        final ContainerWitness contender;
        long storeSkewMillis;

        Fixture(Simulation simulation, Environment environment) {
            this.environment = environment;
            scheduler = environment.scheduler();
            ownerProcess = simulation.startProcess("owner");
            ownerNode = registers.startNode(
                    ownerProcess.getEnvironment(), () -> simulation.getTimeMillis() + storeSkewMillis);
            owner = ownerNode.openContainer(CONTAINER_ID);
            contender = registers.startNode(environment).openContainer(CONTAINER_ID);
        }

        void recordPosition(ContainerWitness witness, TakeoverHint position) {
            scheduler.await(witness.recordPosition(position));
        }

        void assertRejected(ContainerWitness witness, TakeoverHint position) {
            assertThatThrownBy(() -> recordPosition(witness, position)).isInstanceOf(FencedException.class);
        }

        TakeoverHint getStoredPosition() {
            return registers.getRecord(CONTAINER_ID).position();
        }

        void sleepMillis(long millis) {
            scheduler.sleep(Duration.ofMillis(millis));
        }
    }

    private static void runScenario(Consumer<Fixture> scenario) {
        var simulation = new Simulation(1);
        simulation.run(environment -> scenario.accept(new Fixture(simulation, environment)));
    }

    private static TakeoverHint createPosition(long epoch, long logOffset) {
        return new TakeoverHint(epoch, 2, logOffset, new UUID(0, epoch));
    }

    @Test
    void revocationReturnsTheLastPositionAndRejectsLaterOnes() {
        runScenario(fixture -> {
            fixture.recordPosition(fixture.owner, createPosition(1, 5));

            assertThat(fixture.contender.revokeEpoch(1, fixture.scheduler).position())
                    .isEqualTo(createPosition(1, 5));

            fixture.assertRejected(fixture.owner, createPosition(1, 6));
            assertThat(fixture.getStoredPosition()).isEqualTo(createPosition(1, 5));
            fixture.recordPosition(fixture.contender, createPosition(2, 0));
            assertThat(fixture.getStoredPosition()).isEqualTo(createPosition(2, 0));
        });
    }

    @Test
    void claimThatRegistersAfterItsRevocationIsRejected() {
        runScenario(fixture -> {
            assertThat(fixture.contender.revokeEpoch(1, fixture.scheduler).position())
                    .isEqualTo(TakeoverHint.NONE);

            fixture.assertRejected(fixture.owner, createPosition(1, 0));
        });
    }

    @Test
    void unchangedPositionIsCheckedByALaterRequestWithoutAWrite() {
        runScenario(fixture -> {
            fixture.registers.setWriteInterval(Duration.ofMillis(100));
            fixture.recordPosition(fixture.owner, createPosition(1, 1));
            var registers = fixture.registers.takeSnapshot();
            fixture.sleepMillis(200);
            CompletableFuture<?> first = fixture.owner.recordPosition(createPosition(1, 1));
            fixture.scheduler.sleep(Duration.ofNanos(50_000));
            CompletableFuture<?> second = fixture.owner.recordPosition(createPosition(1, 1));

            fixture.scheduler.await(first);
            assertThat(fixture.registers.takeSnapshot()).isEqualTo(registers);
            var _ = fixture.contender.revokeEpoch(1, fixture.scheduler);
            fixture.sleepMillis(300);

            assertThat(second).isCompletedExceptionally();
        });
    }

    @Test
    void secondClaimOfAnEpochIsRejected() {
        runScenario(fixture -> {
            fixture.recordPosition(fixture.owner, createPosition(1, 0));

            fixture.assertRejected(fixture.contender, new TakeoverHint(1, 2, 0, new UUID(9, 9)));

            fixture.recordPosition(fixture.owner, createPosition(1, 1));
        });
    }

    @Test
    void revocationOfOneContainerDoesNotFailItsBatch() {
        runScenario(fixture -> {
            ContainerWitness neighbor = fixture.ownerNode.openContainer(CONTAINER_ID + 1);
            fixture.recordPosition(fixture.owner, createPosition(1, 1));
            fixture.recordPosition(neighbor, createPosition(1, 1));
            var _ = fixture.contender.revokeEpoch(1, fixture.scheduler);

            CompletableFuture<?> revoked = fixture.owner.recordPosition(createPosition(1, 2));
            fixture.recordPosition(neighbor, createPosition(1, 2));

            assertThat(revoked).isCompletedExceptionally();
            assertThat(fixture.registers.getRecord(CONTAINER_ID + 1).position()).isEqualTo(createPosition(1, 2));
            assertThat(fixture.ownerNode.getStatus().fallbackCount()).isZero();
        });
    }

    @Test
    void writeRateAndPositionAgeDoNotDependOnTheContainerCount() {
        runScenario(fixture -> {
            fixture.registers.setWriteInterval(Duration.ofMillis(20));
            List<CompletableFuture<?>> commits = new ArrayList<>();
            for (int offset = 1; offset <= 200; offset++) {
                for (int containerId = offset % 10; containerId < 1000; containerId += 10) {
                    commits.add(fixture.ownerNode.openContainer(containerId).recordPosition(createPosition(1, offset)));
                }
                fixture.sleepMillis(5);
            }
            fixture.sleepMillis(30);

            assertThat(commits).allMatch(CompletableFuture::isDone);
            assertThat(IntStream.range(0, 1000))
                    .allMatch(id -> fixture.registers.getRecord(id).position().logOffset() > 190);
            assertThat(fixture.registers.getWriteCount()).isLessThanOrEqualTo(1030 / 20 + 1);
            assertThat(fixture.ownerNode.getStatus().fallbackCount()).isZero();
        });
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "AVAILABLE")
    void outageDelaysOneCommitAndPositionsAreRecordedAfterIt(Condition outage) {
        runScenario(fixture -> {
            fixture.recordPosition(fixture.owner, createPosition(1, 1));
            fixture.registers.setCondition(outage);

            CompletableFuture<?> first = fixture.owner.recordPosition(createPosition(1, 2));
            assertThat(first).isNotDone();
            fixture.sleepMillis(outage == Condition.HANGING ? 510 : 10);
            assertThat(first).isCompleted();
            fixture.sleepMillis(60_000);
            assertThat(fixture.owner.recordPosition(createPosition(1, 3))).isCompleted();

            fixture.registers.setCondition(Condition.AVAILABLE);
            fixture.sleepMillis(200);
            assertThat(fixture.getStoredPosition()).isEqualTo(createPosition(1, 3));
            assertThat(fixture.owner.recordPosition(createPosition(1, 4))).isNotDone();
            assertThat(fixture.ownerNode.getStatus().fallbackCount()).isEqualTo(2);
        });
    }

    @Test
    void knownRevocationPreventsTheFallback() {
        runScenario(fixture -> {
            var _ = fixture.contender.revokeEpoch(1, fixture.scheduler);
            fixture.assertRejected(fixture.owner, createPosition(1, 1));
            fixture.registers.setCondition(Condition.REFUSING);
            fixture.recordPosition(fixture.ownerNode.openContainer(CONTAINER_ID + 1), createPosition(1, 1));

            fixture.assertRejected(fixture.owner, createPosition(1, 2));
        });
    }

    /** The requests fail for 2 s after the pause, as they do while ZooKeeper's client replaces its expired session. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failuresThatFollowAPauseDoNotPermitTheFallback(boolean stopsBothClocks) {
        runScenario(fixture -> {
            fixture.recordPosition(fixture.owner, createPosition(1, 1));
            if (stopsBothClocks) {
                fixture.ownerProcess.suspend();
                fixture.ownerProcess.setClockSkew(Duration.ofSeconds(-10));
            } else {
                fixture.ownerProcess.pause();
            }
            fixture.sleepMillis(10_000);
            var _ = fixture.contender.revokeEpoch(1, fixture.scheduler);
            fixture.registers.setCondition(Condition.REFUSING);
            fixture.ownerProcess.resume();

            CompletableFuture<?> commit = fixture.owner.recordPosition(createPosition(1, 2));
            fixture.sleepMillis(2000);
            fixture.registers.setCondition(Condition.AVAILABLE);
            fixture.sleepMillis(200);

            assertThat(commit).isCompletedExceptionally();
        });
    }

    /** One of the store's servers has a clock that is ahead. */
    @Test
    void repeatedRisesOfTheStoreClockDelayTheFallbackOnlyOnce() {
        runScenario(fixture -> {
            fixture.recordPosition(fixture.owner, createPosition(1, 1));
            fixture.registers.setCondition(Condition.REFUSING);
            fixture.recordPosition(fixture.owner, createPosition(1, 2));

            for (int second = 0; second < 20; second++) {
                fixture.storeSkewMillis = second % 2 == 0 ? 5000 : 0;
                CompletableFuture<?> commit = fixture.owner.recordPosition(createPosition(1, 3 + second));
                fixture.sleepMillis(1000);
                assertThat(commit.isDone())
                        .as("the commit of second %s", second)
                        .isEqualTo(second >= 4);
            }
        });
    }

    @Test
    void fallbackResumesAfterAPauseIfTheOutageLasts() {
        runScenario(fixture -> {
            fixture.registers.setCondition(Condition.REFUSING);
            fixture.recordPosition(fixture.owner, createPosition(1, 1));
            fixture.ownerProcess.pause();
            fixture.sleepMillis(10_000);
            fixture.ownerProcess.resume();

            CompletableFuture<?> commit = fixture.owner.recordPosition(createPosition(1, 2));

            assertThat(commit).isNotDone();
            fixture.sleepMillis(4100);
            assertThat(commit).isCompleted();
        });
    }

    @Test
    void idlePositionsAreWrittenAgainAfterTheWitnessLosesItsData() {
        runScenario(fixture -> {
            fixture.recordPosition(fixture.owner, createPosition(1, 7));

            fixture.registers.restoreSnapshot(Map.of());
            fixture.sleepMillis(20);

            assertThat(fixture.getStoredPosition()).isEqualTo(createPosition(1, 7));
        });
    }

    @Test
    void versionThatRepeatsAfterARollbackDoesNotHideARevocation() {
        runScenario(fixture -> {
            fixture.recordPosition(fixture.owner, createPosition(1, 1));
            fixture.ownerProcess.pause();
            fixture.registers.restoreSnapshot(Map.of());
            var _ = fixture.contender.revokeEpoch(1, fixture.scheduler);
            fixture.ownerProcess.resume();

            fixture.assertRejected(fixture.owner, createPosition(1, 2));
        });
    }

    @Test
    void onlyThePreviousOwnersNodeTakesOverDuringAnOutage() {
        runScenario(fixture -> {
            fixture.registers.setCondition(Condition.REFUSING);
            ContainerWitness owner =
                    fixture.registers.startNode(fixture.environment).openContainer(CONTAINER_ID);
            fixture.recordPosition(owner, createPosition(1, 4));

            CompletableFuture<TakeoverHint> read =
                    fixture.scheduler.fork("read", () -> fixture.contender.readPosition(fixture.scheduler));
            CompletableFuture<TakeoverHint> laterRevocation = fixture.scheduler.fork(
                    "revoke", () -> owner.revokeEpoch(2, fixture.scheduler).position());
            assertThat(owner.readPosition(fixture.scheduler)).isEqualTo(createPosition(1, 4));
            assertThat(owner.revokeEpoch(1, fixture.scheduler).position()).isEqualTo(createPosition(1, 4));
            fixture.sleepMillis(60_000);

            assertThat(List.of(read, laterRevocation)).noneMatch(CompletableFuture::isDone);
            fixture.registers.setCondition(Condition.AVAILABLE);
            fixture.sleepMillis(200);
            assertThat(List.of(read, laterRevocation)).allMatch(CompletableFuture::isDone);
        });
    }

    /** The contender's first revocation times out without any response, and a peer later receives a position that the witness lacks. */
    @Test
    void contenderWaitsAgainForPeersThatWereSilentOver5SecondsAgo() {
        runScenario(fixture -> {
            var _ = fixture.registers.startNode(fixture.environment);
            var _ = fixture.registers.startNode(fixture.environment);
            NodeWitness contenderNode = fixture.registers.startNode(fixture.environment);
            fixture.registers.setMemberCount(5);
            fixture.registers.setPeerCondition(Condition.HANGING);
            var _ = contenderNode.openContainer(CONTAINER_ID + 1).revokeEpoch(1, fixture.scheduler);
            fixture.registers.setPeerCondition(Condition.AVAILABLE);
            fixture.registers.setSilentMembers(List.of(0));
            fixture.registers.setCondition(Condition.REFUSING);
            fixture.recordPosition(fixture.owner, createPosition(1, 7));
            fixture.ownerProcess.kill();
            fixture.registers.setCondition(Condition.AVAILABLE);
            fixture.registers.setPeerDelay(Duration.ofMillis(200));
            fixture.sleepMillis(5000);

            Revocation revocation = contenderNode.openContainer(CONTAINER_ID).revokeEpoch(1, fixture.scheduler);

            assertThat(revocation.position()).isEqualTo(createPosition(1, 7));
        });
    }

    @Test
    void acceptedRestoreDiscardsThePositionAndRejectsItsOwner() {
        runScenario(fixture -> {
            fixture.recordPosition(fixture.owner, createPosition(8, 4));
            fixture.registers.setRestoreCount(1);
            ContainerWitness restored =
                    fixture.registers.startNode(fixture.environment).openContainer(CONTAINER_ID);

            assertThat(restored.readPosition(fixture.scheduler)).isEqualTo(TakeoverHint.NONE);
            assertThat(restored.revokeEpoch(1, fixture.scheduler).position()).isEqualTo(TakeoverHint.NONE);
            fixture.recordPosition(restored, createPosition(2, 0));

            fixture.assertRejected(fixture.owner, createPosition(8, 5));
        });
    }

    @Test
    void restoreCountThatALossOfDataResetsNeitherFencesTheNewOwnerNorBlocksTheOldOnesNode() {
        runScenario(fixture -> {
            fixture.registers.setRestoreCount(1);
            fixture.recordPosition(fixture.ownerNode.openContainer(CONTAINER_ID), createPosition(1, 4));
            fixture.ownerProcess.pause();
            fixture.registers.restoreSnapshot(Map.of());
            fixture.registers.setRestoreCount(0);
            fixture.recordPosition(fixture.contender, createPosition(2, 0));
            fixture.ownerProcess.resume();
            fixture.sleepMillis(100);

            fixture.recordPosition(fixture.contender, createPosition(2, 1));
            fixture.recordPosition(fixture.ownerNode.openContainer(CONTAINER_ID), createPosition(3, 0));

            assertThat(fixture.getStoredPosition()).isEqualTo(createPosition(3, 0));
        });
    }

    @Test
    void contenderRestoresThePositionThatItHasRead() {
        runScenario(fixture -> {
            fixture.recordPosition(fixture.owner, createPosition(1, 4));
            fixture.ownerProcess.kill();
            var _ = fixture.contender.readPosition(fixture.scheduler);

            fixture.registers.restoreSnapshot(Map.of());

            assertThat(fixture.contender.readPosition(fixture.scheduler)).isEqualTo(createPosition(1, 4));
            assertThat(fixture.getStoredPosition()).isEqualTo(createPosition(1, 4));
        });
    }
}
