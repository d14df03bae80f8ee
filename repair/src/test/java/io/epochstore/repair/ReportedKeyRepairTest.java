package io.epochstore.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.LogQuorum;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.repair.fsck.Problem;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Repairs of an intact container with a running owner, for which the operator reports a key. */
class ReportedKeyRepairTest {
    private static final List<RepairCluster.Layout> LAYOUTS =
            List.of(RepairCluster.Layout.DEFAULT, RepairCluster.Layout.REPLICATED_LOG);
    private static final int MAX_CREATES_BEFORE_APPEND = 12;

    /** Chooses a key whose absence the store cannot tell from a loss. */
    enum FreeKey {
        EPOCH_RECORD,
        JOURNAL_SLOT,
        LOG_SLOT;

        ChunkKey selectKey(ContainerInspector.Version version) {
            return switch (this) {
                case EPOCH_RECORD ->
                    new EpochKey(RepairCluster.CONTAINER_ID, version.journal().epoch() + 1);
                case JOURNAL_SLOT -> version.getJournalEnd();
                case LOG_SLOT -> version.getLogEnd();
            };
        }
    }

    @ParameterizedTest
    @EnumSource
    void pausedOwnerAcknowledgesNothingAfterTheRepair(FreeKey freeKey) {
        runScenarios((cluster, fixture) -> {
            RepairCluster.Node pausedOwner = fixture.owner;
            pausedOwner.process().pause();
            ContainerInspector.Version version = cluster.recoverVersion();
            List<LogKey> nextLogSlot = version.journal()
                    .listLogCopies(version.getLogEnd().offset() + (freeKey == FreeKey.LOG_SLOT ? 1 : 0));

            List<RepairReport> reports =
                    cluster.await(startRepair(cluster, freeKey).reports());
            cluster.commitDecision(new Decision.Resolve(_ -> true, Decision.Action.SEAL, /* keepsRetention= */ false));
            cluster.commitDecision(new Decision.Release(/* discardsLostAndFound= */ false));
            fixture.owner = cluster.startServingNode();
            fixture.collectGarbage();
            fixture.collectGarbage();

            assertThat(reports).hasSize(1);
            assertThat(fixture.getInfo().sealed()).isEqualTo(freeKey != FreeKey.EPOCH_RECORD);
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaabbb");
            assertThat(cluster.runFsck().problems()).isEmpty();
            assertThat(nextLogSlot)
                    .as("seals in the first log slot that is not reported")
                    .filteredOn(copy -> cluster.getObjects().containsKey(copy.format()))
                    .hasSizeGreaterThanOrEqualTo(LogQuorum.computeMajority(nextLogSlot.size()));
            pausedOwner.process().resume();
            fixture.owner = pausedOwner;
            assertThatThrownBy(() -> fixture.appendText("###")).isInstanceOf(ContainerException.class);
        });
    }

    @ParameterizedTest
    @EnumSource
    void keepsAnAppendThatRacesWithTheSeals(FreeKey freeKey) {
        IntStream.rangeClosed(1, MAX_CREATES_BEFORE_APPEND)
                .forEach(createCount -> runScenarios((cluster, fixture) -> {
                    RepairCluster.RepairProcess repair = startRepair(cluster, freeKey);
                    var remainingCreates = new AtomicInteger(createCount);
                    var reached = new CompletableFuture<Void>();
                    var release = new CompletableFuture<Void>();
                    cluster.store.setFaultInjector(request -> {
                        if (request.operation() == StoreRequest.Operation.CREATE
                                && request.clientName().equals(repair.process().getName())
                                && remainingCreates.decrementAndGet() <= 0) {
                            reached.complete(null);
                            return new StoreFault.Hold(release);
                        }
                        return new StoreFault.None();
                    });
                    cluster.await(reached);
                    CompletableFuture<Long> append = RepairCluster.startAppend(
                            fixture.owner.container(), fixture.writer.newAppend(fixture.generation, 3, "ccc"));
                    cluster.sleepMillis(2000);
                    RepairCluster.Node contender = cluster.startNode();
                    CompletableFuture<SegmentInfo> creation =
                            contender.container().createSegment("other", RetentionPolicy.KEEP_ALL, 0);
                    cluster.sleepMillis(3000);
                    release.complete(null);
                    cluster.await(repair.reports());
                    contender.process().kill();
                    fixture.replaceOwner();

                    assertThat(fixture.readText(0, Long.MAX_VALUE))
                            .startsWith(append.state() == Future.State.SUCCESS ? "aaabbbccc" : "aaabbb");
                    if (creation.state() == Future.State.SUCCESS) {
                        assertThat(cluster.await(fixture.owner.container().getSegmentInfo("other"))
                                        .segmentId())
                                .isEqualTo(creation.resultNow().segmentId());
                    }
                }));
    }

