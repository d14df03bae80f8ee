package io.epochstore.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.tools.inspect.StoredContainer;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.repair.fsck.Problem;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Single cases of damage that {@link RepairSimulationTest} does not produce. */
class RepairTest {
    /** A container with the segment "truck". */
    static final class Fixture {
        final RepairCluster cluster;
        final long segmentId;
        final ModelSegment.Writer writer;
        final long generation;
        RepairCluster.Node owner;

        Fixture(RepairCluster cluster) {
            this.cluster = cluster;
            owner = cluster.startServingNode();
            segmentId = cluster.await(owner.container().createSegment("truck", RetentionPolicy.KEEP_ALL, 0))
                    .segmentId();
            writer = new ModelSegment.Writer(new WriterKey(segmentId, new UUID(0, 1)));
            generation = cluster.openWriter(owner.container(), writer.key).generation();
        }

        long appendText(String text) {
            writer.lastSequence++;
            return cluster.await(RepairCluster.startAppend(
                    owner.container(), writer.newAppend(generation, writer.lastSequence, text)));
        }

        long appendWithNewWriter(long targetId, String text) {
            var other = new ModelSegment.Writer(new WriterKey(
                    targetId, new UUID(1, cluster.environment.random().nextLong())));
            long otherGeneration =
                    cluster.openWriter(owner.container(), other.key).generation();
            return cluster.await(
                    RepairCluster.startAppend(owner.container(), other.newAppend(otherGeneration, 1, text)));
        }

        String readText(long startOffset, long endOffset) {
            return cluster.readText(owner.container(), segmentId, startOffset, endOffset);
        }

        SegmentInfo getInfo() {
            return cluster.await(owner.container().getSegmentInfo(segmentId));
        }

        void collectGarbage() {
            cluster.await(owner.container().collectNow());
            cluster.await(owner.container().auditNow(Format.FIRST_EPOCH));
        }

        void replaceOwner() {
            owner.process().kill();
            owner = cluster.startServingNode();
        }

        int getFirstBlockBytes() {
            return cluster.recoverVersion()
                    .metadata()
                    .scanAllExtents()
                    .findFirst()
                    .orElseThrow()
                    .getLocation()
                    .getBlockBytes();
        }

        String getFirstChunkKey() {
            return cluster.recoverVersion()
                    .metadata()
                    .scanAllExtents()
                    .findFirst()
                    .orElseThrow()
                    .chunk()
                    .format();
        }

        void damageObject(String key, InjectedDamage.Kind kind) {
            InjectedDamage.inject(cluster, key, kind);
        }

        /** Makes segments of all bytes in lost+found that have a proved position. */
        void adoptAll() {
            commitDecision(new Decision.Adopt(_ -> true));
        }

        /** Ends all suspensions, and requires that "ccc" is then appended directly after {@code expectedText}. */
        void assertWritableAfterReopening(String expectedText) {
            commitDecision(new Decision.Resolve(_ -> true, Decision.Action.REOPEN, /* keepsRetention= */ false));
            long reopenedId =
                    cluster.await(owner.container().getSegmentInfo("truck")).segmentId();
            assertThat(appendWithNewWriter(reopenedId, "ccc")).isEqualTo(expectedText.length());
            assertThat(cluster.readText(owner.container(), reopenedId, 0, Long.MAX_VALUE))
                    .isEqualTo(expectedText + "ccc");
            collectGarbage();
            assertThat(cluster.runFsck().problems()).isEmpty();
        }

        RepairReport commitDecision(Decision decision) {
            List<RepairReport> reports = cluster.commitDecision(decision);
            assertThat(reports).hasSize(1);
            replaceOwner();
            return reports.getFirst();
        }

        RepairReport repairOnce() {
            List<RepairReport> reports = cluster.runRepair();
            assertThat(reports).hasSize(1);
            replaceOwner();
            return reports.getFirst();
        }
    }

    static void runScenario(BiConsumer<RepairCluster, Fixture> scenario) {
        RepairCluster.runScenario(0, cluster -> scenario.accept(cluster, new Fixture(cluster)));
    }

