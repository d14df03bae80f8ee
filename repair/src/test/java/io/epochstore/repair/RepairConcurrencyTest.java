package io.epochstore.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Repairs that are interrupted, or that race with each other and with nodes. */
class RepairConcurrencyTest {
    private static final int SEED_COUNT = Integer.getInteger("epochstore.repair.seeds", 2);
    private static final int STEP_COUNT = 60;

    /** Chooses an object on which the container depends. */
    enum Target {
        TABLE,
        JOURNAL_RECORD,
        EPOCH_RECORD,
        LOG_CHUNK,
        DATA_CHUNK;

        ChunkKey selectKey(ContainerInspector.Version version) {
            JournalState journal = version.journal();
            return switch (this) {
                case TABLE -> journal.tables().getFirst().key();
                case JOURNAL_RECORD -> version.getJournalEnd().withOffset(journal.offset());
                case EPOCH_RECORD -> new EpochKey(journal.containerId(), journal.epoch());
                case LOG_CHUNK -> version.liveLog().getFirst().getHeader().key();
                case DATA_CHUNK ->
                    version.metadata().scanAllExtents().toList().getLast().chunk();
            };
        }
    }

    private record DamagedHistory(RepairCluster cluster, RandomHistory history, InjectedDamage damage) {
        static DamagedHistory create(RepairCluster cluster, Target target) {
            var history = new RandomHistory(cluster);
            history.runSteps(STEP_COUNT);
            cluster.await(history.getContainer().collectNow());
            history.appendToEachSegment();
            history.pauseOwner();
            cluster.sleepMillis(2000);
            String key = target.selectKey(cluster.recoverVersion()).format();
            return new DamagedHistory(
                    cluster,
                    history,
                    InjectedDamage.inject(
                            cluster,
                            key,
                            target == Target.DATA_CHUNK
                                    ? InjectedDamage.Kind.DELETE
                                    : InjectedDamage.Kind.FLIP_FIRST_BYTE));
        }

        void checkContainer(RepairCluster.Node owner, List<RepairReport> reports) {
            history.resumeFencedOwners();
            new RepairChecker(cluster, owner, history.getSegments(), List.of(damage), reports).checkContainer();
        }
    }

