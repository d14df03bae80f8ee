package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.gc.GcSettings;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
    @Test
    void ageRetentionIsNeverEarlyAndBoundedlyLateAfterCompaction() {
        runScenario(cluster -> {
            long maxAgeMillis = 300_000;
            // The estimate of the store's time lags while the appends commit, but not while they expire.
            cluster.store.setClockSkew(Duration.ofMillis(-1900));
            Container container = cluster.openContainer("a");
            Writer writer = createSegment(cluster, container, new RetentionPolicy(maxAgeMillis, 0));
            List<Long> sendTimes = new ArrayList<>();
            for (int sequence = 1; sequence <= 100; sequence++) {
                sendTimes.add(cluster.simulation.getTimeMillis());
                cluster.append(container, writer.newAppend(sequence, "ab"));
                cluster.sleepMillis(1500);
            }
            cluster.store.setClockSkew(Duration.ZERO);
            cluster.await(container.compactNow());

            long startOffset = 0;
            while (startOffset < 200) {
                cluster.sleepMillis(300);
                startOffset = getStartOffset(cluster, container, writer);
                long cutoffMillis = cluster.simulation.getTimeMillis() - maxAgeMillis;
                long expiredCount =
                        sendTimes.stream().filter(time -> time <= cutoffMillis).count();
                long overdueCount = sendTimes.stream()
                        .filter(time -> time <= cutoffMillis - 20_000)
                        .count();
                assertThat(startOffset).isEven().isBetween(2 * overdueCount, 2 * expiredCount);
            }
        });
    }

    @Test
    void sizeRetentionKeepsAtLeastTheLimitAndSplitsNoAppend() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = createSegment(cluster, container, new RetentionPolicy(0, 25));
            for (int sequence = 1; sequence <= 6; sequence++) {
                cluster.append(container, writer.newAppend(sequence, "0123456789"));
            }
            cluster.sleepMillis(60_000);

            assertThat(getStartOffset(cluster, container, writer)).isEqualTo(30);
        });
    }

    @Test
    void clockDisagreementPausesAgeRetention() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = createSegment(cluster, container, new RetentionPolicy(300_000, 0));
            cluster.append(container, writer.newAppend(1, "data"));

            cluster.store.setClockSkew(Duration.ofDays(1));
            cluster.sleepMillis(120_000);
            assertThat(getStartOffset(cluster, container, writer)).isZero();
            assertThat(container.getStatus().backlog().gc().retentionPaused()).isTrue();

            cluster.store.setClockSkew(Duration.ZERO);
            assertThat(getStartOffset(cluster, container, writer)).isZero();
            cluster.sleepMillis(200_000);
            assertThat(getStartOffset(cluster, container, writer)).isEqualTo(4);
            assertThat(container.getStatus().backlog().gc().retentionPaused()).isFalse();
        });
    }

    @Test
    void appendCommittedWhileTheStoreClockIsBehindDoesNotExpireEarly() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = createSegment(cluster, container, new RetentionPolicy(300_000, 0));
            cluster.sleepMillis(600_000);
            cluster.store.setClockSkew(Duration.ofDays(-1));
            assertThat(getStartOffset(cluster, container, writer)).isZero();
            cluster.append(container, writer.newAppend(1, "data"));

            cluster.store.setClockSkew(Duration.ZERO);
            cluster.sleepMillis(120_000);

            assertThat(getStartOffset(cluster, container, writer)).isZero();
        });
    }

    @Test
    void epochStartedWhileTheStoreClockIsBehindAgesItsAppendsFromTheCorrection() {
        for (boolean takesOver : List.of(false, true)) {
            runScenario(cluster -> {
                Writer writer = createSegment(cluster, cluster.openContainer("a"), new RetentionPolicy(300_000, 0));
                cluster.sleepMillis(600_000);
                cluster.store.setClockSkew(Duration.ofDays(-1));
                Container container = cluster.openContainer("b");
                long appendMillis = cluster.simulation.getTimeMillis();
                cluster.append(container, writer.newAppend(1, "data"));

                cluster.store.setClockSkew(Duration.ZERO);
                Container owner = takesOver ? cluster.openContainer("c") : container;
                assertAgesFrom(appendMillis, cluster, owner, writer);
            });
        }
    }

    /** To a node that was suspended for a day, both wall clocks jump by a day, each when it is next synchronized. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendCommittedDirectlyAfterSuspensionDoesNotExpireEarly(boolean nodeClockJumpsFirst) {
        runScenario(cluster -> {
            Duration suspension = Duration.ofDays(1);
            Container container = cluster.openContainer("a");
            Writer writer = createSegment(cluster, container, new RetentionPolicy(300_000, 0));
            CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
            cluster.setNodeClockSkew(nodeClockJumpsFirst ? suspension : Duration.ZERO);
            CompletableFuture<Long> append = cluster.startAppend(container, writer.newAppend(1, "data"));
            cluster.sleepMillis(500);
            cluster.store.setClockSkew(nodeClockJumpsFirst ? Duration.ZERO : suspension);
            release.complete(null);
            cluster.await(append);
            cluster.setNodeClockSkew(suspension);
            cluster.store.setClockSkew(suspension);

            cluster.sleepMillis(295_000);
            assertThat(getStartOffset(cluster, container, writer)).isZero();
            cluster.sleepMillis(35_000);
            assertThat(getStartOffset(cluster, container, writer)).isEqualTo(4);
        });
    }

    /** The last step of an append that its epoch completes before a takeover. */
    enum LastStep {
        STORED,
        ACKNOWLEDGED,
        CHECKPOINTED
    }

    @ParameterizedTest
    @EnumSource
    void appendAfterBothClocksStoodStillAgesFromItsCommit(LastStep lastStep) {
        runScenario(cluster -> {
            SimulatedProcess machine = cluster.simulation.startProcess("a");
            Container first = cluster.openContainer(machine);
            Writer writer = createSegment(cluster, first, new RetentionPolicy(300_000, 0));
            suspendIdleMachine(cluster, machine);

            var response = new CompletableFuture<Void>();
            cluster.injectFault(request -> request.clientName().equals("a"), new StoreFault.HoldResponse(response));
            long appendMillis = cluster.simulation.getTimeMillis();
            CompletableFuture<Long> append = cluster.startAppend(first, writer.newAppend(1, "data"));
            cluster.sleepMillis(500);
            if (lastStep != LastStep.STORED) {
                response.complete(null);
                cluster.await(append);
                assertThat(cluster.await(first.findOffset(writer.segmentId(), appendMillis)))
                        .isZero();
            }
            if (lastStep == LastStep.CHECKPOINTED) {
                cluster.await(first.checkpointNow());
            }
            first.close();
            response.complete(null);

            Container second = cluster.openContainer("b");
            assertThat(cluster.await(second.findOffset(writer.segmentId(), appendMillis)))
                    .isZero();
            assertThat(cluster.readAll(second, writer)).isEqualTo("data");
            assertThat(cluster.append(second, writer.newAppend(1, "data"))).isZero();
            assertAgesFrom(appendMillis, cluster, second, writer);
        });
    }

    @Test
    void appendAfterSuspensionDoesNotExpireEarlyIfTheStoreClockIsBehind() {
        runScenario(cluster -> {
            SimulatedProcess machine = cluster.simulation.startProcess("a");
            Container first = cluster.openContainer(machine);
            Writer writer = createSegment(cluster, first, new RetentionPolicy(300_000, 0));
            suspendIdleMachine(cluster, machine);
            machine.setClockSkew(Duration.ZERO);
            cluster.store.setClockSkew(Duration.ofDays(-2));

            long appendMillis = cluster.simulation.getTimeMillis();
            cluster.append(first, writer.newAppend(1, "data"));
            first.close();
            cluster.store.setClockSkew(Duration.ZERO);

            assertAgesFrom(appendMillis, cluster, cluster.openContainer("b"), writer);
        });
    }

    @Test
    void intervalThatAnOwnerOpenedWithoutCommittingCoversTheCommitsOfItsSuccessor() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = createSegment(cluster, first, new RetentionPolicy(300_000, 0));
            cluster.sleepMillis(600_000);
            cluster.setNodeClockSkew(Duration.ofDays(1));
            cluster.injectFault(request -> request.key().contains("/log/"), TestCluster.TRANSIENT_FAILURE);
            var _ = cluster.startAppend(first, writer.newAppend(1, "data"));
            cluster.sleepMillis(2000);
            first.close();
            cluster.sleepMillis(2000);
            cluster.clearFaults();
            cluster.setNodeClockSkew(Duration.ZERO);
            cluster.store.setClockSkew(Duration.ofDays(-1));

            Container second = cluster.openContainer("b");
            long appendMillis = cluster.simulation.getTimeMillis();
            cluster.append(second, writer.newAppend(1, "data"));
            cluster.store.setClockSkew(Duration.ZERO);

            assertAgesFrom(appendMillis, cluster, second, writer);
        });
    }

    @Test
    void lateTakeoverKeepsTheCommitTimesOfTheInheritedLog() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "data"));
            first.close();
            long closeMillis = cluster.simulation.getTimeMillis();
            cluster.sleepMillis(600_000);

            Container second = cluster.openContainer("b");
            cluster.await(second.checkpointNow());

            assertThat(cluster.await(second.findOffset(writer.segmentId(), closeMillis)))
                    .isEqualTo(4);
        });
    }

    @Test
    void epochStartedWithToleratedSkewExpiresNothingEarly() {
        runScenario(cluster -> {
            cluster.store.setClockSkew(Duration.ofSeconds(-25));
            Container container = cluster.openContainer("a");
            Writer writer = createSegment(cluster, container, new RetentionPolicy(300_000, 0));
            cluster.append(container, writer.newAppend(1, "data"));

            cluster.store.setClockSkew(Duration.ZERO);
            cluster.sleepMillis(295_000);

            assertThat(getStartOffset(cluster, container, writer)).isZero();
        });
    }

    @Test
    void operatorPausesAndResumesRetention() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = createSegment(cluster, container, new RetentionPolicy(1000, 0));
            cluster.await(container.setRetentionPaused(true));
            cluster.append(container, writer.newAppend(1, "data"));
            cluster.sleepMillis(60_000);
            assertThat(getStartOffset(cluster, container, writer)).isZero();

            cluster.await(container.setRetentionPaused(false));
            cluster.sleepMillis(10_000);
            assertThat(getStartOffset(cluster, container, writer)).isEqualTo(4);
        });
    }

    @Test
    void idleWriterExpiresOnlyAfterItsLastAppendIsTruncated() {
        GcSettings defaults = GcSettings.DEFAULT;
        var settings = new GcSettings(
                defaults.interval(),
                1,
                defaults.maxClockSkew(),
                Duration.ofMinutes(1),
                defaults.fencedEpochAuditDelays(),
                defaults.auditRotationInterval());
        runScenario(ContainerConfig.DEFAULT.withGc(settings), cluster -> {
            Container first = cluster.openContainer("a");
            Writer truncated = cluster.createSegment(first, "truck");
            Writer retained = cluster.openWriter(first, truncated.segmentId(), new UUID(0, 2));
            cluster.append(first, truncated.newAppend(1, "one"));
            cluster.append(first, retained.newAppend(1, "two"));
            cluster.await(first.truncateSegment(truncated.segmentId(), 5));
            cluster.sleepMillis(180_000);

            Container second = cluster.openContainer("b");
            cluster.assertFailure(
                    ErrorCode.WRITER_NOT_FOUND, cluster.startAppend(second, truncated.newAppend(1, "one")));
            assertThat(cluster.append(second, retained.newAppend(1, "two"))).isEqualTo(3);
        });
    }

    @Test
    void writersExpireAlthoughEveryEpochIsShorterThanTheSweepInterval() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            // Generations share the serials of segment ids, so nearly every random start of a sweep is now past the
            // end.
            cluster.await(container.openWriters(IntStream.range(0, 1000)
                    .mapToObj(index -> new WriterKey(writer.segmentId(), new UUID(1, index)))
                    .toList()));
            cluster.await(container.checkpointNow());
            container.close();
            cluster.sleepMillis(
                    GcSettings.DEFAULT.writerIdleTimeout().plusMinutes(1).toMillis());

            Container successor = cluster.openContainer("b");
            cluster.sleepMillis(60_000);

            cluster.assertFailure(
                    ErrorCode.WRITER_NOT_FOUND, cluster.startAppend(successor, writer.newAppend(1, "data")));
        });
    }

    /** Suspends {@code machine} for a day, after its background work has ended, so that no response corrects its estimate. */
    private static void suspendIdleMachine(TestCluster cluster, SimulatedProcess machine) {
        cluster.sleepMillis(120_000);
        machine.suspend();
        cluster.sleepMillis(Duration.ofDays(1).toMillis());
        machine.resume();
    }

    /** Asserts that lookups and 5 minutes of retention date a recent 4-byte append at most 30 s after {@code appendMillis}. */
    private static void assertAgesFrom(long appendMillis, TestCluster cluster, Container owner, Writer writer) {
        cluster.sleepMillis(295_000);
        assertThat(getStartOffset(cluster, owner, writer)).isZero();
        assertThat(cluster.await(owner.findOffset(writer.segmentId(), appendMillis)))
                .isZero();
        assertThat(cluster.await(owner.findOffset(writer.segmentId(), appendMillis + 30_000)))
                .isEqualTo(4);
        cluster.sleepMillis(35_000);
        assertThat(getStartOffset(cluster, owner, writer)).isEqualTo(4);
    }

    private static Writer createSegment(TestCluster cluster, Container container, RetentionPolicy retention) {
        Writer writer = cluster.createSegment(container, "truck");
        cluster.await(container.setRetention(writer.segmentId(), retention));
        return writer;
    }

    private static long getStartOffset(TestCluster cluster, Container container, Writer writer) {
        return cluster.await(container.getSegmentInfo(writer.segmentId())).startOffset();
    }
}