    @Test
    void corruptChunkLosesOneBlockAndIsPinnedUntilItsRelease() {
        runScenario((cluster, fixture) -> {
            String text = "a".repeat(1 << 20) + "b".repeat(2 << 20);
            fixture.appendText(text);
            fixture.collectGarbage();
            int blockBytes = fixture.getFirstBlockBytes();
            String key = fixture.getFirstChunkKey();
            fixture.damageObject(key, InjectedDamage.Kind.FLIP_FIRST_BYTE);

            RepairReport report = fixture.repairOnce();

            assertThat(report.lostRanges())
                    .containsExactly(new FsckReport.LostRange(fixture.segmentId, "truck", 0, blockBytes, key));
            assertThat(fixture.readText(blockBytes, Long.MAX_VALUE)).isEqualTo(text.substring(blockBytes));
            assertThat(fixture.appendText("c")).isEqualTo(text.length());
            fixture.collectGarbage();
            assertThat(cluster.getObjects()).containsKey(key);

            assertThat(cluster.commitDecision(new Decision.Release(/* discardsLostAndFound= */ false)))
                    .singleElement()
                    .returns(true, RepairReport::released)
                    .returns(List.of(), RepairReport::lostRanges);
            fixture.replaceOwner();
            fixture.collectGarbage();
            assertThat(cluster.getObjects()).doesNotContainKey(key);
            assertThat(cluster.runFsck())
                    .returns(List.of(), FsckReport::problems)
                    .returns(List.of(), FsckReport::quarantine)
                    .returns(report.lostRanges(), FsckReport::lostRanges);
        });
    }

