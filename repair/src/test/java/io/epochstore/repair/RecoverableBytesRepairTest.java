package io.epochstore.repair;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.repair.fsck.FsckReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes each object of a history whose removals are all in their grace period. A repair must keep or report every removed byte. */
class RecoverableBytesRepairTest {
    private static final int STEP_COUNT = 80;

    @ParameterizedTest
    @MethodSource("io.epochstore.repair.RepairSimulationTest#listSeeds")
    void removedBytesStayRecoverable(long seed) {
        List<String> keys = new ArrayList<>();
        RepairCluster.runScenario(seed, cluster -> {
            assertThat(runHistory(cluster, seed).getSegments())
                    .anyMatch(segment -> segment.deleted || segment.startOffset > 0);
            keys.addAll(cluster.getObjects().keySet());
        });
        keys.parallelStream()
                .forEach(key -> assertThatCode(
                                () -> RepairCluster.runScenario(seed, cluster -> repairAndCompare(cluster, seed, key)))
                        .as("seed %s, loss of %s", seed, key)
                        .doesNotThrowAnyException());
    }

    @Test
    void fsckAcceptsTheRenewalOfADeletedSegmentInTheLiveLog() {
        RepairCluster.runScenario(1, cluster -> {
            cluster.setGracePeriod(Duration.ofMinutes(10));
            var fixture = new RepairTest.Fixture(cluster);
            fixture.appendText("aaa");
            cluster.await(fixture.owner.container().deleteSegment(fixture.segmentId));
            cluster.sleepMillis(Duration.ofMinutes(6).toMillis());
            cluster.await(fixture.owner.container().getRemovals().renewGracePeriods(fixture.segmentId));
            fixture.owner.process().kill();

            assertThat(cluster.recoverVersion().liveLog()).isNotEmpty();
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedSegmentKeepsItsWriters(boolean isCheckpointed) {
        RepairCluster.runScenario(1, cluster -> {
            cluster.setGracePeriod(Duration.ofMinutes(10));
            var fixture = new RepairTest.Fixture(cluster);
            fixture.appendText("aaa");
            cluster.await(fixture.owner.container().deleteSegment(fixture.segmentId));
            if (isCheckpointed) {
                fixture.collectGarbage();
            }
            fixture.owner.process().kill();
            fixture.damageObject("c3/epoch/E1", InjectedDamage.Kind.DELETE);

            fixture.repairOnce();

            RemovalStore removals = fixture.owner.container().getRemovals();
            cluster.await(removals.exportAttributes(fixture.segmentId, 3, Optional.empty()));
            assertThat(cluster.await(removals.exportWriters(fixture.segmentId, 3, Optional.empty())))
                    .singleElement()
                    .returns(1L, WriterProgress::lastSequence);
        });
    }

    @Test
    void gracePeriodOutlastsALostHoldUntilTheRelease() {
        RepairCluster.runScenario(1, cluster -> {
            Duration period = Duration.ofMinutes(10);
            cluster.setGracePeriod(period);
            var fixture = new RepairTest.Fixture(cluster);
            fixture.appendText("aaa");
            cluster.await(fixture.owner.container().deleteSegment(fixture.segmentId));
            fixture.collectGarbage();
            LogKey lostKey = cluster.recoverVersion().getLogEnd();
            var hold = new SegmentRule.Hold(new SegmentRule.Key("case", "truck", /* isPrefix= */ true), "");
            cluster.await(
                    fixture.owner.container().getRules().changeRules(List.of(hold), List.of(), OptionalLong.empty()));
            fixture.owner.process().kill();
            assertThat(cluster.getObjects().remove(lostKey.format())).isNotNull();
            cluster.runRepair(List.of(lostKey));
            fixture.replaceOwner();
            cluster.sleepMillis(2 * period.toMillis());

            assertThat(cluster.await(fixture.owner.container().getRemovals().readRecoverable(fixture.segmentId, 0, 3)))
                    .asString()
                    .isEqualTo("aaa");

            fixture.commitDecision(
                    new Decision.Resolve(_ -> true, Decision.Action.REOPEN, /* keepsRetention= */ false));
            cluster.sleepMillis(2 * period.toMillis());

            assertThat(cluster.await(fixture.owner.container().getRules().listRules()))
                    .isEmpty();
            assertThat(cluster.await(fixture.owner.container().getRemovals().readRecoverable(fixture.segmentId, 0, 3)))
                    .asString()
                    .isEqualTo("aaa");

            fixture.commitDecision(new Decision.Release(/* discardsLostAndFound= */ false));
            cluster.sleepMillis(period.toMillis());

            assertThat(cluster.await(fixture.owner.container().getRemovals().listRecoverable("", 0))
                            .items())
                    .isEmpty();
        });
    }

    /** This repair loses no operation, so only its pin pauses retention. */
    @Test
    void retentionWaitsForTheReleaseOfAnyRepair() {
        RepairCluster.runScenario(1, cluster -> {
            var fixture = new RepairTest.Fixture(cluster);
            fixture.appendText("aaa");
            fixture.collectGarbage();
            String lostKey = fixture.getFirstChunkKey();
            long segmentId = cluster.await(
                            fixture.owner.container().createSegment("expiring", new RetentionPolicy(300_000, 0), 0))
                    .segmentId();
            fixture.appendWithNewWriter(segmentId, "bbb");
            fixture.collectGarbage();
            fixture.damageObject(lostKey, InjectedDamage.Kind.DELETE);
            fixture.repairOnce();
            cluster.sleepMillis(600_000);
            assertThat(cluster.await(fixture.owner.container().getSegmentInfo(segmentId))
                            .startOffset())
                    .isZero();

            fixture.commitDecision(new Decision.Release(/* discardsLostAndFound= */ false));
            cluster.sleepMillis(600_000);

            assertThat(cluster.await(fixture.owner.container().getSegmentInfo(segmentId))
                            .startOffset())
                    .isEqualTo(3);
        });
    }

    @Test
    void segmentThatFollowsALostHoldIsNotTruncated() {
        RepairCluster.runScenario(1, cluster -> {
            var fixture = new RepairTest.Fixture(cluster);
            Container first = fixture.owner.container();
            cluster.await(first.deleteSegment(fixture.segmentId));
            fixture.collectGarbage();
            LogKey lostKey = cluster.recoverVersion().getLogEnd();
            var hold = new SegmentRule.Hold(new SegmentRule.Key("case", "truck", /* isPrefix= */ true), "");
            cluster.await(first.getRules().changeRules(List.of(hold), List.of(), OptionalLong.empty()));
            long segmentId = cluster.await(first.createSegment("truck", new RetentionPolicy(60_000, 0), 0))
                    .segmentId();
            fixture.appendWithNewWriter(segmentId, "aaa");
            fixture.owner.process().kill();
            assertThat(cluster.getObjects().remove(lostKey.format())).isNotNull();
            cluster.runRepair();
            fixture.replaceOwner();
            cluster.sleepMillis(600_000);

            long startOffset = cluster.await(fixture.owner.container().getSegmentInfo(segmentId))
                    .startOffset();

            assertThat(startOffset).isZero();

            Container repaired = fixture.owner.container();
            long laterId = cluster.await(repaired.createSegment("truck-2", RetentionPolicy.KEEP_ALL, 0))
                    .segmentId();
            for (CompletableFuture<?> removal : List.of(
                    repaired.truncateSegment(segmentId, 1),
                    repaired.deleteSegment(laterId),
                    repaired.getRemovals().discardSegment(segmentId))) {
                assertThatThrownBy(() -> cluster.await(removal)).hasMessageContaining("may have lost a hold");
            }

            fixture.commitDecision(new Decision.Release(/* discardsLostAndFound= */ false));
            cluster.await(fixture.owner.container().deleteSegment(laterId));
        });
    }

    @Test
    void deletedSegmentWhoseAttributesMayBeLostIsReported() {
        RepairTest.runScenario((cluster, fixture) -> {
            cluster.setGracePeriod(Duration.ofDays(1));
            fixture.replaceOwner();
            Container container = fixture.owner.container();
            var put = new AttributeUpdate.Put(new AttributeKey(1, 1), AttributeValue.ofLongs(7));
            cluster.await(container.updateAttributes(fixture.segmentId, AttributeUpdate.ofPuts(List.of(put))));
            cluster.await(container.checkpointNow());
            List<String> earlierKeys = cluster.recoverVersion().journal().tables().stream()
                    .map(table -> table.key().format())
                    .toList();
            cluster.await(container.deleteSegment(fixture.segmentId));
            cluster.await(container.checkpointNow());
            fixture.owner.process().kill();
            earlierKeys.forEach(key -> fixture.damageObject(key, InjectedDamage.Kind.DELETE));

            assertThat(fixture.repairOnce().uncertainRecoverableNames()).containsExactly("truck");

            assertThatThrownBy(() -> cluster.await(fixture.owner
                            .container()
                            .getRemovals()
                            .exportAttributes(fixture.segmentId, 0, Optional.empty())))
                    .hasMessageContaining("could not prove the attributes");
            assertThat(cluster.runFsck().suspendedSegments())
                    .extracting(FsckReport.SuspendedSegment::name)
                    .containsExactly("truck");
            fixture.commitDecision(new Decision.Resolve(_ -> true, Decision.Action.SEAL, /* keepsRetention= */ false));
            assertThat(fixture.commitDecision(new Decision.Release(/* discardsLostAndFound= */ false))
                            .uncertainRecoverableNames())
                    .isEmpty();
            assertThat(cluster.await(fixture.owner.container().listSegments("", "", 1)))
                    .isEmpty();
            var lostOrigin = new Attribute(new AttributeKey(-4, 0), AttributeValue.ofLongs(0), Attribute.NEVER_EXPIRES);
            assertThat(cluster.await(fixture.owner
                            .container()
                            .getRemovals()
                            .exportAttributes(fixture.segmentId, 0, Optional.empty())))
                    .containsExactly(lostOrigin);
        });
    }

    /** The store keeps obsolete table chunks here, so a deleted segment's row survives only in those. */
    @Test
    void deletedSegmentStaysRecoverableIfOnlyAnObsoleteTableHasItsRow() {
        RepairCluster.runScenario(1, cluster -> {
            cluster.setGracePeriod(Duration.ofDays(1));
            var fixture = new RepairTest.Fixture(cluster);
            Container first = fixture.owner.container();
            fixture.appendText("aaa");
            cluster.await(first.deleteSegment(fixture.segmentId));
            cluster.await(first.checkpointNow());
            Map<String, byte[]> obsoleteTables =
                    Map.copyOf(Maps.filterKeys(cluster.getObjects(), key -> key.contains("/table/")));
            cluster.await(first.getRemovals().scrubObjects(1));
            fixture.owner.process().kill();
            assertThat(cluster.getObjects().keySet()).doesNotContainAnyElementsOf(obsoleteTables.keySet());
            cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));
            cluster.getObjects().putAll(obsoleteTables);

            cluster.runRepair();
            fixture.replaceOwner();

            assertThat(cluster.await(fixture.owner.container().getRemovals().readRecoverable(fixture.segmentId, 0, 3)))
                    .asString()
                    .isEqualTo("aaa");
        });
    }

    /** An erasure reads the origins of the segments with a later retention version, and names those with a lost one. */
    @Test
    void segmentThatIsAdoptedUnderItsNameHasALostOrigin() {
        RepairCluster.runScenario(1, cluster -> {
            var fixture = new RepairTest.Fixture(cluster);
            Container first = fixture.owner.container();
            fixture.appendText("aaa");
            cluster.await(first.checkpointNow());
            Map<String, byte[]> obsoleteTables =
                    Map.copyOf(Maps.filterKeys(cluster.getObjects(), key -> key.contains("/table/")));
            cluster.await(first.getRemovals().scrubObjects(1));
            fixture.owner.process().kill();
            cluster.getObjects().keySet().removeIf(key -> key.contains("/table/"));
            cluster.getObjects().putAll(obsoleteTables);
            assertThat(fixture.repairOnce().lostAndFound()).isNotEmpty();

            fixture.adoptAll();
            fixture.commitDecision(new Decision.Resolve(_ -> true, Decision.Action.SEAL, /* keepsRetention= */ true));

            Container repaired = fixture.owner.container();
            assertThat(cluster.await(repaired.getSegmentInfo("truck")).retentionVersion())
                    .isGreaterThan(SegmentRow.FIRST_RETENTION_VERSION);
            assertThat(cluster.await(repaired.getRemovals().exportAttributes(fixture.segmentId, 3, Optional.empty())))
                    .extracting(Attribute::key)
                    .containsExactly(new AttributeKey(-4, 0));
        });
    }

    @Test
    void lostRangeOfADeletedSegmentWithoutARowHasTheNameFromItsDeletion() {
        RepairCluster.runScenario(1, cluster -> {
            cluster.setGracePeriod(Duration.ofDays(1));
            var fixture = new RepairTest.Fixture(cluster);
            fixture.appendText("aaa");
            fixture.collectGarbage();
            fixture.appendText("bbb");
            cluster.await(fixture.owner.container().deleteSegment(fixture.segmentId));
            fixture.owner.process().kill();
            cluster.getObjects().keySet().removeIf(key -> key.contains("/table/") || key.contains("/pack/"));

            assertThat(fixture.repairOnce().lostRanges())
                    .singleElement()
                    .returns("truck", FsckReport.LostRange::name)
                    .returns(3L, FsckReport.LostRange::endOffset);
            assertThat(cluster.await(fixture.owner.container().getRemovals().readRecoverable(fixture.segmentId, 3, 3)))
                    .asString()
                    .isEqualTo("bbb");
        });
    }

    private static RandomHistory runHistory(RepairCluster cluster, long seed) {
        if (seed % 2 == 1) {
            cluster.useInlineExtents();
        }
        cluster.setGracePeriod(Duration.ofDays(1));
        var history = new RandomHistory(cluster);
        history.runSteps(STEP_COUNT);
        cluster.await(history.getContainer().collectNow());
        history.runSteps(STEP_COUNT / 4);
        history.stopOwner();
        return history;
    }

    private static void repairAndCompare(RepairCluster cluster, long seed, String key) {
        RandomHistory history = runHistory(cluster, seed);
        InjectedDamage damage = InjectedDamage.inject(cluster, key, InjectedDamage.Kind.DELETE);
        List<RepairReport> reports = cluster.runRepair(
                damage.key() instanceof EpochKey || damage.metadata() ? List.of(damage.key()) : List.of());
        Container container = cluster.startServingNode().container();
        cluster.await(container.compactNow());
        // The lost object may be the last journal record, with the intent of a stored chunk.
        cluster.await(container.auditNow(Format.FIRST_EPOCH));
        cluster.await(container.collectNow());
        assertThat(cluster.runFsck().problems()).isEmpty();

        RemovalStore removals = container.getRemovals();
        Map<Long, RemovalStore.Recoverable> listed = Maps.uniqueIndex(
                cluster.await(removals.listRecoverable("", 0)).items(), RemovalStore.Recoverable::segmentId);
        boolean isUncertain = reports.stream()
                .anyMatch(report -> report.segmentsMayBeMissing()
                        || !report.suspendedSegments().isEmpty());
        for (ModelSegment segment : history.getSegments()) {
            RemovalStore.Recoverable stored = listed.get(segment.segmentId);
            if (!isUncertain && (segment.startOffset > 0 || segment.deleted)) {
                assertThat(stored)
                        .as("recoverable part of %s", segment.name)
                        .isNotNull()
                        .returns(0L, RemovalStore.Recoverable::startOffset);
            }
            if (stored != null) {
                segment.resolvePendingAppend(stored.length());
                compareBytes(cluster, removals, segment, stored, reports);
            }
        }
    }

    private static void compareBytes(
            RepairCluster cluster,
            RemovalStore removals,
            ModelSegment segment,
            RemovalStore.Recoverable stored,
            List<RepairReport> reports) {
        RangeSet<Long> readable = TreeRangeSet.create(List.of(Range.closedOpen(stored.startOffset(), stored.length())));
        reports.stream()
                .flatMap(report -> report.lostRanges().stream())
                .filter(range -> range.segmentId() == segment.segmentId)
                .forEach(range -> readable.remove(Range.closedOpen(range.startOffset(), range.endOffset())));
        for (Range<Long> range : readable.asRanges()) {
            int offset = range.lowerEndpoint().intValue();
            int endOffset = range.upperEndpoint().intValue();
            assertThat(cluster.await(removals.readRecoverable(segment.segmentId, offset, endOffset - offset)))
                    .asString(UTF_8)
                    .isEqualTo(segment.content.substring(offset, endOffset));
        }
    }
}