    @ParameterizedTest
    @EnumSource
    void ownerThatKeepsWritingRefutesTheReport(FreeKey freeKey) {
        runScenarios((cluster, fixture) -> {
            RepairCluster.RepairProcess repair = startRepair(cluster, freeKey);
            cluster.sleepMillis(8000);
            while (!repair.reports().isDone()) {
                fixture.appendText("c");
                cluster.sleepMillis(2000);
            }

            assertThat(cluster.await(repair.reports())).isEmpty();
            assertThat(cluster.recoverVersion().journal().epoch()).isOne();
        });
    }

    @Test
    void nodeCannotOvertakeTheRepairOfAReportedJournalSlot() {
        runScenarios((cluster, fixture) -> {
            String key = cluster.recoverVersion().getJournalEnd().format();
            RepairCluster.RepairProcess repair = startRepair(cluster, FreeKey.JOURNAL_SLOT);
            var reached = new CompletableFuture<Void>();
            var release = new CompletableFuture<Void>();
            cluster.store.setFaultInjector(request -> {
                if (request.operation() == StoreRequest.Operation.CREATE
                        && request.key().contains("/table/")) {
                    reached.complete(null);
                    return new StoreFault.Hold(release);
                }
                return new StoreFault.None();
            });
            cluster.await(reached);
            fixture.owner = cluster.startNode();
            cluster.waitForState(fixture.owner, ContainerStatus.State.DAMAGED);
            release.complete(null);

            assertThat(cluster.await(repair.reports()))
                    .flatExtracting(RepairReport::damagedObjects)
                    .extracting(Problem::subject)
                    .containsExactly(key);
            cluster.waitForState(fixture.owner, ContainerStatus.State.SERVING);
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaabbb");
        });
    }

    /** The node claims the next epoch during the wait for a checkpoint, or between the fence and the terminal record. */
    @ParameterizedTest
    @CsvSource({"LOG_SLOT, false", "LOG_SLOT, true", "JOURNAL_SLOT, false", "JOURNAL_SLOT, true"})
    void takeoverThatOvertakesTheRepairDoesNotHideTheReportedLoss(FreeKey freeKey, boolean followsFence) {
        runScenarios((cluster, fixture) -> {
            fixture.owner.process().kill();
            String key = freeKey.selectKey(cluster.recoverVersion()).format();
            RepairCluster.RepairProcess repair = startRepair(cluster, freeKey);
            var reached = new CompletableFuture<Void>();
            var release = new CompletableFuture<Void>();
            cluster.store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.CREATE
                            && request.key().endsWith("/epoch/E2")
                            && reached.complete(null)
                            && followsFence
                    ? new StoreFault.Hold(release)
                    : new StoreFault.None());
            if (followsFence) {
                cluster.await(reached);
            } else {
                cluster.sleepMillis(8000);
            }
            fixture.replaceOwner();
            release.complete(null);

            assertThat(cluster.await(repair.reports()))
                    .flatExtracting(RepairReport::damagedObjects)
                    .extracting(Problem::subject)
                    .containsExactly(key);

            fixture.replaceOwner();
            assertThat(fixture.getInfo().suspended()).isTrue();
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaabbb");
        });
    }

    @Test
    void otherKeysChangeNothing() {
        runScenarios((cluster, fixture) -> {
            List<ChunkKey> keys = Stream.concat(
                            cluster.getObjects().keySet().stream(),
                            Stream.of(
                                            "epoch/E3",
                                            "E1/log/O40",
                                            "E1/journal/O40",
                                            "E2/log/O0",
                                            "E2/journal/O1",
                                            "E1/table/O40",
                                            "E1/pack/O40")
                                    .map(suffix -> "c3/" + suffix))
                    .map(key -> ChunkKey.parse(key).orElseThrow())
                    .toList();

            assertThat(cluster.await(startRepair(cluster, keys).reports())).isEmpty();
            assertThat(fixture.appendText("ccc")).isEqualTo(6);
        });
    }

    private static RepairCluster.RepairProcess startRepair(RepairCluster cluster, FreeKey freeKey) {
        return startRepair(cluster, List.of(freeKey.selectKey(cluster.recoverVersion())));
    }

    private static RepairCluster.RepairProcess startRepair(RepairCluster cluster, List<ChunkKey> keys) {
        return cluster.startRepair(cluster.createOptions(keys, /* dryRun= */ false));
    }

    private static void runScenarios(BiConsumer<RepairCluster, RepairTest.Fixture> scenario) {
        LAYOUTS.forEach(layout -> RepairCluster.runScenario(0, layout, cluster -> {
            var fixture = new RepairTest.Fixture(cluster);
            fixture.appendText("aaa");
            fixture.collectGarbage();
            fixture.appendText("bbb");
            fixture.collectGarbage();
            cluster.sleepMillis(60_000);
            scenario.accept(cluster, fixture);
        }));
    }
}