    @Test
    void rangeThatACheckpointFoundDamagedIsAProblemUntilItIsRepaired() {
        runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            String key = cluster.recoverVersion().getLogEnd().format();
            fixture.appendText("bbb");
            fixture.appendText("ccc");
            fixture.damageObject(key, InjectedDamage.Kind.FLIP_LAST_BYTE);
            fixture.replaceOwner();
            fixture.collectGarbage();
            assertThat(cluster.runFsck().problems())
                    .extracting(Problem::subject)
                    .containsExactly(key);

            RepairReport report = fixture.repairOnce();

            assertThat(report.lostRanges())
                    .containsExactly(new FsckReport.LostRange(fixture.segmentId, "truck", 3, 6, key));
            assertThat(fixture.readText(0, 3) + fixture.readText(6, 9)).isEqualTo("aaaccc");
            fixture.collectGarbage();
            assertThat(cluster.runFsck().problems()).isEmpty();
            assertThat(cluster.getObjects()).containsKey(key);
        });
    }

    @Test
    void toolsNameAnObjectWhoseGetsAlwaysFail() {
        runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.collectGarbage();
            fixture.owner.process().kill();
            String key = fixture.getFirstChunkKey();
            ObjectStore objects = failReads(cluster.store.getBackingStore(), key::equals);
            cluster.repairStoreDecorator = store -> failReads(store, key::equals);
            cluster.sleepMillis(1000);
            Set<String> storedKeys = Set.copyOf(cluster.getObjects().keySet());

            assertThat(new Fsck(objects, RepairCluster.CLUSTER, cluster.environment, FsckOptions.FULL)
                            .run()
                            .problems())
                    .extracting(Problem::subject)
                    .containsExactly(key);
            assertThatThrownBy(cluster::runRepair).hasMessageContainingAll(key, "delete its key");
            assertThat(cluster.getObjects().keySet()).isEqualTo(storedKeys);
            for (String prefix : List.of("c3/", key.substring(0, key.lastIndexOf('/')))) {
                ObjectStore unreachable = failReads(objects, other -> other.startsWith(prefix));
                assertThatThrownBy(
                                new Fsck(unreachable, RepairCluster.CLUSTER, cluster.environment, FsckOptions.FULL)
                                        ::run)
                        .isInstanceOf(ObjectStoreException.class);
            }
        });
    }

    @Test
    void exportNamesAnObjectWhoseGetsAlwaysFail() {
        runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.collectGarbage();
            fixture.owner.process().kill();
            String key = fixture.getFirstChunkKey();
            ObjectStore objects = failReads(cluster.store.getBackingStore(), key::equals);
            var segment = new StoredContainer(cluster.openStore().withObjects(objects), cluster.environment)
                    .openSegment("truck");

            assertThatThrownBy(() -> segment.exportBytes(0, Long.MAX_VALUE, OutputStream.nullOutputStream()))
                    .isInstanceOf(CorruptObjectException.class)
                    .hasMessageContaining(key);
        });
    }

    static ObjectStore failReads(ObjectStore objects, Predicate<String> isFailing) {
        return new ForwardingObjectStore(objects) {
            @Override
            public Optional<ObjectContent> read(String key, ByteRange range) {
                if (isFailing.test(key)) {
                    throw new ObjectStoreException(ObjectStoreException.Kind.THROTTLED, "503 SlowDownRead");
                }
                return delegate.read(key, range);
            }
        };
    }

    /** Format 1 collected a record's marks before the next record, so the loss of one record had this result. */
    @Test
    void recoversACheckpointWhoseJournalRecordsAndLogAreGone() {
        runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.collectGarbage();
            fixture.appendText("bbb");
            cluster.await(fixture.owner.container().checkpointNow());
            JournalKey journalEnd = cluster.recoverVersion().getJournalEnd();
            fixture.owner.process().kill();
            cluster.getObjects()
                    .remove(journalEnd.withOffset(journalEnd.offset() - 1).format());
            cluster.getObjects().keySet().removeIf(key -> key.contains("/log/"));
            assertThat(cluster.runFsck().missingObjects()).isOne();

            RepairReport report = fixture.repairOnce();

            assertThat(report.lostRanges()).isEmpty();
            assertThat(report.suspendedSegments()).hasSize(1);
            fixture.collectGarbage();
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaabbb");
            assertThat(cluster.runFsck().problems()).isEmpty();
            fixture.assertWritableAfterReopening("aaabbb");
        });
    }

    @Test
    void waitsForAnOwnerThatHasTheDamagedLogChunkInMemory() {
        runScenario((cluster, fixture) -> {
            fixture.collectGarbage();
            String key = cluster.recoverVersion().getLogEnd().format();
            fixture.appendText("aaa");
            fixture.damageObject(key, InjectedDamage.Kind.FLIP_FIRST_BYTE);

            assertThat(cluster.runRepair()).isEmpty();
            assertThat(fixture.readText(0, 3)).isEqualTo("aaa");
        });
    }

    @Test
    void objectThatReturnsDuringTheRereadsIsNoDamage() {
        runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.collectGarbage();
            String key = fixture.getFirstChunkKey();
            byte[] content = cluster.getObjects().remove(key);
            cluster.simulation.schedule(
                    Duration.ofSeconds(3), () -> cluster.getObjects().put(key, content));

            assertThat(cluster.runRepair()).isEmpty();
            assertThat(fixture.readText(0, 3)).isEqualTo("aaa");
        });
    }

    @Test
    void listedObjectWhoseGetsFindNothingDuringARepairIsNotGivenUp() {
        runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.collectGarbage();
            fixture.owner.process().kill();
            String key = fixture.getFirstChunkKey();
            cluster.store.setFaultInjector(
                    request -> request.key().equals(key) ? new StoreFault.ReportAbsent() : new StoreFault.None());
            Set<String> storedKeys = Set.copyOf(cluster.getObjects().keySet());

            assertThatThrownBy(cluster::runRepair).hasMessageContainingAll("was not repaired", key);

            assertThat(cluster.getObjects().keySet()).isEqualTo(storedKeys);
            cluster.store.setFaultInjector(_ -> new StoreFault.None());
            fixture.replaceOwner();
            assertThat(fixture.readText(0, 3)).isEqualTo("aaa");
        });
    }

    /** Without tables, only the rebuild reads the pack. Its GETs find nothing until the rebuild writes, or for ever. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listedChunkWithoutARowIsNotGivenUp(boolean returnsDuringRepair) {
        runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.collectGarbage();
            fixture.owner.process().kill();
            String key = fixture.getFirstChunkKey();
            cluster.getObjects().keySet().removeIf(stored -> stored.contains("/table/"));
            var readable = new AtomicBoolean();
            cluster.store.setFaultInjector(request -> {
                if (request.operation() == StoreRequest.Operation.CREATE
                        && request.key().contains("/table/")) {
                    readable.compareAndSet(false, returnsDuringRepair);
                }
                return request.key().equals(key) && !readable.get()
                        ? new StoreFault.ReportAbsent()
                        : new StoreFault.None();
            });

            if (!returnsDuringRepair) {
                assertThatThrownBy(cluster::runRepair).hasMessageContainingAll("was not repaired", key);
                readable.set(true);
            }
            fixture.repairOnce();
            fixture.adoptAll();

            assertThat(fixture.readText(0, 3)).isEqualTo("aaa");
        });
    }

    @Test
    void bytesThatAFencedOwnerWroteOverALostSealStayUnreadable() {
        runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            String sealKey = cluster.recoverVersion().getLogEnd().format();
            RepairCluster.Node successor = cluster.startServingNode();
            cluster.await(successor.container().collectNow());
            successor.process().kill();
            fixture.damageObject(sealKey, InjectedDamage.Kind.DELETE);
            // The owner would otherwise stop at a fence.
            cluster.store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.READ
                            && request.key().contains("/E1/fence/")
                    ? new StoreFault.ReportAbsent()
                    : new StoreFault.None());
            fixture.appendText("###");
            fixture.appendText("###");
            cluster.store.setFaultInjector(_ -> new StoreFault.None());

            RepairReport report = fixture.repairOnce();

            assertThat(report.damagedObjects()).extracting(Problem::subject).containsExactly(sealKey);
            assertThat(report.lostAndFound())
                    .hasSize(2)
                    .allMatch(entry -> entry.reason() == LostAndFoundRow.Reason.UNPROVED_POSITION);
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaa");
            fixture.collectGarbage();
            assertThat(cluster.getObjects())
                    .containsKeys(sealKey, report.lostAndFound().getLast().key());
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void outdatedRetentionPolicyTruncatesNothing() {
        runScenario((cluster, fixture) -> {
            var shortRetention = new RetentionPolicy(60_000, 0);
            cluster.await(fixture.owner.container().setRetention(fixture.segmentId, shortRetention));
            fixture.appendText("aaa");
            String key = cluster.recoverVersion().getLogEnd().format();
            cluster.await(fixture.owner.container().setRetention(fixture.segmentId, RetentionPolicy.KEEP_ALL));
            fixture.appendText("bbb");
            fixture.owner.process().kill();
            fixture.damageObject(key, InjectedDamage.Kind.DELETE);

            RepairReport report = fixture.repairOnce();
            cluster.sleepMillis(200_000);

            assertThat(report.suspendedSegments())
                    .extracting(FsckReport.SuspendedSegment::retention)
                    .containsExactly(shortRetention);
            assertThat(fixture.readText(0, 6)).isEqualTo("aaabbb");

            fixture.commitDecision(
                    new Decision.Resolve(_ -> true, Decision.Action.REOPEN, /* keepsRetention= */ false));
            fixture.commitDecision(new Decision.Release(/* discardsLostAndFound= */ false));
            cluster.sleepMillis(200_000);

            assertThat(fixture.getInfo())
                    .returns(false, SegmentInfo::suspended)
                    .returns(false, SegmentInfo::sealed)
                    .returns(RetentionPolicy.KEEP_ALL, SegmentInfo::retention);
            assertThat(fixture.readText(0, 6)).isEqualTo("aaabbb");
        });
    }

    @Test
    void extentRowsAloneGoToLostAndFound() {
        runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.owner.process().kill();
            fixture.damageObject("c3/epoch/E1", InjectedDamage.Kind.DELETE);
            // A repair writes the extents and the other rows to separate chunks, as the merges of a large container do.
            cluster.runRepair();
            TableChunkDescriptor leadingRows = Collections.min(
                    cluster.recoverVersion().journal().tables(),
                    Comparator.comparing(TableChunkDescriptor::firstKey, Arrays::compareUnsigned));
            fixture.damageObject(leadingRows.key().format(), InjectedDamage.Kind.DELETE);

            fixture.repairOnce();
            fixture.adoptAll();

            assertThat(fixture.getInfo().name()).startsWith("lost+found/");
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaa");
        });
    }

    @Test
    void segmentReturnsUnderLostAndFoundAfterTheLossOfAllTables() {
        runScenario((cluster, fixture) -> {
            fixture.appendText("a".repeat(500));
            fixture.collectGarbage();
            fixture.appendText("bbb");
            fixture.collectGarbage();
            // The second round loses the tables that the first one wrote.
            long lastSegmentId = fixture.segmentId;
            for (int round = 0; round < 2; round++) {
                fixture.owner.process().kill();
                cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));

                assertThat(fixture.repairOnce().lostRanges()).isEmpty();
                assertThatThrownBy(fixture::getInfo).hasMessageContaining("does not exist");
                fixture.adoptAll();

                assertThat(fixture.getInfo().name()).startsWith("lost+found/" + fixture.segmentId);
                assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("a".repeat(500) + "bbb");
                long newId = cluster.await(
                                fixture.owner.container().createSegment("empty", RetentionPolicy.KEEP_ALL, 0))
                        .segmentId();
                assertThat(newId).isGreaterThan(lastSegmentId);
                lastSegmentId = newId;
                fixture.collectGarbage();
            }
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {2_900_000, 11_500_000})
    void retentionSplitsNoAppendAfterARepair(long maxSizeBytes) {
        runScenario((cluster, fixture) -> {
            int appendBytes = 1_000_000;
            List<Append> appends = LongStream.rangeClosed(1, 12)
                    .mapToObj(
                            sequence -> fixture.writer.newAppend(fixture.generation, sequence, "a".repeat(appendBytes)))
                    .toList();
            cluster.await(fixture.owner.container().append(appends, () -> {}));
            fixture.collectGarbage();
            cluster.await(fixture.owner.container().compactNow());
            fixture.collectGarbage();
            int blockBytes = fixture.getFirstBlockBytes();
            fixture.damageObject(fixture.getFirstChunkKey(), InjectedDamage.Kind.FLIP_FIRST_BYTE);
            assertThat(fixture.repairOnce().copiedBytes()).isEqualTo(12L * appendBytes - blockBytes);
            fixture.commitDecision(new Decision.Release(/* discardsLostAndFound= */ false));

            cluster.await(
                    fixture.owner.container().setRetention(fixture.segmentId, new RetentionPolicy(0, maxSizeBytes)));
            cluster.sleepMillis(120_000);

            assertThat(fixture.getInfo().startOffset() % appendBytes).isZero();

            fixture.appendWithNewWriter(fixture.segmentId, "b".repeat((int) maxSizeBytes));
            cluster.sleepMillis(120_000);
            assertThat(fixture.getInfo().startOffset()).isEqualTo(12L * appendBytes);
        });
    }

    @Test
    void queriesAreRetryableWhileARepairReservesTheContainer() {
        runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.collectGarbage();
            fixture.owner.process().kill();
            fixture.damageObject(fixture.getFirstChunkKey(), InjectedDamage.Kind.DELETE);
            var reserved = new CompletableFuture<Void>();
            cluster.store.setFaultInjector(request -> {
                if (request.operation() == StoreRequest.Operation.CREATE
                        && request.key().contains("/table/")) {
                    reserved.complete(null);
                    return new StoreFault.Hold(new CompletableFuture<>());
                }
                return new StoreFault.None();
            });
            var _ = cluster.startRepair();
            cluster.await(reserved);

            fixture.owner = cluster.startNode();

            assertThatThrownBy(fixture::getInfo)
                    .hasMessageContaining("repair")
                    .isInstanceOfSatisfying(
                            ContainerException.class,
                            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
        });
    }

    /** Each attempt of the takeover takes longer than the result of a listing is valid. */
    @Test
    void lostLogChunkIsReportedAfterAListingThatTheTakeoverDidNotAwait() {
        runScenario((cluster, fixture) -> {
            String key = cluster.recoverVersion().getLogEnd().format();
            fixture.appendText("aaa");
            fixture.appendText("bbb");
            fixture.owner.process().kill();
            fixture.damageObject(key, InjectedDamage.Kind.DELETE);
            cluster.store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.LIST
                    ? new StoreFault.Delay(Duration.ofSeconds(1))
                    : request.key().equals(key) ? new StoreFault.Delay(Duration.ofSeconds(2)) : new StoreFault.None());
            fixture.owner = cluster.startNode();
            cluster.waitForState(fixture.owner, ContainerStatus.State.DAMAGED);
            List<ErrorCode> codes = new ArrayList<>();

            while (codes.size() < 100 && !codes.contains(ErrorCode.DATA_CORRUPTED)) {
                codes.add(catchThrowableOfType(ContainerException.class, fixture::getInfo)
                        .getCode());
                cluster.sleepMillis(1000);
            }

            assertThat(codes).startsWith(ErrorCode.UNAVAILABLE).endsWith(ErrorCode.DATA_CORRUPTED);
        });
    }

    @Test
    void auditDoesNotReportARepairedEpochRecord() {
        runScenario((cluster, fixture) -> {
            fixture.appendText("aaa");
            fixture.replaceOwner();
            fixture.replaceOwner();
            fixture.damageObject("c3/epoch/E2", InjectedDamage.Kind.DELETE);
            fixture.repairOnce();

            fixture.collectGarbage();

            assertThat(fixture.owner.container().getStatus().damage().objects()).isEmpty();
        });
    }
}