    @ParameterizedTest
    @EnumSource
    void secondRunCompletesAnInterruptedRepair(Target target) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var interrupted = new AtomicBoolean(true);
            for (int createCount = 1; interrupted.get(); createCount++) {
                var remainingCreates = new AtomicInteger(createCount);
                RepairCluster.runScenario(seed, cluster -> {
                    DamagedHistory damaged = DamagedHistory.create(cluster, target);
                    List<RepairReport> planned =
                            cluster.await(cluster.startRepair(cluster.createOptions(List.of(), /* dryRun= */ true))
                                    .reports());
                    interrupted.set(runUntilKilled(cluster, remainingCreates));
                    cluster.runRepair();
                    damaged.checkContainer(cluster.startServingNode(), planned);
                });
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void concurrentRepairsReportEachLossOnce(Target target) {
        for (int seed = 0; seed < 3 * SEED_COUNT; seed++) {
            RepairCluster.runScenario(seed, cluster -> {
                DamagedHistory damaged = DamagedHistory.create(cluster, target);
                RepairCluster.RepairProcess first = cluster.startRepair();
                cluster.sleepMillis(cluster.simulation.newRandom().nextInt(3000));
                List<RepairReport> reports = new ArrayList<>(cluster.runRepair());
                reports.addAll(cluster.await(first.reports()));
                assertThat(reports).isNotEmpty();
                damaged.checkContainer(cluster.startServingNode(), reports);
            });
        }
    }

    @ParameterizedTest
    @EnumSource
    void nodeThatKeepsReopeningServesAfterTheRepair(Target target) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            RepairCluster.runScenario(seed, cluster -> {
                DamagedHistory damaged = DamagedHistory.create(cluster, target);
                RepairCluster.Node node = cluster.startNode();
                cluster.sleepMillis(10_000);
                RepairCluster.RepairProcess repair = cluster.startRepair();
                for (int poll = 0; poll < 1200; poll++) {
                    var _ = node.container().listSegments("", "", 1);
                    cluster.sleepMillis(50);
                    if (node.container().getTermination().isDone()) {
                        node = cluster.startNode();
                    }
                }
                assertThat(repair.reports()).isDone();
                assertThat(node.container().getStatus().state()).isEqualTo(ContainerStatus.State.SERVING);
                damaged.checkContainer(node, cluster.await(repair.reports()));
            });
        }
    }

    /** The owner commits between the repair's listing and its fence, and the store accepts a create of an existing key. */
    @ParameterizedTest
    @CsvSource({"0, /fence/O0, true, false", "3, /fence/O1, false, false", "3, /fence/O1, false, true"})
    void repairOverwritesNoCommittedSlot(
            int logBucketCount, String fenceKeyPart, boolean collectsLog, boolean delaysThirdCopy) {
        RepairCluster.runScenario(0, new RepairCluster.Layout(1, logBucketCount), cluster -> {
            Container owner = cluster.startServingNode().container();
            long segmentId = cluster.await(owner.createSegment("truck", RetentionPolicy.KEEP_ALL, 0))
                    .segmentId();
            var writer = new ModelSegment.Writer(new WriterKey(segmentId, new UUID(0, 1)));
            long generation = cluster.openWriter(owner, writer.key).generation();
            InjectedDamage.inject(cluster, "c3/epoch/E1", InjectedDamage.Kind.FLIP_LAST_BYTE);
            var fenceSent = new CompletableFuture<Void>();
            var release = new CompletableFuture<Void>();
            List<String> overwrittenKeys = new ArrayList<>();
            cluster.store.setFaultInjector(request -> {
                if (request.operation() != StoreRequest.Operation.CREATE
                        || !request.clientName().startsWith("repair")) {
                    return new StoreFault.None();
                }
                if (request.key().contains(fenceKeyPart)) {
                    fenceSent.complete(null);
                    return new StoreFault.Hold(release);
                }
                if (request.key().matches("c3/E1/(log|journal)/.*")
                        && cluster.getObjects().containsKey(request.key())) {
                    overwrittenKeys.add(request.key());
                }
                return new StoreFault.OverwriteObject();
            });
            RepairCluster.RepairProcess repair = cluster.startRepair();
            cluster.await(fenceSent);
            cluster.store.setLatencyModel(request ->
                    Duration.ofMillis(delaysThirdCopy && request.key().matches(".*/log/.*\\.b3") ? 200 : 5));
            CompletableFuture<?> append = RepairCluster.startAppend(owner, writer.newAppend(generation, 1, "appended"));
            // Two copies commit only with a journal record, and the journal is already fenced.
            boolean isAcknowledged = cluster.await(append.handle((_, failure) -> failure == null));
            assertThat(isAcknowledged).as("append is acknowledged").isEqualTo(!delaysThirdCopy);
            if (collectsLog) {
                cluster.await(owner.collectNow());
            }

            release.complete(null);
            cluster.await(repair.reports());

            assertThat(cluster.readText(cluster.startServingNode().container(), segmentId, 0, Long.MAX_VALUE))
                    .isEqualTo("appended");
            assertThat(overwrittenKeys).isEmpty();
        });
    }

    /** Kills a repair as it sends a PUT, and returns false if it finished earlier. Of its many log seals, few count. */
    private static boolean runUntilKilled(RepairCluster cluster, AtomicInteger remainingCreates) {
        RepairCluster.RepairProcess repair = cluster.startRepair();
        var logSealCount = new AtomicInteger();
        cluster.store.setFaultInjector(request -> {
            if (request.operation() == StoreRequest.Operation.CREATE
                    && request.clientName().equals(repair.process().getName())
                    && (!request.key().contains("/log/") || logSealCount.getAndIncrement() % 300 < 2)
                    && remainingCreates.decrementAndGet() == 0) {
                repair.process().kill();
            }
            return new StoreFault.None();
        });
        while (!repair.process().isKilled() && !repair.reports().isDone()) {
            cluster.sleepMillis(500);
        }
        return repair.process().isKilled();
    }
}
