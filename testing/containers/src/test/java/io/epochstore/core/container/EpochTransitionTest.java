package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.CONTAINER_ID;
import static io.epochstore.core.container.TestCluster.TRANSIENT_FAILURE;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.HandoffGrant;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.Termination;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.core.tools.inspect.ObjectDecoder;
import io.epochstore.core.tools.inspect.RetirementCheck;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest.Operation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EpochTransitionTest {
    private static final String SECOND_RECORD = "c3/epoch/E2";

    @Test
    void laterEpochCountsOnlyIfAnotherProcessHasClaimedIt() {
        runScenario(cluster -> {
            cluster.openContainer("a").close();
            cluster.openContainer("a").close();
            ContainerRuntime node = cluster.getRuntime("a");
            assertThat(cluster.await(node.hasLaterEpoch(CONTAINER_ID, 1))).isFalse();

            var store =
                    new ContainerStore(cluster.store.getBackingStore(), TestCluster.CLUSTER.clusterId(), CONTAINER_ID);
            var _ = new Takeover(store, cluster.environment).claim("a", TakeoverHint.NONE);

            assertThat(cluster.await(node.hasLaterEpoch(CONTAINER_ID, 1))).isTrue();
        });
    }

    @Test
    void handoffNeedsNoSealAndReadsOnlyToConfirmLogSlots() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            Container target = cluster.createContainer("target", CONTAINER_ID);
            cluster.await(target.prefetch(owner.getStatus().hint()));
            HandoffOffer offer = cluster.await(target.createOffer(1));
            cluster.sleepMillis(500);
            Set<String> keys = new LinkedHashSet<>();
            Set<String> createdKeys = new LinkedHashSet<>();
            cluster.store.addObserver(request -> {
                // A hedged create reads its own object back.
                String clientKey = request.clientName() + " " + request.key();
                if (request.operation() != Operation.READ || !createdKeys.contains(clientKey)) {
                    keys.add(request.operation() + " " + request.key());
                }
                if (request.operation() == Operation.CREATE) {
                    createdKeys.add(clientKey);
                }
            });

            CompletableFuture<Long> lastAppend = cluster.startAppend(owner, writer.newAppend(1, "one"));
            cluster.await(
                    target.acceptHandoff(cluster.await(owner.handOffTo(offer)).orElseThrow()));
            cluster.append(target, writer.newAppend(2, "two"));

            assertThat(keys)
                    .containsExactlyInAnyOrder(
                            "CREATE c3/E1/log/O2",
                            "READ c3/E1/fence/O0",
                            "READ c3/E1/fence/O1",
                            "CREATE c3/epoch/E2",
                            "CREATE c3/E2/journal/O1",
                            "READ c3/E2/journal/O2",
                            "READ c3/E2/log/O0",
                            "READ c3/epoch/E3",
                            "CREATE c3/E2/log/O0",
                            "READ c3/E2/fence/O0",
                            "READ c3/E2/fence/O1");
            assertThat(cluster.await(lastAppend)).isZero();
            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("onetwo");
        });
    }

    @Test
    void checkForAnUnusedEpochAddsNoRoundTripToAHandoff() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("owner");
            Container target = cluster.createContainer("target", CONTAINER_ID);
            cluster.await(target.prefetch(owner.getStatus().hint()));
            HandoffOffer offer = cluster.await(target.createOffer(1));
            Set<String> expectedKeys = Set.of("c3/E2/journal/O1", "c3/E2/journal/O2", "c3/E2/log/O0", "c3/epoch/E3");
            Set<String> pendingKeys = new LinkedHashSet<>();
            var release = new CompletableFuture<Void>();
            cluster.store.setFaultInjector(request -> {
                if (!expectedKeys.contains(request.key())) {
                    return new StoreFault.None();
                }
                pendingKeys.add(request.key());
                return new StoreFault.Hold(release);
            });

            var accepted =
                    target.acceptHandoff(cluster.await(owner.handOffTo(offer)).orElseThrow());
            cluster.sleepMillis(1000);

            assertThat(pendingKeys).isEqualTo(expectedKeys);
            release.complete(null);
            cluster.await(accepted);
        });
    }

    @Test
    void grantServesOnlyTheInstanceThatMadeTheOffer() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "one"));
            HandoffOffer offer = cluster.await(
                    cluster.createContainer("target", CONTAINER_ID).createOffer(1));
            HandoffGrant grant = cluster.await(owner.handOffTo(offer)).orElseThrow();

            Container restarted = cluster.createContainer("target", CONTAINER_ID);
            cluster.await(restarted.createOffer(1));

            assertThat(cluster.await(restarted.acceptHandoff(grant)).epoch()).isEqualTo(3);
            assertThat(cluster.readAll(restarted, writer)).isEqualTo("one");
        });
    }

    @Test
    void contenderThatRecreatesALostEpochRecordAnswersNothing() {
        runScenario(cluster -> {
            cluster.useBuckets(3, 0);
            Writer writer = cluster.createSegment(cluster.openContainer("first"), "a");
            CompletableFuture<Void> release = cluster.holdCreates("paused", SECOND_RECORD);
            Container paused = cluster.createContainer("paused", CONTAINER_ID);
            var _ = paused.open(TakeoverHint.NONE);
            cluster.sleepMillis(1000);
            Container owner = cluster.openContainer("owner");
            cluster.append(owner, writer.newAppend(1, "one"));
            CompletableFuture<SegmentInfo> query = paused.getSegmentInfo(writer.segmentId());
            CompletableFuture<Long> append = cluster.startAppend(paused, writer.newAppend(1, "other"));

            byte[] lostRecord = cluster.getObjects().remove(SECOND_RECORD);
            release.complete(null);

            assertThat(cluster.await(paused.getTermination()).reason()).isEqualTo(Termination.Reason.FENCED);
            cluster.assertFailure(ErrorCode.NOT_OWNER, query);
            assertThat(append).isCompletedExceptionally();

            Container next = cluster.createContainer("next", CONTAINER_ID);
            CompletableFuture<ContainerStatus> opened = next.open(TakeoverHint.NONE);
            cluster.sleepMillis(5000);
            assertThat(next.getStatus().state()).isEqualTo(ContainerStatus.State.DAMAGED);
            cluster.append(owner, writer.newAppend(2, "two"));
            cluster.getObjects().put(SECOND_RECORD, lostRecord);
            cluster.await(opened);
            assertThat(cluster.readAll(next, writer)).isEqualTo("onetwo");
        });
    }

    @Test
    void appendSurvivesLogBucketsThatFailInTurn() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            failLogBucket(cluster, 1);
            cluster.append(owner, writer.newAppend(1, "one"));
            owner.close();
            cluster.sleepMillis(1000);

            failLogBucket(cluster, 2);
            cluster.openContainer("second").close();
            assertThat(cluster.findKeys("c3/E1/log/O2")).contains("c3/E1/log/O2");

            // Only the copy in the chunk bucket is left.
            cluster.getObjects().remove("c3/E1/log/O2.b2");
            failLogBucket(cluster, 3);
            assertThat(cluster.readAll(cluster.openContainer("third"), writer)).isEqualTo("one");
        });
    }

    @Test
    void takeoverRepeatsARefusedCopyWhileAnotherLogBucketIsLost() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "one"));
            owner.close();
            failLogBucket(cluster, 3);
            long refusalEndMillis = cluster.simulation.getTimeMillis() + 1000;
            cluster.store.setFaultInjector(request -> {
                if (request.key().endsWith(".b2") && cluster.simulation.getTimeMillis() < refusalEndMillis) {
                    return TestCluster.REJECTION;
                }
                return request.key().endsWith(".b3") ? TRANSIENT_FAILURE : new StoreFault.None();
            });

            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("one");
        });
    }

    @Test
    void retirementWaitsForTheRecordAfterTheCheckpoint() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 1);
            cluster.createSegment(cluster.openContainer("owner"), "a");
            Container next = cluster.openContainer("next");
            var release = new CompletableFuture<Void>();
            // An inspector reads for most of a second, in which the owner must not write the next record.
            cluster.store.addObserver(request -> {
                if (request.operation() == Operation.CREATE
                        && ChunkKey.parse(request.key()).orElse(null) instanceof JournalKey key
                        && cluster.createDecoder().decodeMetadata(key).orElse(null)
                                instanceof ObjectDecoder.JournalContent(long _, JournalRecord.Delta delta)
                        && delta.edits().stream().anyMatch(JournalEdit.AdvanceLog.class::isInstance)) {
                    cluster.injectFault(
                            later -> later.key()
                                    .equals(key.withOffset(key.offset() + 1).format()),
                            new StoreFault.Hold(release));
                }
            });
            while (!cluster.createInspector()
                    .getVersion()
                    .journal()
                    .inheritedLog()
                    .isEmpty()) {
                cluster.sleepMillis(1);
            }

            assertThat(RetirementCheck.needsBucket(cluster.createInspector(), 1, 0))
                    .isTrue();
            release.complete(null);
            cluster.await(next.collectNow());
            assertThat(RetirementCheck.needsBucket(cluster.createInspector(), 1, 0))
                    .isFalse();
        });
    }

    @Test
    void damagedExtentKeepsEveryCopyOfItsLogChunk() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "one"));
            cluster.sleepMillis(1000);
            owner.close();
            List<byte[]> copies = cluster.findKeys("E1/log/O2").stream()
                    .map(cluster.getObjects()::get)
                    .toList();
            copies.forEach(bytes -> bytes[bytes.length - 1]++);

            Container next = cluster.openContainer("next");
            cluster.await(next.checkpointNow());
            copies.forEach(bytes -> bytes[bytes.length - 1]--);

            cluster.await(next.collectNow());
            assertThat(cluster.runFsck().problems()).isEmpty();
            for (int bucket = 1; bucket <= 3; bucket++) {
                failLogBucket(cluster, bucket);
                assertThat(cluster.readAll(next, writer)).isEqualTo("one");
            }
        });
    }

    @Test
    void readOnlyRecoveryNeedsTwoCopiesOfTheLastSlot() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "one"));
            cluster.sleepMillis(1000);
            cluster.injectFault(request -> request.key().matches(".*\\.b[23]"), TRANSIENT_FAILURE);
            CompletableFuture<Long> append = cluster.startAppend(owner, writer.newAppend(2, "two"));
            cluster.sleepMillis(1000);
            assertThat(append).isNotDone();
            owner.close();
            cluster.sleepMillis(1000);

            cluster.injectFault(request -> request.key().endsWith(".b3"), TestCluster.REJECTION);
            assertThatThrownBy(() -> cluster.openStoredSegment("a"))
                    .hasMessageContaining("c3/E1/log/O3.b3")
                    .hasMessageContaining("where the log ends");
            cluster.clearFaults();
            assertThat(cluster.runFsck().segments())
                    .singleElement()
                    .extracting(FsckReport.Segment::length)
                    .isEqualTo(3L);
        });
    }

    private static void failLogBucket(TestCluster cluster, int bucket) {
        cluster.injectFault(request -> request.key().endsWith(".b" + bucket), TRANSIENT_FAILURE);
    }
}
